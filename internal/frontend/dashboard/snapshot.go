package dashboard

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"custody/internal/base/health"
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
	survey          *admin.Survey
	isDenied        bool // The peers refuse the profile, which may also have caused the failures of survey.
	slowHolders     []*admin.Peer
	peers           []*admin.Peer // Unreachable first, then those that accept nothing, then the fullest. Without retired peers.
	impairedHolders []*admin.Peer // Those with lost or stranded objects.
	evacuations     []evacuationRow
	impairedGroups  []*admin.Group // Fewest reachable witnesses first.
	transfers       []transferRow  // Oldest first.
}

type overview struct {
	Status          admin.Status `json:"status"`
	AgeSeconds      float64      `json:"age_seconds"` // Since the start of the survey.
	IsStale         bool         `json:"is_stale"`    // If true, Status.Verdict gives the cause.
	EpochSeconds    float64      `json:"epoch_seconds"`
	DeadlineSeconds float64      `json:"deadline_seconds"`
	GroupHealth     string       `json:"group_health"`  // Indexed by group ID.
	Samples         []sample     `json:"samples"`       // Oldest first.
	IsRateKnown     bool         `json:"is_rate_known"` // The last sample is of this survey.
}

type evacuationRow struct {
	*admin.Peer
	Name     string    `json:"name,omitempty"`
	Progress *float64  `json:"progress"`          // The share of its documents and parity objects that have left, or nil if unknown. 1 means an empty disk.
	EmptyAt  time.Time `json:"empty_at,omitzero"` // When it last reported an empty disk.
	// IsOutdated means that it has reported an empty disk, but may have accepted objects since.
	IsOutdated bool `json:"is_outdated,omitempty"`

	emptyBasis admin.ReportBasis
}

// listEvacuations withdraws each report of an empty disk that is no longer current.
func (s *snapshot) listEvacuations(surveyor Surveyor) []evacuationRow {
	rows := slices.Clone(s.evacuations)
	for index, row := range rows {
		if !row.EmptyAt.IsZero() && (s.overview.IsStale || !surveyor.IsReportCurrent(row.emptyBasis)) {
			peer := *row.Peer
			peer.IsEmpty = false
			rows[index] = evacuationRow{Peer: &peer, Name: row.Name, IsOutdated: row.IsReachable}
		}
	}
	return rows
}

// getOverview withdraws from the verdict the same reports as listEvacuations does from the table.
func (s *snapshot) getOverview(surveyor Surveyor) overview {
	current := s.overview
	if s.isDenied {
		return current
	}
	isOutdated := map[protocol.PeerID]bool{}
	for _, row := range s.listEvacuations(surveyor) {
		if row.IsOutdated {
			isOutdated[row.ID] = true
		}
	}
	current.Status.Verdict = s.survey.ReviseVerdict(isOutdated)
	if current.IsStale {
		current.Status.Verdict = retainFailures(current.Status.Verdict, s.overview.Status.Verdict.Finding)
	}
	return current
}

// retainFailures returns the verdict of a stale survey. An outage makes every survey late, and its failure must not vanish between two of them.
func retainFailures(last health.Verdict, staleness health.Finding) health.Verdict {
	findings := []health.Finding{staleness}
	for _, finding := range append([]health.Finding{last.Finding}, last.OtherFindings...) {
		if finding.Level == health.LevelFailed {
			finding.Summary += " (last known state)"
			findings = append(findings, finding)
		}
	}
	return health.NewVerdict("", findings)
}

type transferRow struct {
	*admin.Transfer
	AgeSeconds float64 `json:"age_seconds"`
}

