package admin

import (
	"slices"
	"testing"

	"custody/internal/base/health"
	"custody/internal/protocol"
)

func TestVerdictWarnsWhenGroupsOutgrowTheirWitnesses(t *testing.T) {
	for expectedCode, objectCounts := range map[health.Code][]int64{
		"healthy":              {200_000, 200_000, 100_000},
		"groups_oversized":     {200_001},
		"witnesses_overloaded": {200_000, 200_000, 100_001},
	} {
		survey := Survey{Peers: []Peer{{ID: 1, State: StateActive, IsReachable: true}}}
		for _, count := range objectCounts {
			survey.Groups = append(survey.Groups, Group{HasMajority: true, ObjectCount: count, Witnesses: []protocol.PeerID{1}})
		}
		survey.AddVerdict()
		if codes := listFindingCodes(survey.Status.Verdict); !slices.Equal(codes, []health.Code{expectedCode}) {
			t.Errorf("groups of %v objects have the findings %v, expected %s", objectCounts, codes, expectedCode)
		}
	}
}

func TestSlowPeerIsReportedUntilItHasDeletedItsReplicas(t *testing.T) {
	for replicaCount, expectedCode := range map[int]string{0: "healthy", 90: "witnesses_slow"} {
		slow := Peer{ID: 1, State: StateActive, IsReachable: true, UplinkBitsPerSecond: 80_000, isUplinkMeasured: true, reportedReplicaCount: replicaCount}
		survey := Survey{Peers: []Peer{slow}}
		survey.AddVerdict()
		if code := string(survey.Status.Verdict.Code); code != expectedCode {
			t.Errorf("with no seat and %d replicas the verdict is %s, expected %s", replicaCount, code, expectedCode)
		}
	}
}
