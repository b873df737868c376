package client

import (
	"context"
	"errors"
	"io"
	"slices"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// CopyKeptVersion writes a version that a recovery has kept on holder to destination, and returns the document's name.
// For a chunk it writes the whole version that has the chunk. It requires an administrator's profile. After an error, destination may have a part of the contents.
func (c *Client) CopyKeptVersion(ctx context.Context, id ObjectID, version Version, holder PeerID, destination io.Writer) (name string, err error) {
	defer func() { err = wrapError("read a kept version of", id.String(), err) }()
	// The holder needs the group's confirmation, so wait for a majority as every other read does.
	group := id.GetGroup(c.groupCount)
	if _, err := callGroup[*protocol.RecordPage](ctx, c, group, protocol.NewMajorityProbe(), c.options.Timeout); GetCode(err) == CodeNoMajority {
		return "", err
	}
	object, err := c.openKeptObject(ctx, id, version, holder)
	if err != nil {
		return "", err
	}
	defer object.body.Close()
	if name, err = c.keys.SelectByID(id).OpenName(object.header.Name); err != nil {
		return "", err
	}
	if id.IsChunk() || object.header.Attributes.Link.IsManifest() {
		err = c.copyLargeVersion(ctx, c.resolveName(name), id, object, destination)
	} else {
		_, err = io.Copy(destination, object.newReader())
	}
	if err != nil {
		return "", err
	}
	return name, nil
}

// copyLargeVersion takes the manifest or any chunk of a version of document, which has the ID partID.
func (c *Client) copyLargeVersion(ctx context.Context, document target, partID ObjectID, part *keptObject, destination io.Writer) (err error) {
	source := keptChunkSource{chunkSource: chunkSource{client: c, document: document, upload: part.header.Attributes.Link.Upload}}
	if source.kept, err = c.listKeptVersions(ctx, partID.GetGroup(c.groupCount)); err != nil {
		return err
	}
	var spans []chunkSpan
	if partID.IsChunk() {
		source.upload = partID.GetChunkPrefix()
		spans, err = source.findManifest(ctx)
	} else {
		spans, err = part.readSpans()
	}
	if err != nil {
		return err
	}
	return source.copySpans(ctx, spans, destination)
}

func (c *Client) listKeptVersions(ctx context.Context, group GroupID) (map[ObjectID][]Version, error) {
	kept := map[ObjectID][]Version{}
	for page := (&protocol.RecordPage{HasMore: true}); page.HasMore; {
		var err error
		if page, err = callGroup[*protocol.RecordPage](ctx, c, group, &protocol.ListRecords{ListsKept: true, Start: page.Next}, c.options.Timeout); err != nil {
			return nil, err
		}
		for index := range page.Records {
			if record := &page.Records[index]; record.Damage == CodeOK {
				kept[record.Label.Object] = append(kept[record.Label.Object], record.Label.Version)
			}
		}
	}
	return kept, nil
}

// keptObject is a kept version whose header has been read from body.
type keptObject struct {
	header *sealing.Header
	body   io.ReadCloser
}

// openKeptObject asks the group for the holder if that is zero. The caller must close the body.
func (c *Client) openKeptObject(ctx context.Context, id ObjectID, version Version, holder PeerID) (*keptObject, error) {
	if holder == 0 {
		location, err := callGroup[*protocol.Location](ctx, c, id.GetGroup(c.groupCount), &protocol.ConfirmRead{Object: id, KeptVersion: version}, c.options.Timeout)
		if err != nil {
			return nil, err
		}
		holder = location.Holder
	}
	reply, body, err := c.requestRead(ctx, holder, &protocol.ReadRequest{Object: id, Length: -1, KeptVersion: version})
	if err != nil {
		return nil, addContextError(ctx, err)
	}
	object := &keptObject{body: body}
	if location := reply.Location; location.Holder != holder || location.Copy.Version != version {
		err = protocol.NewError(CodeSuperseded, "peer %s did not send version %d: it has handed the copy off", holder, version)
	} else {
		object.header, err = c.keys.SelectByID(id).ReadHeader(id, body)
	}
	if err != nil {
		_ = body.Close()
		return nil, err
	}
	return object, nil
}

func (o *keptObject) newReader() io.Reader {
	return o.header.NewReader(o.body, 0, o.header.GetPlaintextSize())
}

// readSpans requires a manifest.
func (o *keptObject) readSpans() ([]chunkSpan, error) {
	entries, err := o.header.ReadManifest(o.newReader())
	return listSpans(entries, ByteRange{0, o.header.Attributes.Size}), err
}

// keptChunkSource reads an upload whose manifest and chunks may each be recorded or kept.
type keptChunkSource struct {
	chunkSource
	kept map[ObjectID][]Version
}

// visitKeptVersions passes the kept versions of an object to consume until it accepts one. It reports a failure only if none is accepted, or that of consume.
func (s keptChunkSource) visitKeptVersions(ctx context.Context, id ObjectID, consume func(*keptObject) (bool, error)) (isAccepted bool, err error) {
	for _, version := range s.kept[id] {
		object, openErr := s.client.openKeptObject(ctx, id, version, 0)
		if openErr != nil {
			err = openErr
			continue
		}
		isAccepted, consumeErr := consume(object)
		if _ = object.body.Close(); isAccepted {
			return true, consumeErr
		}
	}
	return false, err
}

// findManifest returns the spans of the version that publishes the upload.
func (s keptChunkSource) findManifest(ctx context.Context) (spans []chunkSpan, err error) {
	isFound, err := s.visitKeptVersions(ctx, s.document.id, func(object *keptObject) (isMatch bool, err error) {
		if isMatch = object.header.Attributes.Link.Upload == s.upload; isMatch {
			spans, err = object.readSpans()
		}
		return isMatch, err
	})
	if isFound {
		return spans, err
	}
	switch reader, openErr := s.client.openDocument(ctx, s.document, GetOptions{}, prefetchResult{}); {
	case openErr == nil:
		defer reader.Close()
		if reader.Link.Upload == s.upload {
			return slices.Clone(reader.chunks.spans), nil
		}
	case GetCode(openErr) != CodeNotFound:
		err = openErr
	}
	if err == nil {
		err = protocol.NewError(CodeMissing, "it is one chunk of %q, and no recorded or kept version of that document lists it", s.document.name)
	}
	return nil, err
}

// copySpans prefers a kept chunk that has the keyed hash of its span.
func (s keptChunkSource) copySpans(ctx context.Context, spans []chunkSpan, destination io.Writer) error {
	for len(spans) > 0 {
		span, count := spans[0], 1
		isCopied, err := s.visitKeptVersions(ctx, s.upload.GetChunkID(span.Index), func(object *keptObject) (isMatch bool, err error) {
			if isMatch = object.header.Attributes.Size == span.Size && object.header.Attributes.Fingerprint == span.Fingerprint; isMatch {
				_, err = io.Copy(destination, object.newReader())
			}
			return isMatch, err
		})
		if !isCopied {
			for count < len(spans) && len(s.kept[s.upload.GetChunkID(spans[count].Index)]) == 0 {
				count++
			}
			keptErr, recorded := err, newChunkReader(ctx, s.chunkSource, spans[:count])
			if _, err = io.Copy(destination, recorded); err != nil {
				err = errors.Join(keptErr, err)
			}
			_ = recorded.Close()
		}
		if err != nil {
			return err
		}
		spans = spans[count:]
	}
	return nil
}
