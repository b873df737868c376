package sealing

import (
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"custody/internal/protocol"
)

// KeyGeneration numbers the keys of a collection.
type KeyGeneration = protocol.KeyGeneration

// Keyring is the key material of one collection that one credential has.
//
// A keyring from before a rotation still derives every object ID, and opens every sealed name, because NamingKey is permanent.
// It opens neither the attributes nor the body of a version that was stored under a later generation.
type Keyring struct {
	ID   protocol.CollectionID
	Name string
	// NamingKey derives object IDs, sealed names and fingerprints. Another one would move every object to another group.
	NamingKey []byte
	// Generations are in ascending order. New versions are sealed under the last.
	Generations []GenerationKey
}

// GenerationKey is the part of a Keyring that a rotation replaces.
type GenerationKey struct {
	Generation KeyGeneration
	// AttributesKey is symmetric, so a depositor could open attributes if the witnesses listed them.
	// A public key here would add 1,120 bytes to each custody record, and a decapsulation to each row of a listing.
	AttributesKey []byte
	PublicKey     []byte // Wraps content keys. It may be omitted beside PrivateKey, which determines it.
	PrivateKey    []byte // Unwraps content keys. A depositor has none.
}

// GetDepositorKeyring returns a keyring that seals new versions, and opens no body.
func (r *Keyring) GetDepositorKeyring() *Keyring {
	last := r.Generations[len(r.Generations)-1]
	if len(last.PrivateKey) > 0 {
		last.PublicKey, last.PrivateKey = mustSucceed(wrappingKEM.NewPrivateKey(last.PrivateKey)).PublicKey().Bytes(), nil
	}
	return &Keyring{ID: r.ID, Name: r.Name, NamingKey: r.NamingKey, Generations: []GenerationKey{last}}
}

func generateKey() []byte {
	key := make([]byte, KeySize)
	rand.Read(key)
	return key
}

// NewCollectionKeys is NewKeys for a collection.
func NewCollectionKeys(keyring *Keyring) (*Keys, error) {
	if len(keyring.NamingKey) != KeySize {
		return nil, fmt.Errorf("naming key has %d bytes, expected %d", len(keyring.NamingKey), KeySize)
	}
	if len(keyring.Generations) == 0 {
		return nil, errors.New("the keyring has no key generation")
	}
	keys := newNamingKeys(keyring.NamingKey, collectionFormatVersion)
	keys.collection = keyring.ID
	previous := KeyGeneration(0)
	for _, key := range keyring.Generations {
		if key.Generation <= previous {
			return nil, fmt.Errorf("key generation %d follows %d, expected ascending numbers from 1", key.Generation, previous)
		}
		generation, err := key.loadKeys()
		if err != nil {
			return nil, fmt.Errorf("key generation %d: %w", key.Generation, err)
		}
		keys.generations, previous = append(keys.generations, generation), key.Generation
	}
	return keys, nil
}

func (g GenerationKey) loadKeys() (keys generationKeys, err error) {
	if len(g.AttributesKey) != KeySize {
		return keys, fmt.Errorf("attributes key has %d bytes, expected %d", len(g.AttributesKey), KeySize)
	}
	var wrapper publicKeyWrapper
	if len(g.PublicKey) > 0 || len(g.PrivateKey) == 0 {
		if wrapper.publicKey, err = wrappingKEM.NewPublicKey(g.PublicKey); err != nil {
			return keys, fmt.Errorf("public key: %w", err)
		}
	}
	if len(g.PrivateKey) > 0 {
		if wrapper.privateKey, err = wrappingKEM.NewPrivateKey(g.PrivateKey); err != nil {
			return keys, fmt.Errorf("private key: %w", err)
		}
		// Otherwise this keyring would store versions that nobody can open.
		wrapper.publicKey = wrapper.privateKey.PublicKey()
		if len(g.PublicKey) > 0 && !slices.Equal(wrapper.publicKey.Bytes(), g.PublicKey) {
			return keys, errors.New("the public key does not belong to the private key")
		}
	}
	return generationKeys{
		generation: g.Generation, wrapper: wrapper,
		attributesCipher: deriveCipher(g.AttributesKey, collectionFormatVersion, "attributes"),
		trailerCipher:    deriveCipher(g.AttributesKey, collectionFormatVersion, "evidence"),
	}, nil
}

// wrappingKEM is a hybrid, because any former holder may have retained a ciphertext until X25519 is broken.
var wrappingKEM = hpke.MLKEM768X25519()

const (
	// publicWrappedKeySize is the encapsulation of wrappingKEM, the content key and the tag of AES-GCM.
	publicWrappedKeySize = 1120 + contentKeySize + tagSize
	wrappingInfoPrefix   = "custody v2 content key"
)

// publicKeyWrapper wraps content keys with HPKE (RFC 9180).
type publicKeyWrapper struct {
	publicKey  hpke.PublicKey
	privateKey hpke.PrivateKey // nil for a depositor.
}

func (w publicKeyWrapper) wrapKey(contentKey, context []byte) ([]byte, error) {
	return hpke.Seal(w.publicKey, hpke.HKDFSHA256(), hpke.AES256GCM(), append([]byte(wrappingInfoPrefix), context...), contentKey)
}

func (w publicKeyWrapper) unwrapKey(wrapped, context []byte) ([]byte, error) {
	if w.privateKey == nil {
		return nil, errWriteOnly
	}
	return hpke.Open(w.privateKey, hpke.HKDFSHA256(), hpke.AES256GCM(), append([]byte(wrappingInfoPrefix), context...), wrapped)
}

var errWriteOnly = protocol.NewError(protocol.CodeDenied, "the profile can store documents in this collection, but has no key to read them")
