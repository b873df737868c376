package repairplan

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/internal/protocol"
)

const testSize = 1000

func newDocument(number int, slot protocol.Slot, size int64) Document {
	document := Document{Size: size}
	binary.BigEndian.PutUint64(document.Copy.Object[:], uint64(number))
	document.Copy.Object[len(document.Copy.Object)-1], document.Copy.Version = byte(slot), 1
	return document
}

// parseStripe returns an established stripe with one character for each used slot:
//
//	D d X  a member that is available, absent or lost
//	P p Y  a parity object in those states
//	S      an available member and an available parity object
//	f F    an absent or a lost member, and an available parity object
//	-      nothing, because the member was deleted
func parseStripe(id protocol.StripeID, slots string, options ...func(*Stripe)) Stripe {
	memberStates := map[rune]ShardState{'D': ShardAvailable, 'S': ShardAvailable, 'd': ShardAbsent, 'f': ShardAbsent, 'X': ShardLost, 'F': ShardLost}
	rowStates := map[rune]ShardState{'P': ShardAvailable, 'S': ShardAvailable, 'f': ShardAvailable, 'F': ShardAvailable, 'p': ShardAbsent, 'Y': ShardLost}
	stripe := Stripe{ID: id, Length: testSize, ColumnCount: len(slots) - protocol.SpareShardCount, IsEstablished: true, HasDeletedMember: strings.Contains(slots, "-")}
	for index, character := range slots {
		stripe.UsedSlots.AddSlot(protocol.Slot(index))
		stripe.Rows[index] = rowStates[character]
		if state := memberStates[character]; state != ShardNone {
			stripe.Members = append(stripe.Members, Member{Document: newDocument(int(id), protocol.Slot(index), testSize), State: state})
		}
	}
	for _, option := range options {
		option(&stripe)
	}
	return stripe
}

func describePlan(plan Plan) string {
	var parts []string
	for _, job := range plan.Jobs {
		text := fmt.Sprint([]string{"fill", "protect", "rebuild", "restripe", "sample"}[job.Kind], " ")
		if job.Stripe == 0 {
			text += fmt.Sprintf("%d members", len(job.Documents))
		} else {
			built := job.BuildStripePlan(nil)
			text += fmt.Sprintf("%d rows %v members %v", job.Stripe, slices.Collect(built.ParitySlots.IterateSlots()), slices.Collect(built.RebuiltSlots.IterateSlots()))
		}
		if job.IsUnbudgeted {
			text += " unbudgeted"
		}
		if job.IsUrgent {
			text += " urgent"
		}
		parts = append(parts, text)
	}
	for _, id := range plan.RemovedStripes {
		parts = append(parts, fmt.Sprintf("remove %d", id))
	}
	for _, row := range plan.SurplusRows {
		parts = append(parts, fmt.Sprintf("remove %d row %d", row.Stripe, row.Slot))
	}
	return strings.Join(parts, "; ")
}

