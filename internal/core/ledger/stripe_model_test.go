package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

// stripeModel applies random commands through a fixture, which also restores a snapshot before each one. It then recounts all derived state.
type stripeModel struct {
	*fixture
	random     *rand.Rand
	lastStripe protocol.StripeID
	versions   map[protocol.MemberKey]protocol.ColumnPlan // Of every key that was proposed.
	obsolete   map[protocol.CopyRef]bool                  // Every copy that was seen in this generation, and whether it has been obsolete.
	survivor   *fixture                                   // An earlier state.
}

func (m *stripeModel) drawName() string { return slotNames[m.random.IntN(8)] }

func (m *stripeModel) drawHolder() protocol.PeerID {
	return getSlotHolder(protocol.Slot(m.random.IntN(protocol.SlotCount)))
}

func (m *stripeModel) drawSlots() protocol.SlotSet { return protocol.SlotSet(m.random.Uint32() | 1) }

func (m *stripeModel) drawStripe() protocol.StripeID {
	for s := range m.stripes.IterateStripes(protocol.StripeID(m.random.Uint64N(uint64(m.lastStripe) + 1))) {
		return s.ID
	}
	return 1
}

func (m *stripeModel) listRecords() (listed []protocol.Record) {
	for record := range m.IterateRecords() {
		listed = append(listed, *record)
	}
	return listed
}

func (m *stripeModel) prepareNewStripe() {
	memberCount := 0
	for limit := 1 + m.random.IntN(8); memberCount < limit && m.records.FindObject(getObjectID(slotNames[memberCount])) != nil; {
		memberCount++
	}
	if memberCount > 0 {
		m.lastStripe++
		plan := m.planStripe(m.lastStripe, memberCount)
		if m.lastStripe%2 == 0 && m.GetFormat() >= protocol.FormatTolerance {
			plan = m.planCutStripe(m.lastStripe, memberCount)
		}
		for _, planned := range plan.Columns {
			m.versions[planned.Key] = planned
		}
		m.prepareDerivation(plan, protocol.StripePlan{ID: m.drawStripe(), ParitySlots: m.drawSlots()})
	}
}

func (m *stripeModel) endTransfer() {
	if len(m.transfers.ListTransfers()) == 0 {
		return
	}
	ended := m.transfers.ListTransfers()[m.random.IntN(len(m.transfers.ListTransfers()))]
	commit := &protocol.Commit{Transfer: ended.ID, IsVerified: true}
	if ended.IsDerivation() {
		commit = m.newDerivationCommit(ended.ID)
		commit.Objects = commit.Objects[m.random.IntN(8)/7:]
	}
	if m.random.IntN(8) == 0 {
		m.applyCommand(witnessPeer, &protocol.Abort{Transfer: ended.ID})
	} else {
		m.applyCommand(ended.Receiver, commit)
	}
}

func (m *stripeModel) changeCopy() {
	listed := m.listRecords()
	if len(listed) == 0 {
		return
	}
	record := listed[m.random.IntN(len(listed))]
	copies := []protocol.CopyRef{record.Label.GetRef()}
	switch m.random.IntN(6) {
	case 0:
		m.applyCommand(record.GetHolder(), &protocol.ReportDamage{Damage: protocol.CodeCorrupt, Copies: copies})
	case 1:
		m.applyCommand(record.GetHolder(), &protocol.ReleaseParity{Copies: copies})
	case 2:
		m.applyCommand(witnessPeer, &protocol.RemoveParity{Objects: []protocol.ObjectID{record.Label.Object}})
	case 3:
		m.applyCommand(peerA, &protocol.PrepareHandoff{Attempt: protocol.Attempt{Number: m.applied.GetIndex()}, Receiver: m.drawHolder(), Copies: copies, IsRescue: true})
	default:
		m.prepareMove(record.Label.Object, m.drawHolder())
	}
}

func (m *stripeModel) disperseAllRows() {
	for _, record := range m.listRecords() {
		if record.Label.IsOnEncoder() {
			receiver := getSlotHolder(record.Label.Object.GetSlot())
			m.applyCommand(receiver, &protocol.Commit{Transfer: m.prepareMove(record.Label.Object, receiver).Transfer, IsVerified: true})
		}
	}
}

// recoverGroup starts from the current or an earlier state, merges the other, and finds most copies.
func (m *stripeModel) recoverGroup() {
	found, merged := m.listRecords(), m.survivor
	if m.random.IntN(2) == 0 {
		m.Ledger, merged.Ledger = merged.Ledger, m.Ledger
	}
	m.beginGeneration()
	m.mergeLedger(merged, UnconfirmedLog{})
	for _, record := range found {
		if m.random.IntN(6) > 0 {
			m.applyCommand(writer, &protocol.Adopt{Holder: record.GetHolder(), Labels: []protocol.Label{record.Label}})
		}
	}
	m.applyCommand(writer, &protocol.RecordProgress{OpensGroup: true, AcceptsDecoded: m.random.IntN(2) == 0})
	m.applyCommand(writer, &protocol.FinishRecovery{})
	m.survivor, m.obsolete = m.cloneFixture(), map[protocol.CopyRef]bool{}
}

