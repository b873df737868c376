package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/protocol"
)

// arrangeCalls gives the operations one name, and consecutive intervals unless they have their own.
func arrangeCalls(calls ...operation) []operation {
	for index := range calls {
		calls[index].Name = "name"
		if calls[index].End == 0 {
			calls[index].interval = interval{time.Duration(10*index + 1), time.Duration(10*index + 5)}
		}
	}
	return calls
}

func newCall(kind operationKind, result outcome, digest string, version client.Version) operation {
	return operation{Kind: kind, Outcome: result, Digest: digest, Version: version}
}

func addPrecondition(version client.Version, call operation) operation {
	call.IfVersion = &version
	return call
}

func TestLinearizabilityCheckClassifiesHistories(t *testing.T) {
	putA, getA := newCall(kindPut, outcomeOK, "a", 1), newCall(kindGet, outcomeOK, "a", 1)
	putB, getB := newCall(kindPut, outcomeOK, "b", 2), newCall(kindGet, outcomeOK, "b", 2)
	unknownB, unknownDelete := newCall(kindPut, outcomeUnknown, "b", 0), newCall(kindDelete, outcomeUnknown, "", 0)
	remove, notFound := newCall(kindDelete, outcomeOK, "", 0), newCall(kindGet, outcomeNotFound, "", 0)
	failedPut := newCall(kindPut, outcomePreconditionFailed, "c", 0)
	slowPutB := putB
	slowPutB.interval = interval{11, 100}
	cases := map[string]struct {
		isLegal bool
		calls   []operation
	}{
		"sequential":                         {true, []operation{notFound, putA, getA, addPrecondition(1, putB), getB, remove, notFound}},
		"read during a put":                  {true, []operation{putA, slowPutB, getA, getB}},
		"unknown put applies late":           {true, []operation{putA, unknownB, getA, getB}},
		"unknown put fails a precondition":   {true, []operation{putA, unknownB, addPrecondition(1, failedPut), getB}},
		"unknown delete, then unknown put":   {true, []operation{putA, addPrecondition(0, unknownB), unknownDelete, getB}},
		"stale read":                         {false, []operation{putA, putB, getA}},
		"read returns to the old version":    {false, []operation{putA, slowPutB, getB, getA}},
		"false not found":                    {false, []operation{putA, notFound}},
		"listing omits a name":               {false, []operation{putA, newCall(kindList, outcomeNotFound, "", 0)}},
		"wrong contents":                     {false, []operation{putA, newCall(kindGet, outcomeOK, "b", 1)}},
		"deleted name returns":               {false, []operation{putA, remove, getA}},
		"refused put applies":                {false, []operation{putA, newCall(kindPut, outcomeRefused, "b", 0), getB}},
		"refused delete applies":             {false, []operation{putA, newCall(kindDelete, outcomeRefused, "", 0), notFound}},
		"unknown put applies before it runs": {false, []operation{putA, getB, unknownB}},
		"unknown delete applies twice":       {false, []operation{putA, unknownDelete, notFound, putB, notFound}},
		"unknown put ignores precondition":   {false, []operation{putA, addPrecondition(0, unknownB), getB}},
		"precondition ignored":               {false, []operation{putA, addPrecondition(0, putB)}},
		"precondition fails wrongly":         {false, []operation{putA, addPrecondition(1, failedPut)}},
		"version decreases":                  {false, []operation{putB, remove, putA}},
	}
	for name, current := range cases {
		if violations := checkLinearizability(&record{Operations: arrangeCalls(current.calls...)}); (len(violations) == 0) != current.isLegal {
			t.Errorf("%s: violations are %q, expected legal=%t", name, violations, current.isLegal)
		}
	}
}

var parityCopies = []diskCopy{{Peer: 2, Object: protocol.NewParityID(0, 1, 1, 0), Transfer: 40}}

