package directory

import (
	"iter"

	"custody/internal/protocol"
)

// These methods remain only until their callers name the part of the table.

// IsAbsent calls Peers.IsAbsent.
func (t *Table) IsAbsent(id protocol.PeerID) bool { return t.Peers.IsAbsent(id) }

// IsReportedAbsent calls Peers.IsReportedAbsent.
func (t *Table) IsReportedAbsent(id protocol.PeerID) bool { return t.Peers.IsReportedAbsent(id) }

// DelayAbsences calls Peers.DelayAbsences.
func (t *Table) DelayAbsences() { t.Peers.DelayAbsences() }

// ConfirmAbsence calls Peers.ConfirmAbsence.
func (t *Table) ConfirmAbsence(id protocol.PeerID, revision uint64) {
	t.Peers.ConfirmAbsence(id, revision)
}

// SetRecordedHolders calls Peers.SetRecordedHolders.
func (t *Table) SetRecordedHolders(holders map[protocol.PeerID]bool) {
	t.Peers.SetRecordedHolders(holders)
}

// ExpirePeer calls Peers.ExpirePeer.
func (t *Table) ExpirePeer(id protocol.PeerID) { t.Peers.ExpirePeer(id) }

// ListAbsentPeers calls Peers.ListAbsentPeers.
func (t *Table) ListAbsentPeers(latestStart protocol.Timestamp) (ids []protocol.PeerID) {
	return t.Peers.ListAbsentPeers(latestStart)
}

// CountRecentAbsences calls Peers.CountRecentAbsences.
func (t *Table) CountRecentAbsences(earliestStart protocol.Timestamp) int {
	return t.Peers.CountRecentAbsences(earliestStart)
}

// CreateMovedPeersClearOrder calls Orders.CreateMovedPeersClearOrder.
func (t *Table) CreateMovedPeersClearOrder(domain string, currentPeers []protocol.PeerID) protocol.Order {
	return t.Orders.CreateMovedPeersClearOrder(domain, currentPeers)
}

// IsRetired calls Peers.IsRetired.
func (t *Table) IsRetired(id protocol.PeerID) bool { return t.Peers.IsRetired(id) }

// IsAlerted calls Peers.IsAlerted.
func (t *Table) IsAlerted(id protocol.PeerID) bool { return t.Peers.IsAlerted(id) }

// IsEvacuating calls Peers.IsEvacuating.
func (t *Table) IsEvacuating(id protocol.PeerID) bool { return t.Peers.IsEvacuating(id) }

// IsEligible calls Peers.IsEligible.
func (t *Table) IsEligible(id protocol.PeerID) bool { return t.Peers.IsEligible(id) }

// IsOutboundOnly calls Peers.IsOutboundOnly.
func (t *Table) IsOutboundOnly(id protocol.PeerID) bool { return t.Peers.IsOutboundOnly(id) }

// GetEligibleCount calls Peers.GetEligibleCount.
func (t *Table) GetEligibleCount() int { return t.Peers.GetEligibleCount() }

// IsEligibleIfPresent calls Peers.IsEligibleIfPresent.
func (t *Table) IsEligibleIfPresent(record *protocol.PeerRecord) bool {
	return t.Peers.IsEligibleIfPresent(record)
}

// IsInDanger calls Peers.IsInDanger.
func (t *Table) IsInDanger(id protocol.PeerID) bool { return t.Peers.IsInDanger(id) }

// GetFault calls Peers.GetFault.
func (t *Table) GetFault(id protocol.PeerID) protocol.RefusalReason { return t.Peers.GetFault(id) }

// GetSupportedFormat calls Peers.GetSupportedFormat.
func (t *Table) GetSupportedFormat(id protocol.PeerID) protocol.FormatVersion {
	return t.Peers.GetSupportedFormat(id)
}

// HasSlowUplink calls Peers.HasSlowUplink.
func (t *Table) HasSlowUplink(id protocol.PeerID) bool { return t.Peers.HasSlowUplink(id) }

// GetSettings calls Orders.GetSettings.
func (t *Table) GetSettings() Settings { return t.Orders.GetSettings() }

// SetSettings calls Orders.SetSettings.
func (t *Table) SetSettings(settings Settings) { t.Orders.SetSettings(settings) }

// GetTargetFormat calls Orders.GetTargetFormat.
func (t *Table) GetTargetFormat() protocol.FormatVersion { return t.Orders.GetTargetFormat() }

// IsRevoked calls Orders.IsRevoked.
func (t *Table) IsRevoked(id protocol.PeerID) bool { return t.Orders.IsRevoked(id) }

// IsDraining calls Orders.IsDraining.
func (t *Table) IsDraining(id protocol.PeerID) bool { return t.Orders.IsDraining(id) }

// GetOrderCount calls Orders.GetOrderCount.
func (t *Table) GetOrderCount() int { return t.Orders.GetOrderCount() }

// GetNextOrderSerial calls Orders.GetNextOrderSerial.
func (t *Table) GetNextOrderSerial(now protocol.Timestamp) uint64 {
	return t.Orders.GetNextOrderSerial(now)
}

// GetRevocation calls Orders.GetRevocation.
func (t *Table) GetRevocation(id protocol.PeerID) (protocol.SignedOrder, bool) {
	return t.Orders.GetRevocation(id)
}

