package witness

import (
	"maps"
	"slices"

	"custody/internal/core/ledger/stripes"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// maxReleaseCount bounds the releases that wait for their pings, and so the queue of those.
const maxReleaseCount = 8

// releaseParity proposes command once each holder on which the affected stripes then rely has answered a ping.
//
// Parity yields its space to documents, so the ledger lets a stripe lose all but its last margin. A holder that has died unnoticed
// still counts as available, and would use that margin up. A failed ping has that holder marked, and the caller repeats its request.
func (a *absenceDetector) releaseParity(caller protocol.Caller, request *protocol.ReleaseParity, reply replyFunc) {
	if a.releaseCount == maxReleaseCount {
		reply(protocol.NewError(protocol.CodeOverloaded, "group %d is checking the holders for %d releases of parity", a.group, a.releaseCount))
		return
	}
	a.releaseCount++
	command := &protocol.ReleaseParity{Copies: request.Copies, IsEvacuation: a.table.Peers.IsEvacuating(caller.ID)}
	holders := a.listRemainingHolders(caller.ID, command.Copies)
	var failed []protocol.PeerID
	pendingCount := len(holders) + 1
	finishStep := func() {
		if pendingCount--; pendingCount > 0 {
			return
		}
		a.releaseCount--
		if len(failed) > 0 {
			a.reportHolders(protocol.Caller{}, failed)
			reply(protocol.NewError(protocol.CodeOverloaded, "holder %s does not answer, and its documents may need the parity", failed[0]))
		} else {
			a.leader.ProposeCommand(caller, command, maxProposalCount, reply)
		}
	}
	for _, holder := range holders {
		a.pings.EnqueueCall(reactor.PriorityHigh, func(done func()) {
			reactor.Call(a.reactor, holder, &protocol.Ping{}, a.reactor.ScalePeerTimeout(holder, holderPingTimeout), func(_ protocol.Message, err error) {
				if protocol.GetCode(err) == protocol.CodeUnreachable {
					failed = append(failed, holder)
				}
				done()
				finishStep()
			})
		})
	}
	finishStep()
}

// listRemainingHolders returns the other holders of available shards in the stripes of rows.
func (a *absenceDetector) listRemainingHolders(releasing protocol.PeerID, rows []protocol.CopyRef) []protocol.PeerID {
	table, stored, holders := a.getStripes(), a.leader.GetLedger().GetRecords(), map[protocol.PeerID]bool{}
	for _, ref := range rows {
		row := stored.FindObject(ref.Object)
		if row == nil || !ref.Object.IsParity() || stored.GetHolder(row) != releasing || row.Damage != protocol.CodeOK {
			continue
		}
		stripe := table.FindStripe(ref.Object.GetStripe())
		for shard := range table.IterateShards(stripe) {
			if table.GetAvailability(shard) == stripes.Available {
				holders[stored.GetHolder(shard)] = true
			}
		}
	}
	delete(holders, releasing)
	return slices.Sorted(maps.Keys(holders))
}
