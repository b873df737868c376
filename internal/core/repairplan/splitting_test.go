package repairplan

import (
	"math"
	"math/rand/v2"
	"testing"

	"custody/internal/protocol"
)

func listCuttableDocuments(sizes ...int64) (documents []NewDocument) {
	for index, size := range sizes {
		document := newDocument(index, protocol.Slot(index), size)
		document.MayBeCut = true
		documents = append(documents, NewDocument{Document: document})
	}
	return documents
}

func TestFewMembersAreCutInsteadOfGettingFillers(t *testing.T) {
	const size = 1_200_000
	sizes := []int64{size, size, size, size}
	for memberCount, expected := range map[int]Derivation{
		1: {OutputCount: 11, OutputSize: 11 * size / 4, ReadSize: size},
		2: {OutputCount: 12, OutputSize: 12 * size / 3, ReadSize: 2 * size},
		3: {OutputCount: 11, OutputSize: 11 * size / 2, ReadSize: 3 * size},
		4: {OutputCount: 8, OutputSize: 8 * size, ReadSize: 4 * size},
	} {
		jobs := PlanWork(Group{Documents: listCuttableDocuments(sizes[:memberCount]...), MayCreateStripes: true}).Jobs
		taken, _ := TakeDerivation(jobs, func(Admission) int64 { return protocol.MaxBatchSize })
		plan := taken.Jobs[0].BuildStripePlan(rand.New(rand.NewPCG(1, 1)))
		if len(plan.Columns) != memberCount || plan.ParitySlots.CountSlots() != expected.OutputCount || taken.OutputSize != expected.OutputSize || taken.ReadSize != expected.ReadSize {
			t.Errorf("%d members have the derivation %+v and the plan %+v, expected %+v and no filler", memberCount, taken, plan, expected)
		}
	}
}

func TestUnequalDocumentsGetSeparateStripes(t *testing.T) {
	for expected, sizes := range map[string][]int64{
		"protect 2 members unbudgeted":                               {1e6, 4e5},
		"protect 1 members unbudgeted; protect 1 members unbudgeted": {1e6, 2e5},
		"protect 6 members unbudgeted; protect 2 members unbudgeted": {1e6, 1e6, 1e3, 1e3, 1e3, 1e3, 1e3, 1e3},
		"protect 4 members unbudgeted":                               {4000, 10, 10, 10}, // Eleven further objects would cost more than they save.
	} {
		if actual := describePlan(PlanWork(Group{Documents: listCuttableDocuments(sizes...), MayCreateStripes: true})); actual != expected {
			t.Errorf("documents of %v bytes have the plan %q, expected %q", sizes, actual, expected)
		}
	}
}

func TestNoConcurrentWritesTakeOverFourTimesTheirSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		sizes := make([]int64, 1+random.IntN(protocol.SlotCount))
		var totalSize, allowance int64
		for index := range sizes {
			sizes[index] = 1 + int64(100_000*math.Exp(2*random.NormFloat64()))
			totalSize, allowance = totalSize+sizes[index], allowance+11*rowOverhead
		}
		if actual := sumOutputSizes(PlanWork(Group{Documents: listCuttableDocuments(sizes...), MayCreateStripes: true}).Jobs); actual > maxParityShare*totalSize+allowance {
			t.Fatalf("documents of %v bytes have %d bytes of parity, expected at most 3 times theirs, and a page for each row", sizes, actual)
		}
	}
}

func TestCompactionReplacesFillersAndKeepsACutStripe(t *testing.T) {
	for length, expected := range map[int64]string{testSize: "restripe 1 members", testSize / 4: ""} {
		stripe := parseStripe(1, "DPPPPPPPPPPP", func(s *Stripe) { s.Length, s.Members[0].MayBeCut = length, true })
		if actual := describePlan(PlanWork(Group{Stripes: []Stripe{stripe}, MayCreateStripes: true, CompactsStripes: true})); actual != expected {
			t.Errorf("a lone document with rows of %d bytes has the plan %q, expected %q", length, actual, expected)
		}
	}
}
