package admin

import (
	"context"
	"errors"
	"fmt"

	"custody/internal/access/identity"
	"custody/internal/base/concurrency"
	"custody/internal/base/health"
	"custody/internal/base/units"
	"custody/internal/core/directory"
	"custody/internal/core/placement"
	"custody/internal/protocol"
)

// ErrTooFewUpgradedPeers is matched by the error of CheckFeasibility.
var ErrTooFewUpgradedPeers = errors.New("too few peers are upgraded")

// Upgrade describes the step of an archive to protocol.NewestFormat.
type Upgrade struct {
	FormatVersion  protocol.FormatVersion `json:"format_version"` // The one to which the archive rises.
	IsDryRun       bool                   `json:"is_dry_run"`
	ReadyPeerCount int                    `json:"ready_peer_count"` // Upgraded, dialable, answering, and neither evacuating nor faulty.
	// OutdatedPeers do not support FormatVersion, according to their last directory records.
	OutdatedPeers []Peer `json:"outdated_peers"`
	// PendingGroupCount counts the groups that have not confirmed FormatVersion.
	PendingGroupCount int `json:"pending_group_count"`
	// ParityShortages says why the parity that starts with FormatVersion would not fit. It is empty if it fits, is off or has started.
	ParityShortages []string `json:"parity_shortages"`

	// KeepsWitnessCount keeps the groups of five witnesses from growing, which saves the traffic and disk of two replicas each.
	// It is off by default, because seven witnesses survive three failures. Turn it on if 'init' was given that number on purpose,
	// which an earlier release has not recorded. See journal/seats.md.
	KeepsWitnessCount bool `json:"-"`

	reachablePeers                    []protocol.PeerID // In service.
	witnessCount, requiredHolderCount int
	movedByteCount                    int64 // On OutdatedPeers.
	// keptByteCount and storage are the load and the storage of the upgraded peers that accept copies. Stores count parity as load.
	keptByteCount, storage float64
}

// PlanUpgrade surveys the archive, and changes nothing.
func (a *Admin) PlanUpgrade(ctx context.Context) (*Upgrade, error) {
	survey, err := a.SurveyArchive(ctx)
	if err != nil {
		return nil, err
	}
	if err := survey.Status.FormatVersion.CheckSupport(); err != nil {
		return nil, err
	}
	upgrade := survey.planUpgrade()
	upgrade.ParityShortages = survey.listParityShortages()
	return upgrade, nil
}

func (s *Survey) planUpgrade() *Upgrade {
	upgrade := &Upgrade{
		FormatVersion: protocol.NewestFormat, OutdatedPeers: []Peer{}, PendingGroupCount: countPendingGroups(s.Groups, protocol.NewestFormat),
		witnessCount: s.witnessCount, requiredHolderCount: minHolderCount,
	}
	// The outdated peers stay enrolled, so stores wait for parity that only the upgraded ones can hold.
	if enrolledCount := len(s.listPeers(func(peer *Peer) bool { return !peer.State.IsRetired() })); s.Status.Parity == ParityOn && directory.PromisesProtection(enrolledCount-s.witnessCount) {
		upgrade.requiredHolderCount = directory.MinPresentHolderCount
	}
	for _, peer := range s.Peers {
		if peer.IsReachable && !peer.State.IsRetired() {
			upgrade.reachablePeers = append(upgrade.reachablePeers, peer.ID)
		}
		switch {
		case peer.isBelowFormat(protocol.NewestFormat):
			upgrade.OutdatedPeers = append(upgrade.OutdatedPeers, peer)
			upgrade.movedByteCount += peer.ByteCount + peer.ParityByteCount
		case peer.State == StateActive && peer.Reason.DescribeFault() == "":
			upgrade.ReadyPeerCount += countIf(peer.IsDialable)
			upgrade.keptByteCount, upgrade.storage = upgrade.keptByteCount+float64(peer.ByteCount+peer.ParityByteCount), upgrade.storage+peer.getStorage()
		}
	}
	return upgrade
}

// isBelowFormat is false for an expired peer, whose record has no version.
func (p *Peer) isBelowFormat(version protocol.FormatVersion) bool {
	return !p.State.IsRetired() && p.Address != "" && p.FormatVersion < version
}

// countPendingGroups includes the groups without a majority, whose version is unknown.
func countPendingGroups(groups []Group, version protocol.FormatVersion) int {
	return countMatches(groups, func(group *Group) bool { return group.FormatVersion < version })
}

// CheckFeasibility returns an error unless the upgraded peers can take over the replicas and copies of the others.
func (u *Upgrade) CheckFeasibility() error {
	space := max(placement.MaxStoredShare*u.storage-u.keptByteCount, 0)
	switch {
	case len(u.OutdatedPeers) == 0:
		return nil
	case u.ReadyPeerCount < u.witnessCount+u.requiredHolderCount:
		return fmt.Errorf("%w: %d upgraded peers are dialable and in service, expected at least %d, because each group needs its witnesses and %d other holders",
			ErrTooFewUpgradedPeers, u.ReadyPeerCount, u.witnessCount+u.requiredHolderCount, u.requiredHolderCount)
	case space < float64(u.movedByteCount):
		return fmt.Errorf("%w: they have space for %s within the two thirds of their storage that stores may fill, and the others hold %s",
			ErrTooFewUpgradedPeers, units.Size(space), units.Size(u.movedByteCount))
	}
	return nil
}

