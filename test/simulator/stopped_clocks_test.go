package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

// recoverPausedGroup isolates and pauses the witnesses and the holder, and recovers their group. cache has their records.
func (c *cluster) recoverPausedGroup() (paused []*host, cache []protocol.PeerRecord, pausedAt time.Duration, removeCut func()) {
	c.setRotationPaused(true)
	c.loadObjects(smallObjectSize)
	c.RunFor(time.Minute)
	s := &revocationScenario{isRevoked: true, absent: append(c.listWitnesses(), c.getHolder(c.objects[0]))}
	s.recoveryScenario = recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0]}
	removeCut, pausedAt = c.isolateHosts(s.absent...), c.GetNow()
	for _, h := range s.absent {
		h.process.Pause()
		cache = append(cache, h.record)
	}
	c.RunFor(time.Minute)
	s.recoverGroup(true)
	return s.absent, cache, pausedAt, removeCut
}

// runBesideResumedGroup pauses the witnesses and the holder with their clocks, recovers the group, overwrites the object,
// and resumes them. It expects the reader that startReader returns to get the new version, although informed peers answer 500 ms late.
func runBesideResumedGroup(c *cluster, startReader func(cache []protocol.PeerRecord, removeCut func()) *client) {
	paused, cache, pausedAt, removeCut := c.recoverPausedGroup()
	stored := c.assertResult(c.storeFirstObject(), resultOK)

	c.Intercept = func(from, to protocol.PeerID, _ protocol.Envelope, deliver func()) bool {
		isDelayed := c.isInformedPeer(from) && !c.isInformedPeer(to)
		if isDelayed {
			c.Schedule(500*time.Millisecond, deliver)
		}
		return isDelayed
	}
	for _, h := range paused {
		h.process.RewindClocks(c.GetNow() - pausedAt)
		h.process.Resume()
	}
	c.clients[0] = startReader(cache, removeCut)
	c.assertFirstObjectIs(stored.value)
}

func (c *cluster) isInformedPeer(id protocol.PeerID) bool {
	return c.hostsByID[id] != nil && !c.hostsByID[id].isGivenUp
}

func TestLeaseOfStoppedClocksDoesNotEndAComparison(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		runBesideResumedGroup(c, func(cache []protocol.PeerRecord, removeCut func()) *client {
			removeCut()
			return c.startClientWithCache(protocol.RoleReader, cache)
		})
	})
}

func TestIsolatedClientRejectsTheLeaseOfStoppedClocks(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		runBesideResumedGroup(c, func(cache []protocol.PeerRecord, removeCut func()) *client {
			removeCut()
			reader, isCutOff := c.startClientWithCache(protocol.RoleReader, cache), true
			c.addCut(func(from, to protocol.PeerID) bool {
				isBetweenPeers := c.hostsByID[from] != nil && c.hostsByID[to] != nil
				return c.isInformedPeer(from) != c.isInformedPeer(to) && (isCutOff || isBetweenPeers)
			})
			c.RunFor(4 * time.Second)
			isCutOff = false
			return reader
		})
	})
}
