package admin

import (
	"context"
	"slices"

	"custody/internal/operator/roster"
	"custody/internal/protocol"
)

// ResolvePeers returns the sorted IDs of the referenced peers. An address denotes every peer that last had it, and needs one that is not retired.
func (a *Admin) ResolvePeers(references []roster.PeerReference) ([]protocol.PeerID, error) {
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	matches, err := a.matchReferences(references)
	return sortIDs(slices.Concat(matches...)), err
}

// ResolveRevokedAddresses is ResolvePeers for an order that cannot be undone: each address must denote one peer. If isForced,
// that peer must not answer, because it may have succeeded a peer whose address has expired.
func (a *Admin) ResolveRevokedAddresses(ctx context.Context, addresses []roster.PeerReference, isForced bool) ([]protocol.PeerID, error) {
	if len(addresses) == 0 {
		return nil, nil
	}
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	if err := a.synchronizeWithSample(ctx); err != nil {
		return nil, err
	}
	matches, err := a.matchReferences(addresses)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(matches, func(ids []protocol.PeerID) bool { return len(ids) > 1 }); index >= 0 {
		return nil, protocol.NewError(protocol.CodeInvalid, "%s is the address of the peers %v, so nothing is revoked: list the intended ID instead", addresses[index], matches[index])
	}
	ids := slices.Concat(matches...)
	if !isForced {
		return ids, nil
	}
	statuses, err := a.collectPeerStatuses(ctx, ids)
	if index := slices.IndexFunc(ids, func(id protocol.PeerID) bool { return statuses[id] != nil }); index >= 0 {
		return nil, protocol.NewError(protocol.CodeInvalid, "peer %s is running at %s, so nothing is revoked: list its ID to give up its documents", ids[index], addresses[index])
	}
	return ids, err
}

// matchReferences returns the IDs of each reference.
func (a *Admin) matchReferences(references []roster.PeerReference) ([][]protocol.PeerID, error) {
	idsByAddress, isCurrentAddress := map[string][]protocol.PeerID{}, map[string]bool{}
	for _, peer := range a.ListKnownPeers() {
		if address, _, err := roster.ParseAddress(peer.Address); err == nil {
			idsByAddress[address] = append(idsByAddress[address], peer.ID)
			isCurrentAddress[address] = isCurrentAddress[address] || !peer.State.IsRetired()
		}
	}
	matches := make([][]protocol.PeerID, len(references))
	for index, reference := range references {
		switch {
		case a.getPeerRecord(reference.ID).ID != 0:
			matches[index] = []protocol.PeerID{reference.ID}
		case isCurrentAddress[reference.Address]:
			matches[index] = idsByAddress[reference.Address]
		default:
			return nil, protocol.NewError(protocol.CodeInvalid, "%s is not a peer of the archive: 'custody peers' lists them", reference)
		}
	}
	return matches, nil
}
