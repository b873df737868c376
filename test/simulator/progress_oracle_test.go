package simulator

import (
	"math/bits"
	"slices"
	"time"

	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	progressCheckInterval = 500 * time.Millisecond
	// A receiver's last answer from the group may precede its keys by maxKeyDelay.
	maxKeyDelay = 15 * time.Second
	// maxCopyCount allows for the sender, the receiver, and two wipes that wait for slow disks.
	maxCopyCount = 4
)

// progressOracle checks P5 and the number of copies while faults last.
type progressOracle struct {
	*cluster
	// movableSince has the time from which an object's holder, a witness majority and one eligible receiver have reached each other.
	movableSince map[handoffPath]time.Duration
	// rejectedBefore has the rejectedSendDuration that the holder of each copy had when the copy arrived.
	rejectedBefore map[copyKey]time.Duration
	// spareSince has the time from which a copy has not been current, while its peer could learn that.
	spareSince map[copyKey]time.Duration
	firstSeen  map[copyKey]time.Duration
	// sendDurations has the longest time that the uplink of each peer needed for its copies since it was last empty.
	sendDurations map[*host]time.Duration
	// changedAt is the last start or end of a fault, or change of a route.
	changedAt        time.Duration
	routeChangeCount int
}

type handoffPath struct {
	object           protocol.ObjectID
	holder, receiver *host
}

func newProgressOracle(c *cluster) *progressOracle {
	return &progressOracle{
		cluster: c, firstSeen: map[copyKey]time.Duration{}, rejectedBefore: map[copyKey]time.Duration{}, sendDurations: map[*host]time.Duration{},
	}
}

// runChecks advances the world by duration.
func (o *progressOracle) runChecks(duration time.Duration) {
	for range duration / progressCheckInterval {
		if o.RunFor(progressCheckInterval); o.routeChangeCount != o.counts["configuration change"] {
			o.routeChangeCount, o.changedAt = o.counts["configuration change"], o.GetNow()
		}
		majorities := make([][][]*host, len(o.oracle.groups))
		for group, state := range o.oracle.groups {
			majorities[group] = o.listMajorities(state.route)
		}
		o.checkCopyCounts(majorities)
		o.checkHoldDurations(majorities)
	}
}

// areConnected reports whether all hosts run and reach each other.
func (o *progressOracle) areConnected(hosts ...*host) bool {
	return !slices.ContainsFunc(hosts, func(from *host) bool {
		return !from.isRunning() || slices.ContainsFunc(hosts, func(to *host) bool { return from != to && o.isLinkCut(from.record.ID, to.record.ID) })
	})
}

// listMajorities returns each smallest majority of voters that reach each other.
func (o *progressOracle) listMajorities(route protocol.GroupConfig) (majorities [][]*host) {
	voters := slices.DeleteFunc(slices.Clone(route.Members), func(member protocol.Member) bool { return member.IsLearner })
	for mask := range uint(1) << len(voters) {
		if bits.OnesCount(mask) != len(voters)/2+1 {
			continue
		}
		var majority []*host
		for index, voter := range voters {
			if mask>>index&1 == 1 {
				majority = append(majority, o.hostsByID[voter.Peer])
			}
		}
		if o.areConnected(majority...) {
			majorities = append(majorities, majority)
		}
	}
	return majorities
}

func (o *progressOracle) canReachMajority(majorities [][]*host, hosts ...*host) bool {
	return slices.ContainsFunc(majorities, func(majority []*host) bool { return o.areConnected(slices.Concat(hosts, majority)...) })
}

// isFatalReceiver reports whether a stripe of document, which may be nil, would not survive receiver with that document on it.
func (o *progressOracle) isFatalReceiver(state *groupState, document *documentFacts, receiver *host) bool {
	return document != nil && slices.ContainsFunc(document.stripes, func(stripe *stripeFacts) bool {
		remainingCount, sharedCount := 0, 0
		for _, shard := range stripe.shards {
			if (toleranceOracle{o.oracle, state}).isReportedLost(shard) {
				continue
			}
			if remainingCount++; shard.holder == receiver {
				sharedCount++
			}
		}
		return sharedCount > 0 && remainingCount-sharedCount-1 < stripe.columnCount
	})
}

