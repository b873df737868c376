package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// maxExampleCount bounds the error messages that a Result retains for each Verdict.
const maxExampleCount = 5

// Result is the mergeable record of some phases of some shards.
type Result struct {
	Dataset Dataset `json:"dataset"`
	// Shards lists the shards that ran each phase.
	Shards           map[Phase][]Shard `json:"shards"`
	ExpectsFaults    bool              `json:"expects_faults,omitempty"`
	Load             LoadResult        `json:"load,omitzero"`
	Links            *Links            `json:"links,omitempty"`
	Intervals        []Interval        `json:"intervals,omitempty"` // In time order.
	Ranges           []Range           `json:"ranges,omitempty"`
	Figures          []Figure          `json:"figures,omitempty"`
	ScenarioFailures []string          `json:"scenario_failures,omitempty"`
	ReadBack         Operations        `json:"read_back,omitzero"`
	// RefusedFirstReadBacks has the first verdicts of the objects whose read-back was repeated. ReadBack has their last ones.
	RefusedFirstReadBacks Operations           `json:"refused_first_read_backs,omitzero"`
	Audit                 *AuditResult         `json:"audit,omitempty"`
	Examples              map[Verdict][]string `json:"examples,omitempty"`
}

// LoadResult describes the initial load.
type LoadResult struct {
	Start       time.Time `json:"start"`
	End         time.Time `json:"end"`
	ObjectCount int64     `json:"object_count"`
	ByteCount   int64     `json:"byte_count"`
	RetryCount  int64     `json:"retry_count"`
	// Fragmentation counts the deletes and overwrites that followed, outside Start and End.
	Fragmentation Operations `json:"fragmentation,omitzero"`
}

// AuditResult is the comparison of the custody records with the disks.
type AuditResult struct {
	CheckedCount         int64 `json:"checked_count"`
	MissingCount         int64 `json:"missing_count"` // Includes corrupt and lost copies.
	DuplicateCount       int64 `json:"duplicate_count"`
	WrongStripeCount     int64 `json:"wrong_stripe_count"`
	OverdueCount         int64 `json:"overdue_count"`
	StrandedCount        int64 `json:"stranded_count"`
	UnreachablePeerCount int64 `json:"unreachable_peer_count"`
	IncompleteGroupCount int64 `json:"incomplete_group_count"`
}

// Figure is a measurement that a Scenario made.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// Merge adds the result of other shards or phases of the same benchmark.
func (r *Result) Merge(other *Result) error {
	if r.Dataset == (Dataset{}) {
		r.Dataset = other.Dataset
	}
	if r.Dataset != other.Dataset {
		return fmt.Errorf("dataset is %+v, expected %+v", other.Dataset, r.Dataset)
	}
	if err := r.mergeShards(other); err != nil {
		return err
	}
	for index := range other.Intervals {
		if err := r.mergeInterval(&other.Intervals[index]); err != nil {
			return err
		}
	}
	r.ExpectsFaults = r.ExpectsFaults || other.ExpectsFaults
	r.Links = cmp.Or(r.Links, other.Links)
	r.Load.addTotals(&other.Load)
	r.Ranges = append(r.Ranges, other.Ranges...)
	r.Figures = append(r.Figures, other.Figures...)
	r.ScenarioFailures = append(r.ScenarioFailures, other.ScenarioFailures...)
	r.ReadBack.addTotals(&other.ReadBack)
	r.RefusedFirstReadBacks.addTotals(&other.RefusedFirstReadBacks)
	if other.Audit != nil {
		r.Audit = cmp.Or(r.Audit, new(AuditResult))
		r.Audit.addTotals(other.Audit)
	}
	for verdict, examples := range other.Examples {
		for _, example := range examples {
			r.addExample(verdict, example)
		}
	}
	return nil
}

// mergeShards refuses a result that would be counted twice. A shard may have several runs at different times.
func (r *Result) mergeShards(other *Result) error {
	for phase, shards := range other.Shards {
		for _, shard := range shards {
			known := r.Shards[phase]
			if len(known) > 0 && known[0].Count != shard.Count {
				return fmt.Errorf("%s phase has shard %s, expected one of %d shards", phase, shard, known[0].Count)
			}
			if !slices.Contains(known, shard) {
				r.addShard(phase, shard)
			} else if phase != PhaseRun {
				return fmt.Errorf("%s phase of shard %s is given twice", phase, shard)
			}
		}
	}
	return nil
}

func (r *Result) addShard(phase Phase, shard Shard) {
	if r.Shards == nil {
		r.Shards = map[Phase][]Shard{}
	}
	r.Shards[phase] = append(r.Shards[phase], shard)
}

func (r *Result) mergeInterval(other *Interval) error {
	index, found := slices.BinarySearchFunc(r.Intervals, other.Start, func(interval Interval, start time.Time) int {
		return interval.Start.Compare(start)
	})
	if len(r.Intervals) > 0 && r.Intervals[0].Length != other.Length {
		return fmt.Errorf("sampling period is %s, expected %s", other.Length, r.Intervals[0].Length)
	}
	if !found {
		r.Intervals = slices.Insert(r.Intervals, index, Interval{Start: other.Start, Length: other.Length})
	}
	interval := &r.Intervals[index]
	interval.ShardCount += other.ShardCount
	if interval.ShardCount > len(r.Shards[PhaseRun]) {
		return fmt.Errorf("run phase of a shard is given twice for %s", other.Start.Format(time.RFC3339))
	}
	interval.IsWarmup = interval.IsWarmup || other.IsWarmup
	interval.Flows.addTotals(&other.Flows)
	interval.Levels.addTotals(&other.Levels)
	return nil
}

func (r *Result) addExample(verdict Verdict, message string) {
	if r.Examples == nil {
		r.Examples = map[Verdict][]string{}
	}
	if len(r.Examples[verdict]) < maxExampleCount {
		r.Examples[verdict] = append(r.Examples[verdict], message)
	}
}

func (a *AuditResult) addTotals(other *AuditResult) {
	a.CheckedCount += other.CheckedCount
	a.MissingCount += other.MissingCount
	a.DuplicateCount += other.DuplicateCount
	a.WrongStripeCount += other.WrongStripeCount
	a.OverdueCount += other.OverdueCount
	a.StrandedCount += other.StrandedCount
	a.UnreachablePeerCount += other.UnreachablePeerCount
	a.IncompleteGroupCount += other.IncompleteGroupCount
}

func (l *LoadResult) addTotals(other *LoadResult) {
	if other.Start.IsZero() {
		return
	}
	if l.Start.IsZero() || other.Start.Before(l.Start) {
		l.Start = other.Start
	}
	if other.End.After(l.End) {
		l.End = other.End
	}
	l.ObjectCount += other.ObjectCount
	l.ByteCount += other.ByteCount
	l.RetryCount += other.RetryCount
	l.Fragmentation.addTotals(&other.Fragmentation)
}

// WriteResult replaces the file at path atomically.
func WriteResult(path string, result *Result) error {
	return writeVersionedFile(path, resultFile, result)
}

// MergeFiles merges the files that WriteResult wrote.
func MergeFiles(paths []string) (*Result, error) {
	merged := new(Result)
	for _, path := range paths {
		var result Result
		if err := readVersionedFile(path, resultFile, &result); err != nil {
			return nil, err
		}
		if err := merged.Merge(&result); err != nil {
			return nil, fmt.Errorf("merge %s: %w", path, err)
		}
	}
	return merged, nil
}
