package sealing

import (
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"hash"

	"custody/internal/protocol"
)

// ErrTooLarge is returned by the Write methods of Writer and ContentHasher.
var ErrTooLarge = errors.New("the document exceeds the size limit")

// ContentHasher computes the attributes that follow from the whole plaintext of a document.
type ContentHasher struct {
	keys                     *Keys
	md5, sha256, fingerprint hash.Hash
	hasher                   parallelHasher // Of those three.
	size                     int64
}

// NewContentHasher returns a ContentHasher without bytes.
func (k *Keys) NewContentHasher() *ContentHasher {
	h := &ContentHasher{keys: k, md5: md5.New(), sha256: sha256.New(), fingerprint: k.contentHashes.acquireHash()}
	h.hasher.hashes = []hash.Hash{h.md5, h.sha256, h.fingerprint}
	return h
}

// Write implements io.Writer. It fails with ErrTooLarge once the plaintext exceeds MaxLargeDocumentSize.
func (h *ContentHasher) Write(plaintext []byte) (int, error) {
	h.size += int64(len(plaintext))
	if h.size > protocol.MaxLargeDocumentSize {
		return 0, ErrTooLarge
	}
	h.hasher.addBytes(plaintext)
	return len(plaintext), nil
}

// Finish sets the Size, MD5 and Fingerprint of attributes, and returns the SHA-256. No other call may follow.
func (h *ContentHasher) Finish(attributes *Attributes) [sha256.Size]byte {
	attributes.Size = h.size
	h.hasher.flushBytes()
	h.md5.Sum(attributes.MD5[:0])
	attributes.Fingerprint = Fingerprint(h.fingerprint.Sum(nil))
	h.keys.contentHashes.releaseHash(h.fingerprint)
	return [sha256.Size]byte(h.sha256.Sum(nil))
}
