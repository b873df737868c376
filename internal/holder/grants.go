package holder

import (
	"time"

	"custody/internal/protocol"
	"custody/internal/reactor"
)

const (
	grantLifetime = 2 * time.Second
	maxGrantCount = 4096
)

type grantKey struct {
	reader protocol.PeerID
	nonce  uint64
}

type grant struct {
	copy   protocol.CopyRef
	expiry *reactor.Timer
}

func (h *Holder) handleReadGrant(request reactor.Request, message *protocol.ReadGrant) {
	key := grantKey{message.Reader, message.Nonce}
	_, isWitness := h.table.GetRoute(message.Copy.Object.GetGroup(h.table.GetArchive().GroupCount)).FindPeer(request.Caller.ID)
	if _, exists := h.grants[key]; isWitness && !exists && len(h.grants) < maxGrantCount {
		h.grants[key] = grant{message.Copy, h.reactor.RunAfter(grantLifetime, func() { delete(h.grants, key) })}
	}
}

// RedeemGrant consumes a grant, and returns the label of the copy that may be sent for this request.
func (h *Holder) RedeemGrant(reader protocol.PeerID, request *protocol.ReadRequest) (label protocol.Label, isGranted bool) {
	key := grantKey{reader, request.Nonce}
	found, exists := h.grants[key]
	if !exists || found.copy.Object != request.Object {
		return label, false
	}
	delete(h.grants, key)
	found.expiry.Stop()
	held := h.inventory.findCopy(request.Object.GetGroup(h.table.GetArchive().GroupCount), found.copy)
	if held == nil || held.isAbsent || held.isObsolete() {
		return label, false
	}
	return held.label, true
}
