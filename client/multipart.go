package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// Upload stores a large document whose parts arrive in any order. The caller stores each with PutPart,
// selects them in their final order with AppendParts, and calls Complete or Abort. Only PutPart and Abort are safe for concurrent use.
type Upload struct {
	chunks       *chunkedUpload
	appended     []sealing.ManifestEntry
	appendedSize int64
	hasher       *sealing.ContentHasher // Of appended. Nil once contents is set.
	closeOnce    sync.Once
	contents     Attributes
	digest       Digest // Of contents.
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

// PutPart reads body to its end, and returns once each chunk has one durable copy; Complete waits for their parity. It removes the parts that it does not use.
func (u *Upload) PutPart(ctx context.Context, body io.Reader) (part Part, err error) {
	part.entries, err = u.chunks.storeChunks(ctx, body, nil)
	for _, entry := range part.entries {
		part.Size += entry.Size
	}
	return part, wrapError("put", u.chunks.document.name, err)
}

// HasEqualContents compares keyed hashes.
func (p Part) HasEqualContents(other Part) bool {
	return slices.EqualFunc(p.entries, other.entries, func(left, right sealing.ManifestEntry) bool { return left.Fingerprint == right.Fingerprint })
}

// AppendParts makes parts the next of the document. The hashes of a document need its bytes in order, so it reads them back.
// It passes them to observer, and calls onPartEnd after each. After an error the document has no parts, as after ResetParts.
func (u *Upload) AppendParts(ctx context.Context, parts []Part, observer io.Writer, onPartEnd func()) error {
	err := u.appendParts(ctx, parts, observer, onPartEnd)
	if err != nil {
		u.ResetParts()
	}
	return wrapError("put", u.chunks.document.name, err)
}

func (u *Upload) appendParts(ctx context.Context, parts []Part, observer io.Writer, onPartEnd func()) error {
	if u.hasher == nil {
		return protocol.NewError(CodeInvalid, "AppendParts was called after Complete, expected ResetParts first")
	}
	added := ByteRange{Offset: u.appendedSize}
	for _, part := range parts {
		u.appended, added.Length = append(u.appended, part.entries...), added.Length+part.Size
	}
	u.appendedSize += added.Length
	if u.appendedSize > MaxDocumentSize {
		return newTooLargeError(u.appendedSize)
	}
	reader := newChunkReader(ctx, chunkSource{client: u.chunks.client, document: u.chunks.document, upload: u.chunks.command.Upload}, listSpans(u.appended, added))
	defer reader.Close()
	for _, part := range parts {
		if _, err := copyPooled(io.MultiWriter(u.hasher, observer), io.LimitReader(reader, part.Size)); err != nil {
			return err
		}
		onPartEnd()
	}
	return nil
}

// FindUnreadableParts returns the indexes of the parts that must be put again, because a chunk can be neither read nor decoded.
// It returns none if it cannot tell.
func (u *Upload) FindUnreadableParts(ctx context.Context, parts []Part) (indexes []int) {
	c := u.chunks.client
	listed, _, err := c.listChunks(ctx, u.chunks.command.Upload)
	chunks, checker := make([]*Record, len(listed)), c.NewCopyChecker(ctx)
	for index := range listed {
		chunks[index] = new(c.describeCustody(u.chunks.document.name, &listed[index]))
	}
	if checker.CheckRecords(chunks); cmp.Or(err, c.checkActive(ctx), checker.getLinkError()) != nil {
		return nil
	}
	isUnreadable := map[protocol.ChunkIndex]bool{}
	for _, chunk := range chunks {
		isUnreadable[chunk.ObjectID.GetChunkIndex()] = chunk.Damage != CodeOK
	}
	for index, part := range parts {
		if slices.ContainsFunc(part.entries, func(entry sealing.ManifestEntry) bool { return isUnreadable[entry.Index] }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ResetParts undoes every AppendParts.
func (u *Upload) ResetParts() {
	u.appended, u.appendedSize, u.hasher = nil, 0, u.chunks.client.keys.SelectByID(u.chunks.document.id).NewContentHasher()
}

// Complete is Put for the appended parts. After an error it may be repeated, but after ErrUnconfirmed only with the same Token.
func (u *Upload) Complete(ctx context.Context, options PutOptions) (Info, error) {
	c, document := u.chunks.client, u.chunks.document
	if len(u.appended) == 0 {
		return Info{}, wrapError("put", document.name, protocol.NewError(CodeInvalid, "the upload has no appended part, expected at least 1"))
	}
	if u.hasher != nil {
		u.digest = u.hasher.Finish(&u.contents)
		u.hasher = nil
	}
	info, err := c.storeObject(ctx, document.name, &options, nil, func(options *PutOptions) (*sealedObject, error) {
		return c.buildObject(ctx, document.name, options, func(object *sealedObject, attributes *Attributes) (*sealing.Writer, error) {
			*attributes, object.contentDigest = u.contents, u.digest
			return u.chunks.sealManifest(ctx, object, u.appended, attributes)
		})
	})
	if err == nil || errors.Is(err, ErrUnconfirmed) {
		u.closeOnce.Do(func() { u.chunks.closeUpload(info.Link.Upload == u.chunks.command.Upload, nil) })
	}
	return info, wrapError("put", document.name, err)
}

// Abort removes the parts, unless a Complete has been applied.
func (u *Upload) Abort() { u.closeOnce.Do(func() { u.chunks.closeUpload(false, nil) }) }
