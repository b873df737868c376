// Package recovery rebuilds witness groups whose majority is gone for good.
//
// A Run asks the peers, for an administrator or for the leader of a rebuilt group, and a Service answers. A Run
// takes any number of groups through the same steps together,
// so that each step sends one request to each peer, however many groups are lost.
// The package is deterministic and performs no I/O of its own.
package recovery

import (
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/core/witness"
	"custody/internal/protocol"
)

// Config holds the dependencies of a Run.
type Config struct {
	Reactor *reactor.Reactor
	Table   *directory.Table
	Router  *routing.Router
	// ReplyTimeout is the silence after which a peer counts as unresponsive, and a group as having no majority.
	ReplyTimeout time.Duration
	// ReadHeader reads and verifies the header of an object. It must not block, and must run done as its own event.
	ReadHeader func(object protocol.ObjectID, done func(*protocol.Describe, error))
}

// Options are the administrator's choices for a Run.
type Options struct {
	// IsDryRun changes nothing.
	IsDryRun bool
	// AcceptsStale starts and opens a group although some peers cannot be asked. It may then serve superseded versions.
	AcceptsStale bool
	// AcceptsLoss finishes a recovery although revoked peers may have held objects that no source replica records.
	// With AcceptsStale the group confirms absences although some peers were not asked.
	AcceptsLoss bool
	// AcceptsLostWrites starts a generation although the lost voters may have acknowledged writes that no source replica knows.
	AcceptsLostWrites bool
	// AcceptsDecoded serves and rebuilds the unrecovered documents that parity can decode, although lost writes may have deleted or overwritten them.
	// The consent lasts for the generation, so it covers the documents whose shards return later.
	AcceptsDecoded bool
	// AwaitsDecisiveWitnesses starts no generation, even with AcceptsStale, while the unreachable witnesses are a majority or have the only ledger.
	AwaitsDecisiveWitnesses bool
}

// Report describes what one run did to one group, or for a dry run what it would start from.
type Report struct {
	Group      protocol.GroupID    `json:"group"`
	Generation protocol.Generation `json:"generation"` // Of the rebuilt group.
	IsDryRun   bool                `json:"is_dry_run"`
	IsResumed  bool                `json:"is_resumed"`  // An earlier run created the generation.
	IsOpen     bool                `json:"is_open"`     // The group answers reads and accepts writes.
	IsFinished bool                `json:"is_finished"` // Every peer was asked, so the group answers "not found" again.
	// Survivors have a replica of the lost group, the freshest first.
	Survivors []protocol.PeerID `json:"survivors"`
	// LostWitnesses are the voters of the lost group that are retired, have no replica, or cannot verify theirs.
	LostWitnesses []protocol.PeerID `json:"lost_witnesses"`
	// WaitingWitnesses could not rule out an old disk after a reboot. They would complete a majority.
	WaitingWitnesses []protocol.PeerID `json:"waiting_witnesses,omitempty"`
	// UnreachableWitnesses may have a fresher replica than any source replica, or may form a majority elsewhere.
	// Once the generation has started, they are those whose ledgers it awaits.
	UnreachableWitnesses []protocol.PeerID `json:"unreachable_witnesses"`
	// FoundObjectCount counts the documents with a copy from an earlier generation on a reachable peer.
	FoundObjectCount int   `json:"found_object_count"`
	AdoptedCount     int   `json:"adopted_count"`
	UnrecoveredCount int64 `json:"unrecovered_count"` // Records for which no copy was found. Reads of them are refused.
	NamelessCount    int64 `json:"nameless_count"`    // Adopted objects whose header could not be read.
	// DecodableCount is the part of UnrecoveredCount that AcceptsDecoded would make readable, and DecodedCount what it has in this run.
	DecodableCount int64 `json:"decodable_count"`
	DecodedCount   int64 `json:"decoded_count"`
	// UnreachablePeers may hold copies of the group, and no run has asked them. Recovery finishes once each has answered a run or is revoked.
	UnreachablePeers []protocol.PeerID `json:"unreachable_peers"`
	// DamagedPeers answered, but do not count as asked, because a damaged label may hide the newest copy of an object.
	DamagedPeers []protocol.PeerID `json:"damaged_peers,omitempty"`
	// LostHolders were revoked unasked, and may have held objects that no source replica records. Only AcceptsLoss finishes such a recovery.
	LostHolders []protocol.PeerID `json:"lost_holders"`
	// ConfirmsAbsence means that the group answers "not found", completes its listings and accepts conditional creates.
	ConfirmsAbsence bool `json:"confirms_absence"`
}

// Result is the outcome of a Run for one group. With an error, Report has what was known until then.
type Result struct {
	Report
	Err error
	// HasMajority means that the group answered, and needs no recovery. Err then matches ErrGroupIsAlive.
	HasMajority bool
	// KeptRecords are the versions that the group neither serves nor knows to be obsolete.
	KeptRecords []protocol.Record
	// RecordCounts has the number of records of each holder.
	RecordCounts map[protocol.PeerID]int64
}

// Step is one step of a Run. A run may be abandoned or delayed at any point, and other runs may overtake it.
type Step int

