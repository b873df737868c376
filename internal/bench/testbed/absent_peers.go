package testbed

import (
	"context"
	"fmt"
	"net"
	"slices"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// absentWaveSize bounds the additional peers that run at a time.
const absentWaveSize = 16

// AddAbsentPeers lets count new peers join and vanish, and then waits until every group has replaced those that it recruited.
// Dials to them time out, as to a machine that is switched off. GetPeers omits them. It does not support Config.Homes.
func (a *Archive) AddAbsentPeers(ctx context.Context, count int) error {
	for ; count > 0; count -= absentWaveSize {
		if err := a.addAbsentWave(ctx, min(count, absentWaveSize)); err != nil {
			return err
		}
	}
	return WaitUntil(ctx, func() error {
		groups, err := a.Admin.ListGroups(ctx)
		hasAbsentMember := func(group admin.Group) bool {
			return slices.ContainsFunc(slices.Concat(group.Witnesses, group.Learners), func(id protocol.PeerID) bool { return a.FindPeer(id) == nil })
		}
		if index := slices.IndexFunc(groups, hasAbsentMember); index >= 0 {
			return fmt.Errorf("group %d has an absent member", index)
		}
		return err
	})
}

func (a *Archive) addAbsentWave(ctx context.Context, count int) error {
	wave := make([]*Peer, count)
	for index := range wave {
		peer, err := a.InvitePeer()
		if err == nil {
			err = peer.Start(ctx)
		}
		if err != nil {
			return err
		}
		wave[index] = peer
	}
	if err := a.waitForListedPeers(ctx, wave); err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.peers = a.peers[:len(a.peers)-count]
	for _, peer := range wave {
		peer.Kill()
		a.launcher.RemovePeer(peer.Peer)
		// Loopback would refuse a dial at once. A listener that accepts nothing lets the handshake time out.
		listener, err := net.Listen("tcp", peer.Host.Listen.String())
		if err != nil {
			return err
		}
		a.absentListeners = append(a.absentListeners, listener)
	}
	return nil
}
