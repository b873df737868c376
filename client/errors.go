package client

import (
	"errors"
	"fmt"

	"custody/internal/access/sealing"
	"custody/internal/core/operation"
	"custody/internal/protocol"
)

// Code is the precise cause of a failure. Its String method returns a name such as "no_majority".
type Code = protocol.Code

// The codes that GetCode returns.
const (
	CodeOK                 = protocol.CodeOK
	CodeInternal           = protocol.CodeInternal           // Any other failure, such as an error of the caller's reader.
	CodeInvalid            = protocol.CodeInvalid            // A name, size or option exceeds a limit.
	CodeDenied             = protocol.CodeDenied             // The profile does not permit the operation.
	CodeNotFound           = protocol.CodeNotFound           // See ErrNotFound.
	CodePreconditionFailed = protocol.CodePreconditionFailed // See ErrPreconditionFailed.
	CodeOutcomeUnknown     = protocol.CodeOutcomeUnknown     // See ErrOutcomeUnknown.
	CodeNoMajority         = protocol.CodeNoMajority         // The witness group has no reachable majority.
	CodeUnreachable        = protocol.CodeUnreachable        // No contact or receiver replied before the call ended.
	CodeHolderUnreachable  = protocol.CodeHolderUnreachable  // The recognized holder did not reply.
	CodeOverloaded         = protocol.CodeOverloaded         // A peer's queue is full.
	CodeIneligible         = protocol.CodeIneligible         // Each receiver refused the store.
	CodeNoReceiver         = protocol.CodeNoReceiver         // No peer can receive the store.
	CodeSuperseded         = protocol.CodeSuperseded         // Concurrent writes replaced the version.
	CodeMissing            = protocol.CodeMissing            // The recognized holder does not have the copy.
	CodeCorrupt            = protocol.CodeCorrupt            // The copy failed verification.
	CodeUnrecovered        = protocol.CodeUnrecovered        // The group was rebuilt and cannot confirm the state of the name.
	CodeNotHolder          = protocol.CodeNotHolder          // GetOptions.ViaPeer is not the holder.
)

// GetCode returns the code of an error from this package, and CodeOK for nil.
func GetCode(err error) Code { return protocol.GetCode(err) }

// Classes of failure, for errors.Is. Every error of a call matches one of the first seven.
var (
	// ErrNotFound means that a witness majority confirmed the absence of the document or bucket.
	ErrNotFound = errors.New("not found")
	// ErrRefused means that the archive cannot answer now, or that a listing is incomplete. Nothing changed.
	ErrRefused = errors.New("refused for now")
	// ErrOutcomeUnknown means that a write may or may not have been applied.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrPreconditionFailed means that a Precondition did not hold. Nothing changed.
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrDenied means that the profile's role or certificate does not permit the operation.
	ErrDenied = errors.New("denied")
	// ErrInvalid means that a name, size or option exceeds a limit, or that a profile is not usable. Nothing changed.
	ErrInvalid = errors.New("invalid argument")
	// ErrLocal means that this machine failed: the caller's reader, PutOptions.Finalize or a temporary file. Nothing changed.
	ErrLocal = errors.New("local failure")
	// ErrUnconfirmed is the case of ErrOutcomeUnknown in which a write is visible, but can still be lost with its holder. Keep the original.
	ErrUnconfirmed = errors.New("the write is visible but not confirmed")
	// ErrTooLarge is the case of ErrInvalid in which a document exceeds MaxDocumentSize.
	ErrTooLarge = sealing.ErrTooLarge
	// ErrNotModified is the case of ErrPreconditionFailed that Get returns for GetOptions.UnlessVersion.
	ErrNotModified = errors.New("not modified")
	// ErrBucketExists is the case of ErrPreconditionFailed that CreateBucket returns.
	ErrBucketExists = errors.New("the bucket exists")
	// ErrBucketNotEmpty is the case of ErrPreconditionFailed that DeleteBucket returns.
	ErrBucketNotEmpty = errors.New("the bucket is not empty")
)

// getErrorClass relies on every failure of the archive or the network having a code.
func getErrorClass(err error) error {
	classified, hasCode := errors.AsType[*protocol.Error](err)
	if !hasCode {
		return ErrLocal
	}
	switch classified.Code {
	case CodeNotFound:
		return ErrNotFound
	case CodeOutcomeUnknown:
		return ErrOutcomeUnknown
	case CodePreconditionFailed:
		return ErrPreconditionFailed
	case CodeDenied:
		return ErrDenied
	case CodeInvalid:
		return ErrInvalid
	default:
		return ErrRefused
	}
}

// operationError is the error of an exported function. It matches the class of its code.
type operationError struct {
	operation string
	name      string
	cause     error
}

func (e *operationError) Error() string {
	const maxNameLength = 200
	return fmt.Sprintf("%s %.*q: %v", e.operation, maxNameLength, e.name, e.cause)
}

func (e *operationError) Unwrap() error { return e.cause }

func (e *operationError) Is(target error) bool { return target == getErrorClass(e.cause) }

// wrapError adds the verb of the operation and the name to err. It returns nil for nil.
func wrapError(verb, name string, err error) error {
	if err == nil {
		return nil
	}
	return &operationError{operation: verb, name: name, cause: err}
}

// classifyError returns an error that has code, whatever the code of cause, and that wraps cause.
func classifyError(code Code, cause error, format string, arguments ...any) error {
	return operation.ClassifyError(code, cause, format, arguments...)
}