func (o *progressOracle) checkHoldDurations(majorities [][][]*host) {
	now, previous := o.GetNow(), o.movableSince
	o.movableSince = map[handoffPath]time.Duration{}
	for group, state := range o.oracle.groups {
		receivers := o.listHosts(func(h *host) bool {
			return !state.route.HasPeer(h.record.ID) && h.record.State == protocol.PeerActive && h.disk.quota == 0 && !h.failsStreams
		})
		facts := o.oracle.readGroupFacts(state)
		for _, object := range state.objects {
			if object.record.Label.Object.IsParity() { // P5 is a promise about documents.
				continue
			}
			holder := o.hostsByID[object.record.GetHolder()]
			for _, receiver := range receivers {
				if receiver == holder || !o.canReachMajority(majorities[group], holder, receiver) || o.isFatalReceiver(state, facts.byID[object.record.Label.Object], receiver) {
					continue
				}
				path := handoffPath{object.record.Label.Object, holder, receiver}
				since, isKnown := previous[path]
				if !isKnown {
					since = now
				}
				o.movableSince[path] = since
				// No rule can move the bytes that a peer held when its link slowed down any faster than that link.
				// The same holds for the stream that first shows a receiver to fail: see TestKnownIssueManyFailingReceiversUseUpTheGracePeriod.
				sendDuration := o.sendDurations[holder] + holder.rejectedSendDuration - o.rejectedBefore[object.getCopyKey()]
				limit := o.epoch + max(protocol.GracePeriod, protocol.GracePeriod/2+sendDuration)
				if duration := now - max(since, object.heldSince); duration > limit {
					o.failRun("P5: copy %+v has been on peer %s for %s in which peer %s could take it, expected at most %s; failures: %v",
						object.record.Label.GetRef(), holder, duration, receiver, limit, holder.node.Holder.GetStatus().FailureCounts)
				}
			}
		}
	}
}

// mayAwaitParity reports whether key is the only copy of a staged version, whose store has not reached the timeout of docs/parity.md.
func (o *progressOracle) mayAwaitParity(group protocol.GroupID, key copyKey, id protocol.TransferID) bool {
	store := o.oracle.groups[group].ledger.GetTransfers().FindTransfer(id)
	if store == nil || len(store.StagedIndexes) == 0 {
		return false
	}
	timeout := protocol.GracePeriod
	for _, index := range store.StagedIndexes {
		timeout += time.Duration(store.Items[index].Size) * timing.ParityDurationPerByte
	}
	return o.GetNow()-o.firstSeen[key] < timeout
}

// checkCopyCounts lets a spare copy stay only on a peer that a later fault has separated from the group.
func (o *progressOracle) checkCopyCounts(majorities [][][]*host) {
	now, previous, copyCounts := o.GetNow(), o.spareSince, map[copyKey]int{}
	o.spareSince = map[copyKey]time.Duration{}
	for _, h := range o.listRunningHosts() {
		var byteCount int64
		for _, key := range h.disk.listCopyKeys() {
			label, group := h.disk.copies[key].label, o.getGroup(key.object)
			if byteCount += label.Size; o.firstSeen[key] == 0 {
				o.firstSeen[key], o.rejectedBefore[key] = now, h.rejectedSendDuration
			}
			if o.firstSeen[key] <= o.changedAt+maxKeyDelay && !o.canReachMajority(majorities[group], h) {
				continue
			}
			version := getVersionKey(label.GetRef())
			if copyCounts[version]++; copyCounts[version] > maxCopyCount && now > o.changedAt+maxKeyDelay {
				o.failRun("%+v has over %d copies", label.GetRef(), maxCopyCount)
			}
			if object := o.oracle.objects[key.object]; object != nil && object.exists && object.getCopyKey() == key || o.mayAwaitParity(group, key, label.Transfer) {
				continue
			}
			o.spareSince[key] = previous[key]
			if previous[key] == 0 {
				o.spareSince[key] = now
			} else if now-previous[key] > protocol.GracePeriod {
				o.failRun("P3: peer %s has had the spare copy %+v since %s", h, label.GetRef(), previous[key])
			}
		}
		o.sendDurations[h] = max(o.sendDurations[h], time.Duration(float64(byteCount)/h.uplink.rate*float64(time.Second)))
		if byteCount == 0 {
			delete(o.sendDurations, h)
		}
	}
}
