package protocol

import (
	"reflect"
)

// FormatVersion names a set of messages, log commands and stored formats. A build supports every version up to NewestFormat.
//
// Peers, the archive and groups each have one. A peer announces the newest that it supports in its directory record. The archive has a target,
// which an OrderFormat raises. Each group has one in its ledger, which RaiseFormat raises once all its witnesses support the target.
//
// To add a version, append a constant above formatCount. To gate a message or command, add since to its registration.
// An appended field that changes the effect of a command needs a check of the ledger's version in the leader.
type FormatVersion uint8

// The versions. A released one never changes.
const (
	// FormatBase is the version of release c229af4, which knows no FormatVersion. It is zero, as a field that this release omits decodes to.
	FormatBase FormatVersion = iota
	// FormatVersioned is the first version that a ledger records.
	FormatVersioned
	// FormatTolerance judges each entry that ends a shard by the holders whose loss its stripe survives.
	FormatTolerance

	formatCount

	// NewestFormat is the version with which a new archive starts.
	NewestFormat = formatCount - 1
)

// formatRegistrations uses kinds 87 to 99.
var formatRegistrations = []registration{
	register[RaiseFormat](87, noRoles),
}

// RaiseFormat raises the version of a group's ledger, and never lowers it. Only the leader proposes it. The reply is Done.
//
// A build that does not support Version cannot decode the command, nor a snapshot that follows it. Such a witness
// therefore acknowledges neither this entry nor a later one, and cannot diverge from the others.
type RaiseFormat struct {
	Version FormatVersion
}

func (*RaiseFormat) markCommand() {}

// CheckSupport returns an error if this build does not support v.
func (v FormatVersion) CheckSupport() error {
	if v > NewestFormat {
		return NewError(CodeInvalid, "the format version is %d, and this release supports at most %d: upgrade custody", v, NewestFormat)
	}
	return nil
}

// since makes a message need a version. A leader proposes such a command only in a group with that version,
// and a peer's reactor sends such a request only to a peer that supports it.
func (r registration) since(version FormatVersion) registration {
	r.format = version
	return r
}

// GetRequiredFormat returns the version that introduced a message, or the body of a GroupRequest.
func GetRequiredFormat(message Message) FormatVersion {
	if request, isRequest := message.(*GroupRequest); isRequest {
		message = request.Body.Message
	}
	return registrationsByType[reflect.TypeOf(message)].format
}

// CheckFormat returns an error with CodeIneligible if message needs a higher version than available.
func CheckFormat(message Message, available FormatVersion) *Error {
	if required := GetRequiredFormat(message); required > available {
		return NewError(CodeIneligible, "%s needs format version %d, and its receiver has %d: the administrator must run 'custody upgrade finalize'",
			GetOperationName(message), required, available)
	}
	return nil
}
