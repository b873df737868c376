package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// SalvageResult reports a completed SalvagePeer.
type SalvageResult struct {
	ID            protocol.PeerID `json:"id"`
	Receiver      protocol.PeerID `json:"receiver"` // The last one.
	SalvagedCount uint64          `json:"salvaged_count"`
	// AdoptedCount of the salvaged copies had no record. They have no name until their groups' recovery runs again.
	AdoptedCount int `json:"adopted_count"`
	// KeptCount copies stay on the revoked peer, because they are damaged or their groups cannot evaluate them.
	KeptCount int `json:"kept_count"`
	// RecordedCount records and kept versions still name the revoked peer, for example because it cannot read their labels.
	RecordedCount int64 `json:"recorded_count"`
	// LacksFinalReport means that only the groups have confirmed the end, so the peer may still have obsolete copies.
	LacksFinalReport bool `json:"lacks_final_report"`
}

// SalvagePeer lets a revoked peer hand its current copies to receiver, or to any suitable peer if that is zero, and waits for it.
// The revoked peer makes every connection, so it need not be dialable. If ctx ends first, the salvage continues.
func (a *Admin) SalvagePeer(ctx context.Context, source, receiver protocol.PeerID) (result SalvageResult, err error) {
	if err := a.checkAdministrator(); err != nil {
		return result, err
	}
	if !readTable(a, func(table *directory.Table) bool { return table.Orders.IsRevoked(source) }) {
		return result, protocol.NewError(protocol.CodeInvalid, "%s is not revoked, expected the ID of a revoked peer", source)
	}
	mayReplaceReceiver := receiver == 0
	if receiver, err = a.chooseSalvageReceiver(ctx, source, receiver, nil); err != nil {
		return result, err
	}
	if err := a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderSalvage, Peers: []protocol.PeerID{source, receiver}}); err != nil {
		return result, err
	}
	result = SalvageResult{ID: source, Receiver: receiver}
	if err := a.awaitSalvage(ctx, &result, mayReplaceReceiver); err != nil {
		return result, err
	}
	if err := a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderSalvage, Peers: []protocol.PeerID{source, 0}}); err != nil {
		return result, err
	}
	if err := a.countRemainingRecords(ctx, &result); err != nil || result.LacksFinalReport || result.KeptCount > 0 || result.RecordedCount > 0 {
		return result, err
	}
	return result, a.clearFormerHolder(ctx, source)
}

// clearFormerHolder ends the count of rebuilt documents on a revoked peer that has reported an empty disk. No leader can ask such a peer.
func (a *Admin) clearFormerHolder(ctx context.Context, holder protocol.PeerID) error {
	return a.visitEveryGroup(ctx, "recorded that the disk is empty", func(ctx context.Context, group protocol.GroupID) error {
		_, status, err := a.GetGroupStatus(ctx, group, protocol.GetGroupStatus{IncludeHolders: true})
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(status.Holders, func(load protocol.HolderLoad) bool { return load.Holder == holder && load.LastRebuild != 0 }); index >= 0 {
			_, err = callGroup[*protocol.Done](ctx, a, group, &protocol.ClearFormerHolder{Holder: holder, LastRebuild: status.Holders[index].LastRebuild})
		}
		return err
	})
}

// endSalvages withdraws the access of each of sources that has a salvage. Its command fails if it is still running.
func (a *Admin) endSalvages(ctx context.Context, sources []protocol.PeerID) error {
	for _, source := range sources {
		if readTable(a, func(table *directory.Table) bool { return table.Orders.GetSalvage(source).Receiver != 0 }) {
			if err := a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderSalvage, Peers: []protocol.PeerID{source, 0}}); err != nil {
				return err
			}
		}
	}
	return nil
}

