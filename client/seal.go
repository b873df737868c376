package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"maps"
	"sync"
	"time"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

type copyBuffer [sealing.ChunkSize]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

func acquireCopyBuffer() *copyBuffer { return copyBuffers.Get().(*copyBuffer) }

// sealedObject is a document that is ready to be stored.
type sealedObject struct {
	target
	header *sealing.Header
	body   spool
	item   protocol.StoreItem
	upload *chunkedUpload // Not nil if the object is a manifest that owns its upload.
	// hasDefaultTime is set unless the caller has chosen ModifiedAt.
	hasDefaultTime bool

	contentDigest     Digest
	evidence, trailer []byte // Before and after sealing. Nil without HasEvidence, and until signObjects.
	// partialDigest covers the header and the body while item awaits signObjects, and is otherwise nil.
	partialDigest hash.Hash
}

func (o *sealedObject) newReader() io.Reader {
	return io.MultiReader(bytes.NewReader(o.header.GetBytes()), o.body.newReader(), bytes.NewReader(o.trailer))
}

// releaseObject takes the result of the store.
func (o *sealedObject) releaseObject(info Info, err error) {
	o.body.closeFile()
	if o.upload != nil {
		o.upload.closeUpload(err == nil && info.Link.Upload == o.upload.command.Upload, err)
	}
}

// bodySealer writes the body of object, and sets the attributes that follow from its contents. The result seals the header.
type bodySealer func(object *sealedObject, attributes *Attributes) (*sealing.Writer, error)

// sealDocument reads plaintext to its end, and stores its chunks if it is large. The caller must call signObjects and releaseObject on the result.
func (c *Client) sealDocument(ctx context.Context, name string, plaintext io.Reader, options *PutOptions) (*sealedObject, error) {
	return c.buildObject(ctx, name, options, func(object *sealedObject, attributes *Attributes) (*sealing.Writer, error) {
		return c.sealContents(ctx, object, attributes, &contextReader{ctx, plaintext}, options)
	})
}

func (c *Client) buildObject(ctx context.Context, name string, options *PutOptions, sealBody bodySealer) (*sealedObject, error) {
	object := &sealedObject{target: c.resolveName(name), body: spool{directory: c.options.SpoolDirectory}}
	var attributes Attributes
	writer, err := sealBody(object, &attributes)
	if err == nil && options.KeepsEvidence && options.Evidence == nil && options.Precondition != RequireAbsence() {
		options.Evidence, err = c.findEqualDeposit(ctx, object, attributes.Fingerprint)
	}
	if err == nil {
		err = object.sealHeader(writer, attributes, options)
	}
	if err == nil {
		err = object.buildItem(ctx, options.Precondition)
	}
	if err == nil {
		err = c.checkActive(ctx)
	} else if GetCode(err) == CodeInternal && getContextError(ctx) != nil {
		err = addContextError(ctx, newCancellationError(err))
	}
	if err != nil {
		object.releaseObject(Info{}, err)
		return nil, err
	}
	return object, nil
}

