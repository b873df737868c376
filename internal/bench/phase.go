package bench

// Phase is a part of a benchmark that can run alone.
type Phase string

// The phases, in the order in which they run.
const (
	PhaseLoad   Phase = "load"   // Stores the objects, and fragments the archive.
	PhaseRun    Phase = "run"    // Reads and writes during rotation, and records the time series.
	PhaseVerify Phase = "verify" // Reads the objects back.
	PhaseAudit  Phase = "audit"  // Compares the records with the disks. Only shard 0 runs it.
)

// AllPhases lists the phases in order.
var AllPhases = []Phase{PhaseLoad, PhaseRun, PhaseVerify, PhaseAudit}
