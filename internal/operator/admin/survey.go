package admin

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"custody/internal/access/identity"
	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/network/fanout"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

const (
	// peerConcurrency and groupConcurrency bound the goroutines of a sweep. The pacer of the session decides how many of them have a call in flight.
	peerConcurrency  = 1024
	groupConcurrency = 1024
)

// NoPollLimit is the poll period in which GetStatus asks every peer.
const NoPollLimit time.Duration = math.MaxInt64

var errPollPeriodEnded = errors.New("the poll period ended before the turn of the peer")

// SurveyArchive asks every group and every peer once. Its memory grows with the number of peers, groups and
// pending transfers, not objects. Groups and peers that do not reply are part of the result, not an error.
// If this machine cannot tell whether they would reply, the error matches fanout.ErrNotReached.
func (a *Admin) SurveyArchive(ctx context.Context) (*Survey, error) {
	return a.runSurvey(ctx, NoPollLimit)
}

// GetStatus returns the totals of a survey that asks every group, but no further peer after pollPeriod.
// A slow link cannot promptly carry the replies of a large archive.
func (a *Admin) GetStatus(ctx context.Context, pollPeriod time.Duration) (Status, error) {
	survey, err := a.runSurvey(ctx, pollPeriod)
	if err != nil {
		return Status{}, err
	}
	return survey.Status, nil
}

func (a *Admin) runSurvey(ctx context.Context, pollPeriod time.Duration) (*Survey, error) {
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	absentPeerTimeout, err := a.measureRefresh(ctx)
	if err != nil {
		return nil, err
	}
	var groups *groupSweep
	var markerEpochs MarkerEpochs
	var peers []Peer
	sweepGroups := func(ctx context.Context, excluded []protocol.PeerID) (err error) {
		groups, markerEpochs, err = a.sweepDocuments(ctx, excluded)
		return err
	}
	pollPeers := func(ctx context.Context) (err error) {
		peers, err = a.pollPeers(ctx, a.ListKnownPeers(), pollPeriod, absentPeerTimeout)
		return err
	}
	if a.usesParity() {
		// What can be decoded depends on all unreachable holders together, and a leader needs minutes to notice them by itself.
		if err = pollPeers(ctx); err == nil {
			err = sweepGroups(ctx, listSilentPeers(peers))
		}
	} else {
		err = concurrency.RunTasks(ctx, func(ctx context.Context) error { return sweepGroups(ctx, nil) }, pollPeers)
	}
	if err == nil {
		err = a.repeatOutdatedPolls(ctx, peers, absentPeerTimeout)
	}
	if err != nil {
		return nil, err
	}
	survey := &Survey{
		Status: groups.totals, Groups: groups.groups, Peers: peers, Transfers: groups.transfers, MarkerEpochs: markerEpochs,
		witnessCount: a.GetArchive().WitnessCount, profileCertificate: a.session.DescribeCertificate(),
		isRevoked: func(id protocol.PeerID) bool {
			return readTable(a, func(table *directory.Table) bool { return table.Orders.IsRevoked(id) })
		},
	}
	survey.Status.Settings, survey.Status.Time = a.GetSettings(), time.Now().UTC()
	a.addExpiredHolders(survey, groups.loads)
	survey.addHolderLoads(groups.loads)
	survey.countPeers()
	survey.absences = readTable(a, func(table *directory.Table) absenceCounts {
		return countAbsences(table, protocol.NewTimestamp(survey.Status.Time))
	})
	survey.markOutdatedPeers(readTable(a, getTargetFormat))
	a.addNamesOfPeersInDanger(survey)
	survey.Status.ShortestEpochSeconds = int64(survey.getShortestEpoch(0).Seconds())
	survey.AddVerdict()
	return survey, nil
}

func (a *Admin) usesParity() bool {
	return readTable(a, func(table *directory.Table) bool { return table.Orders.GetSettings().UsesParity() })
}

