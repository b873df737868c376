package repairplan

import (
	"cmp"
	"math"
	"slices"

	"custody/internal/protocol"
)

const (
	// minSavedShare of their parity is what a replacement of stripes must save, since it reads and sends all their bytes.
	minSavedShare = 0.1
	// Sizes count as equal if their first sizeMantissaBitCount+1 significant bits are. That pads a column by 1% on average.
	sizeMantissaBitCount = 5
	float64MantissaBits  = 52
)

func savesEnough(oldSize, newSize int64) bool {
	return float64(newSize) <= (1-minSavedShare)*float64(oldSize)
}

func getSizeBucket(size int64) uint64 {
	return math.Float64bits(float64(size)) >> (float64MantissaBits - sizeMantissaBitCount)
}

// packDocuments groups documents into stripes with at most one of each class, the largest first. It reorders documents.
//
// A stripe is as long as its largest member, so each document joins the longest stripe that has space for it. Among equal sizes
// the classes take turns, and each yields one batch after another, so that consecutive stripes are read from the same few holders.
func packDocuments(documents []Document, kind JobKind) []Job {
	return packStripes(documents, kind, protocol.MaxColumnCount)
}

func packStripes(documents []Document, kind JobKind, maxMemberCount int) (jobs []Job) {
	slices.SortFunc(documents, func(left, right Document) int {
		return cmp.Or(cmp.Compare(getSizeBucket(right.Size), getSizeBucket(left.Size)), cmp.Compare(left.Copy.Transfer, right.Copy.Transfer),
			slices.Compare(left.Copy.Object[:], right.Copy.Object[:]))
	})
	var firstOpenIndexes [protocol.SlotCount]int // Each earlier job is full, or has a member of that class.
	for len(documents) > 0 {
		var classes [protocol.SlotCount][]Document
		turnCount := 0
		for bucket := getSizeBucket(documents[0].Size); len(documents) > 0 && getSizeBucket(documents[0].Size) == bucket; documents = documents[1:] {
			slot := documents[0].getSlot()
			classes[slot] = append(classes[slot], documents[0])
			turnCount = max(turnCount, len(classes[slot]))
		}
		for _, document := range interleaveClasses(classes[:], turnCount) {
			index := firstOpenIndexes[document.getSlot()]
			for index < len(jobs) && len(jobs[index].Documents) == maxMemberCount {
				index++
			}
			if index == len(jobs) {
				jobs = append(jobs, Job{Kind: kind})
			}
			jobs[index].addMember(document)
			firstOpenIndexes[document.getSlot()] = index + 1
		}
	}
	return splitStripes(jobs)
}

// interleaveClasses spreads the documents of each class evenly over turnCount turns, so that no class is left over at the end.
func interleaveClasses(classes [][]Document, turnCount int) (documents []Document) {
	for turn := range turnCount {
		for _, class := range classes {
			documents = append(documents, class[turn*len(class)/turnCount:(turn+1)*len(class)/turnCount]...)
		}
	}
	return documents
}

func planNewStripes(documents []NewDocument) []Job {
	var jobs []Job
	var staged []Document
	pool, isRecent := make([]Document, 0, len(documents)), map[protocol.ObjectID]bool{}
	for _, document := range documents {
		isRecent[document.Copy.Object] = !document.IsBacklog
		switch {
		case document.IsStaged:
			staged = append(staged, document.Document)
		case document.IsVolatile:
			jobs = append(jobs, packDocuments([]Document{document.Document}, JobProtect)...)
		default:
			pool = append(pool, document.Document)
		}
	}
	awaited := packStripes(staged, JobProtect, protocol.MaxStagedMemberCount)
	for index := range awaited {
		awaited[index].IsAwaited = true
	}
	jobs = slices.Concat(awaited, packDocuments(pool, JobProtect), jobs)
	for index := range jobs {
		jobs[index].IsUnbudgeted = slices.ContainsFunc(jobs[index].Documents, func(member Document) bool { return isRecent[member.Copy.Object] })
	}
	return jobs
}

// listMovableMembers returns the members that can join a new stripe now, and reports whether that leaves none behind.
func (s *Stripe) listMovableMembers() (movable []Document, isComplete bool) {
	isComplete = true
	for _, member := range s.Members {
		switch {
		case member.HasSuccessor:
		case member.State == ShardAvailable && !member.IsDeferred:
			movable = append(movable, member.Document)
		default:
			isComplete = false
		}
	}
	return movable, isComplete
}

