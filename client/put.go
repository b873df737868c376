package client

import (
	"context"
	"errors"
	"io"
	"time"
)

// PutOptions are the optional parameters of a store.
type PutOptions struct {
	Precondition Precondition
	// Token makes a repetition of this Put apply at most once. A BulkWriter ignores it.
	Token *Token

	// The following fields become the Attributes of the same name. Together they may occupy about 8,000 bytes.
	ModifiedAt  time.Time // The default is the time at which the successful attempt begins.
	CustomETag  string
	ContentType string
	Metadata    map[string]string
	Checksums   map[string]string

	// Evidence, if not nil, is kept instead of a new signature. It must come from a version with the same name and contents.
	// If that had no evidence, neither has the new one.
	Evidence *StoredEvidence
	// KeepsEvidence takes Evidence from the current version if that has the same contents, a valid signature and a readable copy. It costs a lookup.
	KeepsEvidence bool

	// ExpectedSize is a hint, or zero. Above MaxDocumentSize it is refused at once, and above MaxUnchunkedSize it saves a temporary file.
	ExpectedSize int64
	// ResumeKey, such as the path of a file, makes a failed store of a large document keep its chunks. A later
	// store with the same profile, name and key reads its whole body, and sends only the chunks that differ.
	ResumeKey string
	// UploadTimeout is the time, from 1 s to 24 hours, after which the archive removes the chunks of an interrupted store.
	// The default is 24 hours with a ResumeKey, and otherwise 1 hour.
	UploadTimeout time.Duration

	// Finalize runs after the body has ended and before the document is replaced. It may verify Size and MD5,
	// and may change the five fields above, as for a checksum in a trailer. An error stores nothing.
	Finalize func(*Attributes) error

	// OnSent reports how many bytes of the encrypted document, which is slightly longer than the
	// plaintext, the current attempt has sent. It runs on another goroutine.
	OnSent func(byteCount int64)

	skipsProtection bool // The caller waits for protection itself.
}

// Put stores body under name, and returns once the document survives the loss of any one peer, or another write has replaced or deleted it.
// An archive with ErrNoParity keeps only one durable copy. The bucket exists from then on.
// As in S3, name is the whole name even if it ends in a slash. Such a name denotes a directory, so its body should be empty.
//
// If body fails or exceeds MaxDocumentSize, the document is unchanged, and the error wraps the cause. A body above 1 MiB is kept,
// encrypted, in a temporary file. One above MaxUnchunkedSize streams as chunks instead, which one commit publishes after the last.
// Concurrent calls for one witness group share a transfer.
//
// The version becomes visible, and ends the previous one, only once it has its parity. If that takes longer than Options.Timeout plus 11 s for each MB,
// Put returns ErrRefused. In an archive whose upgrade is not finalized, the version is visible during that wait. If its holder fails meanwhile,
// Put stores it again as a later version, and if it cannot, or the wait fails, returns the Info and ErrUnconfirmed.
// A large document is stored again only if body is an io.Seeker. Finalize then runs again.
//
// A depositor cannot replace a document, and gets ErrDenied. If the document has
// the same contents, ContentType and Metadata, and can be read, Put instead returns its Info and changes nothing.
func (c *Client) Put(ctx context.Context, name string, body io.Reader, options PutOptions) (Info, error) {
	if err := c.checkAccess(name); err != nil {
		return Info{}, wrapError("put", name, err)
	}
	info, err := c.putObject(ctx, name, body, &options)
	return info, wrapError("put", name, err)
}

func (c *Client) putObject(ctx context.Context, name string, body io.Reader, options *PutOptions) (Info, error) {
	return c.storeObject(ctx, name, options, newRewinder(body), func(options *PutOptions) (*sealedObject, error) { return c.sealDocument(ctx, name, body, options) })
}

// newRewinder returns a function that restores the current offset of body, or nil if that is impossible.
func newRewinder(body io.Reader) func() error {
	seeker, isSeeker := body.(io.Seeker)
	if !isSeeker {
		return nil
	}
	offset, err := seeker.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil
	}
	return func() error {
		_, err := seeker.Seek(offset, io.SeekStart)
		return newLocalError(err)
	}
}

// mayResendChunks rewinds the body if err is the loss of a new chunk. rewindBody may be nil.
func mayResendChunks(err error, rewindBody func() error) bool {
	return errors.Is(err, errChunksLost) && rewindBody != nil && rewindBody() == nil
}

type objectSealer func(*PutOptions) (*sealedObject, error)

// storeObject runs sealObject unless the token was applied. Unless rewindBody is nil, it runs both again to replace a lost copy.
func (c *Client) storeObject(ctx context.Context, name string, options *PutOptions, rewindBody func() error, sealObject objectSealer) (info Info, err error) {
	token, err := lockToken(ctx, options.Token, name)
	if err != nil {
		return Info{}, err
	}
	defer token.releaseLock()
	var restoreVersion versionRestorer
	if rewindBody != nil {
		restoreVersion = c.newBodyRestorer(ctx, options, rewindBody, sealObject)
	}
	switch _, isApplied, err := c.resolveStore(ctx, token); {
	case err != nil:
		return Info{}, err
	case isApplied:
		return c.confirmStore(ctx, token.store, true, restoreVersion)
	}
	object, err := sealObject(options)
	if mayResendChunks(err, rewindBody) {
		object, err = sealObject(options)
	}
	if err != nil {
		return Info{}, err
	}
	defer func() { object.releaseObject(info, err) }()
	c.signObjects(object)
	object.item.Key = token.deriveKey(object.id, storeDomain)
	token.store = c.submitWrite(ctx, object, options)
	if info, err = token.store.waitForResult(ctx); err != nil || options.skipsProtection {
		return info, err
	}
	if !object.header.Attributes.Link.IsManifest() {
		restoreVersion = c.newObjectRestorer(ctx, object)
	}
	return c.confirmStore(ctx, token.store, token.store.isRepeated, restoreVersion)
}
