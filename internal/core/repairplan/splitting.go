package repairplan

import "slices"

const (
	// maxParityShare bounds the parity of a new stripe over the bytes of its members. A document that is cut alone has 2.75.
	maxParityShare = 3
	// rowOverhead is what a further parity object must save, in bytes: it has a record and a transfer, and occupies a page of its holder's disk.
	rowOverhead = 4 << 10
)

// splitStripe returns the cheapest stripes for the members of job, the largest first, if their sizes are so unequal that it would exceed maxParityShare.
// Without cutting, a smaller stripe never has less parity.
func splitStripe(job Job) []Job {
	var memberSize int64
	for _, member := range job.Documents {
		memberSize += member.Size
	}
	best := []Job{job}
	if !job.Documents[0].MayBeCut || job.getOutputSize() <= maxParityShare*memberSize {
		return best
	}
	for headCount := 1; headCount < len(job.Documents); headCount++ {
		head, tail := createStripeJob(job.Kind, job.Documents[:headCount]), createStripeJob(job.Kind, job.Documents[headCount:])
		if split := slices.Insert(splitStripe(tail), 0, head); sumCosts(split) < sumCosts(best) {
			best = split
		}
	}
	return best
}

func splitStripes(jobs []Job) []Job {
	split := make([]Job, 0, len(jobs))
	for _, job := range jobs {
		split = append(split, splitStripe(job)...)
	}
	return split
}

func createStripeJob(kind JobKind, members []Document) Job {
	job := Job{Kind: kind}
	for _, member := range members {
		job.addMember(member)
	}
	return job
}

func sumCosts(jobs []Job) (size int64) {
	for _, job := range jobs {
		size += job.getOutputSize() + int64(job.countOutputs())*rowOverhead
	}
	return size
}
