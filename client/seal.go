package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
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
	// hasDefaultTime is set unless the caller has chosen ModifiedAt.
	hasDefaultTime bool
}

func (o *sealedObject) newReader() io.Reader {
	return io.MultiReader(bytes.NewReader(o.header.GetBytes()), o.body.newReader())
}

// sealDocument reads plaintext to its end. The caller must call closeFile on the body of the result.
func (c *Client) sealDocument(ctx context.Context, name string, plaintext io.Reader, options *PutOptions) (*sealedObject, error) {
	object := &sealedObject{target: c.resolveName(name), body: spool{directory: c.options.SpoolDirectory}}
	err := c.encryptDocument(object, &contextReader{ctx, plaintext}, options)
	if err == nil {
		err = object.buildItem(ctx, options.Precondition)
	}
	if err == nil {
		err = c.checkActive(ctx)
	} else if GetCode(err) == CodeInternal && getContextError(ctx) != nil {
		err = addContextError(ctx, newCancellationError(err))
	}
	if err != nil {
		object.body.closeFile()
		return nil, err
	}
	return object, nil
}

func (c *Client) encryptDocument(object *sealedObject, plaintext io.Reader, options *PutOptions) error {
	attributes := Attributes{
		CustomETag: options.CustomETag, ContentType: options.ContentType, Metadata: options.Metadata, Checksums: options.Checksums,
	}
	writer := c.keys.SelectByName(object.name).NewWriter(&object.body)
	_, copyErr := copyPooled(writer, plaintext)
	finishErr := writer.Finish(&attributes)
	if errors.Is(copyErr, sealing.ErrTooLarge) {
		return newTooLargeError(attributes.Size)
	}
	if err := errors.Join(copyErr, finishErr); err != nil {
		return newLocalError(err)
	}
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
	// renewTime encodes the maps again, possibly after the caller has reused them.
	attributes.Metadata, attributes.Checksums = maps.Clone(attributes.Metadata), maps.Clone(attributes.Checksums)
	object.hasDefaultTime = options.ModifiedAt.IsZero() && attributes.ModifiedAt.Equal(defaultTime)
	attributes.ModifiedAt = attributes.ModifiedAt.Truncate(time.Millisecond).UTC()
	var err error
	object.header, err = writer.SealHeader(object.id, object.name, &attributes)
	return err
}

func (o *sealedObject) buildItem(ctx context.Context, precondition Precondition) (err error) {
	o.item.Object, o.item.Name, o.item.Attributes, o.item.Precondition = o.id, o.header.Name, o.header.SealedAttributes, precondition.value
	digest := sha256.New()
	o.item.Size, err = copyPooled(digest, &contextReader{ctx, o.newReader()})
	digest.Sum(o.item.Digest[:0])
	return err
}

// renewTime returns the object with the current time as ModifiedAt, so that a repeated attempt is not dated before
// the version that it replaces. If the body cannot be read it returns o, whose stream then fails for the same cause.
func (o *sealedObject) renewTime(ctx context.Context, keys *sealing.Keys) *sealedObject {
	renewed, attributes := *o, o.header.Attributes
	attributes.ModifiedAt = time.Now().Truncate(time.Millisecond).UTC()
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
