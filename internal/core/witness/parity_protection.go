package witness

import (
	"iter"
	"maps"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/reactor"
	"custody/internal/core/repairplan"
	"custody/internal/protocol"
)

const (
	// minHolderCount enrolled peers outside a group are needed for a new stripe. A stripe survives 8 of its 16 shards, and so few holders
	// get them at random: the loss of one destroys 50% of its documents among two holders, 9% among three, and 2% among four.
	minHolderCount = 4
	// minPresentHolderCount of them must be present.
	minPresentHolderCount = directory.MinPresentHolderCount
)

func (c leaderContext) hasEnoughHolders() bool {
	return c.countPresentHolders() >= minPresentHolderCount && c.table.CountEnrolledHolders() >= minHolderCount
}

// countPresentHolders returns the eligible peers outside the group that the ledger has not marked as missing.
func (c leaderContext) countPresentHolders() int {
	holderCount, route := c.table.Peers.GetEligibleCount(), c.leader.GetGroupConfig()
	for _, member := range route.Members {
		if c.table.Peers.IsEligible(member.Peer) {
			holderCount--
		}
	}
	for holder := range c.getStripes().IterateMissingHolders() {
		if c.table.Peers.IsEligible(holder) && !route.HasPeer(holder) {
			holderCount--
		}
	}
	return holderCount
}

func (c leaderContext) isAway(holder protocol.PeerID) bool {
	return c.table.Peers.IsAbsent(holder) || c.table.Peers.IsRetired(holder)
}

// dependsOnAbsentShards takes a document or chunk that the ledger calls protected. Its marks follow the directory only after a ping, and late in a mass failure.
func (c leaderContext) dependsOnAbsentShards(part *records.Object) bool {
	return !c.getStripes().SurvivesAnyHolder(part, c.isAway)
}

func (c leaderContext) discountAbsentShards(record *protocol.Record) {
	if stored := c.leader.GetLedger().GetRecords(); record.IsProtected {
		parts, _ := stored.ListParts(stored.FindObject(record.Label.Object))
		record.IsProtected = !slices.ContainsFunc(parts, c.dependsOnAbsentShards)
	}
}

// getObstacle takes the unstriped documents that the caller asks about.
func (p *parityPlanner) getObstacle(unstriped iter.Seq[protocol.CopyRef]) protocol.ParityObstacle {
	switch {
	case p.table.Orders.GetSettings().IsParityOff:
		return protocol.ObstacleOff
	case p.leader.GetLedger().GetFormat() < protocol.FormatVersioned:
		return protocol.ObstacleFormat
	case p.table.GetTargetTolerance() == 0:
		return protocol.ObstacleTooFewPeers
	case !p.hasEnoughHolders():
		return protocol.ObstacleAbsentHolders
	case p.lacksSpace(unstriped):
		return protocol.ObstacleNoSpace
	default:
		return protocol.ObstacleNone
	}
}

func (p *parityPlanner) lacksSpace(unstriped iter.Seq[protocol.CopyRef]) bool {
	for document := range unstriped {
		if p.deriver.isOutOfSpace(document) {
			return true
		}
	}
	return false
}

// completeStatus adds what only the planner knows.
func (p *parityPlanner) completeStatus(status *protocol.GroupStatus) *protocol.GroupStatus {
	status.Parity.Obstacle = p.getObstacle(func(yield func(protocol.CopyRef) bool) {
		p.getStripes().IterateUnstriped()(func(document *records.Object) bool { return yield(document.Label.GetRef()) })
	})
	for _, stripe := range p.listStripes(func(*stripes.Stripe) bool { return false }) {
		if stripe.IsDegraded() {
			status.Parity.DegradedStripeCount++
		}
	}
	return status
}

