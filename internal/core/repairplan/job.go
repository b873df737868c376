package repairplan

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"custody/internal/protocol"
)

// JobKind is the reason for a job. A lower kind goes first.
type JobKind uint8

// The kinds.
const (
	JobFill     JobKind = iota // Gives the missing slots of a stripe their shards.
	JobProtect                 // Creates a stripe of documents that are in none.
	JobRebuild                 // Replaces the lost members of a stripe that needs no fill yet.
	JobRestripe                // Creates a stripe of members of older ones.
	JobSample                  // Computes one parity object again, to check its stripe.
)

// Job is the work on one stripe.
type Job struct {
	Kind   JobKind
	Stripe protocol.StripeID // Zero for a new stripe.
	// Documents has the members of a new stripe, or those that an existing one rebuilds.
	Documents   []Document
	ParitySlots protocol.SlotSet // Of an existing stripe.
	// IsUnbudgeted is set if a client's store or delete has caused the job, so that the job keeps pace with that client.
	IsUnbudgeted bool
	// IsUrgent lets the job go to an encoder that is nearly at its capacity.
	IsUrgent bool
	// IsAwaited is set if a staged store or a refused write waits for the job. It then shares no transfer and no queue with bulk work.
	IsAwaited bool
	// SlotOrder, unless nil, is the permutation from whose start a new stripe takes its parity slots. Stripes that share one have their rows in the fewest classes.
	SlotOrder []int

	length                  int64 // Of each column and parity row.
	columnCount, spareCount int
	// Of a new stripe.
	maxMemberSize int64
	pieceCount    int
}

func (j *Job) addMember(member Document) {
	j.Documents, j.maxMemberSize, j.pieceCount = append(j.Documents, member), max(j.maxMemberSize, member.Size), 1
	if member.MayBeCut {
		j.pieceCount = protocol.CountPieces(len(j.Documents))
	}
	_, j.length = protocol.GetRowRange(0, j.maxMemberSize, j.pieceCount)
	j.columnCount = max(len(j.Documents)*j.pieceCount, protocol.MinColumnCount)
}

// Admission is what decides when a job starts, and which encoders accept it. The jobs of one derivation agree in it.
type Admission struct {
	IsUnbudgeted, IsUrgent, IsAwaited bool
	IsRepair                          bool // The job maintains the protection of documents that are in a stripe.
	RebuildsDocuments                 bool
}

// GetAdmission returns the Admission of the job.
func (j *Job) GetAdmission() Admission {
	return Admission{
		IsUnbudgeted: j.IsUnbudgeted, IsUrgent: j.IsUrgent, IsAwaited: j.IsAwaited,
		IsRepair: j.Kind != JobProtect, RebuildsDocuments: j.Stripe != 0 && len(j.Documents) > 0,
	}
}

func (j *Job) countOutputs() int {
	if j.Stripe == 0 {
		return j.columnCount + protocol.SpareShardCount - len(j.Documents)
	}
	return j.ParitySlots.CountSlots() + len(j.Documents)
}

func (j *Job) getOutputSize() int64 {
	if j.Stripe == 0 {
		return int64(j.countOutputs()) * j.length
	}
	size := int64(j.ParitySlots.CountSlots()) * j.length
	for _, rebuilt := range j.Documents {
		size += rebuilt.Size
	}
	return size
}

// getReadSize omits the fillers of a new stripe, which the encoder generates.
func (j *Job) getReadSize() int64 {
	if j.Stripe == 0 {
		return int64(len(j.Documents)*j.pieceCount) * j.length
	}
	return int64(j.columnCount) * j.length
}

// BuildStripePlan returns the job's part of a PrepareDerivation. For a new stripe it draws the ID, the keys and the slots from random,
// which must be unpredictable.
func (j *Job) BuildStripePlan(random *rand.Rand) protocol.StripePlan {
	var documentSlots protocol.SlotSet
	for _, document := range j.Documents {
		documentSlots.AddSlot(document.getSlot())
	}
	if j.Stripe != 0 {
		return protocol.StripePlan{ID: j.Stripe, ParitySlots: j.ParitySlots, RebuiltSlots: documentSlots}
	}
	plan := protocol.StripePlan{ID: 1 + protocol.StripeID(random.Uint64N(uint64(protocol.MaxStripeID)))}
	for _, member := range j.Documents {
		plan.Columns = append(plan.Columns, protocol.ColumnPlan{Slot: member.getSlot(), Object: member.Copy.Object, Version: member.Copy.Version, Key: drawKey(random)})
	}
	// Random slots give every class the same share of the parity.
	slotOrder := j.SlotOrder
	if slotOrder == nil {
		slotOrder = random.Perm(protocol.SlotCount)
	}
	for _, index := range slotOrder {
		slot := protocol.Slot(index)
		if documentSlots.HasSlot(slot) || plan.ParitySlots.CountSlots() == j.countOutputs() {
			continue
		}
		plan.ParitySlots.AddSlot(slot)
		if len(plan.Columns)*j.pieceCount < j.columnCount {
			plan.Columns = append(plan.Columns, protocol.ColumnPlan{Slot: slot, Key: drawKey(random)})
		}
	}
	slices.SortFunc(plan.Columns, func(left, right protocol.ColumnPlan) int { return int(left.Slot) - int(right.Slot) })
	return plan
}

func drawKey(random *rand.Rand) (key protocol.MemberKey) {
	for word := range slices.Chunk(key[:], 8) {
		binary.LittleEndian.PutUint64(word, random.Uint64())
	}
	return key
}

// Derivation is the set of jobs of one transfer.
type Derivation struct {
	Jobs                 []Job
	OutputCount          int
	OutputSize, ReadSize int64
}

func (d *Derivation) addJob(job Job) {
	d.Jobs = append(d.Jobs, job)
	d.OutputCount, d.OutputSize, d.ReadSize = d.OutputCount+job.countOutputs(), d.OutputSize+job.getOutputSize(), d.ReadSize+job.getReadSize()
}

// hasCapacity is true for any first job, because a stripe cannot be divided.
func (d *Derivation) hasCapacity(job Job, sizeLimit int64) bool {
	return len(d.Jobs) == 0 || d.OutputCount+job.countOutputs() <= protocol.MaxBatchCount &&
		max(d.OutputSize+job.getOutputSize(), d.ReadSize+job.getReadSize()) <= sizeLimit
}

// TakeDerivation returns the first of jobs that may start, with the following ones that can share its transfer, and the other jobs.
// getSizeLimit returns the bytes that a derivation may read and write, which its first job may exceed, or zero if none may start.
// TakeDerivation overwrites jobs.
func TakeDerivation(jobs []Job, getSizeLimit func(Admission) int64) (taken Derivation, rest []Job) {
	index := slices.IndexFunc(jobs, func(job Job) bool { return getSizeLimit(job.GetAdmission()) > 0 })
	if index < 0 {
		return Derivation{}, jobs
	}
	admission, isFull := jobs[index].GetAdmission(), false
	sizeLimit := min(getSizeLimit(admission), protocol.MaxBatchSize)
	rest = slices.DeleteFunc(jobs, func(job Job) bool {
		if isFull || job.GetAdmission() != admission {
			return false
		}
		isFull = !taken.hasCapacity(job, sizeLimit)
		if !isFull {
			taken.addJob(job)
		}
		return !isFull
	})
	return taken, rest
}