func TestPlanOfOneStripe(t *testing.T) {
	blockSlots := func(slots protocol.SlotSet) func(*Stripe) { return func(s *Stripe) { s.BlockedSlots = slots } }
	for _, test := range []struct {
		name, slots          string
		option               func(*Stripe)
		compacts, isDegraded bool
		expected             string
	}{
		{name: "complete", slots: "DDDDDDDDPPPPPPPP", compacts: true},
		{name: "two absent slots wait", slots: "dDDDDDDDpPPPPPPP"},
		{name: "three get parity, and no document is rebuilt", slots: "ddDDDDDDpPPPPPPP", isDegraded: true, expected: "fill 1 rows [0 1 8] members []"},
		{name: "a filled slot is not missing", slots: "fffDDDDDpPPPPPPP"},
		{name: "four spare shards are not urgent", slots: "ddddDDDDPPPPPPPP", isDegraded: true, expected: "fill 1 rows [0 1 2 3] members []"},
		{name: "three are, within the budget", slots: "dddddDDDPPPPPPPP", isDegraded: true, expected: "fill 1 rows [0 1 2 3 4] members [] urgent"},
		{name: "no spare shard", slots: "DDDDDDDDpppppppp", isDegraded: true, expected: "fill 1 rows [8 9 10 11 12 13 14 15] members [] urgent"},
		{name: "a lost row does not wait", slots: "dDDDDDDDYPPPPPPP", isDegraded: true, expected: "fill 1 rows [0 8] members []"},
		{name: "a lost member is rebuilt", slots: "XDDDDDDDpPPPPPPP", isDegraded: true, expected: "rebuild 1 rows [8] members [0]"},
		{name: "also in a filled slot", slots: "FDDDDDDDPPPPPPPP", isDegraded: true, expected: "rebuild 1 rows [] members [0]"},
		{name: "a fill includes the rebuilds", slots: "XXdDDDDDPPPPPPPP", isDegraded: true, expected: "fill 1 rows [2] members [0 1]"},
		{name: "a pinned member gets parity instead", slots: "XDDDDDDDPPPPPPPP", option: func(s *Stripe) { s.Members[0].IsPinned = true },
			isDegraded: true, expected: "fill 1 rows [0] members []"},
		{name: "a new stripe does not wait", slots: "DDDDDDDDpPPPPPPP", option: func(s *Stripe) { s.IsEstablished = false },
			isDegraded: true, expected: "fill 1 rows [8] members [] unbudgeted"},
		{name: "nor does a weak one", slots: "DDDDDDDDpPPPPPPP", option: func(s *Stripe) { s.IsWeak = true },
			isDegraded: true, expected: "fill 1 rows [8] members [] urgent"},
		{name: "the refused delete of an absent member", slots: "dDDDDDDDPPPPPPPP", option: blockSlots(0b1), isDegraded: true, expected: "fill 1 rows [0] members [] unbudgeted urgent"},
		{name: "a refused delete", slots: "-DDDDDDDPPPPPPPP", option: blockSlots(0b10), isDegraded: true, expected: "fill 1 rows [0 1] members [] unbudgeted urgent"},
		{name: "its parity is no surplus", slots: "DSDDDDDDPPPPPPPP", option: blockSlots(0b10)},
		{name: "a delete that has since applied", slots: "-DDDDDDDPPPPPPPP", option: blockSlots(0b1)},
		{name: "a second refused delete", slots: "PDDDDDDDPPPPPPPP", option: blockSlots(0b11), isDegraded: true, expected: "fill 1 rows [1 2 3 4 5 6 7] members [] unbudgeted urgent"},
		{name: "a returned member", slots: "SfDDDDDDPPPPPPPP", expected: "remove 1 row 0"},
		{name: "removable", slots: "dddDDDDDPPPPPPPP", option: func(s *Stripe) { s.IsRemovable = true }, compacts: true, expected: "remove 1"},
		{name: "deferred", slots: "dddSDDDDPPPPPPPP", option: func(s *Stripe) { s.IsDeferred = true }, isDegraded: true},
		{name: "a deleted member waits for compaction", slots: "-DDDDDDDPPPPPPPP"},
		{name: "which replaces its stripe", slots: "-DDDDDDDPPPPPPPP", compacts: true, expected: "restripe 7 members"},
		{name: "unless an absent member would keep that stripe", slots: "-dDDDDDDPPPPPPPP", compacts: true},
		{name: "a begun replacement is finished", slots: "DDDDDDDDPPPPPPPP", option: func(s *Stripe) { s.Members[0].HasSuccessor = true }, expected: "restripe 7 members"},
		{name: "wrong parity", slots: "dDDDDDDDPPPPPPPP", option: func(s *Stripe) { s.IsWrong = true }, isDegraded: true, expected: "restripe 7 members"},
		{name: "undecodable with available members", slots: "XdddddDDpppPPPPP", isDegraded: true, expected: "restripe 2 members"},
		{name: "undecodable without", slots: "XpppppppPPPp", isDegraded: true},
		{name: "a lone document is not restriped for nothing", slots: "DPPPPPPPPPPP", compacts: true},
		{name: "sampled", slots: "DDDDDDDDPPPPPPPP", option: func(s *Stripe) { s.IsSampled = true }, expected: "sample 1 rows [8] members []"},
	} {
		stripe := parseStripe(1, test.slots)
		if test.option != nil {
			test.option(&stripe)
		}
		actual := describePlan(PlanWork(Group{Stripes: []Stripe{stripe}, MayCreateStripes: true, CompactsStripes: test.compacts}))
		if actual != test.expected || stripe.IsDegraded() != test.isDegraded {
			t.Errorf("%s: plan %q and IsDegraded %t, expected %q and %t", test.name, actual, stripe.IsDegraded(), test.expected, test.isDegraded)
		}
	}
}

