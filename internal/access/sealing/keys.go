// Package sealing encrypts names, attributes and documents before they leave a client.
//
// A sealed object is self-contained:
//
//	format version      1 byte
//	name length         2 bytes, big-endian
//	attributes length   2 bytes, big-endian
//	sealed name         AES-SIV, one ciphertext per path segment
//	sealed attributes   format version, then AES-SIV bound to the object ID
//	wrapped content key 48 bytes: AES-SIV bound to the object ID and all preceding bytes
//	body                DARE 2.0 (AES-256-GCM in chunks of 64 KiB) under the content key
//	trailer             if the attributes say so, the evidence: AES-SIV bound to them. Release c229af4 ignores it.
//
// The content key is random for each stored version. That is format version 1, for objects under the archive's sealing key.
// Version 2 is for the objects of a collection, and differs in two fields:
//
//	sealed attributes   format version, key generation in 2 bytes, deposit tag in 8 bytes, then AES-SIV under that generation's key
//	wrapped content key 1,168 bytes: HPKE to that generation's public key, so that a depositor can write and not read
//
// In both versions, a protocol.ManifestLink precedes the sealed attributes of a manifest. chunks.go describes its body.
package sealing

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"strings"
	"sync"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"custody/internal/protocol"
)

const (
	// KeySize is the length of an archive's sealing key, in bytes.
	KeySize = 32
	// A format version is the first byte of a sealed object and of sealed attributes.
	archiveFormatVersion    = 1
	collectionFormatVersion = protocol.CollectionAttributesVersion
	// tagSize is the length of the synthetic IV that starts each AES-SIV ciphertext.
	tagSize = 16
)

// Keys seals and opens the objects under an archive's sealing key, or those of one collection. It is safe for concurrent use.
type Keys struct {
	// formatVersion is the only one that these keys open.
	formatVersion    byte
	nameCipher       *subtle.AESSIV
	identifierHashes hashPool
	contentHashes    hashPool
	generations      []generationKeys // In ascending order, and empty only beside denial.
	collection       protocol.CollectionID
	source           *Collections // Has any later generations. Nil unless a Keychain has selected the keys of a collection.
	denial           error        // Nil unless these Keys stand for some that the credential lacks.
}

// generationKeys protect the attributes and the body of a version.
type generationKeys struct {
	generation       KeyGeneration
	attributesCipher *subtle.AESSIV
	trailerCipher    *subtle.AESSIV
	wrapper          keyWrapper
}

// keyWrapper encrypts a content key, and binds it to context.
type keyWrapper interface {
	wrapKey(contentKey, context []byte) ([]byte, error)
	unwrapKey(wrapped, context []byte) ([]byte, error)
}

type symmetricWrapper struct{ cipher *subtle.AESSIV }

func (w symmetricWrapper) wrapKey(contentKey, context []byte) ([]byte, error) {
	return w.cipher.EncryptDeterministically(contentKey, context)
}

func (w symmetricWrapper) unwrapKey(wrapped, context []byte) ([]byte, error) {
	return w.cipher.DecryptDeterministically(wrapped, context)
}

// NewKeys derives one key for each purpose from an archive's sealing key.
func NewKeys(sealingKey []byte) (*Keys, error) {
	if len(sealingKey) != KeySize {
		return nil, fmt.Errorf("sealing key has %d bytes, expected %d", len(sealingKey), KeySize)
	}
	keys := newNamingKeys(sealingKey, archiveFormatVersion)
	keys.generations = []generationKeys{{
		attributesCipher: deriveCipher(sealingKey, archiveFormatVersion, "attributes"),
		trailerCipher:    deriveCipher(sealingKey, archiveFormatVersion, "evidence"),
		wrapper:          symmetricWrapper{deriveCipher(sealingKey, archiveFormatVersion, "key wrapping")},
	}}
	return keys, nil
}

// newNamingKeys returns Keys that still lack their generations.
func newNamingKeys(secret []byte, formatVersion byte) *Keys {
	return &Keys{
		formatVersion:    formatVersion,
		nameCipher:       deriveCipher(secret, formatVersion, "name"),
		identifierHashes: hashPool{key: deriveKey(secret, formatVersion, "object ID", sha256.Size)},
		contentHashes:    hashPool{key: deriveKey(secret, formatVersion, "fingerprint", sha256.Size)},
	}
}

