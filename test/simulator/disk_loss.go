package simulator

import (
	"slices"
	"time"

	"custody/internal/protocol"
)

// rollbackRestartInterval is below the time after which a restarted replica resumes without an answer from every voter.
const rollbackRestartInterval = 19 * time.Second

// diskLoss is a disk that was rolled back, emptied or destroyed. Each of its replicas counts as
// a permanent failure, so the injector allows the next loss only after the groups have replaced them.
type diskLoss struct {
	host     *host
	replicas []protocol.ReplicaID
}

func (i *injector) loseDisk(victim *host) {
	if i.keepsDisks || !i.isRepaired(i.diskLoss) {
		return
	}
	switch draw := i.Random.IntN(5); {
	case draw == 0 && !victim.hasFixedAddress:
		i.recordEvent("destroyed host", "peer", victim)
		i.diskLoss = i.describeLoss(victim)
		victim.destroyHost()
		i.recordEvent("join", "peer", i.joinPeer())
	case draw == 1:
		i.replaceDisk("empty disk", victim, diskImage{})
	default:
		image := victim.disk.takeImage()
		i.Schedule(i.DrawDuration(0, 30*time.Second>>i.Random.IntN(10)), func() {
			if !i.isStopped && !victim.isDestroyed && i.isRepaired(i.diskLoss) {
				i.replaceDisk("old disk", victim, image)
				i.limitUptime(i.diskLoss)
			}
		})
	}
}

func (i *injector) replaceDisk(name string, victim *host, image diskImage) {
	i.recordEvent(name, "peer", victim)
	i.diskLoss = i.describeLoss(victim)
	i.crashPeer(victim)
	victim.disk.restoreImage(image)
}

// limitUptime keeps a rolled-back peer outside the case that the restart rule does not cover: resuming
// on a bare majority while every peer with evidence is unreachable. It restarts the peer before that can happen.
func (i *injector) limitUptime(loss *diskLoss) {
	i.Schedule(rollbackRestartInterval, func() {
		if !i.isStopped && !i.isRepaired(loss) {
			i.crashPeer(loss.host)
			i.limitUptime(loss)
		}
	})
}

func (i *injector) describeLoss(victim *host) *diskLoss {
	loss := &diskLoss{host: victim}
	for _, route := range i.listKnownRoutes() {
		if member, isMember := route.FindPeer(victim.record.ID); isMember {
			loss.replicas = append(loss.replicas, member.Replica)
		}
	}
	return loss
}

// isRepaired reports whether no witness still counts on a replica of the lost disk.
func (i *injector) isRepaired(loss *diskLoss) bool {
	return loss == nil || !slices.ContainsFunc(i.listKnownRoutes(), func(route protocol.Route) bool {
		return slices.ContainsFunc(route.Members, func(member protocol.Member) bool { return slices.Contains(loss.replicas, member.Replica) })
	})
}

// listKnownRoutes returns each group's committed route, and the routes that its members have applied.
func (c *cluster) listKnownRoutes() (routes []protocol.Route) {
	for _, state := range c.oracle.groups {
		routes = append(routes, state.route)
		for _, member := range state.route.Members {
			if applied := c.hostsByID[member.Peer].node.Witness.GetLedger(state.route.Group); applied != nil {
				routes = append(routes, applied.GetRoute())
			}
		}
	}
	return routes
}
