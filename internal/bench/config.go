package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Phase is a part of a benchmark that can run alone.
type Phase string

// The phases.
const (
	PhaseLoad    Phase = "load"    // Stores the objects, and fragments the archive.
	PhaseProtect Phase = "protect" // Waits until the shard's groups have protected their documents.
	PhaseRun     Phase = "run"     // Reads and writes during rotation, and records the time series.
	PhaseVerify  Phase = "verify"  // Reads the objects back.
	PhaseAudit   Phase = "audit"   // Compares the records with the disks. It needs the administrator's profile.
)

// AllPhases lists the phases in the order in which they run.
var AllPhases = []Phase{PhaseLoad, PhaseProtect, PhaseRun, PhaseVerify, PhaseAudit}

// Config describes one invocation of a benchmark.
type Config struct {
	Dataset Dataset
	Shard   Shard
	Phases  []Phase

	LoadMode LoadMode
	// FragmentShare of the objects are deleted or overwritten, in equal parts, after the load.
	FragmentShare float64
	// Concurrency is the number of single puts, deletes or reads in progress outside the run phase.
	Concurrency int

	// Start is the earliest time at which the run phase begins. It is rounded up to a multiple of SamplingPeriod.
	Start          time.Time
	Warmup         time.Duration
	Duration       time.Duration // After the warm-up. With a Scenario, it is the duration of a lasting fault.
	SamplingPeriod time.Duration
	// ReadRate and WriteRate are operations per second over all shards.
	ReadRate, WriteRate float64
	// ReportsHolders adds a line of progress with the holder of each overwrite of the run phase, once it is acknowledged.
	ReportsHolders bool
	// HotReadRate is the additional reads per second of one document in each shard.
	HotReadRate float64
	// HouseholdUploadShare and HouseholdDownloadShare of the homes have a greedy TCP flow beside their peer.
	HouseholdUploadShare, HouseholdDownloadShare float64
	// VerifyShare of the objects that were written only once are read back. All others always are.
	VerifyShare float64
	// VerifyListPath, if not empty, is a file with the IDs of further objects to read back, separated by white space.
	VerifyListPath string
	// ExpectsFaults permits overdue objects during the run, and unreachable holders after it.
	ExpectsFaults bool

	// AbsentPeerCount peers join a local archive and vanish before the first phase.
	AbsentPeerCount int

	Scenario   ScenarioName // Empty for none.
	ChurnRate  float64      // Percent of the peers that vanish per hour, in ScenarioChurn and ScenarioPermanentChurn.
	UplinkRate int64        // Bytes per second, in ScenarioEvacuation.

	// StatePath is the file that carries the record of acknowledged writes between invocations.
	StatePath string
	// ResultPath, if not empty, is rewritten after each Interval and each phase.
	ResultPath string
	// ReportProgress prints one line.
	ReportProgress func(format string, arguments ...any)
}

// Validate reports the first setting that is out of range or contradicts another.
func (c *Config) Validate() error {
	if err := c.Dataset.Validate(); err != nil {
		return err
	}
	if index := slices.IndexFunc(c.Phases, func(phase Phase) bool { return !slices.Contains(AllPhases, phase) }); index >= 0 {
		return fmt.Errorf("invalid phase %q: expected one of %v", c.Phases[index], AllPhases)
	}
	_, isKnownScenario := scenarios[c.Scenario]
	switch {
	case len(c.Phases) == 0:
		return fmt.Errorf("no phase is selected: expected some of %v", AllPhases)
	case c.Shard.Count > c.Dataset.ObjectCount:
		return fmt.Errorf("%d shards exceed the %d objects", c.Shard.Count, c.Dataset.ObjectCount)
	case c.LoadMode != LoadBulk && c.LoadMode != LoadPut && c.LoadMode != LoadGroups:
		return fmt.Errorf("invalid load mode %q: expected %s, %s or %s", c.LoadMode, LoadBulk, LoadPut, LoadGroups)
	case c.LoadMode == LoadGroups && c.FragmentShare > 0:
		return fmt.Errorf("load mode %s cannot fragment the archive, because other shards may still be loading", LoadGroups)
	case !isWithin(c.FragmentShare, 0, 1) || !isWithin(c.VerifyShare, 0, 1):
		return fmt.Errorf("the shares to fragment and verify are %g and %g, expected 0 to 1", c.FragmentShare, c.VerifyShare)
	case !isWithin(c.ReadRate, 0, maxRate) || !isWithin(c.WriteRate, 0, maxRate):
		return fmt.Errorf("the read and write rates are %g and %g, expected 0 to %g", c.ReadRate, c.WriteRate, maxRate)
	case !isWithin(c.HotReadRate, 0, maxRate):
		return fmt.Errorf("the rate of hot reads is %g, expected 0 to %g", c.HotReadRate, maxRate)
	case !isWithin(c.HouseholdUploadShare, 0, 1) || !isWithin(c.HouseholdDownloadShare, 0, 1):
		return fmt.Errorf("the shares of homes that upload and download are %g and %g, expected 0 to 1", c.HouseholdUploadShare, c.HouseholdDownloadShare)
	case c.Concurrency < 1:
		return fmt.Errorf("the concurrency is %d, expected at least 1", c.Concurrency)
	case c.SamplingPeriod < time.Second:
		return fmt.Errorf("the sampling period is %s, expected at least 1s", c.SamplingPeriod)
	case c.Warmup < 0 || c.Duration <= 0:
		return fmt.Errorf("the warm-up is %s and the duration is %s, expected neither negative and a duration above 0", c.Warmup, c.Duration)
	case c.Scenario != "" && !isKnownScenario:
		return fmt.Errorf("invalid scenario %q: expected one of %v", c.Scenario, ListScenarios())
	case c.Scenario != "" && (!isWithin(c.ChurnRate, minChurnRate, maxRate) || c.UplinkRate <= 0):
		return fmt.Errorf("the churn rate is %g and the uplink is %d bytes/s, expected both above 0", c.ChurnRate, c.UplinkRate)
	case c.StatePath == "" && !c.hasPhase(PhaseLoad) && (c.hasPhase(PhaseRun) || c.hasPhase(PhaseVerify)):
		return errors.New("without the load phase, the run and verify phases need the state file that it wrote")
	}
	return nil
}

const (
	maxRate      = 1e7
	minChurnRate = 0.01
)

// isWithin is false for NaN.
func isWithin(value, lowest, highest float64) bool { return value >= lowest && value <= highest }

func (c *Config) hasPhase(phase Phase) bool { return slices.Contains(c.Phases, phase) }
