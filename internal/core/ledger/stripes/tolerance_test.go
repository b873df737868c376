package stripes

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"custody/internal/protocol"
)

const maxTestHolderCount = 9

// searchTolerance tries every set of holders, which are 1 to maxTestHolderCount.
func searchTolerance(m *shardMap, shards shardSet, slot protocol.Slot) int {
	tolerance := maxTestHolderCount
	for lost := range uint(1 << maxTestHolderCount) {
		surviving := shards
		for index, holder := range m.holders {
			if holder != 0 && lost&(1<<(holder-1)) != 0 {
				surviving &^= 1 << index
			}
		}
		if surviving&(1<<slot) == 0 && surviving.countShards() < m.columnCount {
			tolerance = min(tolerance, bits.OnesCount(lost)-1)
		}
	}
	return tolerance
}

// drawShardMap returns a stripe of eight members, some of which have a row too.
func drawShardMap(random *rand.Rand) shardMap {
	m := shardMap{columnCount: protocol.MaxColumnCount, remaining: newShardSet(0x00ff, 0xff00|protocol.SlotSet(random.Uint32()&random.Uint32()&random.Uint32()))}
	holderCount := 1 + random.IntN(maxTestHolderCount)
	for rest := m.remaining; rest != 0; rest &= rest - 1 {
		m.holders[rest.getFirstIndex()] = protocol.PeerID(1 + random.IntN(holderCount))
	}
	m.available = m.remaining &^ shardSet(random.Uint32()&random.Uint32())
	return m
}

func TestToleranceEqualsThatOfAnExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		m := drawShardMap(random)
		for slot, actual := range m.measureMargins(0x00ff) {
			if slot >= m.columnCount {
				break
			}
			remaining, available := searchTolerance(&m, m.remaining, protocol.Slot(slot)), searchTolerance(&m, m.available, protocol.Slot(slot))
			if actual.remainingTolerance != remaining || actual.availableTolerance != available {
				t.Fatalf("slot %d of %+v has the margin %+v, expected the tolerances %d and %d", slot, m, actual, remaining, available)
			}
		}
	}
}

func TestAdmittedMoveKeepsEveryMemberProtectedAndTheStripeAtItsTarget(t *testing.T) {
	random, refusedCount := rand.New(rand.NewPCG(3, 4)), 0
	for range 20_000 {
		before, target := drawShardMap(random), 1+random.IntN(3)
		moved, receiver := shardSet(1)<<random.IntN(len(before.holders)), protocol.PeerID(1+random.IntN(maxTestHolderCount))
		if before.available&moved == 0 || before.holders[moved.getFirstIndex()] == receiver {
			continue
		}
		if !before.admitsMove(before.available, moved, receiver, target) {
			refusedCount++
			continue
		}
		after := before
		after.moveShards(moved, receiver)
		oldSpread, newSpread := before.measureSpread(before.available), after.measureSpread(after.available)
		if newSpread.getTolerance(0) < min(oldSpread.getTolerance(0), target) {
			t.Fatalf("the move of %b to %s lowers the tolerance of %+v to %d, and the target is %d", moved, receiver, before, newSpread.getTolerance(0), target)
		}
		for slot := range protocol.Slot(before.columnCount) {
			if after.getMemberTolerance(&newSpread, slot) < min(before.getMemberTolerance(&oldSpread, slot), 1) {
				t.Fatalf("the move of %b to %s ends the protection of slot %d of %+v", moved, receiver, slot, before)
			}
		}
	}
	if refusedCount == 0 {
		t.Fatal("no move was refused")
	}
}
