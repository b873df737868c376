package witness

import (
	"math"
	"testing"

	"custody/internal/protocol"
)

func TestRankCandidateOrdersPeers(t *testing.T) {
	const manyReplicas, manyMembers = 65536, 7
	previousPenalty := -1
	for _, candidate := range []candidateFacts{
		{},
		{replicaCount: 1},
		{replicaCount: 9, replicaShare: 10, hasLongUptime: true},
		{replicaShare: 10},
		{replicaCount: 11, replicaShare: 10, hasLongUptime: true},
		{replicaCount: manyReplicas},
		{sharedDomainCount: 1},
		{sharedDomainCount: manyMembers, replicaCount: manyReplicas},
		{hasSlowUplink: true},
		{hasSlowUplink: true, sharedDomainCount: manyMembers, replicaCount: manyReplicas},
		{canDecode: true},
		{canDecode: true, hasSlowUplink: true, sharedDomainCount: manyMembers, replicaCount: manyReplicas},
		{hasStalled: true},
		{hasStalled: true, hasSlowUplink: true},
	} {
		candidate.isDialable = true
		penalty, isAllowed := rankCandidate(candidate, candidateLimits{maxPenalty: math.MaxInt})
		if penalty <= previousPenalty || !isAllowed {
			t.Errorf("%+v has penalty %d (allowed: %t), expected it to be allowed with more than %d", candidate, penalty, isAllowed, previousPenalty)
		}
		previousPenalty = penalty
	}
}

func TestRankCandidateAppliesLimits(t *testing.T) {
	dialable := candidateFacts{isDialable: true, replicaCount: 3}
	for name, testCase := range map[string]struct {
		candidate candidateFacts
		limits    candidateLimits
		isAllowed bool
	}{
		"at every limit":         {dialable, candidateLimits{replicaLimit: 4, maxPenalty: 3}, true},
		"outbound-only":          {candidateFacts{}, candidateLimits{maxPenalty: math.MaxInt}, false},
		"an older format":        {dialable, candidateLimits{minFormat: protocol.FormatVersioned, maxPenalty: 3}, false},
		"too many replicas":      {dialable, candidateLimits{replicaLimit: 3, maxPenalty: 3}, false},
		"a short uptime":         {dialable, candidateLimits{maxPenalty: 3, needsLongUptime: true}, false},
		"no gain":                {dialable, candidateLimits{maxPenalty: 2}, false},
		"slow, for a slow voter": {candidateFacts{isDialable: true, hasSlowUplink: true}, candidateLimits{maxPenalty: slowUplinkPenalty - 1}, false},
	} {
		if _, isAllowed := rankCandidate(testCase.candidate, testCase.limits); isAllowed != testCase.isAllowed {
			t.Errorf("%s: allowed is %t, expected %t", name, isAllowed, testCase.isAllowed)
		}
	}
}
