// Package durability predicts the share of documents that full stripes lose to permanent departures.
//
// It assumes that peers depart independently and are replaced, that the group keeps its majority, and that repair has no backlog.
// Temporary absences are left out: they lose nothing, and they only make a repair start sooner.
package durability

import (
	"math"
	"math/rand/v2"
	"time"

	"custody/internal/protocol"
)

const (
	slotCount = protocol.SlotCount
	// spareCount is the number of slots that a full stripe can lose.
	spareCount   = protocol.SlotCount - protocol.MaxColumnCount
	hoursPerYear = 8760
)

// Model describes an archive and its repair policy.
type Model struct {
	HolderCount int // The peers that are no witness of the stripe's group.
	// MinClassWidth is the number of holders to which a placement class is widened if its share of the ring has fewer.
	// As in package placement, that ends at half of the holders, or at 3.
	MinClassWidth int
	// FallbackShare is the share of handoffs that go to any holder, because a deadline or danger overrides the class.
	FallbackShare float64

	DepartureRate float64 // Permanent departures of one peer in an hour.
	// RepairDelay is the mean time from a departure until it is detected and a repair that is then due has ended.
	RepairDelay time.Duration
	// A repair is due once RepairThreshold slots are known to be missing, or one has been for RebuildAfter.
	RepairThreshold int
	RebuildAfter    time.Duration
}

// slotDistribution has the probability of each number of slots.
type slotDistribution [slotCount + 1]float64

// getLostShare counts only the documents on missing slots, because a document on a surviving holder outlives its stripe.
func (d slotDistribution) getLostShare() (share float64) {
	for count := spareCount + 1; count <= slotCount; count++ {
		share += d[count] * float64(count) / slotCount
	}
	return share
}

// addSlot returns the distribution with one further slot that counts with the given probability.
func (d slotDistribution) addSlot(probability float64) (next slotDistribution) {
	for count := range slotCount {
		next[count] += d[count] * (1 - probability)
		next[count+1] += d[count] * probability
	}
	return next
}

// getClassRange returns the ring indexes that a class prefers. They wrap around at HolderCount.
func (m Model) getClassRange(class int) (start, width int) {
	start = class * m.HolderCount / slotCount
	return start, min(m.HolderCount, max(min(m.MinClassWidth, max(m.HolderCount*7/slotCount, 2)), (class+1)*m.HolderCount/slotCount-start))
}

// getSlotProbability returns the probability that the object of a class is on one of holders.
func (m Model) getSlotProbability(class int, holders []int) float64 {
	start, width := m.getClassRange(class)
	preferredCount := 0
	for _, holder := range holders {
		if (holder-start+m.HolderCount)%m.HolderCount < width {
			preferredCount++
		}
	}
	return m.FallbackShare*float64(len(holders))/float64(m.HolderCount) + (1-m.FallbackShare)*float64(preferredCount)/float64(width)
}

// countSlotsOnHolders returns the distribution of the missing slots after holders have departed, if missingClasses were missing before.
func (m Model) countSlotsOnHolders(holders, missingClasses []int) slotDistribution {
	distribution := slotDistribution{1}
	var isMissing [slotCount]bool
	for _, class := range missingClasses {
		isMissing[class] = true
	}
	for class := range slotCount {
		probability := 1.0
		if !isMissing[class] {
			probability = m.getSlotProbability(class, holders)
		}
		distribution = distribution.addSlot(probability)
	}
	return distribution
}

// departureMatrix has, for each number of missing slots, their distribution after one random holder has departed.
type departureMatrix [slotCount + 1]slotDistribution

// computeDepartureMatrix treats the missing slots as a random subset, although adjacent classes of a small archive share holders.
func (m Model) computeDepartureMatrix() (matrix departureMatrix) {
	var hits slotDistribution
	for holder := range m.HolderCount {
		for count, probability := range m.countSlotsOnHolders([]int{holder}, nil) {
			hits[count] += probability / float64(m.HolderCount)
		}
	}
	for missingCount := range matrix {
		for hitCount, probability := range hits {
			for addedCount := 0; addedCount <= min(hitCount, slotCount-missingCount); addedCount++ {
				matrix[missingCount][missingCount+addedCount] += probability *
					countSubsets(slotCount-missingCount, addedCount) * countSubsets(missingCount, hitCount-addedCount) / countSubsets(slotCount, hitCount)
			}
		}
	}
	return matrix
}