func deriveKey(secret []byte, formatVersion byte, purpose string, size int) []byte {
	return mustSucceed(hkdf.Key(sha256.New, secret, nil, fmt.Sprintf("custody v%d %s", formatVersion, purpose), size))
}

func deriveCipher(secret []byte, formatVersion byte, purpose string) *subtle.AESSIV {
	return mustSucceed(subtle.NewAESSIV(deriveKey(secret, formatVersion, purpose, subtle.AESSIVKeySize)))
}

// CheckAccess returns a CodeDenied error if the credential lacks these keys. They then seal and open nothing.
func (k *Keys) CheckAccess() error { return k.denial }

// GetCollection returns the collection of these keys.
func (k *Keys) GetCollection() protocol.CollectionID { return k.collection }

// GetGeneration returns the generation under which these keys seal, or 0 outside a collection.
func (k *Keys) GetGeneration() KeyGeneration {
	if k.denial != nil {
		return 0
	}
	return k.getNewestGeneration().generation
}

func (k *Keys) getNewestGeneration() *generationKeys { return &k.generations[len(k.generations)-1] }

// findGeneration returns the keys that sealedAttributes names, and the ciphertext that follows that name.
func (k *Keys) findGeneration(id protocol.ObjectID, sealedAttributes []byte) (*generationKeys, []byte, error) {
	if k.denial != nil {
		return nil, nil, k.denial
	}
	_, sealedAttributes = protocol.CutManifestLink(sealedAttributes)
	generation, ciphertext, isValid := CutKeyGeneration(sealedAttributes)
	if !isValid || sealedAttributes[0] != k.formatVersion {
		return nil, nil, newCorruptError("the attributes of object %s do not have format version %d", id, k.formatVersion)
	}
	if generation > k.GetGeneration() {
		k = k.awaitGeneration(generation)
	}
	index := slices.IndexFunc(k.generations, func(keys generationKeys) bool { return keys.generation == generation })
	if index < 0 {
		return nil, nil, protocol.NewError(protocol.CodeDenied, "object %s has key generation %d, which the profile lacks; its newest is %d: "+
			"retry, or ask the administrator to run 'custody renew PROFILE'",
			id, generation, k.getNewestGeneration().generation)
	}
	return &k.generations[index], ciphertext, nil
}

// GetObjectID returns the keyed hash of a name. Outside a collection, a name without a slash denotes a bucket marker.
func (k *Keys) GetObjectID(name string) protocol.ObjectID {
	mac := k.identifierHashes.acquireHash()
	defer k.identifierHashes.releaseHash(mac)
	mac.Write([]byte(name))
	id := protocol.ObjectID(mac.Sum(nil))
	if k.collection != protocol.NoCollection {
		return protocol.NewCollectionDocumentID(k.collection, id)
	}
	if !strings.Contains(name, Separator) {
		clear(id[:8])
	}
	return id
}

// IsBucketMarker reports whether an object is a bucket marker and not a document. It needs no key:
// the first 8 bytes of a marker's ID are zero, so the markers are the first records of group 0.
func IsBucketMarker(id protocol.ObjectID) bool { return binary.BigEndian.Uint64(id[:]) == 0 }

// hashPool reuses HMAC-SHA256 states of one key, which saves the key schedule.
type hashPool struct {
	key  []byte
	idle sync.Pool
}

func (p *hashPool) acquireHash() hash.Hash {
	if mac, found := p.idle.Get().(hash.Hash); found {
		return mac
	}
	return hmac.New(sha256.New, p.key)
}

func (p *hashPool) releaseHash(mac hash.Hash) {
	mac.Reset()
	p.idle.Put(mac)
}

// mustSucceed unwraps the result of a library call that fails only for key or input sizes that this package never passes.
func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(fmt.Sprintf("sealing: %v", err))
	}
	return value
}

func newCorruptError(format string, arguments ...any) error {
	return protocol.NewError(protocol.CodeCorrupt, format, arguments...)
}
