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
//
// The content key is random for each stored version.
package sealing

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"strings"
	"sync"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"custody/internal/protocol"
)

const (
	// KeySize is the length of an archive's sealing key, in bytes.
	KeySize = 32
	// formatVersion is the first byte of a sealed object and of sealed attributes.
	formatVersion = 1
	// tagSize is the length of the synthetic IV that starts each AES-SIV ciphertext.
	tagSize = 16
)

// Keys holds the keys that are derived from an archive's sealing key. It is safe for concurrent use.
type Keys struct {
	nameCipher       *subtle.AESSIV
	attributesCipher *subtle.AESSIV
	wrappingCipher   *subtle.AESSIV
	identifierHashes hashPool
	contentHashes    hashPool
}

// NewKeys derives one key for each purpose with HKDF-SHA256.
func NewKeys(sealingKey []byte) (*Keys, error) {
	if len(sealingKey) != KeySize {
		return nil, fmt.Errorf("sealing key has %d bytes, expected %d", len(sealingKey), KeySize)
	}
	deriveKey := func(purpose string, size int) []byte {
		return mustSucceed(hkdf.Key(sha256.New, sealingKey, nil, "custody v1 "+purpose, size))
	}
	deriveCipher := func(purpose string) *subtle.AESSIV {
		return mustSucceed(subtle.NewAESSIV(deriveKey(purpose, subtle.AESSIVKeySize)))
	}
	return &Keys{
		nameCipher:       deriveCipher("name"),
		attributesCipher: deriveCipher("attributes"),
		wrappingCipher:   deriveCipher("key wrapping"),
		identifierHashes: hashPool{key: deriveKey("object ID", sha256.Size)},
		contentHashes:    hashPool{key: deriveKey("fingerprint", sha256.Size)},
	}, nil
}

// GetObjectID returns the keyed hash of a name. A name without a slash denotes a bucket marker.
func (k *Keys) GetObjectID(name string) protocol.ObjectID {
	mac := k.identifierHashes.acquireHash()
	defer k.identifierHashes.releaseHash(mac)
	mac.Write([]byte(name))
	id := protocol.ObjectID(mac.Sum(nil))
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
