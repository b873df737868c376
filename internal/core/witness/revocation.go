package witness

import (
	"custody/internal/core/multiraft"
	"custody/internal/protocol"
)

// SuspendReplicas ends the leaderships of a revoked peer, and returns the host of its replicas.
func (s *Service) SuspendReplicas() *multiraft.Host {
	s.host.ResignLeaderships()
	return s.host
}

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
