package witness

import "custody/internal/protocol"

// Each penalty outweighs the sum of all lower ones, and their sum is below the penalty that placement.ChoosePeers gives a suspect peer.
const (
	// sharedDomainPenalty applies for each member in the candidate's failure domain. It exceeds any load, of which each replica is 1.
	sharedDomainPenalty = 1 << 17
	slowUplinkPenalty   = 16 * sharedDomainPenalty
	// decodingPenalty leaves a peer that could decode with the group's keys to a group that has no other candidate.
	decodingPenalty = 2 * slowUplinkPenalty
	// stalledPenalty is the highest, so that peers which never become voters cannot keep a group from trying the others.
	stalledPenalty = 2 * decodingPenalty
	// excludedPenalty puts the peers that a recruitment cannot take behind all others.
	excludedPenalty = 2*stalledPenalty - 1
)

// candidateFacts is what a leader knows about an eligible peer as the successor of a voter.
type candidateFacts struct {
	isDialable        bool
	supportedFormat   protocol.FormatVersion
	hasStalled        bool // It was chosen recently, and did not become a voter.
	hasSlowUplink     bool
	canDecode         bool // It holds or expects as many shards of a stripe of the group as that has columns.
	sharedDomainCount int  // Of the members in its failure domain, apart from the replaced one.
	replicaCount      int
	hasLongUptime     bool
	replicaShare      int // The mean of replicaCount over all dialable peers.
}

// getLoad counts a short uptime as one share of replicas. A peer that is usually present therefore comes
// first only until it has one share more than the others, which keeps it below twice the share.
func (c candidateFacts) getLoad() int {
	if c.hasLongUptime {
		return c.replicaCount
	}
	return c.replicaCount + c.replicaShare
}

// candidateLimits are the demands of one recruitment.
type candidateLimits struct {
	minFormat       protocol.FormatVersion
	replicaLimit    int // A candidate must have fewer replicas. Zero is no limit.
	maxPenalty      int
	needsLongUptime bool
}

// rankCandidate decides whether a peer may be recruited. Among those that may, the lowest penalty wins.
func rankCandidate(candidate candidateFacts, limits candidateLimits) (penalty int, isAllowed bool) {
	penalty = candidate.sharedDomainCount*sharedDomainPenalty + candidate.getLoad()
	if candidate.hasSlowUplink {
		penalty += slowUplinkPenalty
	}
	if candidate.canDecode {
		penalty += decodingPenalty
	}
	if candidate.hasStalled {
		penalty += stalledPenalty
	}
	hasCapacity := limits.replicaLimit == 0 || candidate.replicaCount < limits.replicaLimit
	isFit := candidate.isDialable && candidate.supportedFormat >= limits.minFormat && (candidate.hasLongUptime || !limits.needsLongUptime)
	return penalty, isFit && hasCapacity && penalty <= limits.maxPenalty
}
