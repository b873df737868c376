package membership

import (
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// refutationTimeout delays the effect of a report. When a split heals, each side has reports about the other.
	refutationTimeout = 8 * time.Second
	// The whole archive may report maxReportedGapCount gaps in the ring, with maxReportedPeerCount peers, within budgetPeriod.
	// A gap is a run of absent peers. Long gaps get more reports, because hedging finds no present peer if nearly all are absent.
	// Each peer that joins in that time adds one to both limits, so churn exhausts neither.
	budgetPeriod         = 2 * time.Minute
	maxReportedGapCount  = 48
	maxReportedPeerCount = 512
)

// reportLog has the reports of absence that reached the table within budgetPeriod. It puts each
// into effect after refutationTimeout, and tells whether the archive has exhausted its budget of reports.
type reportLog struct {
	peerContext
	timer          *reactor.Timer
	reports        []report // Oldest first.
	confirmedCount int      // Of the first reports, whose refutationTimeout has passed.
	wasExhausted   bool     // Since the last takeExhaustion.
}

type report struct {
	peer       protocol.PeerID
	revision   uint64
	receivedAt reactor.Instant
	idCount    int // Of the table, at receivedAt.
}

func startReportLog(shared peerContext) *reportLog {
	l := &reportLog{peerContext: shared}
	l.timer = l.reactor.NewTimer(l.updateReports)
	l.table.Peers.DelayAbsences()
	l.table.Observe(l.appendReport)
	return l
}

func (l *reportLog) appendReport(change directory.Change) {
	if change.Kind == directory.ChangePeer && l.table.Peers.IsReportedAbsent(change.Peer) && !l.table.Peers.IsAbsent(change.Peer) {
		record, _ := l.table.Peers.GetPeer(change.Peer)
		l.reports = append(l.reports, report{record.ID, record.Revision, l.reactor.GetNow(), l.table.Peers.GetIDCount()})
		l.timer.RunWithin(refutationTimeout)
	}
}

func (l *reportLog) updateReports() {
	now := l.reactor.GetNow()
	for ; l.confirmedCount < len(l.reports); l.confirmedCount++ {
		next := l.reports[l.confirmedCount]
		if delay := next.receivedAt + refutationTimeout - now; delay > 0 {
			l.timer.Reset(delay)
			break
		}
		l.table.Peers.ConfirmAbsence(next.peer, next.revision)
	}
	for l.confirmedCount > 0 && now-l.reports[0].receivedAt > budgetPeriod {
		l.reports, l.confirmedCount = l.reports[1:], l.confirmedCount-1
	}
	if len(l.reports) == 0 {
		l.reports = nil
		return
	}
	l.timer.RunWithin(budgetPeriod)
	l.wasExhausted = l.wasExhausted || l.isBudgetExhausted()
}

// takeExhaustion reports whether the budget was exhausted at any time since its previous call.
func (l *reportLog) takeExhaustion() (wasExhausted bool) {
	l.updateReports()
	wasExhausted, l.wasExhausted = l.wasExhausted, false
	return wasExhausted
}

func (l *reportLog) isBudgetExhausted() bool {
	joinedCount := max(0, l.table.Peers.GetIDCount()-l.reports[0].idCount)
	if len(l.reports) >= maxReportedPeerCount+joinedCount {
		return true
	}
	gapEnds := slices.DeleteFunc(slices.Clone(l.reports), func(recent report) bool {
		for successor := range l.table.Peers.IterateRing(recent.peer + 1) {
			return l.table.Peers.IsReportedAbsent(successor)
		}
		return false
	})
	return len(gapEnds) >= maxReportedGapCount+joinedCount
}
