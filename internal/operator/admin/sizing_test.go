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
