package protocol

import (
	"math"
	"slices"
	"time"
)

const (
	histogramResolution       = 100 * time.Microsecond // Upper bound of bucket 0.
	histogramBucketsPerOctave = 16
)

// Histogram counts durations in logarithmic buckets that are 4.4% wide.
// Histograms of different peers can be added, and those of different times subtracted.
type Histogram struct {
	Counts []uint64 // Indexed by bucket. Trailing empty buckets may be absent.
	Sum    float64  // Of all durations, in seconds.
}

// GetBucketBound returns the largest duration that the Histogram bucket with this index counts.
func GetBucketBound(index int) time.Duration {
	return time.Duration(float64(histogramResolution) * math.Exp2(float64(index)/histogramBucketsPerOctave))
}

// Record counts a duration count times.
func (h *Histogram) Record(duration time.Duration, count int) {
	octaves := math.Log2(float64(max(duration, histogramResolution)) / float64(histogramResolution))
	index := int(math.Ceil(octaves * histogramBucketsPerOctave))
	h.growTo(index + 1)
	h.Counts[index] += uint64(count)
	h.Sum += duration.Seconds() * float64(count)
}

func (h *Histogram) growTo(bucketCount int) {
	h.Counts = append(h.Counts, make([]uint64, max(bucketCount-len(h.Counts), 0))...)
}

// Clone returns a histogram that shares no memory with h.
func (h *Histogram) Clone() Histogram { return Histogram{Counts: slices.Clone(h.Counts), Sum: h.Sum} }

// Add includes the durations of other.
func (h *Histogram) Add(other Histogram) {
	h.growTo(len(other.Counts))
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.Sum += other.Sum
}

// Subtract removes the durations of earlier, which must be an earlier reading from the same process.
func (h *Histogram) Subtract(earlier Histogram) {
	for index := range min(len(h.Counts), len(earlier.Counts)) {
		h.Counts[index] -= min(earlier.Counts[index], h.Counts[index])
	}
	h.Sum -= earlier.Sum
}

// GetCount returns the number of durations.
func (h *Histogram) GetCount() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// GetQuantile returns an upper bound of the quantile between 0 and 1, or zero if the histogram is empty.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	remaining := max(uint64(math.Ceil(quantile*float64(h.GetCount()))), 1)
	for index, count := range h.Counts {
		if count >= remaining {
			return GetBucketBound(index)
		}
		remaining -= count
	}
	return 0
}