// PublishUpgrade raises the archive's target version, which cannot be undone, and asks each outdated peer that answers to upgrade.
func (a *Admin) PublishUpgrade(ctx context.Context, upgrade *Upgrade) error {
	if target := readTable(a, getTargetFormat); target < upgrade.FormatVersion {
		// From FormatVersioned on, an earlier order has recorded whether the groups may grow.
		allowsGrowth := target == protocol.FormatBase && a.GetArchive().WitnessCount == DefaultWitnessCount && !upgrade.KeepsWitnessCount
		if err := a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderFormat, Format: upgrade.FormatVersion, AllowsGroupGrowth: allowsGrowth}); err != nil {
			return err
		}
	}
	var basePeers, reachablePeers []protocol.PeerID
	for _, peer := range upgrade.OutdatedPeers {
		if peer.FormatVersion == protocol.FormatBase {
			basePeers = append(basePeers, peer.ID)
		}
		if peer.IsReachable || peer.Reason == ReasonOutdated {
			reachablePeers = append(reachablePeers, peer.ID)
		}
	}
	// Peers of the base format ignore the target. Without this order they would keep choosing each other, and a group that one leads would never rise.
	drained := readTable(a, func(table *directory.Table) (ids []protocol.PeerID) {
		for _, order := range table.Orders.ListOrders(protocol.OrderDrain) {
			ids = append(ids, order.Peers...)
		}
		return sortIDs(ids)
	})
	if err := a.publishInBatches(ctx, protocol.Order{Kind: protocol.OrderDrain, Peers: subtractIDs(basePeers, drained), Format: upgrade.FormatVersion}); err != nil {
		return err
	}
	return concurrency.VisitItems(ctx, reachablePeers, orderFanout, func(ctx context.Context, _ int, id protocol.PeerID) error {
		_ = a.session.RequestUpgrade(ctx, id) // 'custody status' names the peer whether or not its log does.
		return nil
	})
}

// HasPeerWithoutKeyCheck reports whether a reachable peer has a certificate of an early release, by which no client can check its key.
func (a *Admin) HasPeerWithoutKeyCheck(ctx context.Context, upgrade *Upgrade) bool {
	errNoKeyCheck := errors.New("the certificate has no key check")
	return errors.Is(concurrency.VisitItems(ctx, upgrade.reachablePeers, peerConcurrency, func(ctx context.Context, _ int, id protocol.PeerID) error {
		current, err := callPeer[*protocol.PeerCertificate](ctx, a, id, &protocol.GetCertificate{})
		if err == nil && len(identity.Credentials{Certificate: string(current.Certificate)}.GetKeyChecks()) == 0 {
			return errNoKeyCheck
		}
		return nil
	}), errNoKeyCheck)
}

// WaitForUpgrade updates upgrade.PendingGroupCount until it is zero or ctx ends, and calls observe after each change.
func (a *Admin) WaitForUpgrade(ctx context.Context, upgrade *Upgrade, observe func()) error {
	return pollUntil(ctx, func() (bool, error) {
		groups, err := a.ListGroups(ctx)
		if err != nil {
			return false, err
		}
		if count := countPendingGroups(groups, upgrade.FormatVersion); count != upgrade.PendingGroupCount {
			upgrade.PendingGroupCount = count
			observe()
		}
		return upgrade.PendingGroupCount == 0, nil
	})
}

// markOutdatedPeers replaces the report of each peer in service that does not support target.
// Such a peer may not know the target, and then reports that it accepts copies, or that it is being drained.
func (s *Survey) markOutdatedPeers(target protocol.FormatVersion) {
	s.Status.FormatVersion, s.needsFinalize = target, target < protocol.NewestFormat
	for _, peer := range s.listPeers(func(peer *Peer) bool { return peer.State == StateActive && peer.isBelowFormat(target) }) {
		peer.IsAccepting, peer.Reason = false, ReasonOutdated
	}
}

func findOutdatedPeers(s *Survey) health.Finding {
	peers := s.listPeers(func(peer *Peer) bool { return peer.Reason == ReasonOutdated })
	finding := reportCount(len(peers), "peer", health.LevelWarning, "peers_outdated",
		"an outdated release keeps %s from accepting documents", "ask each volunteer to upgrade custody and restart the peer")
	return appendPeers(finding, peers, func(peer *Peer) string { return peer.ID.String() })
}

func findUnfinishedUpgrade(s *Survey) health.Finding {
	if s.needsFinalize {
		return health.NewFinding(health.LevelWarning, "upgrade_unfinished", "the archive has format version %d of %d, and %d of its %d peers are not upgraded",
			s.Status.FormatVersion, protocol.NewestFormat, len(s.planUpgrade().OutdatedPeers), s.Status.PeerCount).
			WithNextStep("run 'custody upgrade finalize --dry-run'")
	}
	count := countMatches(s.Groups, func(group *Group) bool { return group.HasMajority && group.FormatVersion < s.Status.FormatVersion })
	return reportCount(count, "group", health.LevelWarning, "upgrade_unfinished",
		"the format version is not yet raised in %s", "run 'custody upgrade finalize' again, which waits for them")
}

func getTargetFormat(table *directory.Table) protocol.FormatVersion {
	return table.Orders.GetTargetFormat()
}
