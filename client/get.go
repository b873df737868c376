package client

import (
	"cmp"
	"context"
	"io"
	"io/fs"

	"custody/internal/access/sealing"
)

// GetOptions are the optional parameters of Get. The zero value reads the whole document.
type GetOptions struct {
	// Offset is the first byte to read. A negative value counts from the end. It is clamped to the document.
	Offset int64
	// Length is the largest number of bytes to read. Zero means to the end.
	Length int64
	// ViaPeer, if not zero, is the only peer to ask. Unless it is the holder, the code is CodeNotHolder.
	ViaPeer PeerID
	// UnlessVersion, if not zero, makes Get return ErrNotModified if a witness majority confirms
	// that this version is current and records no damage. The holder is then not asked.
	UnlessVersion Version
	// NoWait refuses the read within a second if a majority of its witnesses is known to be away, if the holder is overloaded,
	// or if the holder is known to be away and the document cannot be decoded.
	NoWait bool
}

// clampRange returns the requested bytes of a document of size bytes.
func (o GetOptions) clampRange(size int64) (offset, length int64) {
	offset = min(o.Offset, size)
	if offset < 0 {
		offset = max(size+offset, 0)
	}
	if o.Length > 0 {
		return offset, min(o.Length, size-offset)
	}
	return offset, size - offset
}

// Reader yields one version of a document. It is not safe for concurrent use.
type Reader struct {
	Info
	Offset int64 // The first byte that Read returns.
	Length int64 // The number of bytes that Read returns.

	header    *sealing.Header
	plaintext io.Reader // Nil after Close.
	readCount int64     // The bytes that Read has returned.
	trailer   []byte    // As much of it as has arrived.
	source    *sealedReader
	chunks    *chunkReader            // Nil unless the document is stored in chunks. It then supplies the plaintext.
	entries   []sealing.ManifestEntry // Those of the manifest, if there is one.
}

// Get opens the version of a document that is current at some moment during the call.
// ctx also governs the Reader, which the caller must close.
func (c *Client) Get(ctx context.Context, name string, options GetOptions) (*Reader, error) {
	reader, err := c.openDocument(ctx, c.resolveName(name), options, prefetchResult{})
	return reader, wrapError("get", name, err)
}

// Read implements io.Reader, and returns only authenticated bytes. It continues at the new holder
// if the document moves, and by decoding if the holder fails. If that is impossible because the document was overwritten or
// deleted, the code is CodeSuperseded; a new Get then reads the current version.
func (r *Reader) Read(buffer []byte) (int, error) {
	if r.plaintext == nil {
		return 0, wrapError("get", r.Name, classifyError(CodeInvalid, fs.ErrClosed, "Read was called after Close"))
	}
	count, err := r.readPlaintext(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // io.Reader returns io.EOF unwrapped.
		err = wrapError("get", r.Name, err)
	}
	return count, err
}

// SkipEqualChunks resumes a download. It skips the chunks with which earlier begins, and returns their size,
// which is 0 for a document without chunks. It must precede the first Read, and reads past the last equal chunk.
func (r *Reader) SkipEqualChunks(earlier io.Reader) (skippedSize int64, err error) {
	if r.chunks == nil {
		return 0, nil
	}
	keys, buffer := r.source.client.keys.SelectByID(r.ObjectID), acquireCopyBuffer()
	defer copyBuffers.Put(buffer)
	for ; len(r.chunks.spans) > 0; r.chunks.spans = r.chunks.spans[1:] {
		span := r.chunks.spans[0]
		fingerprint, err := keys.ComputeFingerprint(&contextReader{r.chunks.ctx, io.LimitReader(earlier, span.Length)}, buffer[:])
		if err != nil || fingerprint != span.Fingerprint {
			return skippedSize, wrapError("get", r.Name, cmp.Or(r.source.client.checkActive(r.chunks.ctx), err))
		}
		skippedSize += span.Length
	}
	return skippedSize, nil
}

// Verify is VerifyContents without its results.
func (r *Reader) Verify() error {
	_, _, err := r.VerifyContents(io.Discard)
	return err
}

// readPlaintext requests bytes that fail their authentication again, for as long as other peers may have them.
func (r *Reader) readPlaintext(buffer []byte) (int, error) {
	if r.chunks != nil {
		for {
			if count, err := r.chunks.Read(buffer); GetCode(err) != CodeSuperseded || !r.followEqualVersion() {
				return count, err
			}
		}
	}
	r.source.startsNewCall = true
	for {
		count, err := r.plaintext.Read(buffer)
		r.readCount += int64(count)
		if r.readCount == r.Length && count > 0 {
			r.receiveTrailer()
		}
		if !r.source.rejectBytes(err) {
			return count, err
		}
		offset, length := r.Offset+r.readCount, r.Length-r.readCount
		r.source.position, r.source.end = r.header.LocateRange(offset, length)
		r.plaintext = r.header.NewReader(r.source, offset, length)
		if count > 0 {
			return count, nil
		}
	}
}

// followEqualVersion reads the remaining chunks from the current version if that has the same contents, as after a key rotation.
func (r *Reader) followEqualVersion() bool {
	offset := r.chunks.spans[0].Offset
	options := GetOptions{Offset: offset, Length: r.Offset + r.Length - offset, NoWait: r.chunks.noWait}
	successor, err := r.source.client.openDocument(r.source.ctx, r.source.object, options, prefetchResult{})
	if err != nil {
		return false
	}
	defer successor.Close()
	if successor.Version == r.chunks.version || successor.Fingerprint != r.Fingerprint || successor.Size != r.Size || successor.chunks == nil {
		return false
	}
	r.source.hasDecoded = r.HasDecoded()
	r.chunks, successor.chunks = successor.chunks, r.chunks
	return true
}

// HasDecoded reports whether the Reader has so far had to decode any bytes from parity, instead of getting them from the holder.
func (r *Reader) HasDecoded() bool {
	return r.source.hasDecoded || r.chunks != nil && r.chunks.hasDecoded
}

// WriteTo implements io.WriterTo, so that io.Copy allocates no buffer.
func (r *Reader) WriteTo(destination io.Writer) (int64, error) { return copyPooled(destination, r) }

// Close releases the connection. It always returns nil.
func (r *Reader) Close() error {
	r.source.closeBody()
	if r.chunks != nil {
		_ = r.chunks.Close()
	}
	r.plaintext = nil
	return nil
}

// Header is the self-description with which every stored object begins.
type Header struct {
	Version          Version
	SealedName       []byte
	SealedAttributes []byte
}

// ReadHeader returns the verified header of an object. Group recovery uses it to restore a record that has no name.
func (c *Client) ReadHeader(ctx context.Context, id ObjectID) (Header, error) {
	source := &sealedReader{client: c, ctx: ctx, object: target{id: id, group: id.GetGroup(c.groupCount)}}
	defer source.closeBody()
	opened, err := source.readHeader(sealing.MaxHeaderSize)
	if err != nil {
		return Header{}, wrapError("read the header of", id.String(), err)
	}
	return Header{Version: source.version, SealedName: opened.header.Name, SealedAttributes: opened.header.SealedAttributes}, nil
}
