package bench

import (
	"bytes"
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

var testOrigin = time.Unix(1_800_000_000, 0)

// newTestResult returns four Intervals of 5 s, of which the first is warm-up.
func newTestResult(shard Shard, readLatency time.Duration) *Result {
	result := &Result{Dataset: Dataset{Seed: 1, ObjectCount: 1000, Sizes: SizesSmall}}
	result.addShard(PhaseRun, shard)
	for index := range 4 {
		interval := Interval{
			Start: testOrigin.Add(time.Duration(index) * 5 * time.Second), Length: 5 * time.Second, IsWarmup: index == 0,
			ShardCount: 1,
			Flows:      Flows{HandoffCount: 600, HandoffByteCount: 600_000, DueHandoffCount: 500, CPUTime: time.Second / 2},
			Levels:     Levels{ReachablePeerCount: 5, ActivePeerCount: 5, CopyCount: 500, MaxCopyCount: int64(110 + 20*shard.Index)},
		}
		interval.Flows.Reads.addCount(VerdictAnswered, 90)
		interval.Flows.Reads.addCount(VerdictNoMajority, 10)
		interval.Flows.Reads.Latency.Record(readLatency, 90)
		result.Intervals = append(result.Intervals, interval)
	}
	return result
}

func writeTestResults(t *testing.T, results ...*Result) (paths []string) {
	for index, result := range results {
		paths = append(paths, filepath.Join(t.TempDir(), strconv.Itoa(index)))
		if err := WriteResult(paths[index], result); err != nil {
			t.Fatal(err)
		}
	}
	return paths
}

func TestMergedShardsGiveTheFiguresOfTheWholeArchive(t *testing.T) {
	results := []*Result{newTestResult(Shard{Index: 0, Count: 2}, time.Millisecond), newTestResult(Shard{Index: 1, Count: 2}, 100*time.Millisecond)}
	for _, result := range results {
		for index := range result.Intervals {
			// 90 of 180 reads are answered, or 90 of 120 without DeadHolderCount.
			reads := &result.Intervals[index].Flows.Reads
			reads.addCount(VerdictHolderUnreachable, 80)
			reads.DeadHolderCount = 60
		}
	}
	merged, err := MergeFiles(writeTestResults(t, results...))
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"relative=5s..12s", "absolute=1800000015..2027-01-15T08:00:20Z"} {
		if err := merged.AddRange(text); err != nil {
			t.Fatal(err)
		}
	}
	merged.ExpectsFaults = true
	report := NewReport(merged)
	for name, values := range map[string][2]float64{
		"seconds":           {report.Run.Seconds, 15},
		"raw rate":          {report.Run.RawHandoffRate, 240},
		"counted rate":      {report.Run.HandoffRate, 200},
		"byte rate":         {report.Run.HandoffByteRate, 200_000},
		"CPU per handoff":   {report.Run.CPUPerHandoff, 1000},
		"CPU per peer":      {report.Run.PeerCorePercent, 2},
		"fullest peer":      {report.Run.FullestOverMean, 1.3},
		"answered":          {report.Run.Reads.AnsweredPercent, 50},
		"with live holders": {report.Run.Reads.AnsweredWithoutDeadHoldersPercent, 75},
		"read p50":          {report.Run.Reads.P50, 1},
		"read p99":          {report.Run.Reads.P99, 100},
		"relative range":    {report.Ranges[0].Seconds, 10},
		"absolute range":    {report.Ranges[1].Seconds, 5},
	} {
		// The tolerance is the width of a histogram bucket.
		if actual, expected := values[0], values[1]; math.Abs(actual/expected-1) > 0.045 {
			t.Errorf("%s is %g, expected %g", name, actual, expected)
		}
	}
	if len(report.Violations) > 0 {
		t.Errorf("violations are %q, expected none", report.Violations)
	}
}

