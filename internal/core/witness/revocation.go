package witness

import (
	"slices"

	"custody/internal/protocol"
)

// BeginRevocation deletes the replicas of a revoked peer. No group and no recovery would ever use them.
func (s *Service) BeginRevocation() { s.host.DeleteReplicas() }

// retainLastCopies keeps the last copy of a version whose recognized holder is revoked. That holder may never
// report anything, so the leader records its copy as missing, after which the ledger calls the other one a spare.
func (c *copyChecker) retainLastCopies(copies []protocol.CopyRef, statuses []protocol.CopyStatus) {
	lost := copiesByHolder{}
	for index, ref := range copies {
		if statuses[index] != protocol.CopyStatusObsolete {
			continue
		}
		if recorded, holder := c.leader.GetLedger().FindListedCopy(ref.Object, ref.Version); holder != 0 && c.table.IsRevoked(holder) {
			statuses[index] = protocol.CopyStatusSpare
			lost[holder] = append(lost[holder], recorded)
		}
	}
	lost.forEachChunk(func(holder protocol.PeerID, refs []protocol.CopyRef) {
		c.reactor.Defer(func() {
			if c.leader.IsCurrent() {
				report := &protocol.ReportDamage{Damage: protocol.CodeMissing, Copies: refs}
				c.leader.ProposeCommand(protocol.Caller{ID: holder, Role: protocol.RolePeer}, report, maxPrepareProposalCount, func(protocol.Message) {})
			}
		})
	})
}

// checkRevokedHolder answers with CopyStatuses.ListsNoCopy and OmitsCaller. A recovery asks no revoked peer, so a rebuilt group may lack the record of its copy.
func (c *copyChecker) checkRevokedHolder(holder protocol.PeerID, reply replyFunc) {
	getAnswer := func() *protocol.CopyStatuses {
		state := c.leader.GetLedger()
		mayBeNamed := state.IsAwaitingWitness() || state.HasCustody(func(recorded protocol.PeerID, _ protocol.Timestamp) bool { return recorded == holder }) ||
			slices.ContainsFunc(state.ListKeptRecords(), func(kept protocol.Record) bool { return kept.GetHolder() == holder })
		return &protocol.CopyStatuses{
			OmitsCaller: !mayBeNamed,
			ListsNoCopy: !mayBeNamed && c.leader.GetRoute().Position.GetGeneration() == 0 && !state.MayNeedSpare(c.table.IsRevoked),
		}
	}
	if answer := getAnswer(); !answer.OmitsCaller {
		reply(answer)
		return
	}
	c.leader.ConfirmRead(func(err *protocol.Error) {
		if err != nil {
			reply(err)
		} else {
			reply(getAnswer())
		}
	})
}
