package client

import (
	"errors"
	"slices"

	"custody/internal/protocol"
)

// localError is a failure of the caller's code or of a temporary file. Its cause may be the error
// of another call of this package, whose code and class say nothing about this call.
type localError struct{ cause error }

func newLocalError(cause error) error {
	if _, hasCode := errors.AsType[*protocol.Error](cause); hasCode {
		return &localError{cause}
	}
	return cause
}

func (e *localError) Error() string { return e.cause.Error() }

// Is matches whatever the cause matches, except a class.
func (e *localError) Is(target error) bool {
	classes := []error{ErrNotFound, ErrRefused, ErrOutcomeUnknown, ErrPreconditionFailed, ErrDenied, ErrInvalid}
	return !slices.Contains(classes, target) && errors.Is(e.cause, target)
}

// As finds whatever is in the chain of the cause, except a code.
func (e *localError) As(target any) bool {
	_, isCode := target.(**protocol.Error)
	return !isCode && errors.As(e.cause, target)
}