// newSnapshot also adds survey to history.
func newSnapshot(survey *admin.Survey, history *trends) *snapshot {
	epoch := survey.Status.GetEpoch()
	result := &snapshot{survey: survey, slowHolders: survey.ListSlowHolders(), overview: overview{
		Status:          survey.Status,
		EpochSeconds:    epoch.Seconds(),
		DeadlineSeconds: (epoch + protocol.GracePeriod).Seconds(),
		Samples:         history.addSample(survey),
	}}
	result.overview.IsRateKnown = !history.hasGap
	result.addPeers(survey, history)
	result.addGroups(survey.Groups)
	for index := range survey.Transfers {
		transfer := &survey.Transfers[index]
		result.transfers = append(result.transfers, transferRow{transfer, survey.Status.Time.Sub(transfer.PreparedAt).Seconds()})
	}
	return result
}

// copyWithAge replaces the verdict if staleCause is not nil.
func (s *snapshot) copyWithAge(staleCause error) *snapshot {
	aged := *s
	aged.overview.AgeSeconds = time.Since(s.overview.Status.Time).Seconds()
	if staleCause != nil {
		nextStep := "check the connection of the machine that runs 'custody dashboard', and that the peers are running"
		if aged.isDenied = protocol.GetCode(staleCause) == protocol.CodeDenied; aged.isDenied {
			nextStep = "restart 'custody dashboard' with an administrator's profile that is neither revoked nor expired"
		}
		aged.overview.IsStale = true
		aged.overview.Status.Verdict = health.Verdict{Finding: health.NewFinding(health.LevelUnknown, "survey_stale", "no current figures: %v", staleCause).
			WithNextStep("%s", nextStep)}
	}
	return &aged
}

func (s *snapshot) addPeers(survey *admin.Survey, history *trends) {
	sorted := make([]*admin.Peer, len(survey.Peers))
	for index := range sorted {
		sorted[index] = &survey.Peers[index]
	}
	slices.SortFunc(sorted, func(a, b *admin.Peer) int {
		return cmp.Or(cmp.Compare(getPeerRank(a), getPeerRank(b)), cmp.Compare(b.ObjectCount, a.ObjectCount), cmp.Compare(a.ID, b.ID))
	})
	for _, peer := range sorted {
		if !peer.State.IsRetired() {
			s.peers = append(s.peers, peer)
		}
		if peer.LostCount+peer.StrandedCount > 0 {
			s.impairedHolders = append(s.impairedHolders, peer)
		}
		if row := history.trackEvacuation(peer, &survey.Status); peer.State.IsEvacuating() {
			s.evacuations = append(s.evacuations, row)
		}
	}
}

func getPeerRank(peer *admin.Peer) int {
	switch {
	case !peer.IsReachable:
		return 0
	case !peer.IsAccepting:
		return 1
	}
	return 2
}

// filterPeers returns the peers whose description contains every word of filter, in any letter case.
func filterPeers(peers []*admin.Peer, filter string) []*admin.Peer {
	words := strings.Fields(strings.ToLower(filter))
	if len(words) == 0 {
		return peers
	}
	return slices.DeleteFunc(slices.Clone(peers), func(peer *admin.Peer) bool {
		fields := []string{peer.ID.String(), peer.Address, peer.Domain, string(peer.State), string(peer.Reason), peer.SoftwareVersion}
		if !peer.IsReachable {
			fields = append(fields, string(admin.StateUnreachable))
		}
		description := strings.ToLower(strings.Join(fields, " "))
		return slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(description, word) })
	})
}

func (s *snapshot) addGroups(groups []admin.Group) {
	states := make([]groupHealth, len(groups))
	for index := range groups {
		switch group := &groups[index]; {
		case !group.HasMajority:
			states[index] = groupUnavailable
		case group.IsRecovering || group.IsDegraded:
			states[index] = groupDegraded
		default:
			states[index] = groupHealthy
			continue
		}
		s.impairedGroups = append(s.impairedGroups, &groups[index])
	}
	slices.SortStableFunc(s.impairedGroups, func(a, b *admin.Group) int { return cmp.Compare(a.ReachableVoterCount, b.ReachableVoterCount) })
	s.overview.GroupHealth = string(states)
}
