package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"custody/client"
)

// check compares a record with one promise, and describes each violation.
type check struct {
	name           string
	findViolations func(*record) []string
}

var checks = []check{
	{"P1 P4 answers are linearizable", checkLinearizability},
	{"P1 P4 S3 calls are linearizable across retries", checkS3Answers},
	{"P1 the holder has the copy", checkCurrentCopiesExist},
	{"P2 one holder per epoch", checkUniqueHolders},
	{"P2 a former holder does not serve", checkFormerHolders},
	{"P3 exactly one copy at the end", applyToFinalStates(checkSingleCopies)},
	{"P3 exactly one copy of each parity object", applyToFinalStates(checkSingleParityCopies)},
	{"P3 every object is readable at the end", applyToFinalStates(checkFinalReads)},
	{"a confirmed write survives one peer", checkReadsAfterHolderLoss},
	{"P5 rotation", checkRotation},
	{"lost copies are listed", applyToFinalStates(checkStrandedList)},
	{"failures have a documented class", checkOutcomeClasses},
	{"a safe peer has an empty disk", checkEvacuations},
	{"a safe disk has few addresses", checkAddresses},
	{"a confirmed order is durable", checkOrders},
	{"only a lost group is rebuilt", checkRecoveryRuns},
	{"a rebuilt group waits for every peer", checkClosedGroup},
	{"only doubtful versions are kept", checkDiscards},
	{"only the group's answer wipes", checkUnansweredWipes},
	{"the last intact copy is rescued", checkRescues},
	{"small damage stays small", checkDamageExtent},
	{"an empty disk is always reachable", checkEmptyDiskIsReachable},
	{"one command rebuilds every lost group", checkMassRecovery},
	{"a revoked peer can be salvaged", func(history *record) []string { return history.MassLoss.SalvageFailures }},
	{"peers have no plaintext", func(history *record) []string { return history.PlaintextFiles }},
	{"no process fails", func(history *record) []string { return history.ProcessFailures }},
	{"the run exercised the archive", checkCoverage},
	{"the run exercised the S3 gateway", checkS3Coverage},
}

func applyToFinalStates(findViolations func(*record, *finalState) []string) func(*record) []string {
	return func(history *record) (violations []string) {
		for _, final := range history.FinalStates {
			violations = append(violations, findViolations(history, final)...)
		}
		return violations
	}
}

// violationList collects descriptions.
type violationList []string

func (v *violationList) addIf(isViolated bool, format string, arguments ...any) {
	if isViolated {
		*v = append(*v, fmt.Sprintf(format, arguments...))
	}
}

// checkCurrentCopiesExist accepts a missing or corrupt copy only if the checker destroyed it, or made its reads fail,
// and no earlier answer has shown a later copy as current.
func checkCurrentCopiesExist(history *record) []string {
	var violations violationList
	lost, observed, lostByObject := history.getLostCopies(), collectObservedCopies(history), map[client.ObjectID][]lostCopy{}
	for _, found := range history.LostCopies {
		lostByObject[found.Object] = append(lostByObject[found.Object], found)
	}
	for _, result := range history.Probes {
		violations.addIf(!result.IsOnDisk && !lost[result.Current], "%s the current copy %v was not on its disk", result.formatBounds(), result.Current)
	}
	for _, call := range history.Operations {
		isAffected := func(found lostCopy) bool {
			return call.End >= found.LostAt && observed.mayBeCurrent(found.diskCopy, call)
		}
		if call.Code == client.CodeCorrupt.String() || call.Code == client.CodeMissing.String() && !slices.ContainsFunc(lostByObject[call.Object], isAffected) {
			violations.addIf(!isExplainedByDamage(history, observed, call), "%s", call.describeCall())
		}
	}
	return violations
}

// observedCopy is a copy that an answer showed as current. A put and a get show no transfer.
type observedCopy struct {
	answeredAt time.Duration
	version    client.Version
	transfer   client.TransferID
}

type observedCopies map[client.ObjectID][]observedCopy

func collectObservedCopies(history *record) observedCopies {
	observed := observedCopies{}
	for index := range history.Operations {
		if call := &history.Operations[index]; call.Custody != nil {
			observed[call.Custody.Object] = append(observed[call.Custody.Object], observedCopy{call.End, call.Version, call.Custody.Transfer})
		} else if call.Outcome == outcomeOK {
			observed[call.Object] = append(observed[call.Object], observedCopy{call.End, call.Version, 0})
		}
	}
	for _, final := range history.FinalStates {
		for _, found := range final.Records {
			observed[found.Object] = append(observed[found.Object], observedCopy{final.ScannedAt, found.Version, found.Transfer})
		}
	}
	return observed
}

