package witness

import (
	"slices"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
)

// isBeyondBaseClient reports whether a client of FormatBase would misread the answer to request.
// It derives other IDs for the names in a collection, so beside one no absence is certain.
func isBeyondBaseClient(state *ledger.Ledger, request protocol.Message) bool {
	isManifest := func(id protocol.ObjectID) bool {
		object := state.GetRecords().FindObject(id)
		return object != nil && state.GetRecords().GetManifestLink(object).IsManifest()
	}
	if len(state.GetCollections().GetStates()) > 0 {
		return true
	}
	switch request := request.(type) {
	case *protocol.Locate:
		return isManifest(request.Object)
	case *protocol.ConfirmRead:
		return isManifest(request.Object)
	case *protocol.ReadReplica:
		return slices.ContainsFunc(request.Objects, isManifest)
	default:
		return false
	}
}

func listsManifest(reply protocol.Message) bool {
	isManifest := func(record protocol.Record) bool {
		link, _ := protocol.CutManifestLink(record.Attributes)
		return link.IsManifest()
	}
	switch reply := reply.(type) {
	case *protocol.Record:
		return isManifest(*reply)
	case *protocol.RecordPage:
		return slices.ContainsFunc(reply.Records, isManifest)
	default:
		return false
	}
}
