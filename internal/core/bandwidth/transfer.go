package bandwidth

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// MaxTransferCount bounds the handoffs that run at a time.
	MaxTransferCount = 16
	// Beyond minTransferCount handoffs, none starts while maxUnconfirmedSize bytes wait for their receivers' disks.
	minTransferCount   = 3
	maxUnconfirmedSize = 8 << 20
	// maxStreamCount bounds those that are added only because the others do not fill the link.
	maxStreamCount = 8
	// setupLatencyCount reply times cover the placement hints before a handoff, and TCP's slow start after its preparation.
	setupLatencyCount = 8
	maxSetupDuration  = 3 * time.Second
	// A stream's rate is judged after minJudgedDuration. Below 1/slowReceiverRatio of its share of the uplink, its receiver is slow.
	minJudgedDuration    = 8 * time.Second
	slowReceiverRatio    = 4
	maxSlowReceiverCount = 16
	// maxUnmeasuredCancelCount bounds the slow streams that are ended before the link has shown any rate.
	maxUnmeasuredCancelCount = 4
	// minSampleSize is the smallest stream whose duration says more about bandwidth than about latency.
	minSampleSize = 256 << 10
)

var stallTimeouts = reactor.Backoff{Min: 8 * time.Second, Max: time.Minute}

// Stream controls the data connection of a Transfer.
type Stream interface {
	GetSentBytes() int64
	// Cancel ends the stream early. Its result is still reported.
	Cancel()
}

// Transfer is one handoff's claim on the link, from the search for a receiver until the receiver's reply.
type Transfer struct {
	link     *Link
	size     int64
	deadline reactor.Instant

	stream       Stream // Nil unless it is running.
	receiver     protocol.PeerID
	stallTimeout time.Duration
	startedAt    reactor.Instant // Of the handoff, and then of its stream.
	startCounts  ByteCounts
	isSent       bool
	// sentBytes has not changed since progressAt.
	sentBytes   int64
	progressAt  reactor.Instant
	cancelCause protocol.HandoffFailure
}

// MayStartTransfer reports whether the link needs another handoff to stay busy. More would only make each of them end later.
func (l *Link) MayStartTransfer() bool {
	if len(l.transfers) > l.reactor.ScaleConcurrency(MaxTransferCount-1) {
		return false
	}
	sendingCount, unsentBytes, unconfirmedBytes := 0, int64(0), int64(0)
	for _, t := range l.transfers {
		if !t.isSent {
			sendingCount, unsentBytes = sendingCount+1, unsentBytes+t.getUnsentBytes()
		} else {
			unconfirmedBytes += t.size
		}
	}
	setupDuration := l.getSetupDuration()
	switch {
	case len(l.transfers) >= minTransferCount && unconfirmedBytes >= maxUnconfirmedSize:
		return false
	case float64(unsentBytes) <= max(l.getExpectedRate()*setupDuration.Seconds(), minSampleSize):
		return true
	case sendingCount < 2 && unsentBytes <= protocol.MaxBatchSize:
		return true
	default:
		return sendingCount < maxStreamCount && !l.isFull() && l.reactor.GetNow()-l.lastStartAt >= max(setupDuration/2, tickInterval)
	}
}

// getSetupDuration returns the time from the decision to start a handoff until its stream runs at full rate.
func (l *Link) getSetupDuration() time.Duration {
	return min(l.preparationDuration+setupLatencyCount*l.reactor.GetLatency(), maxSetupDuration)
}

// isFull reports whether a further stream would get no further bytes through.
func (l *Link) isFull() bool {
	c := &l.controller
	return l.latest.isAtPace || c.isPeakProven() && c.recent[0].getDeliveryRate(c.recent[1]) >= fullShare*c.peak
}

// StartTransfer registers a handoff whose last byte should leave by deadline. The caller must call Finish.
func (l *Link) StartTransfer(size int64, deadline reactor.Instant) *Transfer {
	t := &Transfer{link: l, size: size, deadline: deadline, startedAt: l.reactor.GetNow()}
	index := slices.IndexFunc(l.transfers, func(other *Transfer) bool { return other.deadline > deadline })
	if index < 0 {
		index = len(l.transfers)
	}
	l.transfers, l.lastStartAt = slices.Insert(l.transfers, index, t), l.reactor.GetNow()
	l.timer.RunWithin(tickInterval)
	return t
}

// GetTransferCount returns the number of running handoffs.
func (l *Link) GetTransferCount() int { return len(l.transfers) }

// IsSlowReceiver reports whether a recent stream to the peer was ended for its rate.
func (l *Link) IsSlowReceiver(peer protocol.PeerID) bool {
	return slices.Contains(l.slowReceivers, peer)
}

