package sealing

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/minio/sio"

	"custody/internal/protocol"
)

// A chunk of a large document is a sealed object with the document's name, whose attributes have only its size and fingerprint.
// The body of the manifest lists those for each chunk. That binds each chunk to its position in one version.

// manifestEntrySize is the length of an encoded ManifestEntry: its fields in 2, 4 and 8 bytes, big-endian.
const manifestEntrySize = 14

// ManifestEntry describes one chunk.
type ManifestEntry struct {
	Index       protocol.ChunkIndex
	Size        int64
	Fingerprint Fingerprint
}

// WriteManifest writes the encrypted body of a manifest to destination. The result can then seal its header.
func (k *Keys) WriteManifest(destination io.Writer, entries []ManifestEntry) (*Writer, error) {
	encoded := make([]byte, 0, len(entries)*manifestEntrySize)
	for _, entry := range entries {
		encoded = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(encoded, uint16(entry.Index)), uint32(entry.Size)), entry.Fingerprint[:]...)
	}
	w := &Writer{keys: k, contentKey: generateKey()}
	_, err := sio.Encrypt(struct{ io.Writer }{destination}, bytes.NewReader(encoded), newBodyConfig(w.contentKey, 0))
	return w, err
}

// ReadManifest decodes the whole plaintext of the object of h. Its errors have CodeCorrupt, or are those of plaintext.
func (h *Header) ReadManifest(plaintext io.Reader) ([]ManifestEntry, error) {
	encoded := make([]byte, h.GetPlaintextSize())
	if _, err := io.ReadFull(plaintext, encoded); err != nil {
		return nil, err
	}
	entries, size := make([]ManifestEntry, 0, h.Attributes.Link.ChunkCount), int64(0)
	for ; len(encoded) > 0; encoded = encoded[manifestEntrySize:] {
		entry := ManifestEntry{protocol.ChunkIndex(binary.BigEndian.Uint16(encoded)), int64(binary.BigEndian.Uint32(encoded[2:])), Fingerprint(encoded[6:])}
		if entry.Size > protocol.MaxChunkSize {
			return nil, newCorruptError("the manifest lists a chunk of %d bytes, expected at most %d", entry.Size, protocol.MaxChunkSize)
		}
		entries, size = append(entries, entry), size+entry.Size
	}
	if size != h.Attributes.Size {
		return nil, newCorruptError("the manifest lists %d bytes, expected %d", size, h.Attributes.Size)
	}
	return entries, nil
}

// GetPlaintextSize returns the length of the decrypted body, which for a manifest is not that of its document.
func (h *Header) GetPlaintextSize() int64 {
	if link := h.Attributes.Link; link.IsManifest() {
		return int64(link.ChunkCount) * manifestEntrySize
	}
	return h.Attributes.Size
}

// chunkBufferMargin is what the encryption adds to a full chunk.
const chunkBufferMargin = protocol.MaxChunkSize / ChunkSize * chunkOverhead

// ChunkBuffer holds one chunk, first as plaintext and then encrypted.
type ChunkBuffer [chunkBufferMargin + protocol.MaxChunkSize]byte

// GetPlaintext returns the space for the plaintext.
func (b *ChunkBuffer) GetPlaintext() []byte { return b[chunkBufferMargin:] }

// EncryptChunk replaces the first size bytes of the plaintext by the body of a sealed object. The Writer can then seal its header.
func (k *Keys) EncryptChunk(buffer *ChunkBuffer, size int64) (w *Writer, body []byte) {
	w = &Writer{keys: k, contentKey: generateKey()}
	// Each package is read before it is written, so the margin keeps the output behind the input.
	output := bytes.NewBuffer(buffer[:0])
	mustSucceed(sio.Encrypt(struct{ io.Writer }{output}, bytes.NewReader(buffer.GetPlaintext()[:size]), newBodyConfig(w.contentKey, 0)))
	return w, output.Bytes()
}
