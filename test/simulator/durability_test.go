package simulator

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"custody/internal/core/repairplan"
	"custody/internal/parity/durability"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

var churnSeedCount = flag.Uint64("churn-seed-count", 2, "runs for each rate of TestLossesUnderChurnFollowTheModel")

// churnResult adds up several runs at one rate of departures.
type churnResult struct {
	lostCount, documentCount int
	detectionDelays          []time.Duration
}

// countLostDocuments counts those whose copy is destroyed, and whose stripes have too few shards that are not.
func (c *cluster) countLostDocuments() (count int) {
	isDecodable := map[protocol.ObjectID]bool{}
	for _, stripe := range c.listStripes() {
		survivors := slices.DeleteFunc(c.listShardHolders(stripe), func(h *host) bool { return h.isDestroyed })
		for shard := range c.getStripeTable().IterateShards(stripe) {
			isDecodable[shard.Label.Object] = isDecodable[shard.Label.Object] || len(survivors) >= stripe.ColumnSlots.CountSlots()
		}
	}
	for _, id := range c.objects {
		if c.getHolder(id).isDestroyed && !isDecodable[id] {
			count++
		}
	}
	return count
}

// runChurn replaces holders at random times. The witnesses stay, because the model assumes that the group keeps its majority.
func (c *cluster) runChurn(meanInterval, duration time.Duration, result *churnResult) {
	departedAt := map[*host]time.Duration{}
	c.observeStep = func(step, *host) {
		for _, mark := range c.getStripeTable().ListMissingHolders() {
			if departure, isUndetected := departedAt[c.hostsByID[mark.Holder]]; isUndetected {
				result.detectionDelays = append(result.detectionDelays, c.GetNow()-departure)
				delete(departedAt, c.hostsByID[mark.Holder])
			}
		}
	}
	for end := c.GetNow() + duration; c.GetNow() < end; {
		faultTarget := c.drawHolders(1)[0]
		departedAt[faultTarget] = c.GetNow()
		c.replacePeer(faultTarget)
		c.RunFor(time.Duration(c.Random.ExpFloat64() * float64(meanInterval)))
	}
	result.lostCount, result.documentCount = result.lostCount+c.countLostDocuments(), result.documentCount+len(c.objects)
}

// The rates are thousands of times the real ones, at which no simulation would see a loss. The delay of detection is the measured one.
func TestLossesUnderChurnFollowTheModel(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	const duration, fillDuration = 10 * time.Minute, 3 * time.Second
	size := repairShape
	size.peerCount, size.objectCount, size.epoch = 55, 64, 20*time.Second
	for _, meanInterval := range []time.Duration{7 * time.Second, 5 * time.Second, 4 * time.Second, 3 * time.Second} {
		t.Run(meanInterval.String(), func(t *testing.T) {
			t.Parallel()
			var result churnResult
			for seed := range *churnSeedCount {
				testassert.RequireNoError(t, runScenario(seed, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
					c.orderRebuildDelay(6 * c.epoch)
					c.loadFullStripes(smallObjectSize)
					c.RunFor(2 * c.epoch)
					c.runChurn(meanInterval, duration, &result)
				}).Err)
			}
			var delay time.Duration
			for _, detection := range result.detectionDelays {
				delay += detection / time.Duration(len(result.detectionDelays))
			}
			holderCount := size.peerCount - size.witnessCount
			model := durability.Model{
				HolderCount: holderCount, MinClassWidth: 5, FallbackShare: 0.05, DepartureRate: 1 / (meanInterval.Hours() * float64(holderCount)),
				RepairDelay: delay + fillDuration, RepairThreshold: repairplan.LazyMissingCount, RebuildAfter: 6 * size.epoch,
			}
			expected := -math.Expm1(-model.ComputeLossRate()*duration.Hours()/8760) * float64(result.documentCount)
			t.Logf("%d of %d documents are lost, and the model expects %.1f at a mean detection delay of %s", result.lostCount, result.documentCount, expected, delay.Round(time.Second))
			// A stripe loses about five documents at once, and stripes share batches. The model also omits that the other members are then unprotected.
			const maxFactor, maxDeviation = 4, 24
			if lost := float64(result.lostCount); lost > maxFactor*expected+maxDeviation || expected > maxFactor*lost+maxDeviation {
				t.Errorf("expected the two numbers to agree within a factor of %d and %d documents", maxFactor, maxDeviation)
			}
		})
	}
}