// countRemainingRecords asks every group, because the peer's own report omits each copy whose label it cannot read.
// A recovering group has its records of parity from a survivor, which may have missed their handoffs and removals, so those are no evidence.
func (a *Admin) countRemainingRecords(ctx context.Context, result *SalvageResult) error {
	a.repairBucketMarkers(ctx)
	sweep, err := a.sweepPeerUse(ctx)
	if err != nil {
		return err
	}
	load := sweep.loads[result.ID]
	result.RecordedCount = load.getCopyCount() - load.recoveringParityCount
	if count := sweep.totals.GroupsWithoutMajority; count > 0 && result.KeptCount == 0 && result.RecordedCount == 0 {
		return protocol.NewError(protocol.CodeNoMajority,
			"peer %s has handed off %d copies, but %d groups have no majority and may record others on it: keep its disk, and repeat the command", result.ID, result.SalvagedCount, count)
	}
	return nil
}

func (a *Admin) awaitSalvage(ctx context.Context, result *SalvageResult, mayReplaceReceiver bool) error {
	serial := readTable(a, func(table *directory.Table) uint64 { return table.Orders.GetSalvage(result.ID).Serial })
	progressTime, receiverFault := time.Now(), ""
	var formerReceivers []protocol.PeerID
	obstacle, isAdopted := "", map[protocol.CopyRef]bool{}
	var lastSentCount uint64
	var undecidedCount int
	var undecidedSince time.Time
	// applyNewestOrder also adopts the order of another command.
	applyNewestOrder := func() error {
		order := readTable(a, func(table *directory.Table) directory.Salvage { return table.Orders.GetSalvage(result.ID) })
		if order.Receiver == 0 {
			return fmt.Errorf("another command, such as 'custody revoke --force', has ended the salvage of peer %s: repeat this one to resume it", result.ID)
		}
		if serial = order.Serial; order.Receiver != result.Receiver {
			formerReceivers = append(formerReceivers, result.Receiver)
			result.Receiver, lastSentCount, receiverFault = order.Receiver, 0, ""
		}
		return nil
	}
	checkReceiver := func() error {
		_ = a.RefreshDirectory(ctx) // The next check repeats it.
		if err := applyNewestOrder(); err != nil {
			return err
		}
		if receiverFault = a.describeReceiverFault(ctx, result.ID, result.Receiver); receiverFault == "" || !mayReplaceReceiver {
			return nil
		}
		// Without a successor, the salvage waits for the receiver to recover. A former receiver may have recovered too.
		successor, _ := a.chooseSalvageReceiver(ctx, result.ID, 0, []protocol.PeerID{result.Receiver})
		if slices.Contains(formerReceivers, successor) && a.describeReceiverFault(ctx, result.ID, successor) != "" {
			successor, _ = a.chooseSalvageReceiver(ctx, result.ID, 0, append(formerReceivers, result.Receiver))
		}
		if successor == 0 {
			return nil
		}
		// A serial from the clock would outrank an order that has ended the salvage and has not yet arrived.
		if err := a.publishOrder(ctx, protocol.Order{Serial: serial + 1, Kind: protocol.OrderSalvage, Peers: []protocol.PeerID{result.ID, successor}}); err != nil {
			return err
		}
		return applyNewestOrder()
	}
	err := pollUntil(ctx, func() (isDone bool, _ error) {
		if time.Since(progressTime) >= salvageStallTimeout {
			// An emptied peer may have been switched off before its last report.
			if sweep, err := a.sweepPeerUse(ctx); err == nil && !sweep.totals.IsPartial && sweep.loads[result.ID].getCopyCount() == 0 {
				result.LacksFinalReport = !a.mayNeedUnrecordedCopy(sweep)
				if result.LacksFinalReport {
					return true, nil
				}
				obstacle = "is named by no record, but must run to show that it has no copy of a document that is lost, on a faulty disk or in a rebuilt group"
			}
			if err := checkReceiver(); err != nil {
				return false, err
			}
			progressTime = time.Now()
		}
		report, _ := callPeer[*protocol.SalvageReport](ctx, a, result.Receiver, &protocol.GetSalvageReport{Source: result.ID})
		if report == nil || report.Serial < serial {
			return false, nil
		}
		if report.SentCount != lastSentCount {
			progressTime, receiverFault = time.Now(), ""
		}
		if report.SentCount < lastSentCount { // The peer has restarted.
			lastSentCount = 0
		}
		result.SalvagedCount, result.KeptCount, lastSentCount = result.SalvagedCount+report.SentCount-lastSentCount, report.KeptCount, report.SentCount
		obstacle = fmt.Sprintf("had handed off %d copies and still had %d at its last report, so check that it runs", result.SalvagedCount, report.PendingCount+report.KeptCount)
		result.AdoptedCount += a.offerUnrecordedCopies(ctx, result.ID, report.Unrecorded, isAdopted)
		for _, label := range report.Unrecorded {
			if wasAdopted, wasOffered := isAdopted[label.GetRef()]; wasAdopted || !wasOffered {
				return false, nil
			}
		}
		if len(report.Unrecorded) != undecidedCount {
			undecidedCount, undecidedSince = len(report.Unrecorded), time.Now()
		}
		if report.PendingCount == 0 && undecidedCount > 0 && time.Since(undecidedSince) < decisionTimeout {
			progressTime = time.Now()
			return false, nil
		}
		return report.PendingCount == 0, nil
	})
	if obstacle == "" {
		obstacle = fmt.Sprintf("has not reported to the receiver %s, so check that it runs, and if it does, name another with --receiver", result.Receiver)
	}
	if errors.Is(err, context.DeadlineExceeded) && receiverFault != "" {
		return protocol.NewError(protocol.CodeNoReceiver, "%s, and peer %s %s: repeat the command for another receiver", receiverFault, result.ID, obstacle)
	} else if errors.Is(err, context.DeadlineExceeded) {
		return protocol.NewError(protocol.CodeUnreachable, "peer %s %s: the salvage continues, and repeating the command is safe", result.ID, obstacle)
	}
	if errors.Is(err, context.Canceled) {
		return fmt.Errorf("%w: the salvage continues, and 'custody revoke --force %s' ends it", err, result.ID)
	}
	return err
}

