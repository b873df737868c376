package witness

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// The leader prompts holders and cleans up after them. Every action here only
// makes something happen sooner; holders reconcile and rotate without it.

const (
	wipeNoticeInterval = 2 * time.Second
	// transferProbeInterval is how long a transfer is pending before, and between, probes of its receiver.
	transferProbeInterval = 8 * time.Second
	transferProbeTimeout  = 5 * time.Second
)

type supervisionState struct {
	nextNoticeTimes map[protocol.CopyRef]reactor.Instant
	newestWipe      protocol.CopyRef
	confirmedWipes  []protocol.CopyRef
	lastProbeTimes  map[protocol.TransferID]reactor.Instant
}

func (l *leadership) superviseHolders() {
	if confirmed := l.supervision.confirmedWipes; len(confirmed) > 0 {
		l.supervision.confirmedWipes = nil
		l.proposeOwnCommand(&protocol.ConfirmWipes{Copies: confirmed})
	}
	l.sendWipeNotices()
	l.probeTransfers()
	l.notifyHolders()
}

// scheduleWipeNotices notifies the former holder at once if the applied entry released a copy.
func (l *leadership) scheduleWipeNotices() {
	if wipes := l.ledger.GetUnconfirmedWipes(); len(wipes) > 0 && wipes[len(wipes)-1].Copy != l.supervision.newestWipe {
		l.supervision.newestWipe = wipes[len(wipes)-1].Copy
		l.reactor.Defer(l.sendWipeNotices)
	}
}

func (l *leadership) sendWipeNotices() {
	state, now, table := &l.supervision, l.reactor.GetNow(), l.service.table
	wipes := l.ledger.GetUnconfirmedWipes()
	if len(wipes) == 0 || !l.isCurrent() {
		state.nextNoticeTimes = nil
		return
	}
	if state.nextNoticeTimes == nil || len(state.nextNoticeTimes) > 2*len(wipes)+protocol.MaxBatchCount {
		state.nextNoticeTimes = map[protocol.CopyRef]reactor.Instant{}
	}
	due := copiesByHolder{}
	for _, wipe := range wipes {
		if next, found := state.nextNoticeTimes[wipe.Copy]; !found || now >= next {
			state.nextNoticeTimes[wipe.Copy] = now + wipeNoticeInterval
			due[wipe.Holder] = append(due[wipe.Holder], wipe.Copy)
		}
	}
	due.forEachChunk(func(holder protocol.PeerID, copies []protocol.CopyRef) {
		if table.IsRetired(holder) {
			state.confirmedWipes = append(state.confirmedWipes, copies...)
			return
		}
		reactor.Call(l.reactor, holder, &protocol.Recheck{Group: l.group, Copies: copies}, wipeNoticeInterval, func(_ *protocol.Done, err error) {
			if err == nil {
				state.confirmedWipes = append(state.confirmedWipes, copies...)
			}
		})
	})
}

// probeTransfers aborts each old transfer that its receiver is not working on.
func (l *leadership) probeTransfers() {
	now, previous := l.reactor.GetNow(), l.supervision.lastProbeTimes
	l.supervision.lastProbeTimes = map[protocol.TransferID]reactor.Instant{}
	for pending := range l.ledger.IterateTransfers() {
		id := pending.ID
		// The interval is scaled anew at each tick, so that a slowdown that has ended delays no probe.
		last, found := previous[id]
		isDue := found && now-last >= l.reactor.ScaleTimeout(transferProbeInterval)
		if isDue {
			probe := &protocol.ProbeTransfer{Group: l.group, Transfer: id}
			reactor.Call(l.reactor, pending.Receiver, probe, l.reactor.ScaleTimeout(transferProbeTimeout), func(_ *protocol.Done, err error) {
				if err != nil {
					l.proposeOwnCommand(&protocol.Abort{Transfer: id})
				}
			})
		}
		if !found || isDue {
			last = now
		}
		l.supervision.lastProbeTimes[id] = last
	}
}

type copiesByHolder map[protocol.PeerID][]protocol.CopyRef

// forEachChunk visits the holders in ID order, with as many copies at a time as one message may name.
func (c copiesByHolder) forEachChunk(visit func(protocol.PeerID, []protocol.CopyRef)) {
	for _, holder := range slices.Sorted(maps.Keys(c)) {
		for chunk := range slices.Chunk(c[holder], protocol.MaxCopyRefCount) {
			visit(holder, chunk)
		}
	}
}