func (l *Link) countStreams() (count int) {
	for _, t := range l.transfers {
		if t.stream != nil && !t.isSent {
			count++
		}
	}
	return count
}

// BeginStream starts to monitor the stream. Its timeout grows with failureCount, so that slow disks cannot prevent a handoff.
func (t *Transfer) BeginStream(stream Stream, receiver protocol.PeerID, failureCount int) {
	l := t.link
	if l.countStreams() == 0 {
		l.busyPeriod++
	}
	l.preparationDuration += (min(l.reactor.GetNow()-t.startedAt, maxSetupDuration) - l.preparationDuration) / 4
	t.stream, t.receiver, t.stallTimeout = stream, receiver, stallTimeouts.GetDelay(failureCount)
	t.startedAt, t.progressAt, t.startCounts = l.reactor.GetNow(), l.reactor.GetNow(), l.config.Shaper.GetByteCounts()
}

// MarkSent records that the last byte has left.
func (t *Transfer) MarkSent() { t.isSent = true }

// EndStream records the end of the stream. It returns the cause if the link cancelled it, and otherwise "".
func (t *Transfer) EndStream(isComplete bool) protocol.HandoffFailure {
	l := t.link
	if elapsed := l.reactor.GetNow() - t.startedAt; isComplete && t.stream.GetSentBytes() >= minSampleSize && elapsed > 0 {
		sentBytes := float64(t.stream.GetSentBytes())
		if !l.controller.isMeasured {
			sentBytes = float64(l.config.Shaper.GetByteCounts().Sent - t.startCounts.Sent)
		}
		l.controller.addLowerBound(sentBytes / elapsed.Seconds())
	}
	t.stream, t.isSent = nil, true
	return t.cancelCause
}

// Finish ends the claim.
func (t *Transfer) Finish() {
	t.link.transfers = slices.DeleteFunc(t.link.transfers, func(other *Transfer) bool { return other == t })
}

func (t *Transfer) getUnsentBytes() int64 {
	switch {
	case t.isSent:
		return 0
	case t.stream == nil:
		return t.size
	default:
		return max(t.size-t.stream.GetSentBytes(), 0)
	}
}

func (t *Transfer) checkProgress() {
	if t.stream == nil || t.cancelCause != "" {
		return
	}
	r, sentBytes := t.link.reactor, t.stream.GetSentBytes()
	if sentBytes != t.sentBytes {
		t.sentBytes, t.progressAt = sentBytes, r.GetNow()
	}
	switch {
	case r.GetNow()-t.startedAt < minJudgedDuration:
		return
	// The receiver's fsync may need a part of the time that the bytes took.
	case r.GetNow()-t.progressAt >= r.ScaleTimeout(t.stallTimeout)+(t.progressAt-t.startedAt)/2:
		t.cancelCause = protocol.FailureStalled
	case t.detectSlowReceiver():
		t.cancelCause = protocol.FailureSlowReceiver
	default:
		return
	}
	t.stream.Cancel()
}

// detectSlowReceiver reports whether the receiver would make the transfer late, and if so avoids that receiver.
// A wrong guess corrects itself, because each one lowers the estimate of the uplink.
func (t *Transfer) detectSlowReceiver() bool {
	l, now := t.link, t.link.reactor.GetNow()
	rate := float64(max(t.sentBytes, 1)) / (now - t.startedAt).Seconds()
	// The other half of the grace period is left for a second attempt.
	if float64(t.getUnsentBytes())/rate <= max(t.deadline+protocol.GracePeriod/2-now, minJudgedDuration).Seconds() {
		return false
	}
	// A full link explains a low rate whatever the estimate says, which may be from a time when the link was faster.
	linkRate, isLinkBusy := l.getExpectedRate(), l.latest.isAtPace || l.controller.recent[0].isCongested()
	if isLinkBusy {
		linkRate = float64(l.latest.Sent-t.startCounts.Sent) / (now - t.startedAt).Seconds()
	}
	if !isLinkBusy && l.GetUplink() == 0 && l.unmeasuredCancelCount < maxUnmeasuredCancelCount {
		l.unmeasuredCancelCount++
	} else if rate*float64(l.countStreams()*slowReceiverRatio) >= min(linkRate, l.controller.uplink) {
		return false
	}
	if !isLinkBusy {
		l.controller.uplink *= maxReduction
	}
	l.slowReceivers = append(l.slowReceivers[max(0, len(l.slowReceivers)+1-maxSlowReceiverCount):], t.receiver)
	return true
}
