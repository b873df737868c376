package blobstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"custody/internal/protocol"
)

// Reader reads a fixed list of copies. Reading them in the order in which they
// were stored takes one system call for every 256 KiB. It is not safe for concurrent use.
type Reader struct {
	store   *Store
	refs    []protocol.CopyRef
	handles []copyHandle
	// runEnds[i] is the offset up to which the bytes of copy i and its successors are contiguous.
	runEnds []int64
	decoder copyDecoder
}

// NewReader returns a reader of the copies, which may belong to several batches. It retains refs. Call Close afterwards.
func (s *Store) NewReader(group protocol.GroupID, refs []protocol.CopyRef) *Reader {
	reader := &Reader{
		store: s, refs: refs, handles: s.findCopies(group, refs),
		runEnds: make([]int64, len(refs)), decoder: copyDecoder{objects: s.getObjectReaders()},
	}
	for i := len(refs) - 1; i >= 0; i-- {
		reader.runEnds[i] = reader.handles[i].getExtent().end
		if i+1 < len(refs) && reader.handles[i+1].offset == reader.runEnds[i] {
			reader.runEnds[i] = reader.runEnds[i+1]
		}
	}
	return reader
}

// CopyObject writes the whole of copy refs[index] to destination, in chunks of at most 64 KiB.
// It fails like CopyRange, and the other copies remain readable.
func (r *Reader) CopyObject(destination io.Writer, index int) error {
	return r.copyRange(destination, index, extent{0, int64(r.handles[index].size)}, r.runEnds[index])
}

// Close releases the reader's buffer and keys.
func (r *Reader) Close() {
	r.decoder.releaseBuffer()
	clear(r.handles)
}

// CopyRange writes length bytes of a copy, starting at offset, to destination.
// The range is clamped to the object, and a negative length means to its end.
//
// Each chunk is authenticated before it is written, so after an error
// destination has received a correct prefix, which may be empty.
// The error is ErrWiped, ErrMissing, ErrCorrupt or that of destination.
func (s *Store) CopyRange(destination io.Writer, group protocol.GroupID, ref protocol.CopyRef, offset, length int64) error {
	reader := s.NewReader(group, []protocol.CopyRef{ref})
	defer reader.Close()
	stored := &reader.handles[0]
	requested := extent{min(max(offset, 0), int64(stored.size)), int64(stored.size)}
	if length >= 0 && length < requested.getLength() {
		requested.end = requested.start + length
	}
	return reader.copyRange(destination, 0, requested, stored.getChunkExtent((requested.end-1)/chunkSize).end)
}

func (r *Reader) copyRange(destination io.Writer, index int, requested extent, readAheadEnd int64) error {
	handle := &r.handles[index]
	if !r.store.isReadable(handle) {
		return describeReadError(r.refs[index], ErrWiped)
	}
	if err := r.decoder.cipher.setKey(&handle.key); err != nil {
		return err
	}
	for requested.getLength() > 0 {
		chunk, err := r.decoder.readChunk(&handle.storedCopy, requested.start/chunkSize, readAheadEnd)
		if handle.isKeyChecked {
			r.store.updateCopies(r.handles[index:index+1], func(stored *storedCopy) { stored.key, stored.isKeyChecked = handle.key, true })
		}
		// The check follows the read: if the copy is still stored, nothing had reused its bytes.
		if !r.store.isReadable(handle) {
			err = ErrWiped
		}
		if err != nil {
			return describeReadError(r.refs[index], err)
		}
		chunk = chunk[requested.start%chunkSize:]
		chunk = chunk[:min(int64(len(chunk)), requested.getLength())]
		if _, err := destination.Write(chunk); err != nil {
			return err
		}
		requested.start += int64(len(chunk))
	}
	return nil
}

func describeReadError(ref protocol.CopyRef, err error) error {
	return fmt.Errorf("read object %s of transfer %d: %w", ref.Object, ref.Transfer, err)
}

// objectReaders reads the object file. Only a read from the device shows damage, because the page cache keeps a wrong read.
type objectReaders struct{ cached, device io.ReaderAt }

