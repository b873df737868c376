package holder

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"custody/internal/protocol"
)

// createStripeJob returns a job on a stripe with members in slots 0 to 3 and parity in slots 4 to 9. The peer slot+1 holds each shard.
func createStripeJob(id protocol.StripeID, length int64, alter func(*protocol.DerivationJob)) *stripeJob {
	job := &protocol.DerivationJob{Stripe: protocol.StripeLayout{ID: id, Length: length, ColumnSlots: 0b1111}}
	for slot := range protocol.Slot(10) {
		shard := protocol.ShardLocation{Holder: protocol.PeerID(slot) + 1, Label: protocol.Label{Object: protocol.NewParityID(0, 1, id, slot)}}
		if slot < 4 {
			shard.Label.Object, shard.Key = protocol.ObjectID{0: byte(id), 15: byte(slot)}, protocol.MemberKey{1}
		}
		job.Stripe.Shards = append(job.Stripe.Shards, shard)
	}
	if alter != nil {
		alter(job)
	}
	created := newStripeJob(job, 0)
	created.updateSources()
	return created
}

func describeSources(job *stripeJob) string {
	var slots []string
	for _, shard := range job.sources {
		slots = append(slots, fmt.Sprint(shard.Label.Object.GetSlot()))
	}
	return strings.Join(slots, " ")
}

func TestAwaitedJobSpreadsItsSourcesButDecodesAMember(t *testing.T) {
	for deletedCount, expected := range []string{"4 0 1 2", "4 5 6 7"} {
		job := createStripeJob(1, 100, func(job *protocol.DerivationJob) {
			for index := 4; index < len(job.Stripe.Shards); index++ {
				job.Stripe.Shards[index].Holder = 5
			}
			job.Stripe.Shards = job.Stripe.Shards[deletedCount:]
		})
		job.isAwaited = true
		if job.updateSources(); describeSources(job) != expected {
			t.Errorf("with %d deleted members the sources are %q, expected %q", deletedCount, describeSources(job), expected)
		}
	}
}

func TestChoiceOfSources(t *testing.T) {
	for _, test := range []struct {
		name      string
		alter     func(*protocol.DerivationJob)
		penalties map[int]penalty
		expected  string
	}{
		{name: "parity goes first", expected: "4 5 6 7"},
		{name: "a busy shard gives way", penalties: map[int]penalty{5: penaltyTransient}, expected: "4 6 7 8"},
		{name: "members follow parity", penalties: map[int]penalty{4: 1, 5: 1, 6: 1}, expected: "7 8 9 0"},
		{name: "an unavailable shard gives way", alter: func(job *protocol.DerivationJob) { job.Stripe.Shards[4].IsUnavailable = true }, expected: "5 6 7 8"},
		{name: "an output gives way", alter: func(job *protocol.DerivationJob) { job.Outputs = []protocol.Label{job.Stripe.Shards[6].Label} }, expected: "4 5 7 8"},
		{
			name: "an unavailable shard is the last resort", penalties: map[int]penalty{0: maxPenalty, 1: maxPenalty, 2: maxPenalty, 3: maxPenalty, 5: maxPenalty, 6: maxPenalty},
			alter: func(job *protocol.DerivationJob) { job.Stripe.Shards[4].IsUnavailable = true }, expected: "7 8 9 4",
		},
		{name: "fillers need no source", expected: "0", alter: func(job *protocol.DerivationJob) {
			job.Stripe.Shards, job.Stripe.Fillers = job.Stripe.Shards[:1], make([]protocol.ColumnPlan, 3)
		}},
		{name: "a member without a key is none", expected: "", alter: func(job *protocol.DerivationJob) {
			job.Stripe.Shards, job.Stripe.Shards[2].Key = job.Stripe.Shards[:4], protocol.MemberKey{}
		}},
	} {
		job := createStripeJob(1, 100, test.alter)
		for index, added := range test.penalties {
			job.shards[index].penalty = added
		}
		if hasSources := job.updateSources(); describeSources(job) != test.expected || hasSources != (test.expected != "") {
			t.Errorf("%s: sources are %q and hasSources is %t, expected %q", test.name, describeSources(job), hasSources, test.expected)
		}
	}
}

func TestLongStripeKeepsItsSourcesUntilOneIsExcluded(t *testing.T) {
	job := createStripeJob(1, 3*maxRangeLength, nil)
	job.offset, job.sources[0].penalty, job.sources[1].bytes = maxRangeLength, maxPenalty-1, []byte{1}
	if job.updateSources(); describeSources(job) != "4 5 6 7" || job.offset != maxRangeLength || job.sources[1].bytes == nil {
		t.Errorf("sources are %q at offset %d, expected the same ones with their bytes", describeSources(job), job.offset)
	}
	job.sources[0].penalty++
	if job.updateSources(); describeSources(job) != "5 6 7 8" || job.offset != 0 || job.sources[0].bytes != nil {
		t.Errorf("sources are %q at offset %d, expected a restart without the bytes of the later range", describeSources(job), job.offset)
	}
}

func TestOnlyARebuildContinuesAfterWrongParity(t *testing.T) {
	for outputIndex, expected := range map[int]string{0: "8 9 1 2", 9: ""} {
		job := createStripeJob(1, 100, func(job *protocol.DerivationJob) {
			job.Outputs = []protocol.Label{job.Stripe.Shards[outputIndex].Label}
		})
		job.penalizeParityRows()
		if job.updateSources(); job.isEnded != (expected == "") || !job.isEnded && describeSources(job) != expected {
			t.Errorf("output %d: isEnded is %t with sources %q, expected %q", outputIndex, job.isEnded, describeSources(job), expected)
		}
	}
}

func TestWindowIsBoundedAndHasOneLongStripe(t *testing.T) {
	const long = maxRangeLength + 1
	for _, test := range []struct {
		lengths  []int64
		expected int
	}{
		{slices.Repeat([]int64{4096}, 128), 128},
		{slices.Repeat([]int64{maxRangeLength / 2}, 5), 4},
		{[]int64{protocol.MaxObjectSize, 1}, 1},
		{[]int64{1, 1, long}, 2},
	} {
		var jobs []*stripeJob
		for index, length := range test.lengths {
			jobs = append(jobs, createStripeJob(protocol.StripeID(index+1), length, nil))
		}
		if actual := len(selectWindow(jobs)); actual != test.expected {
			t.Errorf("the window of lengths %v has %d stripes, expected %d", test.lengths, actual, test.expected)
		}
	}
}

func TestEachHolderGetsOneRequestForTheMissingColumns(t *testing.T) {
	window := []*stripeJob{createStripeJob(1, 100, nil), createStripeJob(2, 200, nil)}
	window[0].sources[0].bytes = []byte{1}
	var actual []string
	for _, request := range planRequests(0, 7, window) {
		actual = append(actual, fmt.Sprint(uint64(request.Holder), request.Lengths))
	}
	if expected := []string{"6 [100 200]", "7 [100 200]", "8 [100 200]", "5 [200]"}; !slices.Equal(actual, expected) {
		t.Errorf("requests are %q, expected %q", actual, expected)
	}
}
