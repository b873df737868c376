package client

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

const (
	// MaxDocumentSize is the largest document, in bytes.
	MaxDocumentSize = protocol.MaxLargeDocumentSize
	// MaxUnchunkedSize is the largest document that a finalized archive stores as one object, in bytes.
	MaxUnchunkedSize = 64 << 20
	// MaxBucketSize is the longest bucket name, in bytes.
	MaxBucketSize = 63
	// MaxKeySize is the longest part of a name after the bucket and its slash, in bytes.
	MaxKeySize = 1024
)

// ValidateName returns ErrInvalid unless name is "bucket/key", in UTF-8 and within the limits.
// A key is not normalized: it may contain empty segments, "." and "..", and may end in a slash.
func ValidateName(name string) error { return wrapError("name", name, checkName(name)) }

// ValidateSize returns ErrTooLarge if a document of size bytes exceeds MaxDocumentSize.
func ValidateSize(name string, size int64) error {
	if size > MaxDocumentSize {
		return wrapError("put", name, newTooLargeError(size))
	}
	return nil
}

func newTooLargeError(size int64) error {
	return classifyError(CodeInvalid, ErrTooLarge, "size is at least %d bytes, expected at most %d (64 GiB)", size, MaxDocumentSize)
}

func newUnchunkedSizeError(size int64) error {
	return classifyError(CodeInvalid, ErrTooLarge,
		"size is at least %d bytes, expected at most %d (256 MiB) until the administrator has run 'custody upgrade finalize'", size, protocol.MaxDocumentSize)
}

// checkAccess returns the error of checkName, or CodeDenied if the profile has no keys for name.
func (c *Client) checkAccess(name string) error {
	return cmp.Or(checkName(name), c.keys.SelectByName(name).CheckAccess())
}

func checkName(name string) error {
	bucket, key, _ := strings.Cut(name, sealing.Separator)
	switch {
	case key == "":
		return protocol.NewError(CodeInvalid, "the name has no key, expected bucket/key")
	case len(key) > MaxKeySize:
		return protocol.NewError(CodeInvalid, "the key has %d bytes, expected at most %d", len(key), MaxKeySize)
	case !utf8.ValidString(key):
		return protocol.NewError(CodeInvalid, "the key is not valid UTF-8")
	default:
		return checkBucketName(bucket)
	}
}

func checkBucketName(bucket string) error {
	switch {
	case len(bucket) == 0 || len(bucket) > MaxBucketSize:
		return protocol.NewError(CodeInvalid, "the bucket name has %d bytes, expected 1 to %d", len(bucket), MaxBucketSize)
	case !utf8.ValidString(bucket) || strings.Contains(bucket, sealing.Separator):
		return protocol.NewError(CodeInvalid, "the bucket name contains a slash or is not valid UTF-8")
	default:
		return nil
	}
}

// target is a name with the identifiers that derive from it.
type target struct {
	name  string
	id    ObjectID
	group GroupID
}

// getChunk returns a chunk of the document t. It keeps the name, for messages and for the chunk's header.
func (t target) getChunk(upload protocol.ChunkPrefix, index protocol.ChunkIndex) target {
	return target{name: t.name, id: upload.GetChunkID(index), group: t.group}
}

func (c *Client) resolveName(name string) target {
	id := c.GetObjectID(name)
	return target{name: name, id: id, group: id.GetGroup(c.groupCount)}
}

// GetGroupCount returns the number of witness groups in the archive.
func (c *Client) GetGroupCount() int { return c.groupCount }

// GetGroup returns the witness group of a name, without network access.
// A BulkWriter is fastest if it receives names in the order of their groups.
func (c *Client) GetGroup(name string) GroupID { return c.resolveName(name).group }

// GetObjectID returns the ID under which peers know a name, without network access.
func (c *Client) GetObjectID(name string) ObjectID {
	return c.keys.SelectByName(name).GetObjectID(name)
}
