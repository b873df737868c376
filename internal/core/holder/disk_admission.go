package holder

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/writemeter"
	"custody/internal/protocol"
)

// Stores, wipes and the witness log wait behind every byte that the disk has accepted, and a sender cancels a stream
// after 8 s of that, which wastes its write. journal/disk-admission.md has the measurements behind these values.
const (
	// A transfer is refused while the disk needs longer than its limit for the earlier ones, so the least urgent is refused first.
	maxParityDiskDelay   = 500 * time.Millisecond
	maxRotationDiskDelay = time.Second
	maxStoreDiskDelay    = time.Second
	maxEncodingDiskDelay = 2 * time.Second // Of the first parity of stores, which precedes further stores.
	maxUrgentDiskDelay   = 3 * time.Second
	// A store or its first parity is never refused below minThrottledStoreSize bytes: it adds little to the queue, and a client waits for it.
	minThrottledStoreSize = 256 << 10
	// Admitted transfers count as written at admissionGain times the measured rate, because that rate is a lower bound.
	admissionGain = 1.25
	// Each transfer of an evacuation keeps rotation from the disk for evacuationYieldFactor times its own duration. Its sender
	// waits for several fsyncs in turn, so it is slow on a disk that is merely busy. A fast disk yields for no noticeable time.
	evacuationYieldFactor = 8
	// A confirmed write waits for about 15 fsyncs in turn. After one that took over maxAwaitedSyncDuration, the
	// disk refuses rotation for storeYieldDuration, and then accepts it for at least rotationTurnDuration.
	maxAwaitedSyncDuration = 250 * time.Millisecond
	storeYieldDuration     = 5 * time.Second
	rotationTurnDuration   = time.Second
	// A rate from a few small syncs may be that of a cache. The stores of at least minBurstStoreSize that have begun within storeBurstPeriod
	// therefore have at most twice what the disk has recently written, or admittedBurstSize, and one store more. After that period their own delay shows.
	storeBurstPeriod  = 2 * maxStoreDiskDelay
	minBurstStoreSize = 2 << 20
	// Up to admittedBurstSize is always admitted, because a refusal sends the store to a fuller peer.
	admittedBurstSize = 3 << 20
	// maxDiskBacklog bounds the effect of a rate that was measured during one stall.
	maxDiskBacklog = 10 * time.Second
)

// diskAdmission bounds the queue of the disk. A stream reaches the disk only at its end, and the link sets that time.
// It therefore limits the rate at which streams begin, and not their number, which would starve long and slow links.
type diskAdmission struct {
	backlogCost       float64 // Of the streams that have begun, less what counts as written at updatedAt.
	updatedAt         reactor.Instant
	rotationResumesAt reactor.Instant
	storeYieldEndsAt  reactor.Instant
}

func isThrottledStore(purpose protocol.Purpose, byteCount int64) bool {
	return purpose == protocol.PurposeStore && byteCount >= minThrottledStoreSize
}

// getMaxDiskDelay returns 0 for a transfer that no queue delays, because it is small and a client waits for it, it is an urgent repair, or it has no other receiver.
func getMaxDiskDelay(offer *protocol.Offer) time.Duration {
	switch isDerivation := offer.Purpose == protocol.PurposeDerivation; {
	case isThrottledStore(offer.Purpose, offer.ByteCount):
		return maxStoreDiskDelay
	case isDerivation && offer.IsUrgent && !offer.IsRepair && offer.ByteCount >= minThrottledStoreSize:
		return maxEncodingDiskDelay
	case offer.Purpose == protocol.PurposeStore, offer.Purpose == protocol.PurposeSalvage, isDerivation && offer.IsUrgent:
		return 0
	case offer.Purpose == protocol.PurposeEvacuation, isDerivation, offer.IsUrgent:
		return maxUrgentDiskDelay
	case offer.Kind == protocol.KindParity:
		return maxParityDiskDelay
	default:
		return maxRotationDiskDelay
	}
}

// getTransferCost covers the bytes, the keys and a later wipe. Bytes beyond the first sync of a larger transfer arrive only as the disk takes them.
func getTransferCost(byteCount int64) float64 {
	return writemeter.GetCost(min(byteCount, protocol.MaxBatchSize)) + 2*writemeter.GetCost(0)
}

func (a *diskAdmission) advanceClock(now reactor.Instant, disk writemeter.Load) {
	rate := admissionGain * disk.Rate
	a.backlogCost, a.updatedAt = max(min(a.backlogCost, rate*maxDiskBacklog.Seconds())-rate*(now-a.updatedAt).Seconds(), 0), now
}

// getDelay returns how long the disk needs for the streams that have begun, and for those that have a reservation.
// The latter wait for their groups, whose disks may be busy too, and can then begin all at once.
func (a *diskAdmission) getDelay(now reactor.Instant, disk writemeter.Load, reserved reservations) time.Duration {
	a.advanceClock(now, disk)
	var reservedCost float64
	for _, entry := range reserved {
		reservedCost += getTransferCost(entry.byteCount)
	}
	return disk.GetDuration(reservedCost) + max(disk.Delay, disk.GetDuration(a.backlogCost))
}

// isBusy ignores the size of offer, so that an idle disk accepts any transfer, however slow it is.
func (a *diskAdmission) isBusy(now reactor.Instant, disk writemeter.Load, reserved reservations, offer *protocol.Offer) bool {
	maxDelay, delay := getMaxDiskDelay(offer), a.getDelay(now, disk, reserved)
	if maxDelay < maxUrgentDiskDelay {
		if maxDelay > 0 && !growsArchive(offer) && now < a.storeYieldEndsAt {
			return true
		}
		delay = max(delay, a.rotationResumesAt-now)
	}
	return maxDelay > 0 && delay > maxDelay
}

// exceedsStoreBurst reports whether offer is for a large store that must wait until the disk has shown that it can write the earlier ones.
func exceedsStoreBurst(now reactor.Instant, disk writemeter.Load, transfers []*incomingTransfer, offer *protocol.Offer) bool {
	if !isThrottledStore(offer.Purpose, offer.ByteCount) {
		return false
	}
	var byteCount int64
	for _, incoming := range transfers {
		if incoming.isArriving() && incoming.purpose == protocol.PurposeStore && incoming.byteCount >= minBurstStoreSize && now-incoming.startedAt < storeBurstPeriod {
			byteCount += incoming.byteCount
		}
	}
	return float64(byteCount) > max(2*disk.RecentCost, admittedBurstSize)
}

// recordAwaitedSync takes the duration of a sync for which a client waits. Even one transfer of rotation at a time can make that too slow.
func (a *diskAdmission) recordAwaitedSync(now reactor.Instant, duration time.Duration) {
	if duration > maxAwaitedSyncDuration && now >= a.storeYieldEndsAt+rotationTurnDuration {
		a.storeYieldEndsAt = now + storeYieldDuration
	}
}

// recordStream takes the start of a transfer. A store below minThrottledStoreSize counts only once it reaches the disk.
func (a *diskAdmission) recordStream(now reactor.Instant, disk writemeter.Load, purpose protocol.Purpose, byteCount int64) {
	if purpose == protocol.PurposeStore && !isThrottledStore(purpose, byteCount) {
		return
	}
	a.advanceClock(now, disk)
	cost := getTransferCost(byteCount)
	a.backlogCost += cost
	if purpose == protocol.PurposeEvacuation {
		a.rotationResumesAt = min(max(a.rotationResumesAt, now)+evacuationYieldFactor*disk.GetDuration(cost), now+maxDiskBacklog)
	}
}
