package ledger

import (
	"os"
	"testing"

	"custody/internal/core/ledger/timeline"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func applyProposal(l *Ledger, proposal uint64) protocol.HistoryPoint {
	l.Skip(l.GetApplied().GetIndex() + 1)
	l.Apply(l.GetApplied().GetIndex()+1, &protocol.LogEntry{Proposal: proposal, Command: protocol.Operation{Message: &protocol.Abort{}}})
	return l.GetTimeline().GetLastCommand()
}

func TestLedgerLacksOnlyTheCommandsOfAnotherHistory(t *testing.T) {
	const resetIndex, leadershipCount = 10, timeline.MaxSpanCount + 20
	original, other := New(protocol.GroupConfig{Position: 1}), New(protocol.GroupConfig{Position: 1})
	var applied, foreign []protocol.HistoryPoint
	for index := range uint64(leadershipCount) {
		applied, foreign = append(applied, applyProposal(original, index<<33)), append(foreign, applyProposal(other, index<<33|1<<32))
		if index == resetIndex {
			original.GetTimeline().Reset(original.GetApplied())
		}
		if index != 2*resetIndex && index != leadershipCount-1 {
			continue
		}
		restored, err := DecodeSnapshot(original.EncodeSnapshot())
		testassert.RequireNoError(t, err)
		for index, point := range applied {
			isKnown := index > resetIndex && index >= len(applied)-timeline.MaxSpanCount
			if restored.GetTimeline().LacksCommand(point) || restored.GetTimeline().LacksCommand(foreign[index]) != isKnown {
				t.Fatalf("after %d commands, the ledger lacks %+v, or its verdict on %+v is not %t", len(applied), point, foreign[index], isKnown)
			}
		}
	}
	if next := applyProposal(other, 0); !original.GetTimeline().LacksCommand(next) {
		t.Errorf("the ledger does not lack %+v, which follows its last command", next)
	}
}

// The fixture pins the stored history, and the derivation of a protocol.TimelineID, which labels have stored too.
func TestStoredLogHistoryMatchesItsReplay(t *testing.T) {
	replayed := New(protocol.GroupConfig{Position: 1})
	applyProposal(replayed, 0xfedc_ba98_7654_3210)
	command := &protocol.DeclareFork{ForeignTransfers: []protocol.HeldTransfer{{Holder: 5, Transfer: 2}}}
	replayed.Apply(4, &protocol.LogEntry{Proposal: 7 << 32, Command: protocol.Operation{Message: command}})
	encoded, err := os.ReadFile("testdata/v2/history_snapshot")
	testassert.RequireNoError(t, err)
	newFixture(t).expectSnapshot(encoded, replayed.EncodeSnapshot())
}