// isAbandoned reports whether a new stripe has lost its encoder. It stays for as long as its rows may return.
func (s *Stripe) isAbandoned() bool {
	return !s.IsEstablished && !s.IsRemovable && s.countSpareShards(s.getHealth()) < 0
}

// listAbandonedMembers returns the members of such stripes as new documents, because their writes have been confirmed or are still waiting.
func listAbandonedMembers(stripes []Stripe) (documents []NewDocument) {
	for index := range stripes {
		if stripe := &stripes[index]; stripe.isAbandoned() {
			movable, _ := stripe.listMovableMembers()
			for _, member := range movable {
				documents = append(documents, NewDocument{Document: member})
			}
		}
	}
	return documents
}

// source is a stripe whose members may move to new ones.
type source struct {
	*Stripe
	movable    []Document
	isRequired bool // It is replaced even if that saves nothing.
}

// listSources returns the longest stripes first.
func listSources(stripes []Stripe, compacts bool) (sources []source) {
	for index := range stripes {
		stripe := &stripes[index]
		movable, isComplete := stripe.listMovableMembers()
		// A stripe stays for as long as one member needs it. Moving only the others would double their parity, and is done only to protect them.
		isBroken := stripe.IsWrong || stripe.countSpareShards(stripe.getHealth()) < 0
		isRequired := isBroken || isComplete && (stripe.isPartlyReplaced() || compacts && stripe.HasDeletedMember)
		if len(movable) > 0 && !stripe.IsRemovable && !stripe.isAbandoned() && (isRequired || compacts && isComplete && stripe.IsEstablished && !stripe.IsCompacted && stripe.isWasteful()) {
			sources = append(sources, source{stripe, movable, isRequired})
		}
	}
	slices.SortStableFunc(sources, func(left, right source) int { return cmp.Compare(right.Length, left.Length) })
	return sources
}

// repackSources returns the stripes that would replace sources, and reports whether they save enough.
func repackSources(sources []source) (jobs []Job, isWorthwhile bool) {
	var members []Document
	var oldSize int64
	for _, old := range sources {
		members, oldSize = append(members, old.movable...), oldSize+old.getParitySize()
	}
	jobs = packDocuments(members, JobRestripe)
	return jobs, savesEnough(oldSize, sumOutputSizes(jobs))
}

func sumOutputSizes(jobs []Job) (size int64) {
	for _, job := range jobs {
		size += job.getOutputSize()
	}
	return size
}

// planRestriping replaces the required sources, and as many others as save enough together. The few largest documents of a group
// have no equals, and their bytes would hide what the rest can save. Each further attempt therefore omits twice as many of the longest stripes.
func planRestriping(stripes []Stripe, compacts bool) (jobs []Job) {
	sources, omittedCount := listSources(stripes, compacts), 0
	for omittedCount < len(sources) {
		if repacked, isWorthwhile := repackSources(sources[omittedCount:]); isWorthwhile {
			jobs = repacked
			break
		}
		omittedCount = min(max(2*omittedCount, 1), len(sources))
	}
	required, _ := repackSources(slices.DeleteFunc(sources[:omittedCount], func(old source) bool { return !old.isRequired }))
	return append(required, jobs...)
}

// IsSparse reports whether a stripe of memberCount members has at least three times their bytes as parity.
func IsSparse(memberCount int) bool { return memberCount < protocol.MinColumnCount }

// planMerging replaces the sparse stripes once they have minMemberCount members, and returns the stripes that it leaves to planRestriping.
// Writes that waited for their parity have created them, so the jobs keep pace with those writes, and cost a fraction of them.
func planMerging(stripes []Stripe, minMemberCount int) (jobs []Job, others []Stripe) {
	var sparse []Stripe
	movableCount := 0
	for _, stripe := range stripes {
		if !IsSparse(len(stripe.Members)) {
			others = append(others, stripe)
			continue
		}
		movable, _ := stripe.listMovableMembers()
		stripe.IsCompacted = false
		sparse, movableCount = append(sparse, stripe), movableCount+len(movable)
	}
	if movableCount < minMemberCount {
		return nil, stripes
	}
	jobs = planRestriping(sparse, true)
	for index := range jobs {
		jobs[index].IsUnbudgeted = true
	}
	return jobs, others
}