func TestOrderOfJobs(t *testing.T) {
	group := Group{MayCreateStripes: true, CompactsStripes: true, Documents: []NewDocument{{Document: newDocument(9, 0, testSize)}}, Stripes: []Stripe{
		parseStripe(1, "DDDDDDDDPPPPPPPP", func(s *Stripe) { s.IsSampled = true }),
		parseStripe(2, "-DDDDDDDPPPPPPPP"),
		parseStripe(3, "XDDDDDDDPPPPPPPP"),
		parseStripe(4, "dddDDDDDPPPPPPPP"),
		parseStripe(5, "ddddDDDDPPPPPPPP"),
		parseStripe(6, "DDDDDDDDPPPPPPPP", func(s *Stripe) { s.BlockedSlots = 1 }),
	}}
	repairs := "fill 6 rows [0] members [] unbudgeted urgent; fill 5 rows [0 1 2 3] members []; fill 4 rows [0 1 2] members []; "
	expected := repairs + "protect 1 members unbudgeted; rebuild 3 rows [] members [0]; restripe 7 members; sample 1 rows [8] members []"
	if actual := describePlan(PlanWork(group)); actual != expected {
		t.Errorf("plan %q, expected %q", actual, expected)
	}
	group.MayCreateStripes, expected = false, repairs+"rebuild 3 rows [] members [0]; sample 1 rows [8] members []"
	if actual := describePlan(PlanWork(group)); actual != expected {
		t.Errorf("plan without new stripes %q, expected %q", actual, expected)
	}
}

// listDocuments returns count documents of one size, whose classes take turns.
func listDocuments(count int, size int64, template NewDocument) (documents []NewDocument) {
	for index := range count {
		template.Document = newDocument(int(size)<<20+index, protocol.Slot(index%protocol.SlotCount), size)
		documents = append(documents, template)
	}
	return documents
}