// listSilentPeers returns the peers that have not answered a poll, without those that each leader's directory excludes anyway.
func listSilentPeers(peers []Peer) (ids []protocol.PeerID) {
	for index := range peers {
		if peer := &peers[index]; !peer.IsReachable && !peer.isUnpolled && !peer.State.IsRetired() && !peer.isAbsentForAllLeaders() {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// IsReportCurrent reports whether the local directory shows no return to service since a peer's report.
func (a *Admin) IsReportCurrent(basis ReportBasis) bool {
	return readTable(a, func(table *directory.Table) bool {
		record, _ := table.Peers.GetPeer(basis.peer)
		return record.Revision <= basis.revision && table.CountAlertClears(basis.peer) == basis.alertClearCount
	})
}

// repeatOutdatedPolls asks again each evacuated peer that may have returned to service while the survey waited for others.
func (a *Admin) repeatOutdatedPolls(ctx context.Context, peers []Peer, absentPeerTimeout time.Duration) error {
	isEvacuated := func(peer Peer) bool { return peer.IsEmpty && peer.State.IsEvacuating() }
	if !slices.ContainsFunc(peers, isEvacuated) {
		return nil
	}
	if err := a.RefreshDirectory(ctx); err != nil {
		return err
	}
	var indexes []int
	var outdated []Peer
	for index, peer := range peers {
		if isEvacuated(peer) && !a.IsReportCurrent(peer.reportBasis) {
			record := a.getPeerRecord(peer.ID)
			record.ID = peer.ID
			indexes, outdated = append(indexes, index), append(outdated, readTable(a, func(table *directory.Table) Peer { return describePeer(table, record) }))
		}
	}
	outdated, err := a.pollPeers(ctx, outdated, NoPollLimit, absentPeerTimeout)
	for offset, index := range indexes {
		peers[index] = outdated[offset]
	}
	return err
}

func (a *Admin) addNamesOfPeersInDanger(survey *Survey) {
	if survey.Status.EvacuatingPeerCount == 0 {
		return
	}
	credentials, _ := a.register.ListCredentials() // Without the register, the verdict still has the IDs.
	for _, credential := range credentials {
		if peer := survey.getPeer(credential.ID); peer.State.IsEvacuating() {
			peer.name = credential.Name
		}
	}
}

// GetName returns the name that the local register has for a peer in danger or leaving, or the empty string.
func (p *Peer) GetName() string { return p.name }

// ListKnownPeers returns the peers of the local directory whose records have not expired, in ID order and without contacting any.
// It sets only ID, Address, Domain, State, AbsentSince, IsDialable, IsAlerted, ReplicaCount, SoftwareVersion and FormatVersion.
func (a *Admin) ListKnownPeers() []Peer {
	return readTable(a, func(table *directory.Table) []Peer {
		peers := make([]Peer, table.Peers.GetUnexpiredCount())
		for index := range peers {
			peers[index] = describePeer(table, table.Peers.GetPeerAt(index))
		}
		return peers
	})
}

// listExpiredPeers returns the sorted IDs of the peers that ListKnownPeers omits and that are not retired.
func (a *Admin) listExpiredPeers() []protocol.PeerID {
	return readTable(a, func(table *directory.Table) (ids []protocol.PeerID) {
		for record := range table.Peers.IterateAllRecords {
			if record.IsExpired() && record.State != protocol.PeerLeft && !table.Orders.IsRevoked(record.ID) {
				ids = append(ids, record.ID)
			}
		}
		return ids
	})
}

// listUnretiredPeers returns the sorted IDs of all peers that are not retired, including the expired ones.
func (a *Admin) listUnretiredPeers() []protocol.PeerID {
	ids := a.listExpiredPeers()
	for _, peer := range a.ListKnownPeers() {
		if !peer.State.IsRetired() {
			ids = append(ids, peer.ID)
		}
	}
	return sortIDs(ids)
}

// addExpiredHolders adds the expired peers that hold objects to a survey, and counts the other expired ones.
func (a *Admin) addExpiredHolders(survey *Survey, loads map[protocol.PeerID]holderLoad) {
	survey.Status.ExpiredPeerCount = readTable(a, func(table *directory.Table) int {
		count := table.Peers.GetIDCount() - table.Peers.GetUnexpiredCount()
		for id := range loads {
			if record, _ := table.Peers.GetPeer(id); record.IsExpired() {
				peer := describePeer(table, record)
				peer.Reason = protocol.RefusalReason(peer.State)
				survey.Peers = append(survey.Peers, peer)
				count--
			}
		}
		return count
	})
	slices.SortFunc(survey.Peers, func(left, right Peer) int { return cmp.Compare(left.ID, right.ID) })
	survey.Peers = slices.CompactFunc(survey.Peers, func(left, right Peer) bool { return left.ID == right.ID })
}

func describePeer(table *directory.Table, record protocol.PeerRecord) Peer {
	peer := Peer{
		ID: record.ID, Address: record.Address, Domain: record.Domain, State: StateActive, IsAlerted: table.Peers.IsAlerted(record.ID),
		ReplicaCount: table.Routes.GetReplicaCount(record.ID), IsDialable: !record.Reachability.IsOutboundOnly,
		SoftwareVersion: record.GetRelease(), FormatVersion: record.GetSupportedFormat(),
	}
	switch {
	case table.Orders.IsRevoked(record.ID):
		peer.State = StateRevoked
	case record.State == protocol.PeerLeft:
		peer.State = StateLeft
	case record.State == protocol.PeerLeaving || table.Orders.IsDraining(record.ID):
		peer.State = StateLeaving
	case table.Peers.IsEvacuating(record.ID):
		peer.State = StateDanger
	case record.AbsentSince != 0:
		peer.State = StateAbsent
	}
	peer.reportBasis = ReportBasis{peer: record.ID, revision: record.Revision, alertClearCount: table.CountAlertClears(record.ID)}
	peer.HasReportedDanger = record.State == protocol.PeerDanger && !peer.State.IsRetired()
	if record.AbsentSince != 0 {
		peer.AbsentSince = record.AbsentSince.GetTime()
	}
	return peer
}

// pollPeers adds to each peer that is not retired what it says about itself. It asks
// them in random order, and marks those whose turn comes after pollPeriod as unpolled.
func (a *Admin) pollPeers(ctx context.Context, peers []Peer, pollPeriod, absentPeerTimeout time.Duration) ([]Peer, error) {
	startedAt := time.Now()
	var indexes []int
	var ids []protocol.PeerID
	for _, index := range rand.Perm(len(peers)) {
		if peer := &peers[index]; peer.State.IsRetired() || peer.Address == "" {
			peer.Reason = protocol.RefusalReason(peer.State)
		} else {
			indexes, ids = append(indexes, index), append(ids, peer.ID)
		}
	}
	gatherContext, stopGathering := context.WithTimeout(ctx, pollPeriod)
	defer stopGathering()
	findGatheredStatus := a.gatherPeerStatuses(gatherContext, ids)
	err := concurrency.VisitItems(ctx, indexes, peerConcurrency, func(ctx context.Context, _, index int) (err error) {
		peer := peers[index]
		call := a.newPeerCall(peer.ID)
		if !peer.AbsentSince.IsZero() {
			call = a.newAbsentPeerCall(peer.ID, absentPeerTimeout)
		}
		status, wasAsked := findGatheredStatus(peer.ID), false
		if status == nil {
			status, err = session.RunPacedCall(ctx, a.session, call, func(ctx context.Context) (*protocol.PeerStatus, error) {
				if !wasAsked && time.Since(startedAt) >= pollPeriod {
					return nil, errPollPeriodEnded
				}
				wasAsked = true
				return attemptPeerCall[*protocol.PeerStatus](ctx, a, peer.ID, &protocol.GetPeerStatus{})
			})
		}
		switch {
		case errors.Is(err, fanout.ErrNotReached):
			return err
		case errors.Is(err, errPollPeriodEnded):
			peer.isUnpolled, peer.Reason = true, a.getPeerRecord(peer.ID).Fault
		case err == nil:
			peer = a.describePolledPeer(status, peer.reportBasis.alertClearCount)
		default:
			peer.hasExpiredCertificate = identity.IsExpiryError(err, peer.ID)
			if peer.State == StateActive {
				peer.State = StateUnreachable
			}
			peer.Reason = protocol.RefusalReason(peer.State)
			if protocol.IsObsoleteReleaseError(err) {
				peer.Reason = ReasonOutdated
			}
		}
		peers[index] = peer
		return nil
	})
	return peers, err
}

// describePolledPeer returns what status says. alertClearCount is that of the directory before the poll.
func (a *Admin) describePolledPeer(status *protocol.PeerStatus, alertClearCount uint64) Peer {
	peer := readTable(a, func(table *directory.Table) Peer { return describePeer(table, status.Record) })
	peer.reportBasis.alertClearCount = alertClearCount
	// A peer that has not received its order is empty only until the next transfer.
	peer.IsEmpty = status.IsEmpty && (status.IsEvacuating || !peer.State.IsEvacuating())
	peer.IsReachable, peer.CertificateExpiry = true, status.CertificateExpiry.GetTime()
	peer.IsAccepting, peer.Reason = status.RefusalReason == protocol.RefusalNone, status.RefusalReason
	peer.UplinkBitsPerSecond = 8 * cmp.Or(status.Holder.UplinkLimit, status.Holder.UploadRate)
	peer.reportedReplicaCount = status.Witness.ReplicaCount
	peer.isUplinkMeasured, peer.availableByteCount = status.Holder.UplinkLimit > 0, status.Holder.AvailableByteCount
	peer.uptime, peer.sentCount = cmp.Or(status.Time, protocol.NewTimestamp(time.Now())).Sub(status.StartedAt), status.Holder.SentCount
	peer.deniesOverdue, peer.unreadableCount = a.GetSettings().deniesOverdue(status), int64(status.Holder.UnreadableCount)
	peer.minOverdueCount = a.GetSettings().countAdmittedOverdue(status, peer.uptime)
	peer.blockedOverdueCount, peer.reportedCopyCount = a.GetSettings().countBlockedOverdue(status, peer.uptime), int64(status.Holder.CopyCount-status.Holder.ParityCount)
	peer.spreadOverdueCount = int64(status.Holder.SpreadOverdueCount)
	if peer.HasReportedDanger && status.StateSince != 0 {
		peer.DangerSince = status.StateSince.GetTime()
	}
	return peer
}

func (s *Survey) countPeers() {
	for index := range s.Peers {
		peer := &s.Peers[index]
		s.Status.PeerCount += countIf(!peer.State.IsRetired())
		s.Status.UnreachablePeerCount += countIf(!peer.State.IsRetired() && !peer.IsReachable && !peer.isUnpolled)
		s.Status.UnpolledPeerCount += countIf(peer.isUnpolled)
		s.Status.DangerPeerCount += countIf(peer.HasReportedDanger)
		s.Status.EvacuatingPeerCount += countIf(peer.State.IsEvacuating())
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// GetPeerStatus asks one peer about itself.
func (a *Admin) GetPeerStatus(ctx context.Context, id protocol.PeerID, query protocol.GetPeerStatus) (*protocol.PeerStatus, error) {
	return callPeer[*protocol.PeerStatus](ctx, a, id, &query)
}