// The steps, in their order.
const (
	StepDiscover Step = iota
	StepPoll
	StepPlan
	StepClaim
	StepBootstrap
	StepList
	StepAdopt
	StepRecord
	StepOpen
	StepDescribe
	StepFinish
	StepReport
	StepDone
)

// Run is one attempt to rebuild some groups, or to resume their recoveries. Its methods must run inside the driver of its Reactor.
type Run struct {
	config     Config
	options    Options
	nextStep   Step
	groups     []*groupRun
	groupsByID map[protocol.GroupID]*groupRun
	// unresponsivePeers are asked only once, so that each costs one timeout.
	unresponsivePeers map[protocol.PeerID]bool
	pingedPeers       map[protocol.PeerID]bool // They have answered the ping of StepDiscover.
	polledPeers       map[protocol.PeerID]bool // They have reported their replicas.
	listedPeers       []protocol.PeerID        // They have saved the fences, and have listed all their copies.
	damagedPeers      []protocol.PeerID
	supportedFormats  map[protocol.PeerID]protocol.FormatVersion // Of polledPeers.
	skippedPeers      []protocol.PeerID                          // An earlier run has asked them. Sorted.
	// localWitness, unless nil, leads the only group of the run and executes its commands.
	localWitness *witness.Service
}

// groupRun is the state of a Run for one group.
type groupRun struct {
	Result
	poll       groupPoll
	plan       *generationPlan      // Nil if the run resumes a generation.
	route      protocol.GroupConfig // Of Generation, unless this is a dry run.
	candidates map[protocol.ObjectID][]candidate
	// supersededVersions were offered in vain by the run that started the generation. Their holders may have handed them off meanwhile.
	supersededVersions map[protocol.ObjectID]protocol.Version
	// unmergedWitnesses had a ledger of an earlier generation when they listed their copies. They have no replica IDs.
	unmergedWitnesses []protocol.Member
	// postponedPeers do not count as asked for this group, although they are among the listed peers.
	postponedPeers map[protocol.PeerID]bool
	// hasUnreadHeader means that a later run could read a header that this one could not.
	hasUnreadHeader bool
	isLossAccepted  bool
	// acceptsCopies also holds after a finished recovery, which lists late copies among the quarantined ones.
	acceptsCopies bool
	// isHealthy means that the group had finished its recovery, had every name and awaited no consent when the run began.
	isHealthy bool
}

// NewRun returns a run for at most protocol.MaxRecoveryGroupCount distinct groups, in ascending order.
func NewRun(config Config, groups []protocol.GroupID, options Options) *Run {
	r := &Run{
		config: config, options: options, groupsByID: map[protocol.GroupID]*groupRun{}, pingedPeers: map[protocol.PeerID]bool{},
		unresponsivePeers: map[protocol.PeerID]bool{}, polledPeers: map[protocol.PeerID]bool{}, supportedFormats: map[protocol.PeerID]protocol.FormatVersion{},
	}
	for _, id := range groups {
		none := []protocol.PeerID{}
		g := &groupRun{candidates: map[protocol.ObjectID][]candidate{}, postponedPeers: map[protocol.PeerID]bool{}, acceptsCopies: true}
		g.supersededVersions = map[protocol.ObjectID]protocol.Version{}
		g.Report = Report{Group: id, IsDryRun: options.IsDryRun, Survivors: none, LostWitnesses: none, UnreachableWitnesses: none, UnreachablePeers: none, LostHolders: none}
		r.groups, r.groupsByID[id] = append(r.groups, g), g
	}
	return r
}

// GetNextStep returns the step that RunStep would run.
func (r *Run) GetNextStep() Step { return r.nextStep }

// RunStep runs the next step for each group that needs it, and then done. The next step must not be StepDone.
func (r *Run) RunStep(done func()) {
	step := r.nextStep
	finishStep := func() {
		r.nextStep++
		done()
	}
	if r.options.IsDryRun && step > StepPlan && step != StepList && step != StepReport {
		finishStep()
		return
	}
	[...]func(done func()){
		StepDiscover: r.discoverPeers, StepPoll: r.pollPeers, StepPlan: r.planGenerations,
		StepClaim: r.claimGenerations, StepBootstrap: r.bootstrapGenerations,
		StepList: r.listCandidates, StepAdopt: r.adoptCandidates, StepRecord: r.recordAskedPeers,
		StepOpen: r.openGroups, StepDescribe: r.describeRecords, StepFinish: r.finishRecoveries, StepReport: r.completeReports,
	}[step](finishStep)
}

// ListResults returns the results so far, in the order of the groups.
func (r *Run) ListResults() []Result {
	results := make([]Result, len(r.groups))
	for index, g := range r.groups {
		results[index] = g.Result
	}
	return results
}

// selectGroups returns the groups that have not failed, and for which isSelected holds.
func (r *Run) selectGroups(isSelected func(*groupRun) bool) []*groupRun {
	return slices.DeleteFunc(slices.Clone(r.groups), func(g *groupRun) bool { return g.Err != nil || !isSelected(g) })
}

func (g *groupRun) isPlanned() bool    { return g.plan != nil }
func (g *groupRun) isUnfinished() bool { return !g.IsFinished }
func (g *groupRun) needsListing() bool { return g.acceptsCopies }
