package witness

import (
	"slices"

	"custody/internal/core/ledger/stripes"
	"custody/internal/core/reactor"
	"custody/internal/core/repairplan"
	"custody/internal/protocol"
)

// spaceShortage pauses the searches for new stripes after the encoders have refused a single one for its size, so that a full
// archive does not search for each of its unprotected documents. It says nothing about smaller documents. Nor does it delay a
// staged version: a delete in any group may have freed the space, and the attempts of its client bound the searches.
type spaceShortage struct {
	failureCount int   // In a row.
	documentSize int64 // Of the largest member of a refused stripe. Of several stripes, the lowest value counts.
	endsAt       reactor.Instant
}

// recordShortage takes a search for one new stripe that has met a lack of space.
func (d *deriver) recordShortage(started *derivation) {
	now, shortage := d.reactor.GetNow(), &d.getLane(started.admission).shortage
	var size int64
	for _, member := range started.Jobs[0].Documents {
		size = max(size, member.Size)
	}
	if now < shortage.endsAt {
		size = min(size, shortage.documentSize)
	}
	shortage.failureCount++
	shortage.documentSize, shortage.endsAt = size, now+d.reactor.AddJitter(d.getRetryDelay(started, shortage.failureCount))
}

func (d *deriver) isPausedBy(shortage spaceShortage, document protocol.CopyRef) bool {
	if d.reactor.GetNow() >= shortage.endsAt {
		return false
	}
	if _, isStaged := stripes.GetStaging(d.getStripes()).FindVersion(document.Object, document.Version); isStaged {
		return false
	}
	recorded := d.leader.GetLedger().GetRecords().FindObject(document.Object)
	return recorded != nil && recorded.Label.Size >= shortage.documentSize
}

// takePausedJobs removes the jobs that a shortage pauses from those that may start, and returns them.
func (d *deriver) takePausedJobs() (paused []repairplan.Job) {
	if now := d.reactor.GetNow(); !slices.ContainsFunc(newStripeAdmissions, func(admission repairplan.Admission) bool { return now < d.getLane(admission).shortage.endsAt }) {
		return nil
	}
	d.jobs = slices.DeleteFunc(d.jobs, func(job repairplan.Job) bool {
		shortage := d.getLane(job.GetAdmission()).shortage
		isPaused := slices.ContainsFunc(job.Documents, func(member repairplan.Document) bool { return d.isPausedBy(shortage, member.Copy) })
		if isPaused {
			paused = append(paused, job)
		}
		return isPaused
	})
	return paused
}

// newStripeAdmissions are those of the jobs for documents that are in no stripe.
var newStripeAdmissions = []repairplan.Admission{{}, {IsUnbudgeted: true}, {IsUnbudgeted: true, IsAwaited: true}}

// isOutOfSpace reports whether the encoders have no space for a stripe of document.
func (d *deriver) isOutOfSpace(document protocol.CopyRef) bool {
	return d.deferrals[newDocumentKey(document)].isOutOfSpace() || slices.ContainsFunc(newStripeAdmissions, func(admission repairplan.Admission) bool {
		shortage := d.getLane(admission).shortage
		return shortage.failureCount >= minSpaceFailureCount && d.isPausedBy(shortage, document)
	})
}
