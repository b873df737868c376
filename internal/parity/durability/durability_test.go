package durability

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func newModel(holderCount int, departureRate float64, repairThreshold int) Model {
	return Model{
		HolderCount: holderCount, MinClassWidth: 5, FallbackShare: 0.05,
		DepartureRate: departureRate, RepairDelay: 7 * time.Minute, RepairThreshold: repairThreshold, RebuildAfter: 24 * time.Hour,
	}
}

func expectRatio(t *testing.T, actual, expected, maxRatio float64) {
	t.Helper()
	if ratio := actual / expected; !(ratio <= maxRatio && ratio >= 1/maxRatio) {
		t.Errorf("the model gives %.3g, expected %.3g within a factor of %.2f", actual, expected, maxRatio)
	} else {
		t.Logf("the model gives %.3g, against %.3g", actual, expected)
	}
}

// simulatedStripe follows each object from holder to holder. Times are in hours.
type simulatedStripe struct {
	Model
	random     *rand.Rand
	holders    [slotCount]int
	detectedAt [slotCount]float64 // 0 while the object exists.
}

func (s *simulatedStripe) moveObject(class int) {
	start, width := s.getClassRange(class)
	if s.random.Float64() < s.FallbackShare {
		width = s.HolderCount
	}
	s.holders[class] = (start + s.random.IntN(width)) % s.HolderCount
}

// repairSlots replaces the detected slots if a repair is due.
func (s *simulatedStripe) repairSlots(now float64) {
	var detected []int
	isOverdue := false
	for class, detectedAt := range s.detectedAt {
		if detectedAt != 0 && detectedAt <= now {
			detected, isOverdue = append(detected, class), isOverdue || now-detectedAt >= s.RebuildAfter.Hours()
		}
	}
	if len(detected) >= s.RepairThreshold || isOverdue {
		for _, class := range detected {
			s.detectedAt[class] = 0
			s.moveObject(class)
		}
	}
}

func (s *simulatedStripe) getLostShare() float64 {
	var missing slotDistribution
	count := 0
	for _, detectedAt := range s.detectedAt {
		if detectedAt != 0 {
			count++
		}
	}
	missing[count] = 1
	return missing.getLostShare()
}

// simulateLossRate advances in steps of 10 s, and moves each object every 10 minutes.
func simulateLossRate(model Model, hours float64) (rate float64) {
	const stepHours, stepsPerEpoch = 1.0 / 360, 60
	s := &simulatedStripe{Model: model, random: rand.New(rand.NewPCG(1, 2))}
	departuresPerHour := float64(s.HolderCount) * s.DepartureRate
	departsAt := 0.0
	for step := range int(hours / stepHours) {
		now := float64(step) * stepHours
		if class := step % stepsPerEpoch; class < slotCount {
			s.moveObject(class)
		}
		s.repairSlots(now)
		for ; departsAt < now; departsAt += s.random.ExpFloat64() / departuresPerHour {
			holder, before := s.random.IntN(s.HolderCount), s.getLostShare()
			// The delay is uniform, from 2/7 to 12/7 of its mean.
			detectedAt := now - stepHours/2 + s.RepairDelay.Hours()*(2+10*s.random.Float64())/7
			for class := range slotCount {
				if s.holders[class] == holder && s.detectedAt[class] == 0 {
					s.detectedAt[class] = detectedAt
				}
			}
			rate += (s.getLostShare() - before) / hours * hoursPerYear
		}
	}
	return rate
}

// The rates are inflated until the simulation sees hundreds of losses.
func TestModelFollowsASimulation(t *testing.T) {
	for _, model := range []Model{newModel(7, 0.3, 3), newModel(25, 0.6, 3), newModel(93, 1, 3), newModel(93, 1.6, 1), newModel(400, 1, 3)} {
		t.Run(fmt.Sprintf("%d holders with threshold %d", model.HolderCount, model.RepairThreshold), func(t *testing.T) {
			t.Parallel()
			expectRatio(t, model.ComputeLossRate(), simulateLossRate(model, 30_000), 1.3)
		})
	}
}

func getBinomialDistribution(trialCount int, probability float64) (distribution slotDistribution) {
	for count := range trialCount + 1 {
		distribution[count] = countSubsets(trialCount, count) * math.Pow(probability, float64(count)) * math.Pow(1-probability, float64(trialCount-count))
	}
	return distribution
}

// With distinct holders and eager repair, the slots are independent, and the loss has a closed form.
func TestEagerRepairOnDistinctHoldersMatchesTheFormula(t *testing.T) {
	model := newModel(1600, 0.05, 1)
	model.FallbackShare = 0
	missing := getBinomialDistribution(slotCount, 1-1/(1+model.DepartureRate*model.RepairDelay.Hours()))
	expected := missing[spareCount] * (slotCount - spareCount) * model.DepartureRate * (spareCount + 1) / slotCount * hoursPerYear
	expectRatio(t, model.ComputeLossRate(), expected, 1.02)
}

func TestRebuildAfterBoundsTheUnrepairedTime(t *testing.T) {
	model := newModel(1600, 1e-6, 3)
	matrix := model.computeDepartureMatrix()
	unrepaired := model.computeUnrepairedSlots(&matrix, 1600*model.DepartureRate)
	expectRatio(t, unrepaired[1], slotCount*model.DepartureRate*model.RebuildAfter.Hours(), 1.01)
}

func TestMassLossOfALargeArchiveIsBinomial(t *testing.T) {
	for missingCount := range 3 {
		var expected slotDistribution
		further := getBinomialDistribution(slotCount-missingCount, 1.0/6)
		copy(expected[missingCount:], further[:])
		actual := newModel(12_000, 0, 3).EstimateMassLoss(1.0/6, missingCount, 20, rand.New(rand.NewPCG(1, 2)))
		expectRatio(t, actual, expected.getLostShare(), 1.05)
	}
}
