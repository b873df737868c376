package operation

import (
	"errors"
	"fmt"

	"custody/internal/protocol"
)

// ErrVersionReplaced is the cause, under CodeSuperseded, with which Read.Open fails if Range.Version is no longer current.
var ErrVersionReplaced = errors.New("it was overwritten or deleted during the read")

// ErrUndecodable is a cause of the failure of a read that has tried to decode. The code is that of the holder's failure.
var ErrUndecodable = errors.New("parity cannot supply it")

// ErrWrongParity is the ErrUndecodable of shards that have arrived, and decode to wrong bytes.
var ErrWrongParity = fmt.Errorf("%w", ErrUndecodable)

// ErrKeyRotated is the refusal of a store that has used an earlier key generation than its collection accepts.
var ErrKeyRotated = protocol.NewError(protocol.CodeSuperseded, "the key of the collection was rotated, so the document is unchanged: "+
	"store it again, and if that fails too, ask the administrator to run 'custody renew PROFILE'")

// ErrUploadEnded is the refusal of a chunk or a manifest. The group's CodeMissing would report the stored document as lost.
var ErrUploadEnded = protocol.NewError(protocol.CodeSuperseded,
	"the upload has lost a chunk, has expired, or was ended by another store of the same file, so this store has changed nothing: repeat it")

// receiverFailure is a CodeNoReceiver after a receiver with space has failed.
type receiverFailure struct{ error }

func (e receiverFailure) Unwrap() error { return e.error }

// IsRefusedByAllPeers reports whether a store has failed because no peer would accept it, as in a full archive.
func IsRefusedByAllPeers(err error) bool {
	_, hasReceiverFailed := errors.AsType[receiverFailure](err)
	return protocol.GetCode(err) == protocol.CodeNoReceiver && !hasReceiverFailed
}

var errReplacementDenied = protocol.NewError(protocol.CodeDenied,
	"the document exists, and role %s does not permit replacing it, even if it is lost: ask a writer, or choose another name", protocol.RoleDepositor)

// ClassifyError returns an error that has code, whatever the code of cause, and that wraps cause.
func ClassifyError(code protocol.Code, cause error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", protocol.NewError(code, format, arguments...), cause)
}

// NewUnknownOutcomeError returns the error of a write that cause interrupted after it may have taken effect.
func NewUnknownOutcomeError(cause error) error {
	return ClassifyError(protocol.CodeOutcomeUnknown, cause, "the write may or may not have been applied")
}

// newWriteError converts the code of one object in an Outcome. It returns nil for CodeOK.
func newWriteError(code protocol.Code, precondition protocol.Precondition) error {
	switch {
	case code == protocol.CodeOK:
		return nil
	case code == protocol.CodePreconditionFailed && precondition.Version == 0:
		return protocol.NewError(code, "the document exists, expected none")
	case code == protocol.CodePreconditionFailed:
		return protocol.NewError(code, "the current version is not the expected version %d", precondition.Version)
	case code == protocol.CodeDenied:
		return errReplacementDenied
	case code == protocol.CodeNameReserved:
		return protocol.NewError(protocol.CodeDenied, "the bucket is a collection, and the profile has no keys for it: the administrator must run 'custody invite --collection NAME'")
	case code == protocol.CodeKeyOutdated:
		return ErrKeyRotated
	case code == protocol.CodeHeld:
		return protocol.NewError(protocol.CodeDenied,
			"the collection is under a hold, which forbids every delete and overwrite until the administrator runs 'custody collection set NAME hold=off'")
	case code == protocol.CodeNameCollision:
		return protocol.NewError(protocol.CodeDenied, "another document of the collection has the object ID of this name: choose another name")
	case code == protocol.CodeCorrupt: // That code would attribute the failure to the stored document.
		return protocol.NewError(protocol.CodeUnreachable, "the receiver did not get the whole document intact")
	case code == protocol.CodeOverloaded:
		return protocol.NewError(code, "other documents need this one as a shard, so the overwrite waits for the repair of their parity: if that lasts, see 'custody status', and have the absent holders switched on, or revoke those that will not return")
	case code == protocol.CodeMissing:
		return ErrUploadEnded
	case code == protocol.CodeNotFound:
		return protocol.NewError(code, "the document does not exist")
	case code == protocol.CodeOutcomeUnknown:
		return protocol.NewError(code, "a write with the same token was in progress when the group lost its majority, and may have been applied: check the document, and use a new token")
	case code == protocol.CodeUnrecovered:
		return protocol.NewError(code, "the group was rebuilt or restored, and cannot yet confirm the state of the name")
	default:
		return protocol.NewError(code, "the group did not apply the write: %s", code)
	}
}

func newNoMajorityError(group protocol.GroupID) error {
	return protocol.NewError(protocol.CodeNoMajority, "no witness majority of group %d has answered", group)
}

func checkCodeCount(codes []protocol.Code, expectedCount int) error {
	if len(codes) != expectedCount {
		return protocol.NewError(protocol.CodeInternal, "the reply has %d result codes, expected %d", len(codes), expectedCount)
	}
	return nil
}
