package client

import (
	"errors"
	"fmt"

	"custody/internal/access/sealing"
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
	CodeUnreachable        = protocol.CodeUnreachable        // No contact or receiver replied.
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

// Classes of failure, for errors.Is.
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
	// ErrInvalid means that a name, size or option exceeds a limit. Nothing changed.
	ErrInvalid = errors.New("invalid argument")
	// ErrTooLarge is the case of ErrInvalid in which a document exceeds MaxDocumentSize.
	ErrTooLarge = sealing.ErrTooLarge
	// ErrBucketExists is the case of ErrPreconditionFailed that CreateBucket returns.
	ErrBucketExists = errors.New("the bucket exists")
	// ErrBucketNotEmpty is the case of ErrPreconditionFailed that DeleteBucket returns.
	ErrBucketNotEmpty = errors.New("the bucket is not empty")
)

// getErrorClass returns the class of a code, or nil for CodeOK and CodeInternal.
func getErrorClass(code Code) error {
	switch code {
	case CodeOK, CodeInternal:
		return nil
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

func (e *operationError) Is(target error) bool { return target == getErrorClass(GetCode(e.cause)) }

// wrapError adds the operation and name to err. It returns nil for nil.
func wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return &operationError{operation: operation, name: name, cause: err}
}

// classifyError returns an error that has code, whatever the code of cause, and that wraps cause.
func classifyError(code Code, cause error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", protocol.NewError(code, format, arguments...), cause)
}

func newUnknownOutcomeError(cause error) error {
	return classifyError(CodeOutcomeUnknown, cause, "the write may or may not have been applied")
}

// newWriteError converts the code of one object in an Outcome. It returns nil for CodeOK.
func newWriteError(code Code, precondition protocol.Precondition) error {
	switch {
	case code == CodeOK:
		return nil
	case code == CodePreconditionFailed && precondition.Version == 0:
		return protocol.NewError(code, "the document exists, expected none")
	case code == CodePreconditionFailed:
		return protocol.NewError(code, "the current version is not the expected version %d", precondition.Version)
	case code == CodeNotFound:
		return protocol.NewError(code, "the document does not exist")
	case code == CodeUnrecovered:
		return protocol.NewError(code, "the group is being rebuilt and cannot yet confirm the state of the name")
	default:
		return protocol.NewError(code, "the group did not apply the write: %s", code)
	}
}
