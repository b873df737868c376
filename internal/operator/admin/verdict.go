package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"custody/internal/base/health"
	"custody/internal/protocol"
)

// expiryWarningPeriod is how long before a certificate expires the status warns about it.
const expiryWarningPeriod = 60 * 24 * time.Hour

// verdictRule returns the zero Finding if its condition does not hold.
type verdictRule func(*Survey) health.Finding

// verdictRules lists every condition that status and the dashboard report. Within one level, the earlier rule leads.
var verdictRules = append([]verdictRule{
	findDangerReports,
	findBlockedEvacuations,
	findLostGroups,
	findUnavailableGroups,
	findDisputedGroups,
	findDocumentsAwaitingConsent,
	findLostDocuments,
	findAlertedPeers,
	findRecoveringGroups,
	findEvacuations,
	findStrandedDocuments,
	findParityObstacle,
	findLowTolerance,
	findPausedRotation,
	findShortEpoch,
	findFullStorage,
	findFewDialablePeers,
	findWaitingRotation,
	findSlowHolders,
	findFaultyPeers,
	findSlowWitnesses,
	findDegradedGroups,
	findKeptCopies,
	findOrphanedChunks,
	findLongAbsences,
	findOutdatedPeers,
	findUnfinishedUpgrade,
}, warningRules...)

// warningRules also fill Status.Warnings.
var warningRules = []verdictRule{findExpiringPeers, findExpiringProfile, findUnpolledPeers, findOversizedGroups, findOverloadedWitnesses}

// AddVerdict derives Status.Verdict, Status.Warnings and the Outage of each group from the other fields.
func (s *Survey) AddVerdict() {
	s.addOutages()
	s.Status.Verdict = s.deriveVerdict()
	for _, rule := range warningRules {
		if finding := rule(s); finding != (health.Finding{}) {
			s.Status.Warnings = append(s.Status.Warnings, finding.Summary+": "+finding.NextStep)
		}
	}
}

func (s *Survey) deriveVerdict() health.Verdict {
	var findings []health.Finding
	for _, rule := range verdictRules {
		findings = append(findings, rule(s))
	}
	return health.NewVerdict(s.describeHealth(), findings)
}

// ReviseVerdict returns the verdict without the reports of an empty disk that the peers in isOutdated have made. It does not modify s.
func (s *Survey) ReviseVerdict(isOutdated map[protocol.PeerID]bool) health.Verdict {
	if len(isOutdated) == 0 {
		return s.Status.Verdict
	}
	revised := *s
	revised.Peers = slices.Clone(s.Peers)
	for _, peer := range revised.listPeers(func(peer *Peer) bool { return isOutdated[peer.ID] }) {
		peer.IsEmpty, peer.isReportOutdated = false, true
	}
	return revised.deriveVerdict()
}

// reportCount returns the zero Finding if count is 0. The only verb of summary receives the count and its noun.
func reportCount[Count int | int64](count Count, noun string, level health.Level, code health.Code, summary, nextStep string) health.Finding {
	if count == 0 {
		return health.Finding{}
	}
	if count != 1 {
		noun += "s"
	}
	return health.Finding{Level: level, Code: code, Summary: fmt.Sprintf(summary, fmt.Sprint(count, " ", noun)), NextStep: nextStep}
}

func countMatches[Element any](elements []Element, isMatch func(*Element) bool) (count int) {
	for index := range elements {
		count += countIf(isMatch(&elements[index]))
	}
	return count
}

