package client

import (
	"bytes"
	"context"
	"errors"
	"io"

	"custody/internal/access/sealing"
	"custody/internal/core/operation"
	"custody/internal/protocol"
)

// Client.Get and BulkReader.Get both read through openDocument, in two steps:
//
//  1. openObject obtains the start of the current version's sealed object, or the reason why it is unavailable.
//  2. newReader turns that object into the plaintext of the requested range.

// prefetchSize is the number of sealed bytes that a read obtains before it returns: any header and the first chunk.
var prefetchSize = sealing.MaxHeaderSize + sealing.GetBodySize(sealing.ChunkSize)

const wholeObjectLength = protocol.MaxObjectSize

// prefetchResult is what a batch of a BulkReader has confirmed about one document. The zero value confirms nothing.
type prefetchResult struct {
	version Version // Zero unless the batch has supplied prefix.
	prefix  []byte  // The first sealed bytes of version.
	refusal error   // Nil unless the document is on an absent holder and in no stripe, or the link is dead.
}

func (p prefetchResult) isEmpty() bool { return p.version == 0 && p.refusal == nil }

// openedObject is one version of a sealed object whose header is verified.
type openedObject struct {
	header *sealing.Header
	prefix []byte // The first sealed bytes. Concurrent reads may share them, so they must not be modified.
}

// openDocument opens the version of a document that is current at some moment between the prefetch, or else this call, and its return.
func (c *Client) openDocument(ctx context.Context, object target, options GetOptions, prefetched prefetchResult) (*Reader, error) {
	if err := c.checkAccess(object.name); err != nil {
		return nil, err
	}
	if c.IsWriteOnly() {
		return nil, errWriteOnly
	}
	if options.Length < 0 {
		return nil, protocol.NewError(CodeInvalid, "Length is %d, expected at least 0", options.Length)
	}
	source := &sealedReader{client: c, ctx: ctx, object: object, viaPeer: options.ViaPeer, noWait: options.NoWait}
	if prefetched.isEmpty() { // The window of its batch has admitted any other read.
		slot, err := c.readAdmission.acquireSlot(ctx)
		if err != nil {
			return nil, err
		}
		defer c.readAdmission.releaseSlot(slot)
	}
	if err := source.checkModified(options.UnlessVersion); err != nil {
		return nil, c.explainAbsence(ctx, object, err)
	}
	for {
		var reader *Reader
		opened, err := source.openObject(options, prefetched)
		if err == nil {
			reader, err = newReader(source, opened, options)
		}
		if err == nil {
			return reader, nil
		}
		source.closeBody()
		switch {
		case prefetched.version != 0: // A read of its own finds the current version, or the cause of the failure.
			return c.openDocument(ctx, object, options, prefetchResult{})
		case errors.Is(err, operation.ErrVersionReplaced):
			source.discardVersion()
		case !source.rejectBytes(err):
			return nil, c.explainAbsence(ctx, object, err)
		}
	}
}

// checkModified returns ErrNotModified if knownVersion is not zero, and the witnesses confirm that it is current.
func (r *sealedReader) checkModified(knownVersion Version) error {
	if knownVersion == 0 {
		return nil
	}
	version, err := r.confirmVersion()
	if version == knownVersion {
		return classifyError(CodePreconditionFailed, ErrNotModified, "version %d is current", version)
	}
	return err
}

// openObject fixes the version that r reads. It requests the whole object unless options select a range.
func (r *sealedReader) openObject(options GetOptions, prefetched prefetchResult) (openedObject, error) {
	switch {
	case prefetched.refusal != nil:
		return openedObject{}, prefetched.refusal
	case prefetched.version != 0:
		return r.adoptPrefix(prefetched.version, prefetched.prefix)
	case options.Offset != 0 || options.Length != 0:
		return r.readHeader(prefetchSize)
	case options.ViaPeer != 0 || options.NoWait: // A shared download would ask other peers, or wait for longer.
		return r.readHeader(wholeObjectLength)
	default:
		return r.readWhole()
	}
}

// readHeader requests the first length bytes, and reads up to prefetchSize of them.
func (r *sealedReader) readHeader(length int64) (openedObject, error) {
	if err := r.selectRange(0, length); err != nil {
		return openedObject{}, err
	}
	prefix := make([]byte, min(r.end, prefetchSize))
	if _, err := io.ReadFull(r, prefix); err != nil {
		return openedObject{}, err
	}
	return r.openHeader(prefix)
}

// adoptPrefix continues from bytes that another request has obtained. A majority must have confirmed version since the read began.
func (r *sealedReader) adoptPrefix(version Version, prefix []byte) (openedObject, error) {
	r.version, r.position, r.end = version, int64(len(prefix)), int64(len(prefix))
	return r.openHeader(prefix)
}

func (r *sealedReader) openHeader(prefix []byte) (openedObject, error) {
	header, err := r.client.keys.SelectByID(r.object.id).ReadHeader(r.object.id, bytes.NewReader(prefix))
	if err == nil {
		err = r.client.checkSealedName(r.object, header.Name)
	}
	return openedObject{header: header, prefix: prefix}, err
}

// newReader reads the whole body of a manifest. It requests no chunk before the first Read.
func newReader(source *sealedReader, opened openedObject, options GetOptions) (*Reader, error) {
	header := opened.header
	offset, length := options.clampRange(header.Attributes.Size)
	if !header.Attributes.Link.IsManifest() {
		return newBodyReader(source, opened, offset, length)
	}
	reader, err := newBodyReader(source, opened, 0, header.GetPlaintextSize())
	if err != nil {
		return nil, err
	}
	entries, err := header.ReadManifest(unwrappedReader{reader})
	if err != nil {
		return nil, err
	}
	reader.entries = entries
	chunks := chunkSource{client: source.client, document: source.object, version: source.version, upload: reader.Link.Upload, noWait: options.NoWait}
	reader.Offset, reader.Length, reader.chunks = offset, length, newChunkReader(source.ctx, chunks, listSpans(entries, ByteRange{offset, length}))
	return reader, nil
}

// newBodyReader takes from source only the bytes that the prefix of opened lacks.
func newBodyReader(source *sealedReader, opened openedObject, offset, length int64) (*Reader, error) {
	header, prefixSize := opened.header, int64(len(opened.prefix))
	start, end := header.LocateRange(offset, length)
	trailerOffset, requestStart, requestEnd := header.GetTrailerOffset(), max(start, prefixSize), max(end, prefixSize)
	if end == trailerOffset && source.position == requestStart {
		requestEnd = max(requestEnd, source.end) // The open request also covers the trailer.
	}
	if err := source.selectRange(requestStart, requestEnd); err != nil {
		return nil, err
	}
	return &Reader{
		Info:   Info{Name: source.object.name, ObjectID: source.object.id, Version: source.version, Attributes: header.Attributes},
		Offset: offset, Length: length, header: header, source: source, trailer: opened.prefix[min(trailerOffset, prefixSize):],
		plaintext: header.NewReader(io.MultiReader(bytes.NewReader(opened.prefix[min(start, prefixSize):]), source), offset, length),
	}, nil
}
