package protocol

import (
	"errors"
	"fmt"
)

// Code classifies the outcome of an operation.
type Code uint8

// Outcome codes. The numeric values are part of the wire and log formats.
const (
	CodeOK                 Code = iota
	CodeInternal                // An unclassified failure.
	CodeInvalid                 // The request is malformed or exceeds a limit.
	CodeDenied                  // The caller's identity or role does not permit the request.
	CodeNotFound                // A witness majority confirmed that the object does not exist.
	CodePreconditionFailed      // The object's version differs from the expected version.
	CodeNoMajority              // The group did not produce a majority-confirmed answer.
	CodeNotWitness              // The peer has no usable replica of the group.
	CodeUnreachable             // No connection or no reply. The request may have been executed.
	CodeHolderUnreachable       // The object's holder did not reply.
	CodeOverloaded              // A bounded queue is full. The request was not executed.
	CodeIneligible              // The peer does not accept the transfer or the replica.
	CodeNoReceiver              // No eligible receiver is known.
	CodeSuperseded              // A later entry replaced the attempt, transfer or copy.
	CodeOutcomeUnknown          // The write may or may not have been applied.
	CodeMissing                 // The recognized holder does not have the copy.
	CodeCorrupt                 // The copy failed verification.
	CodeUnrecovered             // Group recovery cannot confirm the object.
	CodeNotHolder               // The peer is not the object's recognized holder.
	CodeAlreadyApplied          // Another request applied a store item with the same key.
	CodeHolderRevoked           // The recognized holder was revoked or has left, and never serves again.
	CodeObjectBusy              // Other reads of the object use its share of the uplink. A client reports it as CodeOverloaded.

	// A client reports the following refusals of a write as CodeDenied.

	CodeNameReserved  // The name is under the archive's key, and its bucket is a collection.
	CodeNameCollision // Another name of the collection has the object ID.
	CodeKeyOutdated   // The key generation is below the collection's minimum.
	CodeHeld          // The collection is under a hold.
)

var codeNames = map[Code]string{
	CodeOK: "ok", CodeInternal: "internal", CodeInvalid: "invalid", CodeDenied: "denied",
	CodeNotFound: "not_found", CodePreconditionFailed: "precondition_failed", CodeNoMajority: "no_majority",
	CodeNotWitness: "not_witness", CodeUnreachable: "unreachable", CodeHolderUnreachable: "holder_unreachable",
	CodeOverloaded: "overloaded", CodeIneligible: "ineligible", CodeNoReceiver: "no_receiver",
	CodeSuperseded: "superseded", CodeOutcomeUnknown: "outcome_unknown", CodeMissing: "missing",
	CodeCorrupt: "corrupt", CodeUnrecovered: "unrecovered", CodeNotHolder: "not_holder", CodeAlreadyApplied: "already_applied",
	CodeHolderRevoked: "holder_revoked", CodeObjectBusy: "object_busy",
	CodeNameReserved: "name_reserved", CodeNameCollision: "name_collision", CodeKeyOutdated: "key_outdated", CodeHeld: "held",
}

func (c Code) String() string { return getEnumName(codeNames, c) }

// Error is a classified failure. It is also the reply to a call that failed.
type Error struct {
	Code    Code
	Message string
}

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Message }

// ConvertError returns the Error that carries err's message and code. err must not be nil.
func ConvertError(err error) *Error { return &Error{Code: GetCode(err), Message: err.Error()} }

// GetCode returns the code of the first Error in err's chain, CodeOK for nil, and otherwise CodeInternal.
func GetCode(err error) Code {
	if err == nil {
		return CodeOK
	}
	if classified, found := errors.AsType[*Error](err); found {
		return classified.Code
	}
	return CodeInternal
}

// CastReply converts the outcome of a call to the expected reply type.
// A reply of type Error, or of an unexpected type, becomes an error.
func CastReply[Reply Message](message Message, err error) (Reply, error) {
	var zero Reply
	if err != nil {
		return zero, err
	}
	if failure, isError := message.(*Error); isError {
		return zero, failure
	}
	reply, isExpected := message.(Reply)
	if !isExpected {
		return zero, NewError(CodeInvalid, "reply has type %T, expected %T", message, zero)
	}
	return reply, nil
}
