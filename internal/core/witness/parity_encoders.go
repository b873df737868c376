package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// minEncoderTimeout bounds an encoder's answer to a probe, and each of its disk operations. Writes wait for their parity, so it is short.
	// A timeout doubles it, up to maxPacedEpoch, so that an archive in which every disk is slow still completes its derivations.
	minEncoderTimeout = 3 * time.Second
	// An encoder is probed probesPerTimeout times in each timeout.
	probesPerTimeout = 3
)

// watchedEncoder is the encoder of one derivation, from its preparation until its last output has left.
type watchedEncoder struct {
	id          protocol.PeerID
	transfer    protocol.TransferID
	stripes     []protocol.StripeID
	timeout     time.Duration
	startedAt   reactor.Instant
	nextProbeAt reactor.Instant
	isProbing   bool
}

// encoderSupervisor gives each derivation a deadline for progress, also one of an earlier leader.
// It aborts a pending derivation whose encoder is silent or waits for its disk, and has an encoder pinged while it holds outputs.
type encoderSupervisor struct {
	leaderContext
	detector *absenceDetector
	watched  []*watchedEncoder
	timeout  time.Duration // Of the next derivation, unless its jobs have failed before.
}

func newEncoderSupervisor(shared leaderContext, detector *absenceDetector) *encoderSupervisor {
	return &encoderSupervisor{leaderContext: shared, detector: detector, timeout: minEncoderTimeout}
}

// watchDerivation takes a pending derivation, whose jobs have failed at most failureCount times.
func (s *encoderSupervisor) watchDerivation(pending *protocol.PendingTransfer, failureCount int) {
	if len(pending.Stripes) == 0 || slices.ContainsFunc(s.watched, func(encoder *watchedEncoder) bool { return encoder.transfer == pending.ID }) {
		return
	}
	now, timeout := s.reactor.GetNow(), max(s.timeout, reactor.Backoff{Min: minEncoderTimeout, Max: maxPacedEpoch}.GetDelay(failureCount))
	s.watched = append(s.watched, &watchedEncoder{
		id: pending.Receiver, transfer: pending.ID, stripes: slices.Compact(slices.Clone(pending.Stripes)),
		timeout: timeout, startedAt: now, nextProbeAt: now + minEncoderTimeout/probesPerTimeout,
	})
}

// recordSuccess lowers the timeout to what a committed derivation has shown to suffice.
func (s *encoderSupervisor) recordSuccess(transfer protocol.TransferID) {
	for _, encoder := range s.watched {
		if encoder.transfer == transfer {
			s.timeout = min(s.timeout, max(2*(s.reactor.GetNow()-encoder.startedAt), minEncoderTimeout))
		}
	}
}

func (s *encoderSupervisor) handleTick() {
	state, now := s.leader.GetLedger(), s.reactor.GetNow()
	for pending := range state.IterateTransfers() {
		s.watchDerivation(pending, 0)
	}
	s.watched = slices.DeleteFunc(s.watched, func(encoder *watchedEncoder) bool {
		return !state.IsPending(encoder.transfer) && !slices.ContainsFunc(encoder.stripes, func(id protocol.StripeID) bool { return s.hasOutput(id, encoder.transfer) })
	})
	for _, encoder := range s.watched {
		switch interval := s.reactor.ScaleInterval(encoder.timeout / probesPerTimeout); {
		case encoder.isProbing || now < encoder.nextProbeAt:
		case state.IsPending(encoder.transfer):
			encoder.nextProbeAt = now + interval
			s.probeEncoder(encoder)
		default: // Outputs can wait for epochs on a full uplink, so these pings become rarer.
			encoder.nextProbeAt = now + max(interval, (now-encoder.startedAt)/2)
			s.detector.checkEncoder(encoder.id)
		}
	}
}

func (s *encoderSupervisor) probeEncoder(encoder *watchedEncoder) {
	timeout := s.reactor.ScalePeerTimeout(encoder.id, encoder.timeout)
	probe := &protocol.ProbeTransfer{Group: s.group, Transfer: encoder.transfer, DiskTimeout: timeout}
	// The encoder knows the transfer only once the group has confirmed it.
	isStarting := s.reactor.GetNow()-encoder.startedAt < timeout
	encoder.isProbing = true
	reactor.Call(s.reactor, encoder.id, probe, timeout, func(_ *protocol.Done, err error) {
		encoder.isProbing = false
		if err == nil || isStarting && protocol.GetCode(err) == protocol.CodeMissing || !s.leader.GetLedger().IsPending(encoder.transfer) {
			return
		}
		s.reactor.Logger.Info("aborting a derivation that makes no progress", "group", s.group, "peer", encoder.id, "error", err)
		s.timeout = max(s.timeout, min(2*encoder.timeout, maxPacedEpoch))
		s.proposeOwnCommand(&protocol.Abort{Transfer: encoder.transfer})
	})
}

// hasOutput reports whether a shard of a stripe is still the copy that a derivation has committed.
func (c leaderContext) hasOutput(id protocol.StripeID, transfer protocol.TransferID) bool {
	if stripe := c.getStripes().FindStripe(id); stripe != nil {
		for shard := range c.getStripes().IterateShards(stripe) {
			if shard.Label.Transfer == transfer {
				return true
			}
		}
	}
	return false
}