// mayNeedUnrecordedCopy reports whether a copy that no record names may be the spare of a document that is lost or on a faulty disk, or have lost its record in a recovery.
func (a *Admin) mayNeedUnrecordedCopy(sweep *groupSweep) bool {
	for id, load := range sweep.loads {
		if load.getCopyCount() > 0 && (a.isRetiredPeer(id) || a.getPeerRecord(id).Fault.IsDiskFault()) {
			return true
		}
	}
	return sweep.totals.DamagedCount > 0 || slices.ContainsFunc(sweep.groups, func(group Group) bool { return group.Generation > 0 })
}

// offerUnrecordedCopies does for a revoked holder what a recovery does for the others. It adds each
// copy that its group has adopted or refused to isAdopted, and returns the number of new adoptions.
func (a *Admin) offerUnrecordedCopies(ctx context.Context, holder protocol.PeerID, labels []protocol.Label, isAdopted map[protocol.CopyRef]bool) (count int) {
	byGroup := map[protocol.GroupID][]protocol.Label{}
	for _, label := range labels {
		if _, wasOffered := isAdopted[label.GetRef()]; !wasOffered {
			group := label.Object.GetGroup(a.GetArchive().GroupCount)
			byGroup[group] = append(byGroup[group], label)
		}
	}
	for group, offered := range byGroup {
		generation := readTable(a, func(table *directory.Table) protocol.Generation {
			return table.Routes.GetGroupConfig(group).Position.GetGeneration()
		})
		// Nobody has read these bytes. The handoff that follows verifies them.
		outcome, err := callGroup[*protocol.Outcome](ctx, a, group, &protocol.Adopt{Holder: holder, Labels: offered, Generation: generation, LacksBytes: true})
		if protocol.GetCode(err) == protocol.CodeNoMajority {
			continue
		}
		for index, label := range offered {
			isAdopted[label.GetRef()] = err == nil && index < len(outcome.Codes) && (outcome.Codes[index] == protocol.CodeOK || outcome.Codes[index] == protocol.CodeAlreadyApplied)
			count += countIf(isAdopted[label.GetRef()])
		}
	}
	return count
}
