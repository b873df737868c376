package stripes

import (
	"iter"
	"maps"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// A staged version is an item of a pending store whose copy is durable on the receiver. It has no record, and is in at most one stripe.
// There it has a column and a key, but is no member: its store may abort at any time, so no measure counts it as a shard.
// The commit of the store makes it a member, and every other end of the item erases its key.

// StagedVersion names one staged item.
type StagedVersion struct {
	store *transfers.Transfer
	index int
}

// GetLabel returns the label of the copy on the receiver.
func (v StagedVersion) GetLabel() protocol.Label { return v.store.GetStoreLabel(v.index) }

// GetHolder returns the receiver of the store.
func (v StagedVersion) GetHolder() protocol.PeerID { return v.store.Receiver }

func (v StagedVersion) getSlot() protocol.Slot { return v.store.Objects[v.index].GetSlot() }

// Staging is the part of a Table that concerns staged versions.
type Staging struct{ table *Table }

// GetStaging returns the Staging of the table.
func GetStaging(table *Table) Staging { return Staging{table} }

// stagedColumns links the staged versions and their stripes. Stripe.StagedSlots has the same columns.
type stagedColumns struct {
	byStripe  map[*Stripe][]StagedVersion
	byVersion map[StagedVersion]*Stripe
}

// StageItems applies command.
func (g Staging) StageItems(command *protocol.Stage) {
	if store := g.table.ledger.Transfers.FindTransfer(command.Transfer); store != nil {
		store.StageItems(command.Indexes)
		g.table.revision++
	}
}

// FindVersion reports false unless a version of an object is staged.
func (g Staging) FindVersion(id protocol.ObjectID, version protocol.Version) (StagedVersion, bool) {
	store := g.table.ledger.Transfers.FindTransfer(protocol.TransferID(version))
	if store == nil || len(store.StagedIndexes) == 0 {
		return StagedVersion{}, false
	}
	index := slices.Index(store.Objects, id)
	return StagedVersion{store, index}, store.IsStaged(index)
}

// IterateUnstriped yields the staged versions that are in no stripe, the oldest first.
func (g Staging) IterateUnstriped() iter.Seq[StagedVersion] {
	return func(yield func(StagedVersion) bool) {
		for _, store := range g.table.ledger.Transfers.ListTransfers() {
			for _, index := range store.StagedIndexes {
				if version := (StagedVersion{store, index}); store.IsStaged(index) && g.table.staged.byVersion[version] == nil && !yield(version) {
					return
				}
			}
		}
	}
}

// FindStripe returns nil unless the item of store at index is in a stripe.
func (g Staging) FindStripe(store *transfers.Transfer, index int) *Stripe {
	return g.table.staged.byVersion[StagedVersion{store, index}]
}

// SurvivesAnyHolder is T1 for the item of store at index. Only rows count, because the entry that commits it may also end members.
func (g Staging) SurvivesAnyHolder(store *transfers.Transfer, index int, excluded Exclusion) bool {
	version := StagedVersion{store, index}
	s := g.table.staged.byVersion[version]
	if s == nil || !s.IsEncoded {
		return false
	}
	recorded, slot := g.table.mapShards(s), version.getSlot()
	recorded.removeShards(newShardSet(s.Members, 0))
	recorded.holders[slot], recorded.available = store.Receiver, recorded.available|newShardSet(1<<slot, 0)
	return recorded.protectsMember(slot, excluded) && g.table.GetGuard().projectShards(s, recorded, 0).protectsMember(slot, excluded)
}

// findColumn reports false unless slot has a staged version.
func (g Staging) findColumn(s *Stripe, slot protocol.Slot) (StagedVersion, bool) {
	for _, version := range g.table.staged.byStripe[s] {
		if version.getSlot() == slot {
			return version, true
		}
	}
	return StagedVersion{}, false
}

// findUnstriped returns the staged version that planned names, and reports false if that cannot join a stripe.
func (g Staging) findUnstriped(planned protocol.ColumnPlan) (StagedVersion, bool) {
	version, isStaged := g.FindVersion(planned.Object, planned.Version)
	return version, isStaged && g.table.staged.byVersion[version] == nil && version.getSlot() == planned.Slot
}

// addColumn requires that the slot of version is an unused column of s.
func (g Staging) addColumn(s *Stripe, version StagedVersion, key protocol.MemberKey) {
	links := &g.table.staged
	if links.byStripe == nil {
		links.byStripe, links.byVersion = map[*Stripe][]StagedVersion{}, map[StagedVersion]*Stripe{}
	}
	links.byStripe[s], links.byVersion[version] = append(links.byStripe[s], version), s
	s.StagedSlots.AddSlot(version.getSlot())
	s.getColumn(version.getSlot()).key = key
}

// unlinkColumn leaves the key in its column.
func (g Staging) unlinkColumn(s *Stripe, version StagedVersion) {
	links := &g.table.staged
	s.StagedSlots &^= 1 << version.getSlot()
	links.byStripe[s] = slices.DeleteFunc(slices.Clone(links.byStripe[s]), func(other StagedVersion) bool { return other == version })
	if delete(links.byVersion, version); s.StagedSlots == 0 {
		delete(links.byStripe, s)
	}
	if len(links.byVersion) == 0 {
		*links = stagedColumns{} // A map keeps the memory of its largest size.
	}
}

func (g Staging) eraseColumn(s *Stripe, version StagedVersion) {
	g.unlinkColumn(s, version)
	g.table.eraseColumn(s.getColumn(version.getSlot()))
}

// CommitVersion follows the commit of the item of store at index, whose record is document.
func (g Staging) CommitVersion(store *transfers.Transfer, index int, document *records.Object) {
	version := StagedVersion{store, index}
	if s := g.table.staged.byVersion[version]; s != nil {
		g.unlinkColumn(s, version)
		g.table.addMember(s, document, s.getColumn(version.getSlot()).key)
		g.table.updateHealth(s)
	}
}

// RemoveEndedVersions must follow each entry that ends an item of a store. It treats the versions that have not committed like deleted members.
func (g Staging) RemoveEndedVersions() {
	ended := map[protocol.StripeID][]StagedVersion{}
	for version, s := range g.table.staged.byVersion {
		if g.table.ledger.Transfers.FindTransfer(version.store.ID) == nil || !version.store.IsStaged(version.index) {
			ended[s.ID] = append(ended[s.ID], version)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(ended)) {
		s := g.table.FindStripe(id)
		if !s.IsEncoded { // Its encoder could not check that version without the key.
			g.table.removeStripe(s)
			continue
		}
		for _, version := range ended[id] {
			g.eraseColumn(s, version)
		}
		g.table.recordDelete(s)
		g.table.revision++
	}
}
