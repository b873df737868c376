package simulator

import (
	"flag"
	"testing"
	"time"

	"custody/test/simulator/simnet"
)

var (
	unattendedDayCount  = flag.Int("unattended-days", 0, "days of TestArchiveNeedsNoOperator; 0 runs one day that is compressed to 2 hours")
	unattendedPeerCount = flag.Int("unattended-peers", 48, "peers of TestArchiveNeedsNoOperator, with one group for every 12")
)

const (
	// In each hour vanishedShare of the running peers lose power, and permanentShare of those never return.
	vanishedShare, permanentShare = 0.05, 0.01
	// Every third peer is a laptop that sleeps for a third of the day. All begin together, and have the time that the suspend hook allows.
	laptopDivisor, nightDivisor = 3, 3
	suspendTimeout              = time.Minute
	// A vanished peer returns within a sixth of a day, so a tenth of the peers are away for that reason.
	absenceDivisor = 6
	sampleInterval = 30 * time.Second
)

// unattendedRun drives the volunteers' machines. It signs no order, so no operator acts.
type unattendedRun struct {
	*cluster
	dayDuration time.Duration
	isNight     bool
	isLaptop    map[*host]bool
	hasVanished map[*host]bool

	readCount, refusedReadCount, writeCount, refusedWriteCount int
}

// startDuePeers starts each peer that has neither vanished nor sleeps.
func (u *unattendedRun) startDuePeers() {
	for _, h := range u.hosts {
		if !u.hasVanished[h] && (!u.isNight || !u.isLaptop[h]) {
			h.startPeer()
		}
	}
}

func (u *unattendedRun) drawVanishings() {
	for _, h := range u.listRunningHosts() {
		if !u.DrawChance(vanishedShare * sampleInterval.Hours()) {
			continue
		}
		if u.DrawChance(permanentShare) {
			u.recordEvent("permanent departure", "peer", h)
			h.destroyHost()
			u.isLaptop[u.joinPeer()] = u.isLaptop[h]
			continue
		}
		h.cutPower()
		u.hasVanished[h] = true
		u.Schedule(u.DrawDuration(time.Minute, u.dayDuration/absenceDivisor), func() { delete(u.hasVanished, h) })
	}
}

func (u *unattendedRun) beginNight() {
	u.isNight = true
	for _, h := range u.listHosts(func(h *host) bool { return u.isLaptop[h] && h.isRunning() }) {
		h.stopPeerWithin(suspendTimeout, func() {})
	}
}

// startOperation reads a random document, or sometimes overwrites it.
func (u *unattendedRun) startOperation() {
	cl, index := u.clients[u.Random.IntN(len(u.clients))], u.Random.IntN(len(u.objects))
	count, refusedCount := &u.readCount, &u.refusedReadCount
	var op *operation
	countResult := func() {
		*count++
		if op.result != resultOK {
			*refusedCount++
		}
	}
	cl.process.Run(func() {
		if u.DrawChance(0.05) {
			count, refusedCount = &u.writeCount, &u.refusedWriteCount
			op = cl.storeObjects(u.objects[index:index+1], smallObjectSize, false, countResult)[0]
		} else {
			op = cl.readObject(u.objects[index], countResult)
		}
	})
}

func (u *unattendedRun) runPeriod(duration time.Duration) {
	for range duration / sampleInterval {
		u.startDuePeers()
		u.drawVanishings()
		u.startOperation()
		u.RunFor(sampleInterval)
		lostCount := u.countGroups(u.lacksMajority)
		u.assertTrue(lostCount == 0, "%d groups have no majority, expected 0", lostCount)
	}
}

// checkDocuments reads every document once all remaining peers are back.
func (u *unattendedRun) checkDocuments() {
	clear(u.hasVanished)
	u.startDuePeers()
	u.RunFor(u.epoch)
	reads := make([]*operation, len(u.objects))
	u.runOperations(len(reads), func(cl *client, index int, done func()) { reads[index] = cl.readObject(u.objects[index], done) })
	for _, read := range reads {
		u.assertTrue(read.result == resultOK, "the final read of object %s has the result %q", read.object, read.result)
	}
	u.assertNoError(u.history.checkLinearizable(u.objects))
}

func TestArchiveNeedsNoOperator(t *testing.T) {
	t.Parallel()
	dayCount, dayDuration := *unattendedDayCount, 24*time.Hour
	if dayCount == 0 {
		dayCount, dayDuration = 1, 2*time.Hour
	}
	groupCount := *unattendedPeerCount / 12
	size := shape{Parity: true, peerCount: *unattendedPeerCount, groupCount: groupCount, witnessCount: 5, objectCount: 16 * groupCount, clientCount: 1, epoch: 10 * time.Minute}
	result := runScenario(*firstSeed, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
		u := &unattendedRun{cluster: c, dayDuration: dayDuration, isLaptop: map[*host]bool{}, hasVanished: map[*host]bool{}}
		for index, h := range c.hosts {
			u.isLaptop[h] = index%laptopDivisor == 1
		}
		c.issueOrder(growthOrder) // 'init' signs it.
		c.loadObjects(smallObjectSize)
		c.RunFor(c.epoch)
		for day := 1; day <= dayCount; day++ {
			u.runPeriod(dayDuration / nightDivisor)
			u.beginNight()
			u.runPeriod(dayDuration / nightDivisor)
			u.isNight = false
			u.runPeriod(dayDuration / nightDivisor)
			t.Logf("day %d: %d peers have vanished, %d for good; %d changes of groups; %d of %d reads and %d of %d stores have failed", day,
				c.counts["reboot"]+c.counts["permanent departure"], c.counts["permanent departure"], c.counts["configuration change"],
				u.refusedReadCount, u.readCount, u.refusedWriteCount, u.writeCount)
		}
		u.checkDocuments()
		c.assertTrue(200*u.refusedReadCount <= u.readCount, "%d of %d reads have failed, expected at most 0.5%%", u.refusedReadCount, u.readCount)
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
