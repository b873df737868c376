package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/repairplan"
	"custody/internal/protocol"
)

const (
	// maxLeaseDuration, with its jitter, bounds the time for which a confirmed write tolerates only one loss because its rows wait for others.
	maxLeaseDuration = 4 * time.Second
	// The rows leave 1/leaseMarginDivisor of a lease after its end, so that those of its last derivation are among them.
	leaseMarginDivisor = 8
	// Beyond maxLeaseSize bytes of rows, a transfer costs less than its bytes, and one home uplink would need seconds for them.
	maxLeaseSize = 4 << 20
)

// encoderLease gives the new stripes of a stream of writes to the same encoder, which then hands the rows of each placement class
// off in one transfer. Otherwise each write would cost a dozen handoffs. The rows of an isolated write leave at once.
type encoderLease struct {
	encoders  []protocol.PeerID // The latest first. There are several if one was busy, or held a member.
	slotOrder []int             // See repairplan.Job.SlotOrder.
	endsAt    reactor.Instant
	size      int64
	// followsWriteUntil is the time until which a further derivation begins a lease.
	followsWriteUntil reactor.Instant
}

func (c leaderContext) getLeaseDuration() time.Duration {
	return min(c.getPacedEpoch()/quietDivisor, maxLeaseDuration)
}

func (d *derivation) mayUseLease() bool {
	return d.admission == repairplan.Admission{IsUnbudgeted: true} && d.OutputSize <= maxLeaseSize/4
}

// holdsMember reports whether the stripes would protect a member only after their rows have left peer.
func (d *derivation) holdsMember(peer protocol.PeerID) bool {
	return slices.ContainsFunc(d.Jobs, func(job repairplan.Job) bool {
		return job.Kind == repairplan.JobProtect && slices.ContainsFunc(job.Documents, func(member repairplan.Document) bool { return member.Holder == peer })
	})
}

func (l *encoderLease) isOpen(now reactor.Instant) bool {
	return now < l.endsAt && l.size < maxLeaseSize
}

// findLeasedEncoder returns the peer that should get the first offer of started, or zero.
func (d *deriver) findLeasedEncoder(started *derivation) protocol.PeerID {
	for _, encoder := range d.lease.encoders {
		if d.lease.isOpen(d.reactor.GetNow()) && started.mayUseLease() && !started.holdsMember(encoder) && d.table.Peers.IsEligible(encoder) && !d.leader.GetGroupConfig().HasPeer(encoder) {
			return encoder
		}
	}
	return 0
}

// joinLease takes a derivation that has an encoder, and returns the time at which its rows should leave, or zero for at once.
func (d *deriver) joinLease(started *derivation) (dispersesAt reactor.Instant) {
	lease, now, duration := &d.lease, d.reactor.GetNow(), d.getLeaseDuration()
	if !started.mayUseLease() || started.holdsMember(started.encoder) {
		return 0
	}
	isIsolated := now >= lease.followsWriteUntil
	if !isIsolated && !lease.isOpen(now) {
		// The leases of all groups begin together with a load, and their handoffs would keep coinciding.
		*lease = encoderLease{slotOrder: d.reactor.Random.Perm(protocol.SlotCount), endsAt: now + d.reactor.AddJitter(duration)}
	}
	if lease.followsWriteUntil = now + duration; isIsolated {
		return 0
	}
	lease.encoders = slices.Insert(slices.DeleteFunc(lease.encoders, func(encoder protocol.PeerID) bool { return encoder == started.encoder }), 0, started.encoder)
	lease.size += started.OutputSize
	for index := range started.Jobs {
		started.Jobs[index].SlotOrder = lease.slotOrder
	}
	return lease.endsAt + duration/leaseMarginDivisor
}
