package bench

import (
	"fmt"
	"slices"
)

// Report is what a benchmark prints.
type Report struct {
	Dataset Dataset      `json:"dataset"`
	Load    *LoadSummary `json:"load,omitempty"`
	Links   *Links       `json:"links,omitempty"`
	Warmup  *Summary     `json:"warmup,omitempty"`
	// Run covers every Interval after the warm-up.
	Run      *Summary           `json:"run,omitempty"`
	Ranges   []Summary          `json:"ranges,omitempty"`
	Figures  []Figure           `json:"figures,omitempty"`
	ReadBack map[Verdict]uint64 `json:"read_back,omitempty"`
	// RefusedFirstReadBackCount counts the objects whose first read-back was refused.
	RefusedFirstReadBackCount int64                `json:"refused_first_read_back_count,omitzero"`
	Audit                     *AuditResult         `json:"audit,omitempty"`
	Examples                  map[Verdict][]string `json:"examples,omitempty"`
	// ShardCounts has, for each phase, the number of shards reported out of the total.
	ShardCounts map[Phase]string `json:"shard_counts"`
	// Violations is empty if the figures count.
	Violations []string `json:"violations"`
}

// LoadSummary holds the figures of the initial load.
type LoadSummary struct {
	ObjectCount int64   `json:"object_count"`
	Seconds     float64 `json:"seconds"`
	ObjectRate  float64 `json:"objects_per_second"`
	ByteRate    float64 `json:"bytes_per_second"`
	RetryCount  int64   `json:"retry_count"`
}

// NewReport computes the figures of a result.
func NewReport(result *Result) *Report {
	report := &Report{
		Dataset: result.Dataset, Links: result.Links, Figures: result.Figures, ReadBack: result.ReadBack.Counts, Audit: result.Audit,
		RefusedFirstReadBackCount: int64(result.RefusedFirstReadBacks.getTotal()),
		Examples:                  result.Examples, ShardCounts: map[Phase]string{}, Violations: findViolations(result),
	}
	for phase, shards := range result.Shards {
		if len(shards) > 0 {
			report.ShardCounts[phase] = fmt.Sprintf("%d of %d", len(shards), shards[0].Count)
		}
	}
	if load := result.Load; load.ObjectCount > 0 {
		seconds := load.End.Sub(load.Start).Seconds()
		report.Load = &LoadSummary{
			ObjectCount: load.ObjectCount, Seconds: seconds, RetryCount: load.RetryCount,
			ObjectRate: computeRatio(load.ObjectCount, seconds), ByteRate: computeRatio(load.ByteCount, seconds),
		}
	}
	report.Warmup = summarizeMatching(result, "warm-up", func(interval *Interval) bool { return interval.IsWarmup })
	report.Run = summarizeMatching(result, "run", func(interval *Interval) bool { return !interval.IsWarmup })
	for _, timeRange := range result.Ranges {
		if summary := summarizeMatching(result, timeRange.Name, timeRange.overlapsInterval); summary != nil {
			report.Ranges = append(report.Ranges, *summary)
		}
	}
	report.Figures = slices.Concat(report.Figures, compareParityCost(report.Ranges), computeTransferCosts(report.Ranges))
	return report
}

// compareParityCost returns no figure unless ranges has both stages of ScenarioParityCost.
func compareParityCost(ranges []Summary) []Figure {
	stages := map[string]Summary{}
	for _, summary := range ranges {
		stages[summary.Name] = summary
	}
	with, without := stages[stageWithParity], stages[stageWithoutParity]
	if with.Parity == nil || without.Seconds == 0 {
		return nil
	}
	return []Figure{
		{"network_bytes_over_no_parity", computeRatio(with.NetworkByteRate, without.NetworkByteRate)},
		{"stored_bytes_over_no_parity", with.Parity.StoredOverDocuments},
		{"cpu_over_no_parity", computeRatio(with.PeerCorePercent, without.PeerCorePercent)},
	}
}

// summarizeMatching returns nil if no Interval matches.
func summarizeMatching(result *Result, name string, matches func(*Interval) bool) *Summary {
	intervals := slices.DeleteFunc(slices.Clone(result.Intervals), func(interval Interval) bool { return !matches(&interval) })
	if len(intervals) == 0 {
		return nil
	}
	return new(summarizeIntervals(name, intervals, result))
}

// findViolations considers every phase, including the warm-up. Where faults are
// expected, objects may be overdue during the run, and may stay on unreachable peers.
func findViolations(result *Result) []string {
	violations := append([]string{}, result.ScenarioFailures...)
	addViolation := func(count int64, description string) {
		if count > 0 {
			violations = append(violations, fmt.Sprintf("%d %s", count, description))
		}
	}
	var operations Operations
	var overdueCount int64
	operations.addTotals(&result.Load.Fragmentation)
	operations.addTotals(&result.ReadBack)
	for index := range result.Intervals {
		operations.addTotals(&result.Intervals[index].Flows.Reads)
		operations.addTotals(&result.Intervals[index].Flows.Writes)
		for _, series := range result.Intervals[index].Flows.Series {
			operations.addTotals(series)
		}
		overdueCount = max(overdueCount, result.Intervals[index].Levels.OverdueCount)
	}
	addViolation(int64(operations.Counts[VerdictWrong]), "wrong answers")
	addViolation(int64(operations.Counts[VerdictLost]), "reads of a missing or corrupt copy")

	// A repetition verifies the contents, but the first refusal still counts.
	countRefusals := func(verdict Verdict) int64 {
		return int64(max(result.RefusedFirstReadBacks.Counts[verdict], result.ReadBack.Counts[verdict]))
	}
	addViolation(countRefusals(VerdictNoMajority)+countRefusals(VerdictOtherRefusal), "objects refused in the read-back")
	var audit AuditResult
	if result.Audit != nil {
		audit = *result.Audit
	}
	addViolation(audit.MissingCount, "missing copies in the audit")
	addViolation(audit.DuplicateCount, "duplicate copies in the audit")
	addViolation(audit.WrongStripeCount, "stripes that decode to wrong bytes in the audit")
	addViolation(audit.OverdueCount, "overdue objects in the audit")
	addViolation(audit.IncompleteGroupCount, "groups that the audit could not check")
	if !result.ExpectsFaults {
		addViolation(overdueCount, "overdue objects during the run")
		addViolation(countRefusals(VerdictHolderUnreachable), "objects on unreachable holders in the read-back")
		addViolation(audit.UnreachablePeerCount, "unreachable peers in the audit")
	}
	return violations
}