func TestPlanOfNewDocuments(t *testing.T) {
	recent := NewDocument{}
	oneClass := []NewDocument{{Document: newDocument(1, 3, testSize)}, {Document: newDocument(2, 3, testSize)}}
	for _, test := range []struct {
		name      string
		documents []NewDocument
		expected  string
	}{
		{"one recent store pays for its stripe", append(listDocuments(7, testSize, NewDocument{IsBacklog: true})[1:], listDocuments(1, testSize, recent)...), "protect 7 members unbudgeted"},
		{"backlog is repair", listDocuments(9, testSize, NewDocument{IsBacklog: true}), "protect 8 members; protect 1 members"},
		{"short stripes go first", append(listDocuments(8, 2*testSize, recent), listDocuments(3, testSize, recent)...), "protect 3 members unbudgeted; protect 8 members unbudgeted"},
		{"a class has one slot", oneClass, "protect 1 members unbudgeted; protect 1 members unbudgeted"},
	} {
		if actual := describePlan(PlanWork(Group{Documents: test.documents, MayCreateStripes: true})); actual != test.expected {
			t.Errorf("%s: plan %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestRestripingMustSaveATenth(t *testing.T) {
	// newPair returns two full stripes, each with four members of size testSize and four of smallSize.
	newPair := func(smallSize int64) []Stripe {
		shrink := func(first int) func(*Stripe) {
			return func(s *Stripe) {
				for index := range 4 {
					s.Members[first+index].Size = smallSize
				}
			}
		}
		return []Stripe{parseStripe(1, "DDDDDDDDPPPPPPPP", shrink(0)), parseStripe(2, "DDDDDDDDPPPPPPPP", shrink(4))}
	}
	large := parseStripe(3, "PPPPPPPPDDDD", func(s *Stripe) { s.Length, s.Members[0].Size = 1e6, 1e6 })
	for _, test := range []struct {
		name     string
		stripes  []Stripe
		expected string
	}{
		{"10% less", newPair(800), "restripe 8 members; restripe 8 members"},
		{"9% less", newPair(820), ""},
		{"a large document hides no saving", append(newPair(100), large), "restripe 8 members; restripe 8 members"},
		{"no stripe is replaced twice in one compaction", []Stripe{parseStripe(1, "DPPPPPPPPPPP"), parseStripe(2, "PDPPPPPPPPPP", func(s *Stripe) { s.IsCompacted = true })}, ""},
		{"a delete replaces even a compacted stripe", []Stripe{parseStripe(1, "-DDDDDDDPPPPPPPP", func(s *Stripe) { s.IsCompacted = true })}, "restripe 7 members"},
		{"partial stripes merge", []Stripe{parseStripe(1, "DPPPPPPPPPPP"), parseStripe(2, "PDPPPPPPPPPP")}, "restripe 2 members"},
		{"a required stripe takes no other along for nothing", []Stripe{parseStripe(1, "-DDDDDDDPPPPPPPP"), parseStripe(2, "DDDDDDDPPPPPPPP")}, "restripe 7 members"},
	} {
		if actual := describePlan(PlanWork(Group{Stripes: test.stripes, MayCreateStripes: true, CompactsStripes: true})); actual != test.expected {
			t.Errorf("%s: plan %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestDerivationReadsFewBatches(t *testing.T) {
	const batchLength = 256
	random, documents := rand.New(rand.NewPCG(1, 1)), listDocuments(64*batchLength, 4096, NewDocument{})
	for index := range documents {
		documents[index].Copy.Transfer = protocol.TransferID(index/protocol.SlotCount/batchLength*protocol.SlotCount + index%protocol.SlotCount)
		binary.BigEndian.PutUint64(documents[index].Copy.Object[:], random.Uint64())
	}
	for jobs := PlanWork(Group{Documents: documents, MayCreateStripes: true}).Jobs; len(jobs) > 0; {
		var taken Derivation
		taken, jobs = TakeDerivation(jobs, func(Admission) int64 { return protocol.MaxBatchSize })
		batches := map[protocol.TransferID]bool{}
		for _, job := range taken.Jobs {
			for _, member := range job.Documents {
				batches[member.Copy.Transfer] = true
			}
		}
		if taken.OutputCount != protocol.MaxBatchCount || len(batches) > protocol.SlotCount {
			t.Fatalf("a derivation has %d outputs from %d batches, expected %d from one batch of each class", taken.OutputCount, len(batches), protocol.MaxBatchCount)
		}
	}
}

func TestTakeDerivation(t *testing.T) {
	jobs := PlanWork(Group{MayCreateStripes: true, Documents: listDocuments(16, testSize, NewDocument{}), Stripes: []Stripe{
		parseStripe(1, "dddDDDDDPPPPPPPP"), parseStripe(2, "XddDDDDDPPPPPPPP"), parseStripe(3, "dddDDDDDPPPPPPPP"),
	}}).Jobs
	const firstFill, largeBudget = "fill 1 rows [0 1 2] members []", protocol.MaxBatchSize
	for _, test := range []struct {
		budgetedLimit, unbudgetedLimit int64
		expected                       string
	}{
		{largeBudget, largeBudget, firstFill + "; fill 3 rows [0 1 2] members []"},
		{16*testSize - 1, largeBudget, firstFill},
		{1, 1, firstFill},
		{0, largeBudget, "protect 8 members unbudgeted; protect 8 members unbudgeted"},
		{0, 16*testSize - 1, "protect 8 members unbudgeted"},
		{0, 0, ""},
	} {
		taken, rest := TakeDerivation(slices.Clone(jobs), func(admission Admission) int64 {
			return map[bool]int64{false: test.budgetedLimit, true: test.unbudgetedLimit}[admission.IsUnbudgeted]
		})
		if actual := describePlan(Plan{Jobs: taken.Jobs}); actual != test.expected || len(taken.Jobs)+len(rest) != len(jobs) {
			t.Errorf("%+v: took %q and left %d of %d jobs", test, actual, len(rest), len(jobs))
		}
	}
}

func TestNewStripeHasEightSpareShardsAndDistinctKeys(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 1)), map[protocol.MemberKey]bool{{}: true}
	for memberCount := 1; memberCount <= protocol.MaxColumnCount; memberCount++ {
		plan := PlanWork(Group{Documents: listDocuments(memberCount, testSize, NewDocument{}), MayCreateStripes: true}).Jobs[0].BuildStripePlan(random)
		for index, column := range plan.Columns {
			isFiller := column.Version == 0
			if keys[column.Key] || plan.ParitySlots.HasSlot(column.Slot) != isFiller || index > 0 && plan.Columns[index-1].Slot >= column.Slot {
				t.Errorf("column %d of %+v has a repeated key, or is in the wrong slot", index, plan)
			}
			keys[column.Key] = true
		}
		if len(plan.Columns) != max(memberCount, protocol.MinColumnCount) || memberCount+plan.ParitySlots.CountSlots() != len(plan.Columns)+protocol.SpareShardCount {
			t.Errorf("%d members have %d columns and %d parity objects", memberCount, len(plan.Columns), plan.ParitySlots.CountSlots())
		}
	}
}

func TestBudget(t *testing.T) {
	const epoch = 10 * time.Minute
	if floor := NewBudget(epoch, 0, 100, 1000).EpochSize; floor != minPeerRate*60 {
		t.Errorf("an empty group may read %d bytes, expected its share of the peers' minimum rate, %d", floor, minPeerRate*60)
	}
	budget := NewBudget(epoch, 10e9, 12_000, 1024)
	for _, readSize := range []int64{budget.GetBurstSize(), budget.GetBurstSize() / 7} {
		if total := (int64(epoch/budget.GetPause(readSize)) + 1) * readSize; total > 2e9 || total < 1.95e9 {
			t.Errorf("derivations of %d bytes read %d in one epoch, expected nearly 20%% of 10e9", readSize, total)
		}
	}
	if pause := budget.GetPause(100e9); pause != epoch {
		t.Errorf("a stripe beyond the budget pauses repair for %s, expected one epoch", pause)
	}
}

// modelGroup applies plans to stripes whose holders are all present.
type modelGroup struct {
	random                 *rand.Rand
	stripes                []Stripe
	documentSize, readSize int64
}

// applyJobs creates the stripes of jobs, and removes those that they replace.
func (g *modelGroup) applyJobs(jobs []Job) {
	moved := map[protocol.ObjectID]bool{}
	var created []Stripe
	for _, job := range jobs {
		plan := job.BuildStripePlan(g.random)
		stripe := Stripe{ID: plan.ID, Length: job.length, ColumnCount: len(plan.Columns), UsedSlots: plan.ParitySlots, IsEstablished: true, IsCompacted: true}
		for slot := range plan.ParitySlots.IterateSlots() {
			stripe.Rows[slot] = ShardAvailable
		}
		for _, document := range job.Documents {
			stripe.UsedSlots.AddSlot(document.getSlot())
			stripe.Members, moved[document.Copy.Object] = append(stripe.Members, Member{Document: document, State: ShardAvailable}), true
		}
		created, g.readSize = append(created, stripe), g.readSize+job.getReadSize()
	}
	g.stripes = append(slices.DeleteFunc(g.stripes, func(stripe Stripe) bool {
		for index := range stripe.Members {
			stripe.Members[index].HasSuccessor = stripe.Members[index].HasSuccessor || moved[stripe.Members[index].Copy.Object]
		}
		return !slices.ContainsFunc(stripe.Members, func(member Member) bool { return !member.HasSuccessor })
	}), created...)
}

// compactStripes plans again after each part of the work, as a leader does whose budget delays the rest.
func (g *modelGroup) compactStripes(t *testing.T) {
	for index := range g.stripes {
		g.stripes[index].IsCompacted = false
	}
	for range 100 {
		jobs := PlanWork(Group{Stripes: g.stripes, MayCreateStripes: true, CompactsStripes: true}).Jobs
		if len(jobs) == 0 {
			return
		}
		g.applyJobs(jobs[:min(len(jobs), 500)])
	}
	t.Fatal("restriping has not ended after 100 plans")
}

func (g *modelGroup) getStoredRatio() float64 {
	size := g.documentSize
	for _, stripe := range g.stripes {
		size += stripe.getParitySize()
	}
	return float64(size) / float64(g.documentSize)
}

func TestStoredBytesAfterRestriping(t *testing.T) {
	const meanSize = 200_000
	for _, test := range []struct {
		documentCount, arrivalCount, compactionInterval int // Documents in the group, in each plan, and between two compactions.
		sigma, maxRatio                                 float64
	}{
		{39_000, 39_000, 39_000, 1.5, 2.1}, {39_000, 1000, 13_000, 1.5, 2.1}, {39_000, 100, 1300, 1.5, 2.1}, {39_000, 1, 39_000, 1.5, 2.1},
		{39_000, 10, 130, 1, 2.1}, {39_000, 100, 1300, 1, 2.1}, {300, 10, 100, 1, 2.7},
	} {
		group := modelGroup{random: rand.New(rand.NewPCG(1, uint64(test.arrivalCount)))}
		var arrived []NewDocument
		var jobs []Job
		for number := 1; number <= test.documentCount; number++ {
			size := int64(meanSize * math.Exp(test.sigma*group.random.NormFloat64()-test.sigma*test.sigma/2))
			arrived = append(arrived, NewDocument{Document: newDocument(number, protocol.Slot(group.random.IntN(protocol.SlotCount)), size)})
			group.documentSize += size
			if number%test.arrivalCount == 0 {
				jobs, arrived = append(jobs, PlanWork(Group{Documents: arrived, MayCreateStripes: true}).Jobs...), nil
			}
			if number%test.compactionInterval == 0 {
				group.applyJobs(jobs)
				group.compactStripes(t)
				jobs = nil
			}
		}
		t.Logf("%+v: %.3f times the documents' bytes are stored, and %.1f times were read", test, group.getStoredRatio(), float64(group.readSize)/float64(group.documentSize))
		if group.getStoredRatio() > test.maxRatio {
			t.Errorf("%+v: the stored bytes exceed the limit", test)
		}
	}
}

// A member and the parity object of its slot are independent shards, so three slots can decode four columns.
func TestStripeThatNeedsBothShardsOfASlotIsRepaired(t *testing.T) {
	for slots, expected := range map[string]bool{"SDPXYYYYYYYY": true, "DDPXYYYYYYYY": false} {
		stripe := parseStripe(1, slots)
		if job, isNeeded := stripe.PlanRepair(); isNeeded != expected || isNeeded && len(job.Documents) != 1 {
			t.Errorf("stripe %s has the job %+v and isNeeded %t, expected %t and the rebuild of its lost member", slots, job, isNeeded, expected)
		}
	}
}