func countSubsets(elementCount, size int) float64 {
	count := 1.0
	for index := range size {
		count *= float64(elementCount-index) / float64(index+1)
	}
	return count
}

func (matrix *departureMatrix) applyDeparture(current slotDistribution) (next slotDistribution) {
	for missingCount, probability := range current {
		for count, transition := range matrix[missingCount] {
			next[count] += probability * transition
		}
	}
	return next
}

// computeUnrepairedSlots returns the share of time for which each number of slots is known to be missing, and not yet due for repair.
func (m Model) computeUnrepairedSlots(matrix *departureMatrix, departuresPerHour float64) (hours slotDistribution) {
	const stepCount = 100_000 // A step must be far shorter than the time between two departures of a stripe's holders.
	stepHours, hitProbability := m.RebuildAfter.Hours()/stepCount, 1-matrix[0][0]
	// One cycle runs from a repair, through the first missing slot, to the next repair.
	hours[0] = 1 / (departuresPerHour * hitProbability)
	var current slotDistribution
	for count := 1; count < m.RepairThreshold; count++ {
		current[count] = matrix[0][count] / hitProbability
	}
	cycleHours := hours[0]
	for range stepCount {
		next := matrix.applyDeparture(current)
		for count := 1; count < m.RepairThreshold; count++ {
			hours[count] += current[count] * stepHours
			cycleHours += current[count] * stepHours
			current[count] += (next[count] - current[count]) * departuresPerHour * stepHours
		}
	}
	for count := range hours {
		hours[count] /= cycleHours
	}
	return hours
}

// ComputeLossRate returns the expected number of losses of one document in a year.
//
// The departures that are still undetected have a Poisson distribution, whatever the distribution of their delay,
// and are independent of the detected ones. A loss occurs when the next departure takes more than the spare slots that both have left.
func (m Model) ComputeLossRate() (rate float64) {
	matrix, departuresPerHour := m.computeDepartureMatrix(), float64(m.HolderCount)*m.DepartureRate
	missing := m.computeUnrepairedSlots(&matrix, departuresPerHour)
	// A missing slot cannot depart again, so it is missing for x/(1+x) of the time, where x is the rate times the delay.
	// The logarithm gives a slot that probability.
	meanUndetected := float64(m.HolderCount) * math.Log1p(m.DepartureRate*m.RepairDelay.Hours())
	// The Poisson probabilities beyond this bound are below 1e-30.
	for count := 0.0; count < meanUndetected+12*math.Sqrt(meanUndetected)+40; count++ {
		logFactorial, _ := math.Lgamma(count + 1)
		next := matrix.applyDeparture(missing)
		rate += math.Exp(count*math.Log(meanUndetected)-meanUndetected-logFactorial) * (next.getLostShare() - missing.getLostShare())
		missing = next
	}
	return rate * departuresPerHour * hoursPerYear
}

// ComputeAnnualLoss returns the expected share of the documents that a year loses.
func (m Model) ComputeAnnualLoss() float64 { return -math.Expm1(-m.ComputeLossRate()) }

// EstimateMassLoss returns the share of the documents that are lost if destroyedShare of the holders are destroyed at once,
// while missingCount slots are missing. It averages over sampleCount sets of holders.
func (m Model) EstimateMassLoss(destroyedShare float64, missingCount, sampleCount int, random *rand.Rand) (share float64) {
	for range sampleCount {
		// The number is rounded at random, so that its mean is exact.
		holders := random.Perm(m.HolderCount)[:int(destroyedShare*float64(m.HolderCount)+random.Float64())]
		share += m.countSlotsOnHolders(holders, random.Perm(slotCount)[:missingCount]).getLostShare() / float64(sampleCount)
	}
	return share
}