// mayBeCurrent reports whether found is a copy of the object of call, and no answer before call has shown a later one.
func (o observedCopies) mayBeCurrent(found diskCopy, call operation) bool {
	return found.Object == call.Object && !slices.ContainsFunc(o[found.Object], func(other observedCopy) bool {
		return other.answeredAt < call.Start && (other.version > found.Version || other.version == found.Version && other.transfer > found.Transfer)
	})
}

// checkUniqueHolders requires that all observers agree on the holder of each epoch, and that an epoch never decreases.
// A rebuilt group numbers its epochs from what survived, so the two sides of its loss are compared separately.
func checkUniqueHolders(history *record) []string {
	type versionKey struct {
		object                            client.ObjectID
		version                           client.Version
		isRebuilt, isRebuiltAfterMassLoss bool
	}
	type epochKey struct {
		object client.ObjectID
		epoch  uint64
	}
	var violations violationList
	eventHolders := map[epochKey]client.PeerID{}
	for _, event := range history.Events {
		key := epochKey{event.Object, event.Epoch}
		eventHolders[key] = cmp.Or(eventHolders[key], event.Holder)
		violations.addIf(eventHolders[key] != event.Holder, "epoch %v was committed for %s and for %s", key, eventHolders[key], event.Holder)
	}
	readsByVersion, rebuiltGroups := map[versionKey][]operation{}, findRebuiltGroups(history)
	for _, call := range history.Operations {
		if found := call.Custody; found != nil {
			key := versionKey{
				found.Object, found.Version, call.Start > history.Loss.Closed.Start && rebuiltGroups[call.Group],
				call.Start > history.MassLoss.Start && slices.Contains(history.MassLoss.RebuiltGroups, call.Group),
			}
			readsByVersion[key] = append(readsByVersion[key], call)
			if holder := eventHolders[epochKey{found.Object, found.Epoch}]; holder != 0 && holder != found.Holder && !key.isRebuilt && !key.isRebuiltAfterMassLoss {
				violations.addIf(true, "%s shows holder %s in epoch %d, but the event has %s", call.describeCall(), found.Holder, found.Epoch, holder)
			}
		}
	}
	for _, reads := range readsByVersion {
		for _, first := range reads {
			for _, second := range reads {
				a, b := first.Custody, second.Custody
				if a.Epoch == b.Epoch && a.getCopy() != b.getCopy() || first.End < second.Start && a.Epoch > b.Epoch {
					violations.addIf(true, "%s had epoch %d on %s at %s, and epoch %d on %s at %s",
						a.Name, a.Epoch, a.Holder, first.formatBounds(), b.Epoch, b.Holder, second.formatBounds())
				}
			}
		}
	}
	return violations
}

func checkFormerHolders(history *record) []string {
	var violations violationList
	for _, result := range history.Probes {
		violations.addIf(result.WasServed, "%s peer %s served an object whose current copy was %v", result.formatBounds(), result.FormerHolder, result.Current)
	}
	return violations
}

func checkSingleCopies(history *record, final *finalState) []string {
	violations := checkScannedCopies(history, &final.diskScan)
	if final.BeforeDiscard != nil {
		violations = append(violations, checkScannedCopies(history, final.BeforeDiscard)...)
	}
	return violations
}

// checkScannedCopies accepts a copy that is not current only if its version is listed as kept.
// Only a handoff can decide between two copies of that version, so it accepts both.
func checkScannedCopies(history *record, scan *diskScan) []string {
	var violations violationList
	lost, counts := history.getLostCopies(), map[diskCopy]int{}
	for _, found := range scan.Copies {
		counts[found]++
	}
	for _, found := range scan.Records {
		current := found.getCopy()
		violations.addIf(counts[current] == 0 && !lost[current], "the copy %v of %s is not on its disk", current, found.Name)
		counts[current]--
	}
	isKept, spares := map[string]bool{}, map[keptCopy]bool{}
	for _, kept := range scan.KeptCopies {
		isKept[kept.ID] = true
	}
	for spare, count := range counts {
		if count > 0 {
			id := fmt.Sprintf("%s.%d", spare.Object, spare.Version)
			spares[keptCopy{ID: id, Holder: spare.Peer}] = true
			violations.addIf(count > 1 || !isKept[id], "the copy %v is a duplicate", spare)
		}
	}
	for _, kept := range scan.KeptCopies {
		violations.addIf(!kept.IsDamaged && !spares[kept], "the kept copy %v is not on its disk", kept)
	}
	return violations
}