func TestParityCostComparesItsTwoStages(t *testing.T) {
	result := newTestResult(WholeArchive, time.Millisecond)
	with, without := &result.Intervals[1], &result.Intervals[3]
	with.Flows.NetworkByteCount, with.Flows.ReadByteCount, with.Flows.CPUTime = 1300, 100, 3*without.Flows.CPUTime
	with.Levels.DocumentByteCount, with.Levels.ParityByteCount = 1000, 1500
	without.Flows.NetworkByteCount, without.Flows.ReadByteCount = 1050, 50
	result.Ranges = []Range{{Name: stageWithParity, Start: with.Start, End: with.getEnd()}, {Name: stageWithoutParity, Start: without.Start, End: without.getEnd()}}
	expected := []Figure{{"network_bytes_over_no_parity", 1.2}, {"stored_bytes_over_no_parity", 2.5}, {"cpu_over_no_parity", 3}}
	isClose := func(left, right Figure) bool {
		return left.Name == right.Name && math.Abs(left.Value-right.Value) < 1e-9
	}
	if actual := NewReport(result).Figures; !slices.EqualFunc(actual, expected, isClose) {
		t.Errorf("the figures are %v, expected %v", actual, expected)
	}
}

func TestMergeRefusesIncompatibleResults(t *testing.T) {
	for expected, change := range map[string]func(*Result){
		"dataset is":         func(r *Result) { r.Dataset.Seed++ },
		"one of 2 shards":    func(r *Result) { r.Shards[PhaseRun][0].Count = 3 },
		"given twice":        func(r *Result) { r.Shards[PhaseRun][0].Index = 0 },
		"sampling period is": func(r *Result) { r.Intervals[0].Length = time.Second },
	} {
		other := newTestResult(Shard{Index: 1, Count: 2}, time.Millisecond)
		change(other)
		_, err := MergeFiles(writeTestResults(t, newTestResult(Shard{Index: 0, Count: 2}, time.Millisecond), other))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestEveryBrokenPromiseIsAViolation(t *testing.T) {
	for name, change := range map[string]func(*Result){
		"wrong read in warm-up": func(r *Result) { r.Intervals[0].Flows.Reads.addCount(VerdictWrong, 1) },
		"wrong write":           func(r *Result) { r.Intervals[1].Flows.Writes.addCount(VerdictWrong, 1) },
		"lost in read-back":     func(r *Result) { r.ReadBack.addCount(VerdictLost, 1) },
		"refused in read-back":  func(r *Result) { r.ReadBack.addCount(VerdictHolderUnreachable, 1) },
		"overdue in run":        func(r *Result) { r.Intervals[2].Levels.OverdueCount = 1 },
		"wrong stripe in audit": func(r *Result) { r.Audit = &AuditResult{WrongStripeCount: 1} },
		"missing in audit":      func(r *Result) { r.Audit = &AuditResult{MissingCount: 1} },
		"duplicate in audit":    func(r *Result) { r.Audit, r.ExpectsFaults = &AuditResult{DuplicateCount: 1}, true },
	} {
		result := newTestResult(WholeArchive, time.Millisecond)
		change(result)
		if violations := NewReport(result).Violations; len(violations) != 1 {
			t.Errorf("%s: violations are %q, expected one", name, violations)
		}
	}
}

func TestPlotIsWellFormedAndKeepsRangeNamesAsText(t *testing.T) {
	result := newTestResult(WholeArchive, time.Millisecond)
	if err := result.AddRange("<a & b>=0s..10s"); err != nil {
		t.Fatal(err)
	}
	var plot bytes.Buffer
	if err := WritePlot(&plot, result); err != nil {
		t.Fatal(err)
	}
	var document struct {
		RangeNames []string   `xml:"g>text"`
		Lines      []struct{} `xml:"g>g>polyline"`
	}
	if err := xml.Unmarshal(plot.Bytes(), &document); err != nil {
		t.Fatal(err)
	}
	if len(document.RangeNames) != 1 || document.RangeNames[0] != "<a & b>" || len(document.Lines) != len(plottedSeries) {
		t.Errorf("plot has ranges %q and %d lines, expected one range and %d lines", document.RangeNames, len(document.Lines), len(plottedSeries))
	}
}

func FuzzMergeFiles(f *testing.F) {
	path := filepath.Join(f.TempDir(), "result")
	if err := WriteResult(path, newTestResult(WholeArchive, time.Millisecond)); err != nil {
		f.Fatal(err)
	}
	valid, err := os.ReadFile(path)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Add(valid[:len(valid)/2])
	f.Fuzz(func(t *testing.T, contents []byte) {
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
		if result, err := MergeFiles([]string{path}); err == nil {
			NewReport(result)
		}
	})
}
