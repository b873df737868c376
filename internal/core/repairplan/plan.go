// Package repairplan decides which parity a group computes and removes next. It is a pure function of what the leader has read
// from its ledger. A plan affects only progress: the ledger checks every command that results from it.
//
//	plan.go     PlanWork, and the order of the work
//	stripe.go   what one stripe needs
//	packing.go  which documents share a stripe, and when that is decided again
//	job.go      the jobs of one derivation, and their form in the log
//	budget.go   the pace of repair
package repairplan

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// NewDocument is an available document that is in no stripe, and no longer waits for further stores.
type NewDocument struct {
	Document
	// IsBacklog means that no recent store or waiting client accounts for the cost of its stripe, which therefore counts as repair.
	IsBacklog bool
	// IsVolatile gives the document a stripe of its own, because a write during the encoding drops a stripe for all its members.
	IsVolatile bool
	// IsStaged means that its store may still abort, so it shares a stripe only with a few others of that kind.
	IsStaged bool
}

// Group is the input of PlanWork.
type Group struct {
	Stripes   []Stripe // Without CompactsStripes, the complete ones may be omitted.
	Documents []NewDocument
	// MayCreateStripes is false while the archive has too few holders to protect a document.
	MayCreateStripes bool
	// CompactsStripes also replaces the stripes that waste space or have a deleted member.
	// The leader sets it only from time to time, so that one restriping covers many deletes and stores.
	CompactsStripes bool
	// MinMergedCount, if positive, replaces the sparse stripes as soon as they have that many members. Stripes must then include them.
	MinMergedCount int
}

// Row names a parity object.
type Row struct {
	Stripe protocol.StripeID
	Slot   protocol.Slot
}

// Plan is the work that a group needs.
type Plan struct {
	Jobs           []Job // The most important first.
	RemovedStripes []protocol.StripeID
	SurplusRows    []Row
	// IsRestriping means that a job replaces a stripe, or that one may once a deferred member is free.
	IsRestriping bool
}

// PlanWork returns the jobs in the order of their kinds. Fills that a delete awaits lead, and then those with the fewest spare shards.
// Otherwise short stripes go first, because they protect the most documents for their bytes.
func PlanWork(group Group) (plan Plan) {
	for index := range group.Stripes {
		stripe := &group.Stripes[index]
		plan.IsRestriping = plan.IsRestriping || slices.ContainsFunc(stripe.Members, func(member Member) bool { return member.IsDeferred })
		if stripe.IsDeferred {
			continue
		}
		if stripe.IsRemovable {
			plan.RemovedStripes = append(plan.RemovedStripes, stripe.ID)
			continue
		}
		for slot := range stripe.getHealth().surplus.IterateSlots() {
			plan.SurplusRows = append(plan.SurplusRows, Row{stripe.ID, slot})
		}
		if job, isNeeded := stripe.PlanRepair(); isNeeded {
			plan.Jobs = append(plan.Jobs, job)
		}
	}
	if group.MayCreateStripes {
		var merging []Job
		others := group.Stripes
		if group.MinMergedCount > 0 {
			merging, others = planMerging(group.Stripes, group.MinMergedCount)
		}
		restriping := append(planRestriping(others, group.CompactsStripes), merging...)
		plan.Jobs, plan.IsRestriping = slices.Concat(plan.Jobs, planNewStripes(append(listAbandonedMembers(group.Stripes), group.Documents...)), restriping), plan.IsRestriping || len(restriping) > 0
	}
	slices.SortStableFunc(plan.Jobs, func(left, right Job) int {
		return cmp.Or(cmp.Compare(left.Kind, right.Kind), compareTrueFirst(left.IsUnbudgeted, right.IsUnbudgeted),
			cmp.Compare(left.spareCount, right.spareCount), cmp.Compare(getSizeBucket(left.length), getSizeBucket(right.length)))
	})
	return plan
}

func compareTrueFirst(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return -1
	default:
		return 1
	}
}