// newValidRecord has one intact object, one that peer 3 lost, and a group 1 that is closed from time 100 to 200.
func newValidRecord() *record {
	origin := time.Unix(1e9, 0)
	intact := custodyRecord{"intact", client.ObjectID{1}, 1, "a", 2, 2, 20, origin.Add(95 * time.Second)}
	lost := custodyRecord{"lost", client.ObjectID{2}, 1, "a", 1, 3, 30, origin}
	history := &record{
		Origin: origin, Epoch: 5 * time.Second,
		Probes: []probe{{Current: intact.getCopy(), IsOnDisk: true, FormerHolder: 1}},
		Events: []epochEvent{{intact.Object, 1, 1, origin}, {intact.Object, 2, 2, intact.HeldSince}},
		Faults: []injectedFault{{interval: interval{0, 40 * time.Second}, Kind: "kill", Peers: []client.PeerID{1}}},
		Evacuations: []evacuation{
			{Command: "leave", Peer: 1},
			{Command: "danger", Peer: 3, ExitCode: 1, ListedObjects: []client.ObjectID{lost.Object}},
			{Command: "alert", Peer: 4, ContactCount: 32, AddressCount: 8},
			{Command: "danger", Peer: 5, DiscardsDamage: true},
			{interval: interval{500, 510}, Command: "danger", Peer: 6},
		},
		Damages: []diskDamage{
			{damageSpec: damageSpec{damageBitFlip, objectsFile}, UnreadableCopies: []diskCopy{lost.getCopy()}, IsolatedCopyCount: 2},
			{damageSpec: damageSpec{damageTornSector, labelsFile}, UnreadableCopies: slices.Repeat([]diskCopy{lost.getCopy()}, labelsPerSector)},
			{interval: interval{10, 20}, damageSpec: damageSpec{damageReadError, labelsFile}},
		},
		Rescues:              []rescue{{IsDamageRecorded: true, LastRead: operation{Outcome: outcomeOK}}},
		ReadsAfterHolderLoss: []operation{{Outcome: outcomeOK}},
		MassLoss: massLoss{
			Start: 300, Group: 1, RevokedPeers: []client.PeerID{6}, Closed: interval{310, 400},
			IsRebuiltDuringAbsence: true, StaleClientOutcomes: []outcome{outcomeOK},
		},
		Orders: []confirmedOrder{
			{Command: "revoke", SavedBy: []client.PeerID{1, 2, 3}},
			{Command: "alert", ConfirmingPeers: []client.PeerID{4}, SavedBy: []client.PeerID{4}},
		},
		Loss: groupLoss{Group: 1, Closed: interval{100, 200}, SupersededCount: 1},
		RecoveryRuns: []recoveryRun{
			{interval: interval{10, 20}, Group: 1, ExitCode: 4},
			{interval: interval{110, 120}, Group: 1, ExitCode: -1, IsInterrupted: true},
			{interval: interval{110, 130}, Group: 1, ExitCode: 4, Generation: 1},
			{interval: interval{210, 220}, Group: 1, Generation: 1, IsOpen: true},
		},
		LostCopies: []lostCopy{{lost.getCopy(), 20}},
		Operations: arrangeCalls(
			newCall(kindPut, outcomeOK, "a", 1), newCall(kindStat, outcomeOK, "a", 1), newCall(kindList, outcomeOK, "a", 1),
			newCall(kindGet, outcomeOK, "a", 1), newCall(kindDelete, outcomeOK, "", 0), newCall(kindGet, outcomeRefused, "", 0)),
	}
	for range 2 {
		history.FinalStates = append(history.FinalStates, &finalState{
			RotatedAt: 100 * time.Second, Rotated: []custodyRecord{intact, lost}, AuditExitCode: 1,
			diskScan:      diskScan{ScannedAt: 101 * time.Second, Records: []custodyRecord{intact, lost}, Copies: []diskCopy{intact.getCopy()}, StrandedNames: []string{"lost"}},
			BeforeDiscard: &diskScan{Copies: []diskCopy{{4, intact.Object, 7, 7}}, KeptCopies: []keptCopy{{intact.Object.String() + ".7", 4, false}}},
			Reads: []operation{
				{Kind: kindGet, Name: "intact", Outcome: outcomeOK, Version: 1},
				{Kind: kindGet, Name: "lost", Outcome: outcomeRefused, Code: "missing"},
			},
		})
	}
	for _, final := range history.FinalStates {
		final.Parity = compareParity(parityCopies, parityCopies)
	}
	history.Operations = append(history.Operations, operation{interval: interval{140, 150}, Kind: kindGet, Group: 1, Outcome: outcomeRefused})
	history.Operations[3].Cached, history.Operations[3].NoWait = &cachedDocument{Version: 2}, true
	notModified := history.Operations[3]
	notModified.Cached, notModified.NoWait, notModified.IsNotModified = &cachedDocument{1, "a"}, false, true
	history.Operations = append(history.Operations, notModified)
	history.Operations[1].Custody, history.Operations[2].Custody = new(intact), new(intact)
	for index, kind := range []s3Kind{s3Complete, s3Put, s3Copy, s3Get, s3Head, s3List} {
		call := s3Operation{interval: interval{time.Duration(2 * index), time.Duration(2*index + 1)}, Kind: kind, Object: s3Object{Digest: "0a"}, Outcome: outcomeOK}
		history.S3Operations = append(history.S3Operations, call)
	}
	history.S3Operations = append(history.S3Operations, s3Operation{interval: interval{20, 21}, Kind: s3Delete, Outcome: outcomeOK, IsReplayed: true})
	return history
}

