package recoverystate

import (
	"cmp"
	"slices"

	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

// A merge page covers the object IDs from Start on and below End, and asserts that its ledger knows of no other object in that range.

// mergePageSize is the size in bytes after which a page takes no further object. A page is one log entry, so it must stay far below protocol.MaxCommandSize.
const mergePageSize = 64 << 10

func isLastPage(page *protocol.MergeSurvivor) bool { return page.End == protocol.ObjectID{} }

func isInPage(page *protocol.MergeSurvivor, id protocol.ObjectID) bool {
	return !id.IsLess(page.Start) && (isLastPage(page) || id.IsLess(page.End))
}

// CreateMergePages returns the commands that merge the ledger of witness, which has just begun a generation, into another that has.
func (s *State) CreateMergePages(witness protocol.Member, format protocol.FormatVersion) []*protocol.MergeSurvivor {
	known := &s.versions.metadata
	template := protocol.MergeSurvivor{
		Witness: witness, RecoveryBase: known.base, RecoveryHorizons: known.horizons,
		WithheldBelow: known.withheldBelow, UnprovenBelow: known.unprovenBelow, KeepsVersions: true,
		Logs: known.logs, Forks: known.forks, UncomparedBelow: known.uncomparedBelow, Format: format,
	}
	first := new(template)
	first.Histories, first.HistorySpanEnds = s.versions.listWriteHistories(), s.ledger.Timeline.GetSpans()
	builder := mergePageBuilder{template: template, pages: []*protocol.MergeSurvivor{first}}
	// End cannot be zero before the last page. The outcomes therefore follow the object with ID zero, in pages whose range is empty.
	objects, secondID := s.versions.listPageObjects(), protocol.ObjectID{len(protocol.ObjectID{}) - 1: 1}
	if len(objects) > 0 && objects[0].Record.Label.Object.IsLess(secondID) {
		first.Objects, objects = []protocol.SurvivorObject{*objects[0]}, objects[1:]
	}
	for _, recorded := range s.ledger.Requests.ListOutcomes() {
		page := builder.reserveSpace(secondID, recorded.Msgsize())
		page.Outcomes = append(page.Outcomes, recorded)
	}
	for _, recorded := range s.ledger.Keys.ListOutcomes() {
		page := builder.reserveSpace(secondID, recorded.Msgsize())
		page.KeyOutcomes = append(page.KeyOutcomes, recorded)
	}
	for _, object := range objects {
		page := builder.reserveSpace(object.Record.Label.Object, len(protocol.Encode(object)))
		page.Objects = append(page.Objects, *object)
	}
	last := builder.pages[len(builder.pages)-1]
	last.HistorySpanEnds, last.FormerHolders = first.HistorySpanEnds, s.ledger.Stripes.ListFormerHolders()
	return builder.pages
}

type mergePageBuilder struct {
	template     protocol.MergeSurvivor
	pages        []*protocol.MergeSurvivor
	lastPageSize int
}

// reserveSpace returns the page for size further bytes. If the last page is full, a new one starts at nextID.
func (b *mergePageBuilder) reserveSpace(nextID protocol.ObjectID, size int) *protocol.MergeSurvivor {
	page := b.pages[len(b.pages)-1]
	if b.lastPageSize >= mergePageSize {
		page.End = nextID
		page, b.lastPageSize = new(b.template), 0
		page.Start, b.pages = nextID, append(b.pages, page)
	}
	b.lastPageSize += size
	return page
}

// listPageObjects returns every document that the ledger lists or its metadata names, in ID order.
func (t *versionTable) listPageObjects() (sorted []*protocol.SurvivorObject) {
	objects := map[protocol.ObjectID]*protocol.SurvivorObject{}
	getObject := func(id protocol.ObjectID) *protocol.SurvivorObject {
		if objects[id] == nil {
			objects[id] = &protocol.SurvivorObject{Record: protocol.Record{Label: protocol.Label{Object: id}}}
		}
		return objects[id]
	}
	for current := range t.ledger.Records.IterateContents(protocol.ObjectID{}) {
		getObject(current.Label.Object).Record = t.ledger.Records.BuildRecord(current)
	}
	for _, survivor := range t.ledger.Stripes.ListSurvivorStripes() {
		last := slices.MaxFunc(survivor.Members, func(left, right protocol.ShardLocation) int {
			return compareObjectIDs(left.Label.Object, right.Label.Object)
		})
		object := getObject(last.Label.Object)
		object.Stripes = append(object.Stripes, survivor)
	}
	for id, versions := range t.quarantined {
		getObject(id).KeptVersions = versions
	}
	for id, tombstone := range t.metadata.tombstones {
		getObject(id).MinVersion, getObject(id).Limits = tombstone.MinVersion, tombstone.Limits
	}
	for _, ref := range listSortedRefs(t.metadata.undecided) {
		object := getObject(ref.Object)
		object.UndecidedTransfers = append(object.UndecidedTransfers, ref.Transfer)
	}
	for _, ref := range listSortedRefs(t.metadata.uncommitted) {
		object := getObject(ref.Object)
		object.DoubtedVersions = append(object.DoubtedVersions, ref.Version)
	}
	for _, id := range listSortedIDs(objects) {
		sorted = append(sorted, objects[id])
	}
	return sorted
}

// readPageMetadata returns metadata that is valid for the objects in the range of page.
func readPageMetadata(page *protocol.MergeSurvivor) metadata {
	decoded := newMetadata(page.RecoveryBase)
	decoded.horizons, decoded.withheldBelow, decoded.unprovenBelow = page.RecoveryHorizons, page.WithheldBelow, page.UnprovenBelow
	for _, known := range page.Objects {
		id := known.Record.Label.Object
		decoded.raiseTombstone(id, known.MinVersion, known.Limits)
		for _, transfer := range known.UndecidedTransfers {
			decoded.undecided[protocol.CopyRef{Object: id, Transfer: transfer}] = true
		}
	}
	return decoded
}

func listPageVersions(page *protocol.MergeSurvivor) versionsByObject {
	versions := versionsByObject{}
	for _, known := range page.Objects {
		label := known.Record.Label
		versions[label.Object] = slices.Clone(known.KeptVersions)
		if label.Version != 0 {
			versions[label.Object] = append(versions[label.Object], protocol.KnownVersion{Record: known.Record})
		}
	}
	return versions
}

// ValidateMergePage checks a page before it is proposed. isLocal reports whether an object belongs to the group,
// and checkDetails checks the limits of a name and its attributes.
func ValidateMergePage(
	caller protocol.Caller, page *protocol.MergeSurvivor, isLocal func(protocol.ObjectID) bool, checkDetails func(protocol.ObjectID, protocol.SealedName, []byte) *protocol.Error,
) (err *protocol.Error) {
	if page.Witness.Peer != caller.ID {
		return protocol.NewError(protocol.CodeInvalid, "Witness names peer %s, expected the caller %s", page.Witness.Peer, caller.ID)
	}
	checkRecord := func(id protocol.ObjectID, record *protocol.Record) *protocol.Error {
		switch {
		case !isInPage(page, id) || !isLocal(id) || id.IsParity():
			return protocol.NewError(protocol.CodeInvalid, "object %s is no document, or is outside the page or the group", id)
		case record.Label.Object != id || record.Label.Version != 0 && record.Damage != protocol.CodeUnrecovered:
			return protocol.NewError(protocol.CodeInvalid, "a version of object %s has object %s and damage %s, expected unrecovered", id, record.Label.Object, record.Damage)
		case len(record.Name)+len(record.Attributes) == 0:
			return nil
		default:
			return checkDetails(id, record.Name, record.Attributes)
		}
	}
	for _, known := range page.Objects {
		err = cmp.Or(err, checkRecord(known.Record.Label.Object, &known.Record))
		for index := range known.Stripes {
			err = cmp.Or(err, stripes.ValidateSurvivorStripe(&known.Stripes[index], isLocal))
		}
		for index := range known.KeptVersions {
			err = cmp.Or(err, checkRecord(known.Record.Label.Object, &known.KeptVersions[index].Record))
		}
	}
	return err
}
