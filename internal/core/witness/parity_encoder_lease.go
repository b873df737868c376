package witness

import (
	"math"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/repairplan"
	"custody/internal/protocol"
)

const (
	// maxLeaseDuration, with its jitter, bounds the time for which a confirmed write tolerates only one loss because its rows wait for others.
	maxLeaseDuration = 5 * time.Second
	// A lease begins only while a peer's groups together start about minLeasedCount derivations in rateWindow.
	// Below that rate the handoffs cost little, so no write should wait for its full tolerance.
	minLeasedCount = 5
	rateWindow     = 4 * time.Second
	// The rows leave 1/leaseMarginDivisor of a lease after its end, so that those of its last derivation are among them.
	leaseMarginDivisor = 8
	// Beyond maxLeaseSize bytes of rows, a transfer costs less than its bytes, and one home uplink would need seconds for them.
	maxLeaseSize = 4 << 20
)

// encoderLease gives the new stripes of a stream of writes to the same encoder, which then hands the rows of each placement class
// off in one transfer. Otherwise each write would cost a dozen handoffs.
type encoderLease struct {
	encoders  []protocol.PeerID // The latest first. There are several if one was busy, or held a member.
	slotOrder []int             // See repairplan.Job.SlotOrder.
	endsAt    reactor.Instant
	size      int64
}

// derivationRate counts the recent derivations of one peer's groups that could use a lease. Each decays over rateWindow.
type derivationRate struct {
	count     float64
	countedAt reactor.Instant
}

func (r *derivationRate) addDerivation(now reactor.Instant) (count float64) {
	r.count, r.countedAt = 1+r.count*math.Exp(-float64(now-r.countedAt)/float64(rateWindow)), now
	return r.count
}

func (c leaderContext) getLeaseDuration() time.Duration {
	return min(c.getPacedEpoch()/quietDivisor, maxLeaseDuration)
}

func (d *derivation) mayUseLease() bool {
	return d.admission.IsUnbudgeted && !d.admission.IsRepair && d.OutputSize <= maxLeaseSize/4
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
	if isFrequent := d.rate.addDerivation(now) >= minLeasedCount; !lease.isOpen(now) {
		if !isFrequent {
			return 0
		}
		// The leases of all groups begin together with a load, and their handoffs would keep coinciding.
		*lease = encoderLease{slotOrder: d.reactor.Random.Perm(protocol.SlotCount), endsAt: now + d.reactor.AddJitter(duration)}
	}
	lease.encoders = slices.Insert(slices.DeleteFunc(lease.encoders, func(encoder protocol.PeerID) bool { return encoder == started.encoder }), 0, started.encoder)
	lease.size += started.OutputSize
	for index := range started.Jobs {
		started.Jobs[index].SlotOrder = lease.slotOrder
	}
	return lease.endsAt + duration/leaseMarginDivisor
}