func TestEachCheckFailsOnAnAlteredRecord(t *testing.T) {
	alterations := map[string][]func(*record){
		"P1 P4 answers are linearizable":                 {func(r *record) { r.Operations[3].Digest = "b" }},
		"P1 P4 S3 calls are linearizable across retries": {func(r *record) { r.S3Operations[3].Object.Digest = "0b" }},
		"the run exercised the S3 gateway": {
			func(r *record) { r.S3Operations[2].Outcome = outcomeRefused },
			func(r *record) { r.S3Operations[6].IsReplayed = false },
		},
		"P1 the holder has the copy": {
			func(r *record) { r.Probes[0].IsOnDisk = false },
			func(r *record) { r.Operations[5].Code = "missing" },
			func(r *record) { r.Operations[5].Code = "corrupt" },
			func(r *record) { r.Operations[5].Code, r.Damages[2].interval = "corrupt", r.Operations[5].interval },
		},
		"P2 one holder per epoch": {
			func(r *record) { r.Events = append(r.Events, epochEvent{client.ObjectID{1}, 2, 4, r.Origin}) },
			func(r *record) { r.Events[1].Holder = 4 },
			func(r *record) { r.Operations[2].Custody.Transfer++ },
			func(r *record) { r.Operations[1].Custody.Epoch++ },
		},
		"P3 exactly one copy of each parity object": {
			func(r *record) { r.FinalStates[1].Parity = compareParity(parityCopies, nil) },
			func(r *record) { r.FinalStates[1].Parity = compareParity(nil, parityCopies) },
			func(r *record) {
				r.FinalStates[1].Parity = compareParity(parityCopies, slices.Repeat(parityCopies, 2))
				r.FinalStates[1].Parity.retainMismatchesOf(new(compareParity(nil, parityCopies)))
			},
		},
		"P2 a former holder does not serve": {func(r *record) { r.Probes[0].WasServed = true }},
		"P3 exactly one copy at the end": {
			func(r *record) { r.FinalStates[0].Copies = nil },
			func(r *record) { r.FinalStates[1].Copies = nil },
			func(r *record) { r.FinalStates[1].Copies = append(r.FinalStates[1].Copies, r.FinalStates[1].Copies[0]) },
			func(r *record) {
				r.FinalStates[1].Copies = append(r.FinalStates[1].Copies, diskCopy{1, client.ObjectID{1}, 10, 1})
			},
			func(r *record) { r.FinalStates[1].BeforeDiscard.KeptCopies = nil },
			func(r *record) { r.FinalStates[1].BeforeDiscard.KeptCopies[0].Holder++ },
			func(r *record) { r.FinalStates[1].BeforeDiscard.Copies[0].Version++ },
		},
		"P3 every object is readable at the end": {
			func(r *record) { r.FinalStates[1].Reads[0].Outcome = outcomeRefused },
			func(r *record) { r.FinalStates[1].Reads[1].Outcome = outcomeNotFound },
			func(r *record) {
				r.FinalStates[1].Reads = append(r.FinalStates[1].Reads, operation{Name: "unlisted", Outcome: outcomeOK})
			},
			func(r *record) { r.FinalStates[1].AuditExitCode = 0 },
		},
		"P5 rotation": {
			func(r *record) { r.Faults[0].End = 29 * time.Second },
			func(r *record) { r.Faults[0].Peers[0] = 4 },
			func(r *record) { r.Faults[0].IsWidespread, r.Faults[0].Undisturbed = true, []groupHolder{{0, 1}} },
			func(r *record) { r.FinalStates[1].RotatedAt = 161 * time.Second },
			func(r *record) { r.FinalStates[1].Rotated = nil },
		},
		"lost copies are listed": {
			func(r *record) { r.FinalStates[1].StrandedNames = nil },
			func(r *record) { r.FinalStates[1].StrandedNames = []string{"lost", "intact"} },
		},
		"failures have a documented class": {
			func(r *record) { r.Operations[5].Outcome = outcomeUnclassified },
			func(r *record) { r.Operations[5].Outcome = outcomeUnknown },
		},
		"a safe peer has an empty disk": {
			func(r *record) { r.Evacuations[0].CopyCount = 1 },
			func(r *record) { r.Evacuations[0].CustodyLogSize = 1 },
			func(r *record) { r.Evacuations[0].ExitCode = 4 },
			func(r *record) { r.Evacuations[1].ListedObjects[0] = client.ObjectID{1} },
		},
		"a safe disk has few addresses": {
			func(r *record) { r.Evacuations[0].ContactCount++ },
			func(r *record) { r.Evacuations[0].AddressCount++ },
			func(r *record) { r.Evacuations[2].ContactCount++ },
			func(r *record) { r.Evacuations[2].AddressCount++ },
		},
		"a confirmed order is durable": {
			func(r *record) { r.Orders[0].SavedBy = r.Orders[0].SavedBy[1:] },
			func(r *record) { r.Orders[1].SavedBy[0] = 5 },
		},
		"only a lost group is rebuilt": {
			func(r *record) { r.RecoveryRuns[0].Generation = 1 },
			func(r *record) { r.RecoveryRuns[1].IsInterrupted = false },
			func(r *record) { r.RecoveryRuns[2].ExitCode = 1 },
			func(r *record) { r.RecoveryRuns[3].ExitCode = 4 },
		},
		"a rebuilt group waits for every peer": {
			func(r *record) { r.RecoveryRuns[2].IsOpen = true },
			func(r *record) { r.RecoveryRuns[2].ExitCode = 0 },
			func(r *record) { r.RecoveryRuns[2].Generation = 0 },
			func(r *record) { r.Operations[6].Outcome = outcomeOK },
			func(r *record) { r.Operations[6].Outcome = outcomeNotFound },
			func(r *record) { r.Operations[6].Group = 0 },
		},
		"only doubtful versions are kept": {
			func(r *record) {
				r.Operations, r.Discards = arrangeCalls(newCall(kindPut, outcomeOK, "a", 1)), []discard{newDiscard(1)}
			},
			func(r *record) {
				overwrite := newCall(kindPut, outcomeOK, "b", client.Version(protocol.NewPosition(1, 1)))
				r.Operations, r.Discards = arrangeCalls(newCall(kindGet, outcomeOK, "a", 2), overwrite), []discard{newDiscard(1)}
			},
		},
		"only the group's answer wipes":       {func(r *record) { r.Damages[0].WipedCopies = make([]diskCopy, 1) }},
		"a confirmed write survives one peer": {func(r *record) { r.ReadsAfterHolderLoss[0].Outcome = outcomeRefused }},
		"the last intact copy is rescued": {
			func(r *record) { r.Rescues[0].IsDamageRecorded = false },
			func(r *record) { r.Rescues[0].LastRead.Outcome = outcomeRefused },
		},
		"small damage stays small": {
			func(r *record) { r.Damages[0].File = labelsFile },
			func(r *record) { r.Damages[0].UnreadableCopies = make([]diskCopy, 2) },
			func(r *record) { r.Damages[1].UnreadableCopies = make([]diskCopy, labelsPerSector+1) },
			func(r *record) { r.Damages[2].StartError = "input/output error" },
		},
		"an empty disk is always reachable": {
			func(r *record) { r.Evacuations[3].ExitCode = 1 },
			func(r *record) { r.Evacuations[3].LabelByteCount = 1 },
			func(r *record) { r.Evacuations[4].ExitCode = 1 },
		},
		"one command rebuilds every lost group": {
			func(r *record) { r.MassLoss.IsRebuiltDuringAbsence = false },
			func(r *record) { r.MassLoss.AcceptLossExitCode = 4 },
			func(r *record) {
				r.Operations[6].interval, r.Operations[6].Outcome = interval{320, 330}, outcomeNotFound
			},
		},
		"a revoked peer can be salvaged": {func(r *record) { r.MassLoss.SalvageFailures = []string{"exit code 1"} }},
		"peers have no plaintext":        {func(r *record) { r.PlaintextFiles = []string{"path"} }},
		"no process fails":               {func(r *record) { r.ProcessFailures = []string{"panic"} }},
		"the run exercised the archive": {
			func(r *record) { r.Operations[3].Cached = nil },
			func(r *record) { r.Operations[3].NoWait = false },
			func(r *record) { r.Operations[7].IsNotModified = false },
			func(r *record) { r.Operations[4].Outcome = outcomeRefused },
			func(r *record) { r.Probes = nil },
			func(r *record) { r.FinalStates[0].Parity.RecordCount = 0 },
			func(r *record) { r.Orders = nil },
			func(r *record) { r.Rescues = nil },
			func(r *record) { r.ReadsAfterHolderLoss = nil },
			func(r *record) { r.Damages[0].IsolatedCopyCount = 0 },
			func(r *record) { r.MassLoss.StaleClientOutcomes[0] = outcomeRefused },
			func(r *record) { r.Loss.SupersededCount = 0 },
			func(r *record) { r.FinalStates = r.FinalStates[:1] },
		},
	}
	for _, current := range checks {
		if violations := current.findViolations(newValidRecord()); len(violations) > 0 || len(alterations[current.name]) == 0 {
			t.Errorf("check %q has no alteration, or rejects the valid record: %q", current.name, violations)
		}
		for index, alter := range alterations[current.name] {
			history := newValidRecord()
			if alter(history); len(current.findViolations(history)) == 0 {
				t.Errorf("check %q accepts alteration %d", current.name, index)
			}
		}
	}
}

