package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"

	"custody/internal/access/sealing"
	"custody/internal/core/operation"
	"custody/internal/protocol"
)

// prefetchSize is the number of sealed bytes that Get reads before it returns: any header and the first chunk.
var prefetchSize = sealing.MaxHeaderSize + sealing.GetBodySize(sealing.ChunkSize)

const wholeObjectLength = protocol.MaxObjectSize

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
	// NoWait refuses the read within a second if its holder or a majority of its witnesses is known to be away, or the holder is overloaded.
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

	plaintext io.Reader // Nil after Close.
	source    *sealedReader
}

// Get opens the version of a document that is current at some moment during the call.
// ctx also governs the Reader, which the caller must close.
func (c *Client) Get(ctx context.Context, name string, options GetOptions) (*Reader, error) {
	if err := checkName(name); err != nil {
		return nil, wrapError("get", name, err)
	}
	if options.Length < 0 {
		return nil, wrapError("get", name, protocol.NewError(CodeInvalid, "Length is %d, expected at least 0", options.Length))
	}
	slot, err := c.readAdmission.acquireSlot(ctx)
	if err != nil {
		return nil, wrapError("get", name, err)
	}
	defer c.readAdmission.releaseSlot(slot)
	source := &sealedReader{client: c, ctx: ctx, object: c.resolveName(name), viaPeer: options.ViaPeer, noWait: options.NoWait}
	if options.UnlessVersion != 0 {
		version, err := source.confirmVersion()
		if version == options.UnlessVersion {
			err = classifyError(CodePreconditionFailed, ErrNotModified, "version %d is current", version)
		}
		if err != nil {
			return nil, wrapError("get", name, err)
		}
	}
	for {
		reader, err := c.openDocument(source, options)
		if err == nil {
			return reader, nil
		}
		source.closeBody()
		if !errors.Is(err, operation.ErrVersionReplaced) {
			return nil, wrapError("get", name, err)
		}
		source.discardVersion()
	}
}

func (c *Client) openDocument(source *sealedReader, options GetOptions) (reader *Reader, err error) {
	var prefix []byte
	var header *sealing.Header
	switch {
	case options.Offset != 0 || options.Length != 0:
		prefix, header, err = source.readHeader(prefetchSize)
	case options.ViaPeer != 0 || options.NoWait:
		prefix, header, err = source.readHeader(wholeObjectLength)
	default:
		prefix, header, err = source.readWhole()
	}
	if err != nil {
		return nil, err
	}
	return newReader(source, prefix, header, options)
}

// newReader takes from source only the bytes that prefix, the start of the sealed object, lacks.
func newReader(source *sealedReader, prefix []byte, header *sealing.Header, options GetOptions) (*Reader, error) {
	offset, length := options.clampRange(header.Attributes.Size)
	start, end := header.LocateRange(offset, length)
	prefixSize := int64(len(prefix))
	if err := source.selectRange(max(start, prefixSize), max(end, prefixSize)); err != nil {
		return nil, err
	}
	return &Reader{
		Info:   Info{Name: source.object.name, ObjectID: source.object.id, Version: source.version, Attributes: header.Attributes},
		Offset: offset, Length: length, source: source,
		plaintext: header.NewReader(io.MultiReader(bytes.NewReader(prefix[min(start, prefixSize):]), source), offset, length),
	}, nil
}

// Read implements io.Reader, and returns only authenticated bytes. It continues at the new holder
// if the document moves. If that is impossible because the document was overwritten or
// deleted, the code is CodeSuperseded; a new Get then reads the current version.
func (r *Reader) Read(buffer []byte) (int, error) {
	if r.plaintext == nil {
		return 0, wrapError("get", r.Name, classifyError(CodeInvalid, fs.ErrClosed, "Read was called after Close"))
	}
	r.source.startsNewCall = true
	count, err := r.plaintext.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // io.Reader returns io.EOF unwrapped.
		err = wrapError("get", r.Name, err)
	}
	return count, err
}

// WriteTo implements io.WriterTo, so that io.Copy allocates no buffer.
func (r *Reader) WriteTo(destination io.Writer) (int64, error) { return copyPooled(destination, r) }

// Close releases the connection. It always returns nil.
func (r *Reader) Close() error {
	r.source.closeBody()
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
	_, header, err := source.readHeader(sealing.MaxHeaderSize)
	if err != nil {
		return Header{}, wrapError("read the header of", id.String(), err)
	}
	return Header{Version: source.version, SealedName: header.Name, SealedAttributes: header.SealedAttributes}, nil
}
