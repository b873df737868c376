package client

import (
	"context"
	"io"

	"custody/internal/protocol"
)

// CopyKeptVersion writes a version that a recovery has kept on holder to destination, and returns the document's name.
// It requires an administrator's profile. After an error, destination may have a part of the contents.
func (c *Client) CopyKeptVersion(ctx context.Context, id ObjectID, version Version, holder PeerID, destination io.Writer) (name string, err error) {
	defer func() { err = wrapError("read a kept version of", id.String(), err) }()
	// The holder needs the group's confirmation, so wait for a majority as every other read does.
	if _, err := callGroup[*protocol.RecordPage](ctx, c, id.GetGroup(c.groupCount), protocol.NewMajorityProbe(), c.options.Timeout); GetCode(err) == CodeNoMajority {
		return "", err
	}
	reply, body, err := c.requestRead(ctx, holder, &protocol.ReadRequest{Object: id, Length: -1, KeptVersion: version})
	if err != nil {
		return "", addContextError(ctx, err)
	}
	defer body.Close()
	if location := reply.Location; location.Holder != holder || location.Copy.Version != version {
		return "", protocol.NewError(CodeSuperseded, "peer %s did not send version %d: it has handed the copy off", holder, version)
	}
	header, err := c.keys.SelectByID(id).ReadHeader(id, body)
	if err != nil {
		return "", err
	}
	if name, err = c.keys.SelectByID(id).OpenName(header.Name); err != nil {
		return "", err
	}
	plaintext := header.NewReader(body, 0, header.GetPlaintextSize())
	if link := header.Attributes.Link; link.IsManifest() {
		entries, err := header.ReadManifest(plaintext)
		if err != nil {
			return "", err
		}
		source := chunkSource{client: c, document: target{name, id, id.GetGroup(c.groupCount)}, upload: link.Upload}
		chunks := newChunkReader(ctx, source, listSpans(entries, ByteRange{0, header.Attributes.Size}))
		defer chunks.Close()
		plaintext = chunks
	}
	if _, err := io.Copy(destination, plaintext); err != nil {
		return "", err
	}
	return name, nil
}
