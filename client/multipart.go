package client

import (
	"context"
	"io"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// Upload stores a large document whose parts arrive in any order. The caller stores each with PutPart,
// selects them in their final order with AppendPart, and calls Complete or Abort. Only PutPart is safe for concurrent use.
type Upload struct {
	chunks       *chunkedUpload
	appended     []sealing.ManifestEntry
	appendedSize int64
	hasher       *sealing.ContentHasher // Of appended. Nil once contents is set.
	contents     Attributes
}

// Part is a sequence of bytes that an Upload has stored.
type Part struct {
	Size    int64
	entries []sealing.ManifestEntry
}

// BeginUpload fails with ErrNotFinalized if the archive stores no chunks yet. The group removes the parts an hour after the Client has vanished.
func (c *Client) BeginUpload(ctx context.Context, name string) (*Upload, error) {
	err := c.checkAccess(name)
	if err == nil && c.IsWriteOnly() {
		err = errWriteOnly
	}
	u := &Upload{}
	if err == nil {
		u.chunks, err = c.openUpload(ctx, c.resolveName(name), &PutOptions{})
	}
	if err != nil {
		return nil, wrapError("put", name, err)
	}
	u.ResetParts()
	return u, nil
}

// PutPart reads body to its end, and returns once its chunks are durable. Complete removes the parts that it does not use.
func (u *Upload) PutPart(ctx context.Context, body io.Reader) (part Part, err error) {
	part.entries, err = u.chunks.storeChunks(ctx, body, nil)
	for _, entry := range part.entries {
		part.Size += entry.Size
	}
	return part, wrapError("put", u.chunks.document.name, err)
}

// AppendPart makes part the next of the document. The hashes of a document need its bytes in order, so it
// reads the part back, and also passes it to observer. After an error the document has no parts, as after ResetParts.
func (u *Upload) AppendPart(ctx context.Context, part Part, observer io.Writer) error {
	chunks := u.chunks
	if u.hasher == nil {
		return wrapError("put", chunks.document.name, protocol.NewError(CodeInvalid, "AppendPart was called after Complete, expected ResetParts first"))
	}
	if size := u.appendedSize + part.Size; size > MaxDocumentSize {
		u.ResetParts()
		return wrapError("put", chunks.document.name, newTooLargeError(size))
	}
	reader := newChunkReader(ctx, chunkSource{client: chunks.client, document: chunks.document, upload: chunks.command.Upload}, listSpans(part.entries, ByteRange{0, part.Size}))
	defer reader.Close()
	if _, err := copyPooled(io.MultiWriter(u.hasher, observer), reader); err != nil {
		u.ResetParts()
		return wrapError("put", chunks.document.name, err)
	}
	u.appended, u.appendedSize = append(u.appended, part.entries...), u.appendedSize+part.Size
	return nil
}

// ResetParts undoes every AppendPart.
func (u *Upload) ResetParts() {
	u.appended, u.appendedSize, u.hasher = nil, 0, u.chunks.client.keys.SelectByID(u.chunks.document.id).NewContentHasher()
}

// Complete is Put for the appended parts. After an error it may be repeated.
func (u *Upload) Complete(ctx context.Context, options PutOptions) (Info, error) {
	c, document := u.chunks.client, u.chunks.document
	if len(u.appended) == 0 {
		return Info{}, wrapError("put", document.name, protocol.NewError(CodeInvalid, "the upload has no appended part, expected at least 1"))
	}
	if u.hasher != nil {
		u.hasher.Finish(&u.contents)
		u.hasher = nil
	}
	info, err := c.storeObject(ctx, document.name, &options, func() (*sealedObject, error) {
		return c.buildObject(ctx, document.name, &options, func(object *sealedObject, attributes *Attributes) (*sealing.Writer, error) {
			*attributes = u.contents
			return u.chunks.sealManifest(object, u.appended, attributes)
		})
	})
	if err == nil {
		u.chunks.closeUpload(info.Link.Upload == u.chunks.command.Upload, nil)
	}
	return info, wrapError("put", document.name, err)
}

// Abort removes the parts, unless a Complete has been applied.
func (u *Upload) Abort() { u.chunks.closeUpload(false, nil) }
