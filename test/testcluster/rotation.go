package testcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// silentPeerTimeout is how long PauseRotation waits for a running peer that does not answer.
const silentPeerTimeout = 10 * time.Second

// PauseRotation returns once each peer that answers has the order and has ended its handoffs. It contacts no peer in ignored.
// The order alone leaves the placement unsettled: three peers confirm it, and a sender that already seeks a receiver goes on.
func (c *Cluster) PauseRotation(ignored ...*Peer) {
	c.t.Helper()
	c.orderRotation(admin.RotationPaused)
	for _, peer := range c.GetPeers() {
		if peer.IsRunning() && !slices.Contains(ignored, peer) {
			c.WaitUntil(fmt.Sprintf("peer %d has ended its handoffs", peer.Index), func(ctx context.Context) error { return c.checkHandoffsEnded(ctx, peer) })
		}
	}
}

func (c *Cluster) checkHandoffsEnded(ctx context.Context, peer *Peer) error {
	ctx, cancel := context.WithTimeout(ctx, silentPeerTimeout)
	defer cancel()
	if c.Admin.GetSession().Synchronize(ctx, peer.ID) == nil {
		if status, err := c.Admin.GetPeerStatus(ctx, peer.ID, protocol.GetPeerStatus{}); err == nil && status.Holder.ActiveHandoffCount > 0 {
			return fmt.Errorf("it has %d", status.Holder.ActiveHandoffCount)
		}
	}
	return nil
}

// ResumeRotation ends a pause.
func (c *Cluster) ResumeRotation() {
	c.t.Helper()
	c.orderRotation(admin.RotationOn)
}

func (c *Cluster) orderRotation(rotation admin.Rotation) {
	c.t.Helper()
	c.runWithTimeout(func(ctx context.Context) error { return c.SetRotation(ctx, rotation) })
}
