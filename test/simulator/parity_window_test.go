package simulator

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

var measuresWindows = flag.Bool("protection-windows", false, "run TestProtectionWindows, which prints figures and takes minutes")

// writeLoad overwrites documents at exponentially distributed intervals.
type writeLoad struct {
	meanInterval, duration time.Duration
	documentSize           int64
	hotCount               int // Only the first hotCount documents are written, or all if it is zero.
}

// windowFigures describes a writeLoad.
type windowFigures struct {
	windows                     []time.Duration // Sorted. From the start of each acknowledged write to the protection of that version, unless another has replaced it first.
	writeCount, derivationCount int
	streamCount                 int
	maxParitySize               int64
	longestHoldDuration         time.Duration
}

func (f windowFigures) getPercentile(percent int) time.Duration {
	return f.windows[(len(f.windows)-1)*percent/100]
}

// getDocumentFigures returns the bytes of all parity, and the longest current hold of a document.
func (c *cluster) getDocumentFigures() (paritySize int64, longestHoldDuration time.Duration) {
	for _, g := range c.oracle.groups {
		for _, object := range g.objects {
			if label := object.record.Label; label.Object.IsParity() {
				paritySize += label.Size
			} else {
				longestHoldDuration = max(longestHoldDuration, c.GetNow()-object.heldSince)
			}
		}
	}
	return paritySize, longestHoldDuration
}

func (c *cluster) isProtected(id protocol.ObjectID) bool {
	return c.oracle.groups[c.getGroup(id)].ledger.GetStripes().GetProtection(c.oracle.objects[id].record.Label.GetRef()) == protocol.ProtectionComplete
}

func (c *cluster) waitUntilAllAreProtected(timeout time.Duration) {
	for end := c.GetNow() + timeout; slices.ContainsFunc(c.objects, func(id protocol.ObjectID) bool { return !c.isProtected(id) }); c.RunFor(time.Second) {
		c.assertTrue(c.GetNow() < end, "a document is unprotected after %s", timeout)
	}
}

// measureWindows runs load, and returns once every version is protected.
func (c *cluster) measureWindows(load writeLoad) (figures windowFigures) {
	const samplingInterval = 100 * time.Millisecond
	c.observeStep = func(reached step, _ *host) {
		switch reached {
		case stepDerivationStarted:
			figures.derivationCount++
		case stepStreamOpened:
			figures.streamCount++
		}
	}
	written := c.objects
	if load.hotCount > 0 {
		written = c.objects[:load.hotCount]
	}
	requestedAt, isWriting := map[protocol.ObjectID]time.Duration{}, map[protocol.ObjectID]bool{}
	end, nextWriteAt := c.GetNow()+load.duration, c.GetNow()
	for sampleIndex := 0; c.GetNow() < end || len(requestedAt)+len(isWriting) > 0; sampleIndex++ {
		c.assertTrue(c.GetNow() < end+3*c.epoch, "%d versions are unprotected 3 epochs after the last write", len(requestedAt))
		for ; nextWriteAt <= min(c.GetNow(), end); nextWriteAt += time.Duration(c.Random.ExpFloat64() * float64(load.meanInterval)) {
			if id := written[c.Random.IntN(len(written))]; !isWriting[id] {
				isWriting[id] = true
				delete(requestedAt, id)
				var op *operation
				startedAt := c.GetNow()
				c.clients[0].process.Run(func() {
					op = c.clients[0].storeObjects([]protocol.ObjectID{id}, load.documentSize, false, func() {
						c.assertResult(op, resultOK)
						delete(isWriting, id)
						requestedAt[id] = startedAt
						figures.writeCount++
					})[0]
				})
			}
		}
		c.RunFor(samplingInterval)
		maps.DeleteFunc(requestedAt, func(id protocol.ObjectID, at time.Duration) bool {
			if c.isProtected(id) {
				figures.windows = append(figures.windows, c.GetNow()-at)
			}
			return c.isProtected(id)
		})
		if sampleIndex%10 == 0 {
			paritySize, holdDuration := c.getDocumentFigures()
			figures.maxParitySize, figures.longestHoldDuration = max(figures.maxParitySize, paritySize), max(figures.longestHoldDuration, holdDuration)
		}
	}
	slices.Sort(figures.windows)
	return figures
}

// windowShape has the default epoch.
var windowShape = shape{Parity: true, peerCount: 24, groupCount: 1, witnessCount: 5, objectCount: 64, clientCount: 1, epoch: 10 * time.Minute}

func (c *cluster) loadProtectedDocuments(size int64) {
	c.Conditions.MaxLatency = 80 * time.Millisecond
	c.storeInWaves(size, 8, c.peerCount)
	c.waitUntilAllAreProtected(10 * c.epoch)
	c.RunFor(c.epoch / 5)
}