// sealContents is a bodySealer. Unless options announce a large document, it spools the first bytes, and reads them again if more follow.
func (c *Client) sealContents(ctx context.Context, object *sealedObject, attributes *Attributes, plaintext io.Reader, options *PutOptions) (*sealing.Writer, error) {
	if options.ExpectedSize > MaxDocumentSize {
		return nil, newTooLargeError(options.ExpectedSize)
	}
	writer := c.keys.SelectByName(object.name).NewWriter(&object.body)
	var spooledSize int64
	var copyErr error
	if options.ExpectedSize <= MaxUnchunkedSize {
		spooledSize, copyErr = copyPooled(writer, io.LimitReader(plaintext, MaxUnchunkedSize+1))
	}
	if copyErr == nil && max(spooledSize, options.ExpectedSize) > MaxUnchunkedSize {
		err := c.checkPreconditionEarly(ctx, object.target, options)
		if err == nil {
			object.upload, err = c.openUpload(ctx, object.target, options)
		}
		switch {
		case err != nil && !errors.Is(err, ErrNotFinalized):
			return nil, err
		case err != nil && options.ExpectedSize > protocol.MaxDocumentSize:
			return nil, newUnchunkedSizeError(options.ExpectedSize)
		case err != nil:
			_, copyErr = copyPooled(writer, plaintext)
		}
	}
	finishErr := writer.Finish(attributes)
	object.contentDigest = writer.SHA256
	if errors.Is(copyErr, sealing.ErrTooLarge) {
		return nil, newUnchunkedSizeError(attributes.Size)
	}
	if err := errors.Join(copyErr, finishErr); err != nil || object.upload == nil {
		return writer, newLocalError(err)
	}
	header, err := writer.SealHeader(object.id, object.name, attributes)
	if err != nil {
		return nil, err
	}
	spooled := object.body
	defer spooled.closeFile()
	object.body = spool{directory: spooled.directory}
	return c.sealChunks(ctx, object, attributes, io.MultiReader(header.NewReader(spooled.newReader(), 0, spooledSize), plaintext), options)
}

// sealChunks is a bodySealer for an object with an upload.
func (c *Client) sealChunks(ctx context.Context, object *sealedObject, attributes *Attributes, plaintext io.Reader, options *PutOptions) (*sealing.Writer, error) {
	hasher := c.keys.SelectByID(object.id).NewContentHasher()
	if c.IsWriteOnly() {
		if record, err := c.fetchRecord(ctx, object.target); err == nil && record.Damage == CodeOK {
			return c.sealRepeatedDeposit(object, attributes, plaintext, hasher)
		}
	}
	entries, err := object.upload.storeChunks(ctx, io.TeeReader(plaintext, hasher), options.OnSent)
	object.contentDigest = hasher.Finish(attributes)
	if attributes.Size > MaxDocumentSize {
		return nil, newTooLargeError(attributes.Size)
	}
	if err != nil {
		return nil, err
	}
	return object.upload.sealManifest(ctx, object, entries, attributes)
}

// sealRepeatedDeposit is sealChunks for a depositor whose document exists. The group denies that store, and compareDeposit then needs only the hashes.
// The manifest lists one chunk that was never stored, so the group also refuses it if the document has been deleted meanwhile.
func (c *Client) sealRepeatedDeposit(object *sealedObject, attributes *Attributes, plaintext io.Reader, hasher *sealing.ContentHasher) (*sealing.Writer, error) {
	_, err := copyPooled(hasher, plaintext)
	if object.contentDigest = hasher.Finish(attributes); err != nil {
		return nil, newLocalError(err)
	}
	absent := sealing.ManifestEntry{Index: protocol.MaxChunkCount - 1}
	attributes.Link, object.item.Chunks = protocol.ManifestLink{Upload: object.upload.command.Upload, ChunkCount: 1}, []protocol.ChunkIndex{absent.Index}
	return c.keys.SelectByID(object.id).WriteManifest(&object.body, []sealing.ManifestEntry{absent})
}

// checkPreconditionEarly saves the upload of a document whose commit would fail. With a token, the existing version may be that of this write.
func (c *Client) checkPreconditionEarly(ctx context.Context, object target, options *PutOptions) error {
	expected := options.Precondition.value
	if expected.Condition == protocol.ConditionNone || options.Token != nil {
		return nil
	}
	record, err := c.fetchRecord(ctx, object)
	if err == nil && record.Label.Version != expected.Version || GetCode(err) == CodeNotFound && expected.Version != 0 {
		return protocol.NewError(CodePreconditionFailed, "the current version is not the expected version %d, where 0 means absent", expected.Version)
	}
	return nil
}

