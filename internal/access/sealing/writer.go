package sealing

import (
	"crypto/sha256"
	"io"

	"github.com/minio/sio"

	"custody/internal/protocol"
)

// Writer encrypts the body of one document. The header depends on the whole
// plaintext, so it is produced last, and the caller places it before the body.
type Writer struct {
	SHA256 [sha256.Size]byte // Of the plaintext. Finish sets it.

	keys       *Keys
	contentKey []byte
	encrypter  io.WriteCloser
	hasher     *ContentHasher
}

// NewWriter returns a Writer that writes the encrypted body to destination. The caller must call Finish.
func (k *Keys) NewWriter(destination io.Writer) *Writer {
	contentKey := generateKey()
	// The wrapper hides any Close method of destination, which sio would call.
	encrypter := mustSucceed(sio.EncryptWriter(struct{ io.Writer }{destination}, newBodyConfig(contentKey, 0)))
	return &Writer{keys: k, contentKey: contentKey, encrypter: encrypter, hasher: k.NewContentHasher()}
}

// Write implements io.Writer. It fails with ErrTooLarge once the plaintext exceeds MaxDocumentSize.
func (w *Writer) Write(plaintext []byte) (int, error) {
	if _, err := w.hasher.Write(plaintext); err != nil || w.hasher.size > protocol.MaxDocumentSize {
		return 0, ErrTooLarge
	}
	return w.encrypter.Write(plaintext)
}

// Finish ends the body, and sets the Size, MD5 and Fingerprint of attributes.
func (w *Writer) Finish(attributes *Attributes) error {
	w.SHA256 = w.hasher.Finish(attributes)
	return w.encrypter.Close()
}

// SealHeader returns the header for the finished body.
func (w *Writer) SealHeader(id protocol.ObjectID, name string, attributes *Attributes) (*Header, error) {
	return w.keys.sealHeader(id, w.keys.SealName(name), attributes, w.contentKey)
}

// ComputeFingerprint returns the Fingerprint that a Writer would compute for the contents of source.
func (k *Keys) ComputeFingerprint(source io.Reader, buffer []byte) (Fingerprint, error) {
	mac := k.contentHashes.acquireHash()
	defer k.contentHashes.releaseHash(mac)
	// The wrapper hides any WriteTo method of source, which would allocate its own buffer.
	_, err := io.CopyBuffer(mac, struct{ io.Reader }{source}, buffer)
	return Fingerprint(mac.Sum(nil)), err
}

// ComputeBufferFingerprint is ComputeFingerprint for contents in memory.
func (k *Keys) ComputeBufferFingerprint(contents []byte) Fingerprint {
	mac := k.contentHashes.acquireHash()
	defer k.contentHashes.releaseHash(mac)
	mac.Write(contents)
	return Fingerprint(mac.Sum(nil))
}

var bodyCipherSuites = []byte{sio.AES_GCM}

func newBodyConfig(contentKey []byte, firstChunk int64) sio.Config {
	return sio.Config{
		MinVersion: sio.Version20, MaxVersion: sio.Version20, CipherSuites: bodyCipherSuites,
		Key: contentKey, SequenceNumber: uint32(firstChunk),
	}
}
