package sealing

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"custody/internal/protocol"
)

// RootKey derives the keys of every collection. A key backup of any age therefore restores all of them, and no profile yields a later generation.
type RootKey []byte

// NewRootKey needs both secrets, so that the CA key alone opens no document.
func NewRootKey(authorityKey ed25519.PrivateKey, sealingKey []byte) RootKey {
	return deriveKey(slices.Concat(authorityKey.Seed(), sealingKey), collectionFormatVersion, "root", KeySize)
}

// DeriveKeyring returns the keys of a reader, from generation 1 to newest.
func (r RootKey) DeriveKeyring(id protocol.CollectionID, name string, newest KeyGeneration) *Keyring {
	secret := deriveKey(r, collectionFormatVersion, fmt.Sprintf("collection %d %s", id, name), KeySize)
	derive := func(purpose string) []byte { return deriveKey(secret, collectionFormatVersion, purpose, KeySize) }
	keyring := &Keyring{ID: id, Name: name, NamingKey: derive("naming")}
	for index := range newest {
		generation := index + 1
		privateKey := mustSucceed(wrappingKEM.DeriveKeyPair(derive(fmt.Sprint("wrapping ", generation))))
		keyring.Generations = append(keyring.Generations, GenerationKey{
			Generation: generation, AttributesKey: derive(fmt.Sprint("attributes ", generation)), PrivateKey: mustSucceed(privateKey.Bytes()),
		})
	}
	return keyring
}

// GrantKey seals the keyrings that one credential gets after its profile was written. It is symmetric, because every peer stores the grants for good.
type GrantKey []byte

// NewGrantKey derives the GrantKey from the private key of a credential's certificate.
func NewGrantKey(privateKey ed25519.PrivateKey) GrantKey {
	return deriveKey(privateKey.Seed(), collectionFormatVersion, "grant", KeySize)
}

// SealGrantKey encrypts the key of a credential for the register, which every administrator reads, also a later revoked one.
func (r RootKey) SealGrantKey(owner protocol.Caller, key GrantKey) []byte {
	return mustSucceed(deriveCipher(r, collectionFormatVersion, "register").EncryptDeterministically(key, describeOwner(owner)))
}

// OpenGrantKey reverses SealGrantKey. It fails for another owner, so a forged register entry gets no grant.
func (r RootKey) OpenGrantKey(owner protocol.Caller, sealed []byte) (GrantKey, error) {
	return deriveCipher(r, collectionFormatVersion, "register").DecryptDeterministically(sealed, describeOwner(owner))
}

func describeOwner(owner protocol.Caller) []byte {
	return fmt.Appendf(nil, "%s %s %x", owner.ID, owner.Role, owner.Collections)
}

// SealKeyring returns the grant of keyring to a credential.
func (k GrantKey) SealKeyring(credential protocol.PeerID, keyring *Keyring) protocol.KeyGrant {
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	rand.Read(nonce)
	return protocol.KeyGrant{
		Credential: credential, Collection: keyring.ID, Generation: keyring.Generations[len(keyring.Generations)-1].Generation,
		Sealed: mustSucceed(chacha20poly1305.NewX(k)).Seal(nonce, nonce, mustSucceed(json.Marshal(keyring)), nil),
	}
}

// OpenKeyring reverses SealKeyring.
func (k GrantKey) OpenKeyring(grant protocol.KeyGrant) (*Keyring, error) {
	if len(grant.Sealed) < chacha20poly1305.NonceSizeX {
		return nil, errors.New("the grant is truncated")
	}
	encoded, err := mustSucceed(chacha20poly1305.NewX(k)).Open(nil, grant.Sealed[:chacha20poly1305.NonceSizeX], grant.Sealed[chacha20poly1305.NonceSizeX:], nil)
	if err != nil {
		return nil, err
	}
	keyring := &Keyring{}
	return keyring, json.Unmarshal(encoded, keyring)
}