func TestFindPlaintextReportsOnlyFilesWithTheMarker(t *testing.T) {
	directory := t.TempDir()
	for name, contents := range map[string]string{"sealed": "ciphertext", "unsealed": hotPrefix + "0"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if paths, err := findPlaintext(directory); err != nil || !slices.Equal(paths, []string{filepath.Join(directory, "unsealed")}) {
		t.Errorf("findPlaintext returned %q and error %v, expected only the file unsealed", paths, err)
	}
}

func TestLinearizabilityHandlesManyConcurrentCalls(t *testing.T) {
	const callCount, concurrency = 3000, 150
	random := rand.New(rand.NewPCG(1, 1))
	var calls []operation
	var current, highest client.Version
	for index := range callCount {
		call := newCall(pickElement(random, []operationKind{kindPut, kindPut, kindGet, kindGet, kindDelete}), outcomeOK, "", 0)
		switch {
		case call.Kind == kindPut && random.IntN(2) == 0:
			call = addPrecondition(client.Version(callCount+index), newCall(kindPut, outcomePreconditionFailed, "", 0))
		case call.Kind == kindPut:
			highest++
			current, call.Version = highest, highest
		case current == 0:
			call.Outcome = outcomeNotFound
		case call.Kind == kindGet:
			call.Version = current
		default:
			current = 0
		}
		point := time.Duration(index) * time.Millisecond
		drawOffset := func() time.Duration { return 1 + time.Duration(random.Int64N(int64(concurrency*time.Millisecond))) }
		call.interval = interval{point - drawOffset(), point + drawOffset()}
		calls = append(calls, call)
	}
	if violations := checkLinearizability(&record{Operations: arrangeCalls(calls...)}); len(violations) > 0 {
		t.Errorf("a legal history has the violations %q", violations)
	}
}

func TestBlockedGroupCountsAsOpenOnlyAfterAPutWithinTheGracePeriod(t *testing.T) {
	for name, testCase := range map[string]struct {
		call       operation
		generation uint64
		isOpen     bool
	}{
		"put within the period":  {operation{interval: interval{20, 30}, Kind: kindPut, Outcome: outcomeOK}, 0, true},
		"put before the rebuild": {operation{interval: interval{20, 30}, Kind: kindPut, Outcome: outcomeOK, Group: 1}, 0, false},
		"closed generation":      {operation{interval: interval{20, 30}, Kind: kindPut, Outcome: outcomeOK}, 1, false},
		"earlier put":            {operation{interval: interval{5, 30}, Kind: kindPut, Outcome: outcomeOK}, 0, false},
		"later put":              {operation{interval: interval{20, 80}, Kind: kindPut, Outcome: outcomeOK}, 0, false},
		"refused put":            {operation{interval: interval{20, 30}, Kind: kindPut, Outcome: outcomeRefused}, 0, false},
	} {
		history := &record{Operations: []operation{testCase.call}}
		run := massRecoveryRun{exitCode: 4, Groups: []groupRecovery{{Group: testCase.call.Group, Generation: testCase.generation}}}
		if actual := run.isEveryGroupOpen(history.findWrittenGroups(interval{10, 70}, map[client.GroupID]uint64{1: 1})); actual != testCase.isOpen {
			t.Errorf("%s: isEveryGroupOpen is %t, expected %t", name, actual, testCase.isOpen)
		}
	}
}

func newDiscard(version client.Version) discard {
	return discard{ID: fmt.Sprintf("%s.%d", newCall(kindPut, outcomeOK, "", 0).Object, version), interval: interval{End: 1000}}
}

func TestInjectedReadErrorExplainsOnlyRefusalsOfItsFileAndInterval(t *testing.T) {
	history := &record{Damages: []diskDamage{{interval: interval{10, 20}, damageSpec: damageSpec{damageReadError, objectsFile}, Path: "/1/objects"}}}
	for _, testCase := range []struct {
		call     operation
		expected bool
	}{
		{operation{interval: interval{11, 12}, Error: "read /1/objects: input/output error"}, true},
		{operation{interval: interval{21, 22}, Error: "read /1/objects: input/output error"}, false},
		{operation{interval: interval{1, 2}, Error: "read /1/objects: input/output error"}, false},
		{operation{interval: interval{11, 12}, Error: "read /2/objects: input/output error"}, false},
		{operation{interval: interval{11, 12}, Error: "read /1/objects: bad file descriptor"}, false},
	} {
		if actual := isExplainedByDamage(history, nil, testCase.call); actual != testCase.expected {
			t.Errorf("isExplainedByDamage(%s) = %t, expected %t", testCase.call.describeCall(), actual, testCase.expected)
		}
	}
}

func TestDestroyedCopyExplainsRefusalsOnlyUntilALaterCopyIsObserved(t *testing.T) {
	destroyed := diskCopy{Transfer: 5, Version: 2}
	for _, code := range []string{"missing", "corrupt"} {
		for name, testCase := range map[string]struct {
			earlier     operation
			destroyedAt time.Duration
			isExplained bool
		}{
			"same copy":       {operation{Outcome: outcomeOK, Version: 2, Custody: &custodyRecord{Transfer: 5}}, 0, true},
			"later transfer":  {operation{Outcome: outcomeOK, Version: 2, Custody: &custodyRecord{Transfer: 6}}, 0, false},
			"later version":   {newCall(kindPut, outcomeOK, "a", 7), 0, false},
			"concurrent put":  {operation{interval: interval{1, 12}, Kind: kindPut, Outcome: outcomeOK, Version: 7}, 0, true},
			"destroyed later": {newCall(kindPut, outcomeOK, "a", 2), 100, false},
		} {
			history := &record{Operations: arrangeCalls(testCase.earlier, operation{Kind: kindGet, Outcome: outcomeRefused, Code: code})}
			if code == "missing" {
				history.addLostCopies(testCase.destroyedAt, destroyed)
			} else {
				history.Damages = []diskDamage{{interval: interval{Start: testCase.destroyedAt}, UnreadableCopies: []diskCopy{destroyed}}}
			}
			if violations := checkCurrentCopiesExist(history); (len(violations) == 0) != testCase.isExplained {
				t.Errorf("%s, code %s: violations are %q, expected explained=%t", name, code, violations, testCase.isExplained)
			}
		}
	}
}

func TestLostWritesExplainOnlyALastDeleteOrRefusal(t *testing.T) {
	putA, getA := newCall(kindPut, outcomeOK, "a", 1), newCall(kindGet, outcomeOK, "a", 1)
	putB, getB := newCall(kindPut, outcomeOK, "b", 2), newCall(kindGet, outcomeOK, "b", 2)
	refusedC, getC := newCall(kindPut, outcomeRefused, "c", 0), newCall(kindGet, outcomeOK, "c", 3)
	remove, notFound := newCall(kindDelete, outcomeOK, "", 0), newCall(kindGet, outcomeNotFound, "", 0)
	// The third and fourth call are the last writes.
	for name, testCase := range map[string]struct {
		isExplained bool
		calls       []operation
	}{
		"undone delete":               {true, []operation{putA, getA, remove, notFound, getA, putB, getB}},
		"served refusal":              {true, []operation{putA, getA, refusedC, getA, getC}},
		"undone overwrite":            {false, []operation{putA, getA, putB, getB, getA}},
		"lost document":               {false, []operation{putA, getA, refusedC, getA, notFound}},
		"earlier delete":              {false, []operation{putA, remove, notFound, notFound, getA}},
		"earlier refusal":             {false, []operation{putA, refusedC, getA, getA, getC}},
		"put after the delete":        {false, []operation{putA, getA, remove, putB, getA}},
		"put after the refusal":       {false, []operation{putA, getA, refusedC, putB, getC}},
		"stale read before the loss":  {false, []operation{putA, getA, remove, getA, getA}},
		"delete undone after a read":  {false, []operation{putA, getA, remove, notFound, notFound, getA}},
		"refusal served after a read": {false, []operation{putA, getA, refusedC, getA, getA, getC}},
	} {
		for _, generation := range []uint64{0, 1} {
			history := &record{Operations: arrangeCalls(testCase.calls...), Loss: groupLoss{LastWrites: interval{20, 40}}, RecoveryRuns: []recoveryRun{{Generation: generation}}}
			violations, undoneNames := checkHistories(history)
			if expected := testCase.isExplained && generation > 0; len(violations)+len(undoneNames) != 1 || (len(undoneNames) == 1) != expected {
				t.Errorf("%s, generation %d: violations are %q and undone names %q, expected explained=%t", name, generation, violations, undoneNames, expected)
			}
		}
	}
}

func TestHoldDurationEndsWhereRotationIsPaused(t *testing.T) {
	origin := time.Now()
	for pausedAt, expectedCount := range map[time.Duration]int{rotationGracePeriod: 0, rotationGracePeriod + 2*time.Second: 1} {
		history := &record{
			Origin: origin, Epoch: time.Second,
			Events:      []epochEvent{{client.ObjectID{1}, 1, 1, origin}, {client.ObjectID{1}, 2, 2, origin.Add(pausedAt + 50*time.Second)}},
			FinalStates: []*finalState{{PausedAt: pausedAt, Rotated: []custodyRecord{{HeldSince: origin}}}},
		}
		if violations := checkRotation(history); len(violations) != expectedCount {
			t.Errorf("a pause after %s gives the violations %q, expected %d", pausedAt, violations, expectedCount)
		}
	}
}