// findLostNames returns the names whose current copy the checker destroyed.
func findLostNames(history *record, final *finalState) map[string]bool {
	lost, onDisk, names := history.getLostCopies(), collectSet(final.Copies), map[string]bool{}
	for _, found := range final.Records {
		if lost[found.getCopy()] && !onDisk[found.getCopy()] {
			names[found.Name] = true
		}
	}
	return names
}

// checkStrandedList also requires the rebuild of each decodable document, because "ls --stranded" omits those.
func checkStrandedList(history *record, final *finalState) []string {
	var violations violationList
	lostNames, listed := findLostNames(history, final), collectSet(final.StrandedNames)
	for name := range lostNames {
		violations.addIf(!listed[name], "ls --stranded omits %s, whose copy is lost and was not rebuilt", name)
	}
	for name := range listed {
		violations.addIf(!lostNames[name], "ls --stranded lists %s, whose copy is not lost", name)
	}
	return violations
}

// checkFinalReads compares the last get of each name, and the exit code of audit, with the final listing.
func checkFinalReads(history *record, final *finalState) []string {
	var violations violationList
	lostNames, versions := findLostNames(history, final), map[string]client.Version{}
	for _, found := range final.Records {
		versions[found.Name] = found.Version
	}
	for _, read := range final.Reads {
		switch version := versions[read.Name]; {
		case lostNames[read.Name]:
			isMissing := read.Outcome == outcomeRefused && read.Code == client.CodeMissing.String()
			violations.addIf(!isMissing, "%s; expected a refusal with code missing", read.describeCall())
		case version == 0:
			violations.addIf(read.Outcome != outcomeNotFound, "%s; expected not found", read.describeCall())
		default:
			violations.addIf(read.Outcome != outcomeOK || read.Version != version, "%s; expected version %d", read.describeCall(), version)
		}
	}
	exitCode := final.AuditExitCode
	violations.addIf(exitCode != min(len(lostNames), 1), "audit exited with %d, and %d objects are lost", exitCode, len(lostNames))
	return violations
}

func checkOutcomeClasses(history *record) []string {
	var violations []string
	for _, call := range history.Operations {
		if call.Outcome == outcomeUnclassified || call.Outcome == outcomeUnknown && !call.isWrite() {
			violations = append(violations, call.describeCall())
		}
	}
	return violations
}

// checkEvacuations accepts exit code 0 with an empty disk, or 1 with no copy and a list of objects that the checker destroyed.
func checkEvacuations(history *record) []string {
	var violations violationList
	for _, entry := range history.Evacuations {
		subject := fmt.Sprintf("%s %s of peer %s exited with %d", entry.formatBounds(), entry.Command, entry.Peer, entry.ExitCode)
		if entry.ExitCode != 0 && (entry.ExitCode != 1 || len(entry.ListedObjects) == 0) {
			violations.addIf(true, "%s: %s", subject, entry.Output)
			continue
		}
		violations.addIf(entry.CopyCount > 0 || entry.CustodyLogSize > 0,
			"%s, but the disk has %d copies and %d bytes of custody log", subject, entry.CopyCount, entry.CustodyLogSize)
		for _, object := range entry.ListedObjects {
			isLost := slices.ContainsFunc(history.LostCopies, func(lost lostCopy) bool { return lost.Peer == entry.Peer && lost.Object == object })
			violations.addIf(!isLost, "%s and listed object %s, which it did not lose", subject, object)
		}
	}
	return violations
}

func checkAddresses(history *record) []string {
	var violations violationList
	for _, entry := range history.Evacuations {
		maxContactCount, maxAddressCount := 32, 8
		if entry.Command == "leave" {
			maxContactCount, maxAddressCount = 0, 0
		}
		violations.addIf(entry.ExitCode == 0 && (entry.ContactCount > maxContactCount || !entry.IsDiskFull && entry.AddressCount > maxAddressCount),
			"%s after %s, peer %s has %d addresses in its identity file and %d in others, expected at most %d and %d",
			entry.formatBounds(), entry.Command, entry.Peer, entry.ContactCount, entry.AddressCount, maxContactCount, maxAddressCount)
	}
	return violations
}

// holdDuration is a period for which one peer provably held an object.
type holdDuration struct {
	interval
	object client.ObjectID
	holder client.PeerID
	group  client.GroupID
}

