package simulator

import (
	"slices"
	"time"

	"custody/internal/core/multiraft"
	"custody/internal/protocol"
)

// admissionInterval is how often the injector looks for replicas that wait for a lost disk.
const admissionInterval = 5 * time.Second

// diskLoss is a disk that was rolled back, emptied or destroyed. Each of its replicas counts as
// a permanent failure, so the injector allows the next loss only after the groups have replaced them.
type diskLoss struct {
	host     *host
	replicas []protocol.ReplicaID
}

func (i *injector) loseDisk(faultTarget *host) {
	if i.keepsDisks || !i.isRepaired(i.diskLoss) {
		return
	}
	switch draw := i.Random.IntN(5); {
	case draw == 0 && !faultTarget.hasFixedAddress:
		i.recordEvent("destroyed host", "peer", faultTarget)
		i.diskLoss = i.describeLoss(faultTarget)
		faultTarget.destroyHost()
		i.recordEvent("join", "peer", i.joinPeer())
	case draw == 1:
		i.replaceDisk("empty disk", faultTarget, diskImage{})
	default:
		image := faultTarget.disk.takeImage()
		i.Schedule(i.DrawDuration(0, 30*time.Second>>i.Random.IntN(10)), func() {
			if !i.isStopped && !faultTarget.isDestroyed && i.isRepaired(i.diskLoss) {
				i.replaceDisk("old disk", faultTarget, image)
			}
		})
	}
}

func (i *injector) replaceDisk(name string, faultTarget *host, image diskImage) {
	i.recordEvent(name, "peer", faultTarget)
	i.diskLoss = i.describeLoss(faultTarget)
	i.crashPeer(faultTarget)
	faultTarget.disk.restoreImage(image)
}

// cutPower only kills the peer in a scenario that destroys disks itself, and decides when a group needs the administrator.
func (i *injector) cutPower(faultTarget *host) {
	if i.keepsDisks {
		faultTarget.crashPeer(false)
	} else {
		faultTarget.cutPower()
	}
}

// admitWaitingReplicas stands in for the recovery that a group needs if its rebooted voters wait for the lost disk. Once the faults
// have ended, it gives such a replica a volatile watermark, which is true because the other disks are intact. Any other wait fails the run.
func (i *injector) admitWaitingReplicas() {
	if i.isRepaired(i.diskLoss) {
		return
	}
	var admitReplicas func()
	admitReplicas = func() {
		for _, h := range i.listRunningHosts() {
			for _, group := range i.archive.ListGroupIDs()[:i.groupCount] {
				state := h.node.Witness.GetReplicaState(group)
				if slices.Equal(state.AwaitedPeers, []protocol.PeerID{i.diskLoss.host.record.ID}) && !i.hasTrustedMajority(group) {
					i.recordEvent("admitted replica", "peer", h, "group", group)
					h.watermarks[group] = multiraft.VolatileWatermark{Replica: state.Replica}
					h.restartPeer()
				}
			}
		}
		if !i.isRepaired(i.diskLoss) {
			i.Schedule(admissionInterval, admitReplicas)
		}
	}
	i.Schedule(admissionInterval, admitReplicas)
}

// hasTrustedMajority reports whether most voters of each known route of group can elect a leader without the administrator.
func (c *cluster) hasTrustedMajority(group protocol.GroupID) bool {
	return !slices.ContainsFunc(c.listKnownRoutes(), func(route protocol.GroupConfig) bool {
		trustedCount := 0
		for _, member := range route.Members {
			h := c.hostsByID[member.Peer]
			if state := h.node.Witness.GetReplicaState(group); h.isRunning() && !member.IsLearner && state.Replica == member.Replica && !state.IsUntrusted && !state.IsRetired {
				trustedCount++
			}
		}
		return route.Group == group && trustedCount <= route.CountVoters()/2
	})
}

func (i *injector) describeLoss(faultTarget *host) *diskLoss {
	loss := &diskLoss{host: faultTarget}
	for _, route := range i.listKnownRoutes() {
		if member, isMember := route.FindPeer(faultTarget.record.ID); isMember {
			loss.replicas = append(loss.replicas, member.Replica)
		}
	}
	return loss
}

// isRepaired reports whether no witness still counts on a replica of the lost disk.
func (i *injector) isRepaired(loss *diskLoss) bool {
	return loss == nil || !slices.ContainsFunc(i.listKnownRoutes(), func(route protocol.GroupConfig) bool {
		return slices.ContainsFunc(route.Members, func(member protocol.Member) bool { return slices.Contains(loss.replicas, member.Replica) })
	})
}

// listKnownRoutes returns each group's committed route, and the routes that its members have applied.
func (c *cluster) listKnownRoutes() (routes []protocol.GroupConfig) {
	for _, state := range c.oracle.groups {
		routes = append(routes, state.route)
		for _, member := range state.route.Members {
			if applied := c.hostsByID[member.Peer].node.Witness.GetLedger(state.route.Group); applied != nil {
				routes = append(routes, applied.GetGroupConfig())
			}
		}
	}
	return routes
}
