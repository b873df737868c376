package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/base/units"
	"custody/internal/core/placement"
	"custody/internal/protocol"
)

const (
	salvageSampleSize = 64
	// salvageStallTimeout is the time without a completed handoff after which a salvage checks its receiver.
	salvageStallTimeout = 10 * time.Second
	// decisionTimeout covers a group's verification of the recorded copies, during which the revoked peer reports its own as undecided.
	decisionTimeout = 30 * time.Second
)

// chooseSalvageReceiver returns the dialable peer of a sample that can store and pass on most of the copies of source.
// Unless requested is zero, it returns only that peer, and refuses it if it cannot take them all although another peer can.
func (a *Admin) chooseSalvageReceiver(ctx context.Context, source, requested protocol.PeerID, excluded []protocol.PeerID) (protocol.PeerID, error) {
	var candidates []protocol.PeerID
	for _, peer := range a.listShuffledPeers() {
		if peer.IsDialable && peer.ID == requested {
			candidates = slices.Insert(candidates, 0, peer.ID)
		} else if peer.IsDialable && !slices.Contains(excluded, peer.ID) {
			candidates = append(candidates, peer.ID)
		}
	}
	for sample := range slices.Chunk(candidates, salvageSampleSize) {
		sweep, statuses, err := a.surveySalvage(ctx, sample)
		if err != nil {
			return 0, err
		}
		sample = slices.DeleteFunc(sample, func(id protocol.PeerID) bool {
			return statuses[id] == nil || statuses[id].RefusalReason != protocol.RefusalNone
		})
		if requested != 0 && !slices.Contains(sample, requested) {
			break
		} else if len(sample) == 0 {
			continue
		}
		load := sweep.loads[source]
		byteCount, maxHoldDuration := load.byteCount+load.parityByteCount, a.GetSettings().GetEpoch()+protocol.GracePeriod
		getUplink := func(id protocol.PeerID) float64 { return cmp.Or(float64(statuses[id].Holder.UplinkLimit), math.Inf(1)) }
		getCapacity := func(id protocol.PeerID) int64 {
			holder := &statuses[id].Holder
			documentSize, paritySize := measureSalvageSpace(holder, load)
			// Parity has no deadline that a slow uplink would break.
			return int64(min(float64(documentSize), max(getUplink(id)*maxHoldDuration.Seconds()-float64(holder.ByteCount), 0))) + paritySize
		}
		// An unknown uplink is zero, and loses a tie, because its capacity is only assumed.
		best := slices.MaxFunc(sample, func(left, right protocol.PeerID) int {
			return cmp.Or(cmp.Compare(getCapacity(left), getCapacity(right)), cmp.Compare(statuses[left].Holder.UplinkLimit, statuses[right].Holder.UplinkLimit))
		})
		if requested != 0 && getCapacity(requested) < byteCount && getCapacity(best) == byteCount {
			return 0, protocol.NewError(protocol.CodeNoReceiver, "the storage and uplink of receiver %s suffice for only %s of %s: omit --receiver",
				requested, units.Size(getCapacity(requested)), units.Size(byteCount))
		}
		return cmp.Or(requested, best), nil
	}
	if requested != 0 {
		return 0, protocol.NewError(protocol.CodeNoReceiver, "receiver %s is not a dialable peer that answers and accepts documents: see 'custody peers'", requested)
	}
	return 0, protocol.NewError(protocol.CodeNoReceiver, "no dialable peer answers and accepts documents: see 'custody peers'")
}

// measureSalvageSpace returns the bytes of the documents and of the parity in load that fit on a receiver.
func measureSalvageSpace(receiver *protocol.HolderCounters, load holderLoad) (documentSize, paritySize int64) {
	documentSize = min(load.byteCount, receiver.AvailableByteCount)
	reservedSize := int64((1 - placement.MaxParityShare) * (float64(receiver.AvailableByteCount) + float64(receiver.ByteCount)))
	return documentSize, min(load.parityByteCount, max(receiver.AvailableByteCount-documentSize-reservedSize, 0))
}

func (a *Admin) surveySalvage(ctx context.Context, receivers []protocol.PeerID) (sweep *groupSweep, statuses map[protocol.PeerID]*protocol.PeerStatus, err error) {
	err = concurrency.RunTasks(ctx,
		func(ctx context.Context) (err error) {
			sweep, err = a.sweepPeerUse(ctx)
			return err
		},
		func(ctx context.Context) (err error) {
			statuses, err = a.collectPeerStatuses(ctx, receivers)
			return err
		})
	return sweep, statuses, err
}

// describeReceiverFault returns why a receiver cannot take the remaining copies of source, or the empty string.
func (a *Admin) describeReceiverFault(ctx context.Context, source, receiver protocol.PeerID) string {
	sweep, statuses, err := a.surveySalvage(ctx, []protocol.PeerID{receiver})
	switch status := statuses[receiver]; {
	case err != nil:
	case status == nil:
		return fmt.Sprintf("receiver %s does not answer", receiver)
	case slices.ContainsFunc(sweep.transfers, func(pending Transfer) bool { return pending.Sender == source }):
	case status.RefusalReason != protocol.RefusalNone:
		return fmt.Sprintf("receiver %s accepts nothing (%s)", receiver, status.RefusalReason)
	default:
		load := sweep.loads[source]
		if documentSize, paritySize := measureSalvageSpace(&status.Holder, load); documentSize < load.byteCount || paritySize < load.parityByteCount {
			return fmt.Sprintf("receiver %s has only %s free", receiver, units.Size(status.Holder.AvailableByteCount))
		}
	}
	return ""
}
