package blobstore

import (
	"fmt"

	"custody/internal/protocol"
)

// The errors of this package. Test for them with errors.Is; protocol.GetCode classifies them.
var (
	// ErrWiped is returned by reads if the store does not have the copy's key:
	// it was wiped before or during the read, or was never stored.
	ErrWiped error = protocol.NewError(protocol.CodeSuperseded, "the copy was wiped or never stored")
	// ErrMissing is returned by reads if the copy has a label but its bytes are absent.
	ErrMissing error = protocol.NewError(protocol.CodeMissing, "the copy's bytes are missing")
	// ErrCorrupt is returned by reads if the copy's bytes are unreadable or fail authentication.
	ErrCorrupt error = protocol.NewError(protocol.CodeCorrupt, "the copy's bytes are corrupt")
	// ErrReadFailed is the ErrCorrupt of an I/O error, which may be transient.
	ErrReadFailed = fmt.Errorf("%w: the read failed", ErrCorrupt)
	// errNotAuthentic is the ErrCorrupt of bytes that were read, but do not match their key and GCM tag.
	errNotAuthentic = fmt.Errorf("%w: authentication failed", ErrCorrupt)
	// ErrReadBackFailed is returned by SyncBytes, WriteKeys and Wipe if the device does not return the bytes that it has just stored.
	ErrReadBackFailed error = protocol.NewError(protocol.CodeIneligible, "the disk did not store the bytes that were written")
	// ErrDigestMismatch is returned by WriteObject if the object's SHA-256 differs from its label.
	ErrDigestMismatch error = protocol.NewError(protocol.CodeCorrupt, "the object does not match its digest")
	// ErrBatchExists is returned by CreateBatch if the transfer is stored or being written.
	ErrBatchExists error = protocol.NewError(protocol.CodeIneligible, "the transfer is already stored or being written")
	// ErrFull is returned by CreateBatch if the batch exceeds the quota or the file system's free space.
	ErrFull error = protocol.NewError(protocol.CodeIneligible, "not enough storage space")
)