// copyDecoder reads and decrypts chunks through a read-ahead buffer.
type copyDecoder struct {
	objects      objectReaders
	cipher       chunkCipher
	buffer       *[]byte
	unread       []byte // The buffered bytes that have not been decrypted in place.
	unreadOffset int64
	unreadErr    error // The I/O error at the end of unread, or nil. A bad sector can take seconds for each read.
}

// readChunk returns a chunk of the copy whose key is set. The result is valid until the next call.
// It may repair the key of stored.
func (d *copyDecoder) readChunk(stored *storedCopy, index, readAheadEnd int64) ([]byte, error) {
	chunk, err := d.decodeChunk(stored, index, readAheadEnd)
	if isDamage(err) {
		// A read-ahead could fail for the damage of another copy.
		d.objects.cached, d.unread, d.unreadErr = d.objects.device, nil, nil
		chunk, err = d.decodeChunk(stored, index, stored.getChunkExtent(index).end)
	}
	if !errors.Is(err, errNotAuthentic) || stored.isKeyChecked {
		return chunk, err
	}
	stored.isKeyChecked = true
	if !repairKey(d.objects.device, stored) {
		return nil, err
	}
	if err := d.cipher.setKey(&stored.key); err != nil {
		return nil, err
	}
	return d.decodeChunk(stored, index, readAheadEnd)
}

func (d *copyDecoder) decodeChunk(stored *storedCopy, index, readAheadEnd int64) ([]byte, error) {
	sealed := stored.getChunkExtent(index)
	if sealed.start < d.unreadOffset || sealed.end > d.unreadOffset+int64(len(d.unread)) {
		if err := d.fillBuffer(sealed, readAheadEnd); err != nil {
			return nil, err
		}
	}
	chunk := d.unread[sealed.start-d.unreadOffset : sealed.end-d.unreadOffset]
	d.unread, d.unreadOffset = d.unread[sealed.end-d.unreadOffset:], sealed.end
	return d.cipher.decryptChunk(index, chunk)
}

func (d *copyDecoder) fillBuffer(needed extent, readAheadEnd int64) error {
	if failedOffset := d.unreadOffset + int64(len(d.unread)); d.unreadErr != nil && needed.start <= failedOffset && failedOffset < needed.end {
		return d.unreadErr
	}
	if d.buffer == nil {
		d.buffer = acquireBuffer()
	}
	length, err := d.objects.cached.ReadAt((*d.buffer)[:min(readAheadEnd-needed.start, 4*sealedChunkSize)], needed.start)
	d.unread, d.unreadOffset, d.unreadErr = (*d.buffer)[:length], needed.start, nil
	if err != nil && !errors.Is(err, io.EOF) {
		d.unreadErr = classifyReadError(err)
	}
	if int64(length) >= needed.getLength() {
		return nil
	}
	return classifyReadError(err)
}

func (d *copyDecoder) releaseBuffer() {
	releaseBuffer(d.buffer)
	*d = copyDecoder{objects: d.objects}
}

// classifyReadError converts the error of a short read of the object file.
func classifyReadError(err error) error {
	switch {
	case errors.Is(err, io.EOF):
		return ErrMissing
	case errors.Is(err, fs.ErrClosed):
		return err
	default:
		return fmt.Errorf("%w: %w", ErrReadFailed, err)
	}
}

// checkPresence reads only the last tag of a copy.
func checkPresence(objects objectReaders, stored *storedCopy) error {
	if stored.size == 0 || checkLastTag(objects.cached, stored) == nil {
		return nil
	}
	return checkLastTag(objects.device, stored)
}

func checkLastTag(file io.ReaderAt, stored *storedCopy) error {
	tag := make([]byte, tagSize)
	if length, err := file.ReadAt(tag, stored.getExtent().end-tagSize); length < tagSize {
		return classifyReadError(err)
	}
	if isTagAbsent(tag) {
		return ErrMissing
	}
	return nil
}