func (o *sealedObject) sealHeader(writer *sealing.Writer, attributes Attributes, options *PutOptions) (err error) {
	attributes.CustomETag, attributes.ContentType, attributes.Metadata, attributes.Checksums = options.CustomETag, options.ContentType, options.Metadata, options.Checksums
	attributes.ModifiedAt = options.ModifiedAt
	if attributes.ModifiedAt.IsZero() {
		attributes.ModifiedAt = time.Now()
	}
	defaultTime := attributes.ModifiedAt
	if options.Finalize != nil {
		if err := options.Finalize(&attributes); err != nil {
			return newLocalError(err)
		}
	}
	attributes.HasEvidence = !sealing.IsBucketMarker(o.id)
	if kept := options.Evidence; kept != nil {
		if kept.name != o.name || kept.fingerprint != attributes.Fingerprint {
			return protocol.NewError(CodeInvalid, "Evidence is that of another name or other contents")
		}
		attributes.HasEvidence = len(kept.encoded) > 0
		if attributes.HasEvidence {
			o.evidence = kept.encoded
		}
	}
	// renewHeader encodes the maps again, possibly after the caller has reused them.
	attributes.Metadata, attributes.Checksums = maps.Clone(attributes.Metadata), maps.Clone(attributes.Checksums)
	o.hasDefaultTime = options.ModifiedAt.IsZero() && attributes.ModifiedAt.Equal(defaultTime)
	attributes.ModifiedAt = attributes.ModifiedAt.Truncate(time.Millisecond).UTC()
	o.header, err = writer.SealHeader(o.id, o.name, &attributes)
	return err
}

func (o *sealedObject) buildItem(ctx context.Context, precondition Precondition) (err error) {
	o.item.Object, o.item.Name, o.item.Attributes, o.item.Precondition = o.id, o.header.Name, o.header.SealedAttributes, precondition.value
	o.trailer, o.partialDigest = nil, sha256.New()
	o.item.Size, err = copyPooled(o.partialDigest, &contextReader{ctx, o.newReader()})
	if o.evidence != nil || !o.header.Attributes.HasEvidence {
		o.completeItem()
	}
	return err
}

// completeItem seals any evidence, and makes the size and the digest of the item final.
func (o *sealedObject) completeItem() {
	if o.evidence != nil {
		o.trailer = o.header.SealTrailer(o.evidence)
	}
	o.partialDigest.Write(o.trailer)
	o.partialDigest.Sum(o.item.Digest[:0])
	o.item.Size, o.partialDigest = o.item.Size+int64(len(o.trailer)), nil
}

// canReplaceKey is false for the parts of a large document, all of which need one key generation.
func (o *sealedObject) canReplaceKey() bool {
	return o.id.GetCollection() != protocol.NoCollection && !o.id.IsChunk() && !o.header.Attributes.Link.IsManifest()
}

// renewHeader returns the object under the newest key generation. A default ModifiedAt becomes the current time, so that a repeated attempt is not dated before
// the version that it replaces. If the body cannot be read it returns o, whose stream then fails for the same cause.
func (o *sealedObject) renewHeader(ctx context.Context, keys *sealing.Keys) *sealedObject {
	renewed, attributes := *o, o.header.Attributes
	if o.hasDefaultTime {
		attributes.ModifiedAt = time.Now().Truncate(time.Millisecond).UTC()
	}
	var err error
	if renewed.header, err = keys.ReplaceAttributes(o.id, o.header, &attributes); err != nil || renewed.buildItem(ctx, Precondition{o.item.Precondition}) != nil {
		return o
	}
	return &renewed
}

// copyPooled is io.Copy without an allocated buffer.
func copyPooled(destination io.Writer, source io.Reader) (int64, error) {
	buffer := acquireCopyBuffer()
	defer copyBuffers.Put(buffer)
	// The wrappers hide ReadFrom and WriteTo methods, which may allocate.
	return io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, buffer[:])
}

// contextReader fails once its context has ended.
type contextReader struct {
	ctx    context.Context
	source io.Reader
}

func (r *contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.source.Read(buffer)
}
