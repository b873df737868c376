package witness

import (
	"custody/internal/core/ledger/records"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// proofStart is the moment of a former holder's check. Only later evidence permits the wipe of its copies.
type proofStart struct {
	position protocol.Position
	time     reactor.Instant
}

// startProofs keeps the running period of holder, which lasts for verificationLifetime.
func (c *copyChecker) startProofs(holder protocol.PeerID) {
	if _, isStarted := c.proofStarts[holder]; !isStarted {
		c.proofStarts[holder] = proofStart{c.leader.GetLedger().GetApplied(), c.reactor.GetNow()}
		c.reactor.RunAfter(verificationLifetime, func() { delete(c.proofStarts, holder) })
	}
}

// isProvenSince also accepts a later handoff, because a copy that rotates quickly is never verified.
func (c *copyChecker) isProvenSince(start proofStart, ref protocol.CopyRef) bool {
	return protocol.Position(ref.Transfer) > start.position || c.verifier.isVerified(ref) && c.verifier.verifications[ref].endedAt > start.time
}

// isProvenReadable reports whether listed, or else enough shards of its stripe, were read since a recent check of the former holder.
// The marks of the ledger are no proof, because a raid may have taken those holders unnoticed. It adds the shards to ask for to unverified.
func (c *copyChecker) isProvenReadable(former protocol.PeerID, listed protocol.CopyRef, unverified copiesByHolder) bool {
	start, isStarted := c.proofStarts[former]
	if !isStarted {
		return false
	} else if c.isProvenSince(start, listed) {
		return true
	}
	stored := c.leader.GetLedger().GetRecords()
	document := stored.FindObject(listed.Object)
	return c.verifier.isOverdue(listed) && document != nil && c.getStripes().IsDecodableFrom(document, func(shard *records.Object) bool {
		ref, holder := shard.Label.GetRef(), stored.GetHolder(shard)
		if shard.Damage != protocol.CodeOK || c.table.Peers.IsRetired(holder) {
			return false
		}
		isProven := c.isProvenSince(start, ref)
		if !isProven {
			unverified[holder] = append(unverified[holder], ref)
		}
		return isProven
	})
}
