package protocol

import (
	"reflect"
	"strings"
)

// Builds before c229af4 have the same handshake and wire version, but ignore fields on which safety now depends.
// An encoder writes every field that it knows, so such a build shows in any message that has grown since.
// Its other messages, such as those of Raft and of gossip, cannot be told from those of c229af4.

// errObsoleteRelease replaces such a message. As a reply it fails the call, and as a request Authorize returns it to the sender.
var errObsoleteRelease = NewError(CodeIneligible,
	"one side runs a build of custody before c229af4, which cannot run beside later releases: stop every peer and client of that build, and upgrade them")

// baseFieldCounts has the number of fields in c229af4 of each message that had fewer in the release before it.
var baseFieldCounts = map[reflect.Type]uint32{
	reflect.TypeFor[AbsentCopies](): 3, reflect.TypeFor[Adopt](): 5, reflect.TypeFor[CheckCopies](): 10,
	reflect.TypeFor[CopyNotification](): 4, reflect.TypeFor[CopyPage](): 7, reflect.TypeFor[CopyStatuses](): 10,
	reflect.TypeFor[CreateReplica](): 3, reflect.TypeFor[Delete](): 5, reflect.TypeFor[GetPlacementHints](): 3,
	reflect.TypeFor[GetView](): 5, reflect.TypeFor[GroupStates](): 4, reflect.TypeFor[ListRecords](): 7,
	reflect.TypeFor[LoadReport](): 7, reflect.TypeFor[Location](): 10, reflect.TypeFor[MergeSurvivor](): 17,
	reflect.TypeFor[Offer](): 11, reflect.TypeFor[Outcome](): 7, reflect.TypeFor[PeerStatus](): 13,
	reflect.TypeFor[PlacementHints](): 7, reflect.TypeFor[PollReplica](): 2, reflect.TypeFor[Recheck](): 4,
	reflect.TypeFor[RecordPage](): 7, reflect.TypeFor[RecoverGroup](): 6, reflect.TypeFor[ReplicaCount](): 3,
	reflect.TypeFor[ReplicaState](): 20, reflect.TypeFor[ReportDamage](): 5, reflect.TypeFor[StreamHeader](): 8,
	reflect.TypeFor[View](): 9,
}

// IsObsoleteReleaseError reports whether err says that a build before c229af4 sent a message. The error of a call keeps only its code and text.
func IsObsoleteReleaseError(err error) bool {
	return err != nil && strings.Contains(err.Error(), errObsoleteRelease.Message)
}
