package admin

import (
	"context"
	"errors"
	"fmt"

	"custody/internal/base/health"
	"custody/internal/base/units"
	"custody/internal/core/placement"
	"custody/internal/protocol"
)

const (
	// largeGroupParityShare is the parity over the bytes of the documents. It is 1 with full stripes, and 1.3 to 1.7 with 300 documents in a group.
	largeGroupParityShare = 1.5
	// singleDocumentParityShare is that of a group with one document, each of whose parity objects has the length of one of its pieces.
	singleDocumentParityShare = (protocol.MinColumnCount + protocol.SpareShardCount - 1.0) / protocol.MinColumnCount
)

// ErrParityInUse is matched by the error of CheckParityRemoval.
var ErrParityInUse = errors.New("parity stays on")

// describeHealth returns the summary of a verdict without findings. An unreachable holder is no finding while its documents are decodable.
func (s *Survey) describeHealth() string {
	status := &s.Status
	if !status.HasProtectedDocument() {
		return "the archive is healthy: every group and holder answers, and no document is known to be lost"
	}
	summary := fmt.Sprintf("the archive is healthy: every document can be read, also after the loss of any %d further peers; "+
		"parity survives that of any %d further holders, and each group that of %d witnesses",
		min(status.ToleratedLossCount, status.ToleratedFailureCount), status.ToleratedLossCount, status.ToleratedFailureCount)
	if status.UndispersedCount > 0 {
		summary += fmt.Sprintf("; new documents that survive only one holder so far: %d", status.UndispersedCount)
	}
	if status.UnprotectedCount > 0 {
		summary += fmt.Sprintf("; documents that it does not protect yet: %d", status.UnprotectedCount)
	}
	return summary
}

// describeParityFailure completes the summary of a finding about unreadable documents.
func (s *Survey) describeParityFailure() string {
	if s.Status.UsesParity() {
		return ", and too few shards remain to decode"
	}
	return ""
}

func findParityObstacle(s *Survey) health.Finding {
	countBlocked := func(obstacle protocol.ParityObstacle) (count int64) {
		for index := range s.Groups {
			if parity := &s.Groups[index].parity; parity.Obstacle == obstacle {
				count += parity.UnprotectedCount
			}
		}
		return min(count, s.Status.UnprotectedCount) // The groups also count bucket markers.
	}
	if count := countBlocked(protocol.ObstacleTooFewPeers); count > 0 {
		return reportCount(count, "document", health.LevelWarning, "parity_blocked", "too few peers are in service to protect %s by parity", "add peers")
	}
	if count := countBlocked(protocol.ObstacleAbsentHolders); count > 0 {
		return reportCount(count, "document", health.LevelWarning, "parity_blocked", "too few holders are present to protect %s by parity", "have holders switched on, or add peers")
	}
	return reportCount(countBlocked(protocol.ObstacleNoSpace), "document", health.LevelWarning, "parity_blocked",
		"the peers have no space for the parity of %s", "add peers, have volunteers raise --max-storage, or delete documents")
}

func findLowTolerance(s *Survey) health.Finding {
	if !s.Status.HasProtectedDocument() || s.Status.ToleratedLossCount > 0 {
		return health.Finding{}
	}
	return health.NewFinding(health.LevelWarning, "parity_exhausted", "parity may not survive the loss of one more holder").
		WithNextStep("wait for the repair. If it lasts, have holders switched on, add peers, or have volunteers raise --max-storage")
}

func (s *Survey) countDocumentsAwaitingConsent() (count int64) {
	for index := range s.Groups {
		count += s.Groups[index].parity.AwaitingConsentCount
	}
	return count
}

func findDocumentsAwaitingConsent(s *Survey) health.Finding {
	return reportCount(s.countDocumentsAwaitingConsent(), "unrecovered document", health.LevelFailed, "decoding_awaits_consent",
		"parity can restore %s, although a lost write may have replaced or deleted some",
		"run 'custody recover-group --all --accept-decoded'")
}

// CheckParityRemoval returns an error unless every document is known to be readable without parity.
func (a *Admin) CheckParityRemoval(ctx context.Context) error {
	if !a.usesParity() {
		return nil
	}
	survey, err := a.SurveyArchive(ctx)
	if err != nil {
		return err
	}
	status := &survey.Status
	if count := status.DecodableCount + survey.countDocumentsAwaitingConsent(); count > 0 {
		return fmt.Errorf("%w, because %d documents can be read only through it until their holders return or they are rebuilt", ErrParityInUse, count)
	}
	if status.IsPartial {
		return fmt.Errorf("%w, because %d groups have no majority or are recovering, and may need it", ErrParityInUse, status.GroupsWithoutMajority+status.RecoveringGroupCount)
	}
	// A document that cannot be decoded now may depend on the parity of holders that return.
	losses, err := a.ListLosses(ctx, nil, nil)
	switch {
	case err != nil:
		return err
	case len(losses.Waiting) > 0:
		return fmt.Errorf("%w, because %d documents are unreadable until holders return, and may then need it", ErrParityInUse, len(losses.Waiting))
	case len(losses.UncheckedGroups) > 0:
		return fmt.Errorf("%w, because the groups %v have no majority, and may need it", ErrParityInUse, losses.UncheckedGroups)
	}
	return nil
}

// estimateParityShare returns the expected parity over the bytes of the documents. No stripe spans groups, so each group with a document has a partial one.
func (s *Survey) estimateParityShare() float64 {
	var documentCount, occupiedGroupCount int64
	for index := range s.Groups {
		documentCount, occupiedGroupCount = documentCount+s.Groups[index].ObjectCount, occupiedGroupCount+min(s.Groups[index].ObjectCount, 1)
	}
	return largeGroupParityShare + (singleDocumentParityShare-largeGroupParityShare)*float64(occupiedGroupCount)/float64(max(documentCount, 1))
}

// listParityShortages returns the reasons for which the parity that an upgrade starts would not fit. Every peer counts as upgraded.
func (s *Survey) listParityShortages() []string {
	shortages := []string{}
	if s.Status.Parity != ParityOn || s.Status.UsesParity() {
		return shortages
	}
	usedBytes, storage := s.measureStorage()
	parityShare := s.estimateParityShare()
	if required, allowed := (1+parityShare)*usedBytes, placement.MaxStoredShare*storage; required > allowed {
		shortages = append(shortages, fmt.Sprintf("documents and parity need about %s, and may fill %s, which is two thirds of the peers' storage; some documents would stay unprotected",
			units.Size(required), units.Size(allowed)))
	}
	if shortest := s.getShortestEpoch(parityShare); shortest > s.Status.GetEpoch() {
		shortages = append(shortages, fmt.Sprintf("the uplinks need an epoch of %s to move documents and parity, and the epoch is %s; parity would be late", shortest, s.Status.GetEpoch()))
	}
	return shortages
}
