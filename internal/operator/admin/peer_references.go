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
	return a.resolveRevokedReferences(ctx, addresses, isForced)
}

// resolveRevokedReferences is ResolveRevokedAddresses on the local directory. It also takes the IDs of peers, which may answer.
func (a *Admin) resolveRevokedReferences(ctx context.Context, references []roster.PeerReference, isForced bool) ([]protocol.PeerID, error) {
	matches, err := a.matchReferences(references)
	if err != nil {
		return nil, err
	}
	var addressed []protocol.PeerID
	for index, ids := range matches {
		if len(ids) > 1 {
			return nil, protocol.NewError(protocol.CodeInvalid, "%s is the address of the peers %v, so nothing is revoked: list the intended ID instead", references[index], ids)
		}
		if isForced && references[index].Address != "" {
			addressed = append(addressed, ids[0])
		}
	}
	statuses, err := a.collectPeerStatuses(ctx, addressed)
	ids := slices.Concat(matches...)
	for index, id := range ids {
		if statuses[id] != nil && references[index].Address != "" {
			return nil, protocol.NewError(protocol.CodeInvalid, "peer %s is running at %s, so nothing is revoked: list its ID to give up its documents", id, references[index])
		}
	}
	return sortIDs(ids), err
}

// indexPeersByAddress returns the peers that last had each canonical address.
func (a *Admin) indexPeersByAddress() map[string][]protocol.PeerID {
	idsByAddress := map[string][]protocol.PeerID{}
	for _, peer := range a.ListKnownPeers() {
		if address, _, err := roster.ParseAddress(peer.Address); err == nil {
			idsByAddress[address] = append(idsByAddress[address], peer.ID)
		}
	}
	return idsByAddress
}

// matchReferences returns the IDs of each reference.
func (a *Admin) matchReferences(references []roster.PeerReference) ([][]protocol.PeerID, error) {
	idsByAddress := a.indexPeersByAddress()
	matches := make([][]protocol.PeerID, len(references))
	for index, reference := range references {
		switch {
		case a.getPeerRecord(reference.ID).ID != 0:
			matches[index] = []protocol.PeerID{reference.ID}
		case slices.ContainsFunc(idsByAddress[reference.Address], func(id protocol.PeerID) bool { return !a.isRetiredPeer(id) }):
			matches[index] = idsByAddress[reference.Address]
		default:
			return nil, protocol.NewError(protocol.CodeInvalid, "%s is not a peer of the archive: 'custody peers' lists them", reference)
		}
	}
	return matches, nil
}
