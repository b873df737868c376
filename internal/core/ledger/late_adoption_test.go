package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

var adoptionSeedCount = flag.Uint64("adoption-seed-count", 5000, "number of seeds of TestLateAdoptionRecordsNoWipedCopy")

// adoptionModel interleaves the commands of a closed group with the wipes that its copy statuses order.
type adoptionModel struct {
	*Ledger
	random *rand.Rand
	// copies are on the disks. listed were on them when a run listed them, and may be offered at any later time.
	copies, listed []protocol.Label
	pages          []*protocol.MergeSurvivor
	nextPageIndex  int
	steps          []string
}

func newAdoptionModel(t *testing.T, seed uint64) *adoptionModel {
	m := &adoptionModel{random: rand.New(rand.NewPCG(seed, 0))}
	h := toldHistory{snapshots: [][]byte{newFixture(t).EncodeSnapshot()}, liveVersions: []protocol.Version{0}}
	for range 2 + m.random.IntN(5) {
		commands := h.listNextCommands()
		h = h.appendCommand(t, commands[m.random.IntN(1+m.random.IntN(len(commands)))])
		m.steps = append(m.steps, fmt.Sprintf("entry %d is a %T", len(h.commands)+1, h.commands[len(h.commands)-1]))
	}
	originCount, mergedCount := m.random.IntN(len(h.snapshots)), m.random.IntN(len(h.snapshots))
	m.steps = append(m.steps, fmt.Sprintf("the survivors have applied %d and %d entries", originCount, mergedCount))
	m.Ledger, m.copies = startGeneration(decodeLedger(t, h.snapshots[originCount]), UnconfirmedLog{}), slices.Clone(h.copies)
	first := decodeLedger(t, h.snapshots[mergedCount]).CreateMergePages(m.recovery.GetProgress().AwaitedWitnesses[0], UnconfirmedLog{})[0]
	last := *first
	first.End = protocol.ObjectID{0xff}
	last.Start, last.Objects = first.End, nil
	m.pages = []*protocol.MergeSurvivor{first, &last}
	return m
}

func (m *adoptionModel) applyCommand(caller protocol.PeerID, command protocol.Command, description string) protocol.Message {
	reply := applyNext(m.Ledger, caller, command)
	m.steps = append(m.steps, fmt.Sprintf("%d: %s: %+v", m.applied, description, reply))
	return reply
}

func (m *adoptionModel) runStep() {
	label := m.copies[m.random.IntN(len(m.copies))]
	ref, holder := label.GetRef(), getReceiver(label.Transfer)
	switch status := m.CheckCopies([]protocol.CopyRef{ref}).CopyStatuses[0]; m.random.IntN(7) {
	case 0:
		m.listed = append(m.listed, label)
	case 1:
		if len(m.listed) > 0 {
			label = m.listed[m.random.IntN(len(m.listed))]
			m.applyCommand(writer, &protocol.Adopt{Holder: getReceiver(label.Transfer), Labels: []protocol.Label{label}}, fmt.Sprintf("adopt %+v", label.GetRef()))
		}
	case 2:
		if status == obsolete {
			m.copies, m.steps = slices.DeleteFunc(m.copies, func(held protocol.Label) bool { return held == label }), append(m.steps, fmt.Sprintf("wipe %+v", ref))
		}
	case 3:
		label.Transfer = protocol.TransferID(m.applied + 1)
		command := &protocol.PrepareHandoff{Attempt: protocol.Attempt{Number: uint64(label.Transfer)}, Receiver: getReceiver(label.Transfer), Copies: []protocol.CopyRef{ref}}
		command.IsRescue = status != current
		if command.IsRescue {
			command.Labels = []protocol.Label{{Object: ref.Object, Transfer: ref.Transfer, Version: ref.Version, Digest: label.Digest}}
		}
		if m.applyCommand(holder, command, fmt.Sprintf("hand off %+v", ref)).(*protocol.Prepared).Codes[0] == protocol.CodeOK {
			m.copies = append(m.copies, label)
		}
	case 4:
		m.applyCommand(holder, &protocol.Commit{Transfer: label.Transfer, IsVerified: true}, fmt.Sprintf("commit %d", label.Transfer))
	case 5:
		m.applyCommand(holder, &protocol.Abort{Transfer: label.Transfer}, fmt.Sprintf("abort %d", label.Transfer))
	case 6:
		if m.nextPageIndex < len(m.pages) {
			reply := m.applyCommand(witnessPeer, m.pages[m.nextPageIndex], fmt.Sprintf("merge page %d", m.nextPageIndex))
			if m.nextPageIndex++; protocol.GetMessageName(reply) != protocol.GetMessageName(&protocol.Done{}) {
				m.nextPageIndex = 0
			}
		}
	}
}

func TestLateAdoptionRecordsNoWipedCopy(t *testing.T) {
	t.Parallel()
	for seed := range testassert.ChooseSize(*adoptionSeedCount, 250) {
		m := newAdoptionModel(t, seed)
		for stepCount := 0; stepCount < 150 && len(m.copies) > 0; stepCount++ {
			m.runStep()
			listed := m.recovery.ListQuarantinedRecords()
			for record := range m.IterateRecords() {
				listed = append(listed, *record)
			}
			for _, record := range listed {
				if record.Damage == protocol.CodeOK && !slices.Contains(m.copies, record.Label) {
					t.Fatalf("seed %d: the ledger lists the wiped copy %+v as intact after\n%s", seed, record.Label.GetRef(), strings.Join(m.steps, "\n"))
				}
			}
		}
	}
}