// awaitProtection requires a confirmed ledger. It makes the pending versions due.
func (p *parityPlanner) awaitProtection(query *protocol.AwaitProtection) protocol.Message {
	if len(query.Versions) > protocol.MaxCopyRefCount {
		return protocol.NewError(protocol.CodeInvalid, "the request names %d versions, expected at most %d", len(query.Versions), protocol.MaxCopyRefCount)
	}
	reply := &protocol.Protection{States: make([]protocol.ProtectionState, len(query.Versions))}
	var unstriped []protocol.CopyRef
	for index, ref := range query.Versions {
		if _, err := p.leader.GetLedger().GetRecord(ref.Object); err != nil && err.Code != protocol.CodeNotFound {
			return err
		}
		var pending []*records.Object
		reply.States[index], pending = p.getProtection(ref)
		for _, document := range pending {
			if document.Stripe == 0 {
				unstriped = append(unstriped, document.Label.GetRef())
				p.expediteDocument(document)
			}
		}
	}
	reply.Obstacle = p.getObstacle(slices.Values(unstriped))
	return reply
}

// expediteDocument makes a document that is in no stripe due.
func (p *parityPlanner) expediteDocument(document *records.Object) {
	if label := document.Label; document.Stripe == 0 && p.expedited[label.Object] != label.Version && p.runsParity() && p.hasEnoughHolders() {
		p.expedited[label.Object] = label.Version
		p.expeditePlan()
	}
}

// expediteStagedVersions plans at once if a staged version may join a stripe that the last plan could not foresee.
func (p *parityPlanner) expediteStagedVersions() {
	if p.plannedRevision != p.getStripes().GetRevision() && p.runsParity() && p.hasEnoughHolders() && len(p.listStagedDocuments()) > 0 {
		p.expeditePlan()
	}
}

// listStagedDocuments holds no version back, because a client waits for each.
func (p *parityPlanner) listStagedDocuments() (listed []repairplan.NewDocument) {
	for version := range stripes.GetStaging(p.getStripes()).IterateUnstriped() {
		if label := version.GetLabel(); len(listed) < maxPlannedDocumentCount && !p.deriver.isDeferred(newDocumentKey(label.GetRef())) {
			listed = append(listed, repairplan.NewDocument{Document: p.describeCopy(label, version.GetHolder()), IsStaged: true})
		}
	}
	return listed
}

// getProtection returns the worst state among a version and its chunks, and those of them that are pending.
func (p *parityPlanner) getProtection(ref protocol.CopyRef) (state protocol.ProtectionState, pending []*records.Object) {
	stored := p.leader.GetLedger().GetRecords()
	if state = p.getStripes().GetProtection(ref); state == protocol.ProtectionReplaced {
		return state, nil
	}
	parts, isComplete := stored.ListParts(stored.FindObject(ref.Object))
	for _, part := range parts {
		switch partState := p.getStripes().GetProtection(part.Label.GetRef()); {
		case !isComplete || partState == protocol.ProtectionStranded:
			return protocol.ProtectionStranded, nil
		case partState == protocol.ProtectionPending || p.dependsOnAbsentShards(part):
			state, pending = protocol.ProtectionPending, append(pending, part)
		}
	}
	return state, pending
}

// reportWrongStripes has the stripes replaced. A false report costs only budget, since a stripe stays until a newer one protects its members.
// The leader cannot check it, so a client other than an administrator has one stripe replaced in an epoch. Each failed decoding repeats a true report.
func (p *parityPlanner) reportWrongStripes(caller protocol.Caller, ids []protocol.StripeID) {
	now, isTrusted := p.reactor.GetNow(), caller.Role == protocol.RolePeer || caller.Role == protocol.RoleAdministrator
	maps.DeleteFunc(p.reportedAt, func(_ protocol.PeerID, reportedAt reactor.Instant) bool { return now-reportedAt >= p.getPacedEpoch() })
	for _, id := range ids {
		if _, hasReported := p.reportedAt[caller.ID]; p.getStripes().FindStripe(id) != nil && !p.wrong[id] && (isTrusted || !hasReported && !caller.IsWriteOnly()) {
			p.wrong[id], p.reportedAt[caller.ID], p.isPlanPending = true, now, true
			p.reactor.Logger.Warn("a stripe has decoded to a wrong digest, and will be replaced", "group", p.group, "stripe", id)
		}
	}
}
