package dashboard

import (
	"cmp"
	"slices"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// groupHealth is one character of overview.GroupHealth.
type groupHealth = byte

const (
	groupHealthy     groupHealth = 'h'
	groupDegraded    groupHealth = 'd'
	groupUnavailable groupHealth = 'u'
)

// snapshot is one survey, sorted for display. It is immutable.
type snapshot struct {
	overview        overview
	peers           []*admin.Peer // Fullest first, without retired peers.
	strandedHolders []*admin.Peer
	evacuations     []evacuationRow // Fullest first.
	impairedGroups  []groupRow      // Fewest reachable witnesses first.
	transfers       []transferRow   // Oldest first.
}

type overview struct {
	Status          admin.Status `json:"status"`
	EpochSeconds    float64      `json:"epoch_seconds"`
	DeadlineSeconds float64      `json:"deadline_seconds"`
	GroupHealth     string       `json:"group_health"` // Indexed by group ID.
	Samples         []sample     `json:"samples"`      // Oldest first.
}

type evacuationRow struct {
	*admin.Peer
	Progress float64 `json:"progress"` // From 0 to 1.
}

type groupRow struct {
	*admin.Group
	WitnessCount int `json:"witness_count"`
}

type transferRow struct {
	*admin.Transfer
	AgeSeconds float64 `json:"age_seconds"`
}

// newSnapshot also adds survey to history.
func newSnapshot(survey *admin.Survey, witnessCount int, history *trends) *snapshot {
	epoch := survey.Status.GetEpoch()
	result := &snapshot{overview: overview{
		Status:          survey.Status,
		EpochSeconds:    epoch.Seconds(),
		DeadlineSeconds: (epoch + protocol.GracePeriod).Seconds(),
		Samples:         history.addSample(survey),
	}}
	result.addPeers(survey.Peers, history)
	result.addGroups(survey.Groups, witnessCount)
	for index := range survey.Transfers {
		transfer := &survey.Transfers[index]
		result.transfers = append(result.transfers, transferRow{transfer, survey.Status.Time.Sub(transfer.PreparedAt).Seconds()})
	}
	return result
}

func (s *snapshot) addPeers(peers []admin.Peer, history *trends) {
	sorted := make([]*admin.Peer, len(peers))
	for index := range peers {
		sorted[index] = &peers[index]
	}
	slices.SortFunc(sorted, func(a, b *admin.Peer) int {
		return cmp.Or(cmp.Compare(b.ObjectCount, a.ObjectCount), cmp.Compare(a.ID, b.ID))
	})
	for _, peer := range sorted {
		if !peer.State.IsRetired() {
			s.peers = append(s.peers, peer)
		}
		if !peer.IsReachable && peer.ObjectCount > 0 {
			s.strandedHolders = append(s.strandedHolders, peer)
		}
		if progress := history.trackEvacuation(peer); peer.State.IsEvacuating() {
			s.evacuations = append(s.evacuations, evacuationRow{peer, progress})
		}
	}
}

func (s *snapshot) addGroups(groups []admin.Group, witnessCount int) {
	health := make([]groupHealth, len(groups))
	for index := range groups {
		switch group := &groups[index]; {
		case !group.HasMajority:
			health[index] = groupUnavailable
		case group.IsRecovering || group.ReachableVoterCount < witnessCount:
			health[index] = groupDegraded
		default:
			health[index] = groupHealthy
			continue
		}
		s.impairedGroups = append(s.impairedGroups, groupRow{&groups[index], witnessCount})
	}
	slices.SortStableFunc(s.impairedGroups, func(a, b groupRow) int { return cmp.Compare(a.ReachableVoterCount, b.ReachableVoterCount) })
	s.overview.GroupHealth = string(health)
}