// A group of 1,024 gets one of 30 writes a second every 34 s, so its stores hardly ever pause for a tenth of an epoch.
func TestOrdinaryWritesAreProtectedWithinSeconds(t *testing.T) {
	t.Parallel()
	runScript(t, windowShape, func(c *cluster) {
		c.loadProtectedDocuments(smallObjectSize)
		figures := c.measureWindows(writeLoad{meanInterval: 34 * time.Second, duration: c.epoch, documentSize: smallObjectSize})
		c.assertTrue(figures.getPercentile(100) <= 15*time.Second, "the versions were protected after %v, expected at most 15 s", figures.windows)
	})
}

func TestFrequentlyOverwrittenDocumentCausesOneDerivationForEachWrite(t *testing.T) {
	t.Parallel()
	runScript(t, windowShape, func(c *cluster) {
		c.loadProtectedDocuments(smallObjectSize)
		figures := c.measureWindows(writeLoad{meanInterval: 100 * time.Millisecond, duration: time.Minute, documentSize: smallObjectSize, hotCount: 1})
		c.assertTrue(figures.writeCount >= 25 && figures.derivationCount <= figures.writeCount+5,
			"%d writes caused %d derivations, expected at least 25 writes, and at most 5 derivations beside their own", figures.writeCount, figures.derivationCount)
	})
}

// At the pace of the repair budget these documents would need 6 epochs.
func TestElectionDoesNotDelayTheProtectionOfAnImport(t *testing.T) {
	t.Parallel()
	size := budgetShape
	size.peerCount, size.unusedGroupCount, size.objectCount, size.epoch = 24, 1000, 320, 10*time.Minute
	runScript(t, size, func(c *cluster) {
		c.RunFor(10 * time.Second)
		c.loadObjectsByClass(32 << 10)
		c.assertTrue(len(c.listStripes()) == 0, "a stripe exists before the election, so the test shows nothing")
		c.listHosts(isLeader)[0].restartPeer()
		c.waitUntilAllAreProtected(c.epoch / 5)
	})
}

// The wait is that of package client, whose writes test/e2e/parity checks on real processes.
func TestConfirmedVersionSurvivesItsHolder(t *testing.T) {
	t.Parallel()
	runScript(t, windowShape, func(c *cluster) {
		c.loadProtectedDocuments(smallObjectSize)
		store := c.assertResult(c.storeFirstObject(), resultOK)
		for deadline := c.GetNow() + 30*time.Second; c.awaitProtection(c.objects[0]).States[0] != protocol.ProtectionComplete; {
			c.assertTrue(c.GetNow() < deadline, "the version is unprotected after the default timeout of a write")
		}
		c.getHolder(c.objects[0]).destroyHost()
		c.assertFirstObjectIs(store.value)
		c.RunFor(c.epoch)
		c.assertFirstObjectIs(store.value)
	})
}

func TestOverwriteSurvivesItsHolderWithoutItsClient(t *testing.T) {
	t.Parallel()
	runScript(t, windowShape, func(c *cluster) {
		c.loadProtectedDocuments(smallObjectSize)
		store := c.assertResult(c.storeFirstObject(), resultOK) // Its client neither waits for parity nor stores it again.
		c.getHolder(c.objects[0]).destroyHost()
		c.RunFor(c.epoch)
		c.assertFirstObjectIs(store.value)
	})
}

func TestProtectionWindows(t *testing.T) {
	if !*measuresWindows {
		t.Skip("needs -protection-windows")
	}
	for name, load := range map[string]writeLoad{
		"4 KiB every 34 s":         {34 * time.Second, time.Hour, 4096, 0},
		"4 KiB every second":       {time.Second, 10 * time.Minute, 4096, 0},
		"4 KiB every 100 ms":       {100 * time.Millisecond, 2 * time.Minute, 4096, 0},
		"3 documents every 100 ms": {100 * time.Millisecond, 2 * time.Minute, 4096, 3},
		"500 KB every 34 s":        {34 * time.Second, time.Hour, 500_000, 0},
		"500 KB every 2 s":         {2 * time.Second, 10 * time.Minute, 500_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			size := windowShape
			size.objectCount = 512
			runOneSeed(t, size, func(c *cluster) {
				c.loadProtectedDocuments(load.documentSize)
				figures := c.measureWindows(load)
				c.RunFor(8 * c.epoch)
				finalSize, _ := c.getDocumentFigures()
				documentSize := float64(load.documentSize) * float64(size.objectCount)
				t.Logf("%d writes; window p50 %.1f s, p99 %.1f s; %d derivations, %d streams; stored at most %.2f, finally %.2f; longest hold %.0f s",
					figures.writeCount, figures.getPercentile(50).Seconds(), figures.getPercentile(99).Seconds(), figures.derivationCount, figures.streamCount,
					1+float64(figures.maxParitySize)/documentSize, 1+float64(finalSize)/documentSize, figures.longestHoldDuration.Seconds())
			})
		})
	}
}
