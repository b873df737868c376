package sealing

import (
	"errors"
	"io"

	"github.com/minio/sio"
)

const (
	// ChunkSize is the number of plaintext bytes that are authenticated together.
	ChunkSize     = 64 << 10
	chunkOverhead = 32
)

// GetBodySize returns the length of the encrypted body of a document of size bytes.
func GetBodySize(size int64) int64 { return size + (size+ChunkSize-1)/ChunkSize*chunkOverhead }

// LocateRange returns the bytes of the sealed object, from start up to end, that hold a range of the plaintext.
// The range must lie within the document.
func (h *Header) LocateRange(offset, length int64) (start, end int64) {
	headerSize := int64(len(h.encoded))
	if length == 0 {
		return headerSize, headerSize
	}
	chunkEnd := (offset + length + ChunkSize - 1) / ChunkSize * ChunkSize
	return headerSize + GetBodySize(offset-offset%ChunkSize), headerSize + GetBodySize(min(chunkEnd, h.GetPlaintextSize()))
}

// NewReader returns a range of the plaintext. source supplies the bytes that LocateRange names.
// No byte is returned before its chunk is authenticated. Damage and truncation have CodeCorrupt.
func (h *Header) NewReader(source io.Reader, offset, length int64) io.Reader {
	reader := &bodyReader{remaining: length}
	if length > 0 {
		start, end := h.LocateRange(offset, length)
		reader.skipCount = offset % ChunkSize
		reader.decrypter = mustSucceed(sio.DecryptReader(io.LimitReader(source, end-start), newBodyConfig(h.contentKey, offset/ChunkSize)))
		reader.endsDocument = offset+length == h.GetPlaintextSize()
	}
	return reader
}

type bodyReader struct {
	decrypter    io.Reader
	skipCount    int64 // Bytes of the first chunk that precede the range.
	remaining    int64
	endsDocument bool
	err          error // The first failure. sio would continue with the next chunk.
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.skipCount > 0 {
		_, err := io.CopyN(io.Discard, r.decrypter, r.skipCount)
		r.skipCount, r.err = 0, classifyBodyError(err)
	}
	if r.err != nil {
		return 0, r.err
	}
	if r.remaining == 0 {
		return 0, io.EOF
	}
	count, err := r.decrypter.Read(buffer[:min(int64(len(buffer)), r.remaining)])
	r.remaining -= int64(count)
	if r.remaining > 0 {
		r.err = classifyBodyError(err)
		return count, r.err
	}
	if r.endsDocument {
		// sio returns its 64 KiB buffer to its pool only when it reaches the end of the stream.
		_, _ = r.decrypter.Read(make([]byte, 1))
	}
	return count, nil
}

func classifyBodyError(err error) error {
	if failure, found := errors.AsType[sio.Error](err); found {
		return newCorruptError("the sealed body is damaged: %v", failure)
	}
	return classifyReadError(err)
}