// ListOrders calls Orders.ListOrders.
func (t *Table) ListOrders(kind protocol.OrderKind) (orders []protocol.Order) {
	return t.Orders.ListOrders(kind)
}

// ListRemovedPeers calls Orders.ListRemovedPeers.
func (t *Table) ListRemovedPeers() (ids []protocol.PeerID) { return t.Orders.ListRemovedPeers() }

// IterateAllRecords calls Peers.IterateAllRecords.
func (t *Table) IterateAllRecords(yield func(protocol.PeerRecord) bool) {
	t.Peers.IterateAllRecords(yield)
}

// IterateRing calls Peers.IterateRing.
func (t *Table) IterateRing(start protocol.PeerID) iter.Seq[protocol.PeerID] {
	return t.Peers.IterateRing(start)
}

// GetPeer calls Peers.GetPeer.
func (t *Table) GetPeer(id protocol.PeerID) (protocol.PeerRecord, bool) { return t.Peers.GetPeer(id) }

// GetIDCount calls Peers.GetIDCount.
func (t *Table) GetIDCount() int { return t.Peers.GetIDCount() }

// GetUnexpiredCount calls Peers.GetUnexpiredCount.
func (t *Table) GetUnexpiredCount() int { return t.Peers.GetUnexpiredCount() }

// GetPeerIDAt calls Peers.GetPeerIDAt.
func (t *Table) GetPeerIDAt(index int) protocol.PeerID { return t.Peers.GetPeerIDAt(index) }

// GetPeerAt calls Peers.GetPeerAt.
func (t *Table) GetPeerAt(index int) protocol.PeerRecord { return t.Peers.GetPeerAt(index) }

// EstimateCount calls Peers.EstimateCount.
func (t *Table) EstimateCount(isCounted func(protocol.PeerRecord) bool) int {
	return t.Peers.EstimateCount(isCounted)
}

// MergePeer calls Peers.MergePeer.
func (t *Table) MergePeer(record protocol.PeerRecord) bool { return t.Peers.MergePeer(record) }

// GetSalvage calls Orders.GetSalvage.
func (t *Table) GetSalvage(source protocol.PeerID) Salvage { return t.Orders.GetSalvage(source) }

// AuthorizeGroupRequest calls Orders.AuthorizeGroupRequest.
func (t *Table) AuthorizeGroupRequest(caller protocol.Caller, body protocol.Message) *protocol.Error {
	return t.Orders.AuthorizeGroupRequest(caller, body)
}

// MayProxyRevoked calls Orders.MayProxyRevoked.
func (t *Table) MayProxyRevoked(proxy protocol.PeerID, origin protocol.Caller, body protocol.Message) bool {
	return t.Orders.MayProxyRevoked(proxy, origin, body)
}

// AuthorizeTransfer calls Orders.AuthorizeTransfer.
func (t *Table) AuthorizeTransfer(sender protocol.Caller, receiver protocol.PeerID) *protocol.Error {
	return t.Orders.AuthorizeTransfer(sender, receiver)
}

// IsCallerRevoked calls Orders.IsCallerRevoked.
func (t *Table) IsCallerRevoked(caller protocol.Caller) bool { return t.Orders.IsCallerRevoked(caller) }

// IsCredentialRevoked calls Orders.IsCredentialRevoked.
func (t *Table) IsCredentialRevoked(caller protocol.Caller) bool {
	return t.Orders.IsCredentialRevoked(caller)
}

// IsRevokedInEveryRole calls Orders.IsRevokedInEveryRole.
func (t *Table) IsRevokedInEveryRole(id protocol.PeerID) bool {
	return t.Orders.IsRevokedInEveryRole(id)
}

// ListUpheldOrders calls Orders.ListUpheldOrders.
func (t *Table) ListUpheldOrders(administrators []protocol.PeerID) (hashes []byte) {
	return t.Orders.ListUpheldOrders(administrators)
}

// GetRoute calls Routes.GetRoute.
func (t *Table) GetRoute(group protocol.GroupID) protocol.Route { return t.Routes.GetRoute(group) }

// GetReplicaCount calls Routes.GetReplicaCount.
func (t *Table) GetReplicaCount(peer protocol.PeerID) int { return t.Routes.GetReplicaCount(peer) }

// GetWitnessCount calls Routes.GetWitnessCount.
func (t *Table) GetWitnessCount() int { return t.Routes.GetWitnessCount() }

// MergeRoute calls Routes.MergeRoute.
func (t *Table) MergeRoute(route protocol.Route) bool { return t.Routes.MergeRoute(route) }

// AppendContacts calls Peers.AppendContacts.
func (t *Table) AppendContacts(contacts []protocol.PeerRecord, peers ...protocol.PeerID) []protocol.PeerRecord {
	return t.Peers.AppendContacts(contacts, peers...)
}

// AppendWitnessContacts calls Peers.AppendWitnessContacts.
func (t *Table) AppendWitnessContacts(contacts []protocol.PeerRecord, routes ...protocol.Route) []protocol.PeerRecord {
	return t.Peers.AppendWitnessContacts(contacts, routes...)
}

// MergeContacts calls Peers.MergeContacts.
func (t *Table) MergeContacts(contacts []protocol.PeerRecord) { t.Peers.MergeContacts(contacts) }