func (m *stripeModel) applyRandomCommand() {
	switch choice := m.random.IntN(100); {
	case choice < 12:
		m.applyCommand(writer, m.newStore(m.drawHolder(), slices.Compact([]string{m.drawName(), m.drawName()})...))
	case choice < 14:
		m.deleteObject(m.drawName())
	case choice < 22:
		m.prepareNewStripe()
	case choice < 30:
		m.prepareDerivation(protocol.StripePlan{ID: m.drawStripe(), ParitySlots: m.drawSlots() & 0x1f1f, RebuiltSlots: m.drawSlots()})
	case choice < 42:
		m.changeCopy()
	case choice < 46:
		m.disperseAllRows()
	case choice < 52:
		m.applyCommand(witnessPeer, &protocol.MarkHolders{
			Missing: []protocol.PeerID{m.drawHolder(), m.drawHolder()}, Lost: []protocol.PeerID{m.drawHolder()}, Returned: []protocol.PeerID{m.drawHolder()}, Elapsed: 1,
		})
	case choice < 58:
		m.applyCommand(witnessPeer, &protocol.RemoveParity{Stripes: []protocol.StripeID{m.drawStripe()}, IsParityOff: m.stripes.GetStripeCount() > 4})
	case choice < 59:
		m.survivor = m.cloneFixture()
	case choice < 60:
		m.recoverGroup()
	default:
		m.endTransfer()
	}
}

// checkKeys requires that a snapshot has only the keys of recorded versions, and those of the fillers of pending stripes.
func (m *stripeModel) checkKeys() {
	encoded, isFillerPending := m.EncodeSnapshot(), map[protocol.MemberKey]bool{}
	for s := range m.stripes.IterateStripes(0) {
		expectEqual(m.t, "presence of an unencoded stripe without a derivation", !s.IsEncoded && !m.stripes.HasDerivation(s), false)
		for slot := range s.ColumnSlots.IterateSlots() {
			isFillerPending[getMemberKey(s.ID, slot)] = !s.IsEncoded
		}
	}
	for key, planned := range m.versions {
		recorded, _ := m.records.FindRecordedCopy(planned.Object)
		if isLive := planned.Version != 0 && recorded.Version == planned.Version; !isLive && !isFillerPending[key] && bytes.Contains(encoded, key[:]) {
			m.t.Fatalf("the snapshot has the key of %+v, expected that it is erased", planned)
		}
	}
}

// checkCounts compares the incremental state with that of a restored ledger, which has recomputed it, and with a count of the records.
func (m *stripeModel) checkCounts() {
	restored := m.cloneFixture()
	for s := range m.stripes.IterateStripes(0) {
		expectEqual(m.t, "health", s.Health, restored.stripes.FindStripe(s.ID).Health)
	}
	var expected protocol.ParityStatus
	var unstriped []*records.Object
	for shard := range m.records.IterateObjects(protocol.ObjectID{}) {
		if shard.Label.Object.IsParity() {
			expected.ObjectCount, expected.ByteCount = expected.ObjectCount+1, expected.ByteCount+shard.Label.Size
			continue
		}
		if len(slices.Collect(m.stripes.IterateStripesOf(shard))) == 0 {
			unstriped = append(unstriped, shard)
		}
		if !m.stripes.SurvivesAnyHolder(shard, nil) {
			expected.UnprotectedCount++
			if m.stripes.HasEstablishedStripe(shard) {
				expected.WeakCount++
			}
		}
		if m.stripes.GetAvailability(shard) != stripes.Available && (!m.stripes.IsDecodable(shard) || shard.Damage == protocol.CodeUnrecovered) {
			expected.UndecodableCount++
		}
		expectEqual(m.t, "presence of a pending store", m.transfers.HasPendingStore(shard.Label.Object), restored.transfers.HasPendingStore(shard.Label.Object))
	}
	actual := m.getParityStatus().Parity
	expectEqual(m.t, "status", protocol.ParityStatus{
		ObjectCount: actual.ObjectCount, ByteCount: actual.ByteCount, UnprotectedCount: actual.UnprotectedCount, WeakCount: actual.WeakCount, UndecodableCount: actual.UndecodableCount,
	}, expected)
	listed := slices.Collect(m.stripes.IterateUnstriped())
	if len(listed) != len(unstriped) || m.stripes.GetUnstripedCount() != len(unstriped) || slices.ContainsFunc(listed, func(o *records.Object) bool { return !slices.Contains(unstriped, o) }) {
		m.t.Fatalf("%d documents are listed as unstriped and %d are counted, expected the %d that are in no stripe", len(listed), m.stripes.GetUnstripedCount(), len(unstriped))
	}
}

// checkCopies requires that an obsolete copy never becomes current or pending.
func (m *stripeModel) checkCopies() {
	for _, record := range m.listRecords() {
		m.obsolete[record.Label.GetRef()] = m.obsolete[record.Label.GetRef()]
	}
	for _, opened := range m.transfers.ListTransfers() {
		jobs, _ := m.stripes.ListJobs(encoder, opened.ID)
		for _, job := range jobs {
			for _, output := range job.Outputs {
				m.obsolete[output.GetRef()] = m.obsolete[output.GetRef()]
				m.expectRefStatus(output.GetRef(), pending)
			}
		}
	}
	for ref, wasObsolete := range m.obsolete {
		status := m.CheckCopies([]protocol.CopyRef{ref}).CopyStatuses[0]
		if wasObsolete && (status == current || status == leaving || status == pending) {
			m.t.Fatalf("copy %+v was obsolete, and now has status %d", ref, status)
		}
		m.obsolete[ref] = wasObsolete || status == obsolete
	}
}

func FuzzLedgerWithStripes(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		for _, start := range []*fixture{newStripedFixture(t), newTolerantFixture(t, 2)} {
			m := &stripeModel{
				fixture: start, random: rand.New(rand.NewPCG(seed, 0)), lastStripe: 1,
				versions: map[protocol.MemberKey]protocol.ColumnPlan{}, obsolete: map[protocol.CopyRef]bool{},
			}
			m.survivor = m.cloneFixture()
			for range 300 {
				m.applyRandomCommand()
				m.checkKeys()
				m.checkCounts()
				m.checkCopies()
			}
		}
	})
}
