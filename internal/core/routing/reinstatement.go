package routing

import (
	"maps"
	"slices"

	"custody/internal/protocol"
)

// retirementRecheck lets a client trust a peer again whose revocation has become void. Peers that have missed a valid revocation do not
// list it either, so the client asks only after the authority has revoked a further credential, and only such a view counts.
type retirementRecheck struct {
	revocationCount int  // The highest View.AuthorityRevocationCount.
	isDue           bool // revocationCount has grown since pending was filled.
	pending         []protocol.PeerID
}

// takeRecheckedPeers returns up to maxCount retired peers about which the next comparison asks.
func (v *viewer) takeRecheckedPeers(maxCount int) (peers []protocol.PeerID) {
	r := &v.recheck
	if r.isDue {
		r.isDue, r.pending = false, slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(v.table.Peers.ListRetiredContacts(), maps.Keys(v.retired)))))
	}
	count := min(len(r.pending), max(maxCount, 0))
	peers, r.pending = slices.Clone(r.pending[:count]), r.pending[count:]
	return peers
}

// finishRecheck reinstates each of peers that no view lists as retired. It asks again about those on which the views do not agree.
func (v *viewer) finishRecheck(peers []protocol.PeerID, views []peerView) {
	r := &v.recheck
	isInformed := func(view peerView) bool {
		return view.IsConnected && view.AuthorityRevocationCount >= r.revocationCount
	}
	for _, peer := range peers {
		listing := slices.DeleteFunc(slices.Clone(views), func(view peerView) bool { return !slices.Contains(view.Retired, peer) })
		switch {
		case len(listing) == 0 && slices.ContainsFunc(views, isInformed):
			delete(v.retired, peer)
			v.table.Peers.ResetRetiredContact(peer)
		case !slices.ContainsFunc(listing, isInformed):
			r.pending = append(r.pending, peer)
		}
	}
	for _, view := range views {
		if view.AuthorityRevocationCount > r.revocationCount {
			r.revocationCount, r.isDue = view.AuthorityRevocationCount, true
		}
	}
}
