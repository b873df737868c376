package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"custody/internal/base/usage"
	"custody/internal/protocol"
)

// minPrintedShare is the smallest share of a resource's total for which the text report names a cause.
const minPrintedShare = 0.01

// ResourceUsage is the mean use of one resource by a peer, over all the Intervals of a Summary.
type ResourceUsage struct {
	Total  float64            `json:"total"`
	Causes map[string]float64 `json:"causes"`
}

func subtractUsage(previous, current []protocol.UsageCounter) (difference usage.Counts) {
	var previousCounts usage.Counts
	for _, counter := range previous {
		previousCounts.AddCount(usage.Resource(counter.Resource), counter.Cause, counter.Count)
	}
	for _, counter := range current {
		resource := usage.Resource(counter.Resource)
		difference.AddCount(resource, counter.Cause, counter.Count-previousCounts[resource][counter.Cause])
	}
	return difference
}

func (f *Flows) addUsage(counts usage.Counts) {
	for resource, causes := range counts {
		for cause, count := range causes {
			f.Usage.AddCount(resource, cause, count)
		}
	}
}

func summarizeUsage(counts usage.Counts, peerCount float64) map[usage.Resource]ResourceUsage {
	summaries := map[usage.Resource]ResourceUsage{}
	for resource, causes := range counts {
		means, total := map[string]float64{}, uint64(0)
		for cause, count := range causes {
			means[cause] = computeRatio(count, peerCount)
			total += count
		}
		summaries[resource] = ResourceUsage{Total: computeRatio(total, peerCount), Causes: means}
	}
	return summaries
}

func (t textReport) printUsage(summaries map[usage.Resource]ResourceUsage) {
	for _, resource := range usage.Resources {
		summary := summaries[resource]
		compareCauses := func(left, right string) int {
			return cmp.Or(cmp.Compare(summary.Causes[right], summary.Causes[left]), cmp.Compare(left, right))
		}
		var parts []string
		for _, cause := range slices.SortedFunc(maps.Keys(summary.Causes), compareCauses) {
			if summary.Causes[cause] >= minPrintedShare*summary.Total {
				parts = append(parts, fmt.Sprintf("%s %.1f", cause, summary.Causes[cause]))
			}
		}
		if summary.Total > 0 {
			t.printRow("    "+string(resource), "%.1f (%s)", summary.Total, strings.Join(parts, ", "))
		}
	}
}