// listHoldDurations returns the periods between consecutive epochs, and those that were still open at the last listing.
func listHoldDurations(history *record) (holdDurations []holdDuration) {
	previous := map[client.ObjectID]epochEvent{}
	held, groups := map[client.ObjectID]time.Time{}, map[client.ObjectID]client.GroupID{}
	for index := range history.Operations {
		groups[history.Operations[index].Object] = history.Operations[index].Group
	}
	for _, event := range history.Events {
		last, isKnown := previous[event.Object]
		isConsecutive := isKnown && event.Epoch == last.Epoch+1
		if isConsecutive {
			period := interval{held[event.Object].Sub(history.Origin), event.CommittedAt.Sub(history.Origin)}
			// P5 does not apply in a pause, during which a new witness still hands off the copies of its group.
			for _, final := range history.FinalStates {
				if final.PausedAt > period.Start {
					period.End = min(period.End, final.PausedAt)
				}
			}
			holdDurations = append(holdDurations, holdDuration{period, event.Object, last.Holder, groups[event.Object]})
		}
		previous[event.Object] = event
		if !isConsecutive || event.Holder != last.Holder {
			held[event.Object] = event.CommittedAt
		}
	}
	lost := history.getLostCopies()
	for _, final := range history.FinalStates {
		for _, found := range final.Rotated {
			if !lost[found.getCopy()] {
				period := interval{found.HeldSince.Sub(history.Origin), final.RotatedAt}
				holdDurations = append(holdDurations, holdDuration{period, found.Object, found.Holder, groups[found.Object]})
			}
		}
	}
	return holdDurations
}

// measureUndisturbedTime returns the longest part of a hold duration without a fault of the holder, or one that may cost its group the majority.
func measureUndisturbedTime(held holdDuration, faultsByStart []injectedFault) (longest time.Duration) {
	start := held.Start
	for _, entry := range faultsByStart {
		if entry.overlapsWith(held.interval) && !slices.Contains(entry.Undisturbed, groupHolder{held.group, held.holder}) &&
			(entry.IsWidespread || len(entry.Peers) > witnessCount/2 || slices.Contains(entry.Peers, held.holder)) {
			longest, start = max(longest, entry.Start-start), max(start, entry.End)
		}
	}
	return max(longest, held.End-start)
}

func sortFaults(history *record) []injectedFault {
	return slices.SortedFunc(slices.Values(history.Faults), func(first, second injectedFault) int { return cmp.Compare(first.Start, second.Start) })
}

func checkRotation(history *record) []string {
	var violations violationList
	faults, limit := sortFaults(history), history.Epoch+rotationGracePeriod
	for _, held := range listHoldDurations(history) {
		if undisturbed := measureUndisturbedTime(held, faults); undisturbed > limit {
			violations.addIf(true, "%s object %s stayed on %s for %s without a fault, expected at most %s", held.formatBounds(), held.object, held.holder, undisturbed, limit)
		}
	}
	for _, final := range history.FinalStates {
		violations.addIf(len(final.Rotated) == 0, "no complete listing was possible %s after the faults", limit)
	}
	return violations
}

// checkCoverage fails a run in which the other checks had nothing to evaluate.
func checkCoverage(history *record) []string {
	violations, faults := checkReadCoverage(history), sortFaults(history)
	for _, kind := range []operationKind{kindPut, kindDelete, kindGet, kindStat, kindList} {
		isExercised := len(faults) > 0 && slices.ContainsFunc(history.Operations, func(call operation) bool {
			return call.Kind == kind && call.Outcome == outcomeOK && call.Code != codeUnconfirmed && call.Start > faults[0].Start
		})
		violations.addIf(!isExercised, "no %s succeeded after the first fault", kind)
	}
	counts := map[string]int{
		"probe": len(history.Probes), "event": len(history.Events), "order": len(history.Orders), "evacuation": len(history.Evacuations),
		"superseded copy at the loss of a group": history.Loss.SupersededCount, "final state after the recovery": len(history.FinalStates) - 1,
		"rescue": len(history.Rescues), "revoked peer": len(history.MassLoss.RevokedPeers), "read after the loss of a holder": len(history.ReadsAfterHolderLoss),
	}
	violations.addIf(!slices.ContainsFunc(history.Damages, func(entry diskDamage) bool { return entry.IsolatedCopyCount > 0 }), "no isolated peer had a copy")
	violations.addIf(!slices.Contains(history.MassLoss.StaleClientOutcomes, outcomeOK), "no operation of a client with an old cache succeeded")
	violations.addIf(len(history.FinalStates) > 0 && history.FinalStates[0].Parity.RecordCount == 0, "the first final state has no parity")
	for index, final := range history.FinalStates {
		counts[fmt.Sprint("read in final state ", index)] = len(final.Reads)
	}
	for subject, count := range counts {
		violations.addIf(count <= 0, "the record has no %s", subject)
	}
	return violations
}
