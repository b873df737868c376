package witness

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	linkCheckInterval = 2 * time.Second
	// slowLinkDelay is the round trip above which a leader looks for a successor.
	slowLinkDelay = 200 * time.Millisecond
	// The leader's delay must exceed 1.5 times its successor's by minDelayGain.
	minDelayGain = 100 * time.Millisecond
	// comparisonTimeout covers the leader's own measurement, and then those of its followers.
	comparisonTimeout = 30 * time.Second
)

// comparisonBackoff is the pause after a comparison that found no successor.
var comparisonBackoff = reactor.Backoff{Min: 4 * time.Second, Max: time.Minute}

// linkMonitor gives up a leadership whose link is much worse than a follower's. Raft would keep such a leader,
// because a lossy or saturated link still delivers a heartbeat within most election timeouts.
// If every witness is slow, the leader stays. journal/leader-link.md has the measurements.
type linkMonitor struct {
	leaderContext
	host   *multiraft.Host
	prober *linkProber
	// transferLeadership reports whether it asked successor to take over.
	transferLeadership func(successor protocol.Member) bool

	nextCheckTime      reactor.Instant
	comparisonDeadline reactor.Instant // Zero between comparisons.
	comparisonCount    int
	followerDelays     map[protocol.PeerID]time.Duration // Reported during this comparison.
}

func (m *linkMonitor) checkLink() {
	now := m.reactor.GetNow()
	if now < m.nextCheckTime {
		return
	}
	m.nextCheckTime = now + linkCheckInterval
	if m.comparisonDeadline == 0 {
		m.sampleRoundTrip()
		return
	}
	switch delay, isKnown := m.prober.measureMajorityDelay(m.leader.GetRoute()); {
	case now >= m.comparisonDeadline || isKnown && delay < slowLinkDelay:
		m.comparisonDeadline, m.nextCheckTime = 0, now+comparisonBackoff.GetDelay(m.comparisonCount)
		m.comparisonCount++
	case isKnown:
		m.transferToFasterVoter(delay)
		m.requestFollowerDelays()
	}
}

// sampleRoundTrip pings a random member, and starts a comparison if no reply arrives within slowLinkDelay.
func (m *linkMonitor) sampleRoundTrip() {
	members := m.leader.GetRoute().Members
	m.prober.sampleRoundTrip(members[m.reactor.Random.IntN(len(members))].Peer, func() {
		m.comparisonDeadline, m.nextCheckTime = m.reactor.GetNow()+comparisonTimeout, 0
		m.followerDelays = map[protocol.PeerID]time.Duration{}
	})
}

func (m *linkMonitor) requestFollowerDelays() {
	delays, request := m.followerDelays, &protocol.MeasureMajorityDelay{Group: m.group}
	for _, member := range m.leader.GetRoute().Members {
		if member.IsLearner || member.Peer == m.reactor.Self {
			continue
		}
		reactor.Call(m.reactor, member.Peer, request, pingTimeout, func(reply *protocol.MajorityDelay, err error) {
			if err == nil {
				delays[member.Peer] = reply.Delay
			}
		})
	}
}

func (m *linkMonitor) transferToFasterVoter(ownDelay time.Duration) {
	candidates := slices.DeleteFunc(slices.Clone(m.leader.GetRoute().Members), func(member protocol.Member) bool {
		delay, isKnown := m.followerDelays[member.Peer]
		return !isKnown || delay*3/2+minDelayGain > ownDelay
	})
	slices.SortStableFunc(candidates, func(left, right protocol.Member) int {
		return cmp.Compare(m.followerDelays[left.Peer], m.followerDelays[right.Peer])
	})
	for _, candidate := range candidates {
		if m.transferLeadership(candidate) {
			m.reactor.Logger.Info("transferring a leadership to a witness with a better link",
				"group", m.group, "own_delay", ownDelay, "successor_delay", m.followerDelays[candidate.Peer])
			m.prober.recordDemotion(ownDelay)
			m.host.DeferCampaigns(demotionPeriod)
			return
		}
	}
}