// listPeers returns the peers that isMatch accepts, in ID order.
func (s *Survey) listPeers(isMatch func(*Peer) bool) (peers []*Peer) {
	for index := range s.Peers {
		if peer := &s.Peers[index]; isMatch(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func findDangerReports(s *Survey) health.Finding {
	peers := s.listPeers(func(peer *Peer) bool { return peer.HasReportedDanger })
	return appendPeersInDanger(reportCount(len(peers), "volunteer", health.LevelFailed, "peers_in_danger", "%s reported danger",
		"find out whether each is safe, and run 'custody alert' for the peers that could be next. A volunteer ends the report with 'custody danger --clear'"), peers)
}

func findAlertedPeers(s *Survey) health.Finding {
	peers := s.listPeers(func(peer *Peer) bool { return peer.IsAlerted && !peer.HasReportedDanger && !peer.State.IsRetired() })
	return appendPeersInDanger(reportCount(len(peers), "peer", health.LevelWarning, "peers_alerted", "an alert has put %s in danger",
		"when the threat has passed, repeat 'custody alert' with --clear"), peers)
}

// appendPeersInDanger adds the peers with the latest reports to the summary of finding.
func appendPeersInDanger(finding health.Finding, peers []*Peer) health.Finding {
	slices.SortStableFunc(peers, func(left, right *Peer) int { return right.DangerSince.Compare(left.DangerSince) })
	return appendPeers(finding, peers, (*Peer).describeDanger)
}

// appendPeers adds the descriptions of the first peers to the summary of finding.
func appendPeers(finding health.Finding, peers []*Peer, describe func(*Peer) string) health.Finding {
	const maxNamedCount = 5 // More would not fit the headline of the dashboard.
	var descriptions []string
	for _, peer := range peers[:min(len(peers), maxNamedCount)] {
		descriptions = append(descriptions, describe(peer))
	}
	if len(peers) > maxNamedCount {
		descriptions = append(descriptions, fmt.Sprintf("%d more in 'custody peers'", len(peers)-maxNamedCount))
	}
	if len(peers) > 0 {
		finding.Summary += ": " + strings.Join(descriptions, "; ")
	}
	return finding
}

func (p *Peer) describeDanger() string {
	description := p.ID.String()
	if p.name != "" {
		description = fmt.Sprintf("%q (%s)", p.name, p.ID)
	}
	if !p.DangerSince.IsZero() {
		description += " at " + p.DangerSince.UTC().Format(time.RFC3339)
	}
	switch {
	case p.IsEmpty:
		return description + ", disk empty"
	case p.IsReachable && !p.isReportOutdated:
		return description + ", disk not empty"
	case !p.AbsentSince.IsZero():
		return description + ", absent since " + p.AbsentSince.UTC().Format(time.RFC3339)
	}
	return description + ", disk not checked"
}

func findLostGroups(s *Survey) health.Finding {
	count := countMatches(s.Groups, func(group *Group) bool { return group.Outage != nil && group.Outage.IsPermanent })
	return reportCount(count, "group", health.LevelFailed, "groups_lost",
		"%s cannot regain a majority, because too many witnesses are revoked or have left; document counts are partial",
		"run 'custody recover-group --all'")
}

func findUnavailableGroups(s *Survey) health.Finding {
	count := countMatches(s.Groups, func(group *Group) bool { return group.Outage != nil && !group.Outage.IsPermanent })
	return reportCount(count, "group", health.LevelFailed, "groups_without_majority",
		"no majority answers in %s, whose documents are refused; document counts are partial",
		"check this machine's connection, and have the unreachable witnesses switched on ('custody recover-group --all --dry-run' lists them). "+
			"Only if they will never return, revoke them and run 'custody recover-group --all'. Run it too if most witnesses were restored or emptied")
}

func findBlockedEvacuations(s *Survey) health.Finding {
	count := countMatches(s.Peers, func(peer *Peer) bool {
		// A drain order replaces the state, but not the danger.
		return (peer.State == StateDanger || peer.IsAlerted || peer.HasReportedDanger) && !peer.IsReachable && !peer.State.IsRetired() &&
			peer.StrandedCount+peer.DecodableCount+peer.RebuiltCopyCount > 0
	})
	return reportCount(count, "unreachable peer", health.LevelFailed, "evacuation_blocked",
		"documents remain on %s in danger",
		"have each switched on if that is safe. For one that was seized, run 'custody revoke ID --force'")
}

// findDisputedGroups precedes findLostDocuments, because a restored group also takes the copies that its lost writes have replaced for lost.
func findDisputedGroups(s *Survey) health.Finding {
	groups := slices.DeleteFunc(slices.Clone(s.Groups), func(group Group) bool { return len(group.disputeHolders) == 0 })
	if len(groups) == 0 {
		return health.Finding{}
	}
	first := groups[0]
	return reportCount(len(groups), "group", health.LevelFailed, "groups_disputed",
		"holders report stores that are missing from %s, whose witnesses were probably restored from backups",
		fmt.Sprintf("keep peer %[1]s running, switch off the witnesses of group %[2]d %[3]v, run 'custody revoke --force' for them, and then "+
			"'custody recover-group %[2]d --accept-lost-writes'. If no witness was restored, peer %[1]s is faulty or modified: revoke it with --force instead",
			first.disputeHolders[0], first.ID, first.Witnesses))
}

func findLostDocuments(s *Survey) health.Finding {
	return s.reportCopyCount(s.Status.LostCount, health.LevelFailed, "documents_lost",
		"%s lost: the holder is revoked, or the copy is missing or corrupt"+s.describeParityFailure(),
		"list the names with 'custody ls --stranded', and store them again with 'custody import --repair-only' or delete them. If a revoked holder is in safe hands, run 'custody salvage ID'")
}

func findRecoveringGroups(s *Survey) health.Finding {
	return reportCount(s.Status.RecoveringGroupCount, "group", health.LevelWarning, "groups_recovering",
		"the recovery of %s is unfinished; document counts are partial",
		"run 'custody recover-group --all', which names what it waits for")
}

func findKeptCopies(s *Survey) health.Finding {
	groups := slices.DeleteFunc(slices.Clone(s.Groups), func(group Group) bool { return !group.hasKeptCopy })
	if len(groups) == 0 {
		return health.Finding{}
	}
	return reportCount(len(groups), "group", health.LevelWarning, "copies_kept",
		"the recovery of %s has kept versions that may have been acknowledged, and that no read returns",
		fmt.Sprintf("run 'custody recover-group %d', save each version that you need with --save, and then pass --discard-all", groups[0].ID))
}

func findEvacuations(s *Survey) health.Finding {
	count := countMatches(s.Peers, func(peer *Peer) bool { return peer.State.IsEvacuating() && peer.IsReachable && !peer.IsEmpty })
	return reportCount(count, "peer", health.LevelWarning, "peers_evacuating", "%s still evacuating", "keep each running until it reports an empty disk")
}

func findStrandedDocuments(s *Survey) health.Finding {
	nextStep := "wait, or have the holders switched on. If one is running, 'custody doctor' on its machine names the cause"
	if count := countMatches(s.Peers, func(peer *Peer) bool { return peer.hasExpiredCertificate && peer.StrandedCount > 0 }); count > 0 {
		nextStep = fmt.Sprintf("run 'custody renew', because the certificate has expired on %d of those holders", count)
	}
	if count := countMatches(s.Peers, func(peer *Peer) bool { return peer.RebuiltCopyCount > 0 && peer.State == StateAbsent }); count > 0 {
		nextStep += fmt.Sprintf(". Former copies are on %d of the absent peers: switch those on too, or revoke those that cannot return", count)
	}
	level := health.LevelWarning // Without parity, any holder that sleeps strands its documents.
	if s.Status.UsesParity() {
		level = health.LevelFailed
	}
	return s.reportCopyCount(s.Status.StrandedCount, level, "documents_stranded",
		"%s stranded: the holder does not answer, and may only be switched off, or its disk fails reads"+s.describeParityFailure(),
		nextStep+". 'custody ls --stranded' lists the documents and their holders")
}

func findPausedRotation(s *Survey) health.Finding {
	if s.Status.Rotation != RotationPaused {
		return health.Finding{}
	}
	return health.NewFinding(health.LevelWarning, "rotation_paused", "rotation is paused").WithNextStep("run 'custody settings set rotation=on'")
}

// ListSlowHolders returns the peers whose overdue documents could have moved, in ID order.
// It omits a peer that started less than an epoch ago and has handed off since: its documents became overdue while it was off.
func (s *Survey) ListSlowHolders() []*Peer {
	return s.listPeers(func(peer *Peer) bool {
		isCatchingUp := peer.sentCount > 0 && peer.uptime < s.Status.GetEpoch()
		return peer.IsReachable && peer.GetMovableOverdueCount() > peer.spreadOverdueCount && s.Status.Rotation != RotationPaused && !isCatchingUp
	})
}

func findWaitingRotation(s *Survey) health.Finding {
	var count int64
	for index := range s.Peers {
		count += s.Peers[index].spreadOverdueCount
	}
	return reportCount(count, "document", health.LevelWarning, "rotation_waits",
		"%s overdue: every reachable receiver has so many shards of the same stripe that its loss would destroy documents",
		"have the absent peers switched on, or invite further ones")
}

func findSlowHolders(s *Survey) health.Finding {
	var count int64
	for _, peer := range s.ListSlowHolders() {
		count += peer.GetMovableOverdueCount() - peer.spreadOverdueCount
	}
	return reportCount(count, "document", health.LevelWarning, "holders_slow",
		"%s overdue: the holder answers, but is slow to hand off",
		"wait one epoch after an outage or a pause. If it lasts, look in 'custody peers' for peers that accept nothing, or lengthen the epoch")
}

func findFaultyPeers(s *Survey) health.Finding {
	peers := s.listPeers(func(peer *Peer) bool { return peer.Reason.DescribeFault() != "" })
	finding := reportCount(len(peers), "peer", health.LevelWarning, "peers_faulty",
		"a disk or network fault keeps %s from accepting documents",
		"read the reason in 'custody peers', and ask each volunteer to run 'custody doctor'")
	return appendPeers(finding, peers, func(peer *Peer) string { return fmt.Sprintf("%s (%s)", peer.ID, peer.Reason) })
}

// findDegradedGroups omits a group that can lose another witness, because under churn some group always lacks one.
func findDegradedGroups(s *Survey) health.Finding {
	count := countMatches(s.Groups, func(group *Group) bool { return group.IsDegraded && group.ToleratedFailureCount == 0 })
	return reportCount(count, "group", health.LevelWarning, "groups_degraded",
		"one more failed witness would stop %s",
		"wait for the witnesses to be replaced. If it lasts, add peers that accept inbound connections")
}

func findExpiringPeers(s *Survey) health.Finding {
	var expiries []time.Time
	for index := range s.Peers {
		if expiry := s.Peers[index].CertificateExpiry; s.isExpiring(expiry) {
			expiries = append(expiries, expiry)
		}
	}
	if len(expiries) == 0 {
		return health.Finding{}
	}
	return health.NewFinding(health.LevelWarning, "peers_expiring", "the certificates of %d peers expire soon, the first on %s",
		len(expiries), slices.MinFunc(expiries, time.Time.Compare).Format(time.DateOnly)).WithNextStep("run 'custody renew'")
}

func findExpiringProfile(s *Survey) health.Finding {
	if s.profileCertificate.Expiry.IsZero() || !s.profileCertificate.IsExpiring(s.Status.Time, expiryWarningPeriod) {
		return health.Finding{}
	}
	return health.NewFinding(health.LevelWarning, "profile_expiring", "this profile's certificate expires on %s",
		s.profileCertificate.Expiry.Format(time.DateOnly)).WithNextStep("run 'custody renew'")
}

// isExpiring is false for the zero time, which means unknown.
func (s *Survey) isExpiring(expiry time.Time) bool {
	return !expiry.IsZero() && expiry.Sub(s.Status.Time) < expiryWarningPeriod
}

func findUnpolledPeers(s *Survey) health.Finding {
	return reportCount(s.Status.UnpolledPeerCount, "peer", health.LevelUnknown, "peers_unpolled",
		"%s not asked in time, and omitted from unreachable_peer_count, stranded_count and the warning about certificates",
		"run 'custody status --all-peers'")
}
