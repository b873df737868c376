package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"custody/client"
)

const (
	searchTimeout = 10 * time.Second
	// maxOpenWriteChain is how many writes of unknown outcome may explain one answer, as in a delete and then a put that requires absence.
	maxOpenWriteChain = 3
)

// register is the state of one name.
//
// A write of unknown outcome may take effect at any later time, or never. It enters openWrites when it
// is called, and takes effect only when an answer needs it, which keeps the search from growing exponentially.
type register struct {
	exists       bool
	digest       string
	version      client.Version // Zero while no answer has shown the version of an open write.
	highest      client.Version // The highest version that the name is known to have had.
	acknowledged client.Version // The highest version that a put has returned.
	unreadCount  int            // The reads of version that are not yet ordered.
}

type modelState struct {
	register
	openWrites []*operation // Immutable.
}

// modelStep is an operation, with two facts about the whole history that spare the search orders that cannot succeed.
type modelStep struct {
	*operation
	predecessor client.Version // The next lower acknowledged version. Versions increase, so its put precedes this one.
	readCount   int            // The reads that returned Version. They all precede the next write.
}

func (r register) satisfiesPrecondition(call *operation) bool {
	switch {
	case call.IfVersion == nil:
		return true
	case *call.IfVersion == 0:
		return !r.exists
	}
	return r.exists && r.version == *call.IfVersion
}

// applyWrite reports false if the write cannot succeed.
func (r register) applyWrite(call *operation) (register, bool) {
	next := register{highest: r.highest, acknowledged: r.acknowledged}
	if call.Kind == kindPut {
		next.exists, next.digest = true, call.Digest
	}
	return next, r.unreadCount <= 0 && r.satisfiesPrecondition(call) && (r.exists || call.Kind == kindPut)
}

// applyAnswer reports false if the register cannot give the answer.
func (r register) applyAnswer(step modelStep) (register, bool) {
	switch {
	case step.Outcome == outcomeNotFound:
		return r, !r.exists && step.Kind != kindPut
	case step.Outcome == outcomePreconditionFailed:
		return r, !r.satisfiesPrecondition(step.operation)
	case step.Kind == kindDelete:
		return r.applyWrite(step.operation)
	case step.Kind == kindPut:
		next, isLegal := r.applyWrite(step.operation)
		next.version, next.highest, next.acknowledged, next.unreadCount = step.Version, step.Version, step.Version, step.readCount
		return next, isLegal && step.Version > r.highest && step.predecessor == r.acknowledged
	}
	isLegal := r.exists && r.digest == step.Digest && (r.version == 0 && step.Version > r.highest || r.version != 0 && r.version == step.Version)
	if r.version == 0 {
		r.version, r.highest, r.unreadCount = step.Version, step.Version, step.readCount
	}
	r.unreadCount--
	return r, isLegal
}

// findSuccessors returns the states after step that need the fewest open writes.
func findSuccessors(state modelState, step modelStep) (successors []any) {
	if step.Outcome == outcomeUnknown {
		openWrites := append(slices.Clone(state.openWrites), step.operation)
		slices.SortFunc(openWrites, func(first, second *operation) int { return cmp.Compare(first.Start, second.Start) })
		return []any{modelState{state.register, openWrites}}
	}
	candidates := []modelState{state}
	for chainLength := 0; ; chainLength++ {
		for _, candidate := range candidates {
			if next, isLegal := candidate.applyAnswer(step); isLegal {
				successors = append(successors, modelState{next, candidate.openWrites})
			}
		}
		if len(successors) > 0 || chainLength == maxOpenWriteChain {
			return successors
		}
		candidates = applyOpenWrites(candidates)
	}
}

// applyOpenWrites returns each state that one open write leads to. Of interchangeable writes it tries one.
func applyOpenWrites(states []modelState) (results []modelState) {
	for _, state := range states {
		for index, write := range state.openWrites {
			if next, isLegal := state.applyWrite(write); isLegal && !slices.ContainsFunc(state.openWrites[:index], write.isInterchangeable) {
				results = append(results, modelState{next, slices.Delete(slices.Clone(state.openWrites), index, index+1)})
			}
		}
	}
	return results
}

// isInterchangeable reports whether two operations differ only in their times.
func (o *operation) isInterchangeable(other *operation) bool {
	hasSamePrecondition := o.IfVersion == other.IfVersion || o.IfVersion != nil && other.IfVersion != nil && *o.IfVersion == *other.IfVersion
	return o.Kind == other.Kind && o.Outcome == other.Outcome && o.Digest == other.Digest && o.Version == other.Version && hasSamePrecondition
}

var registerModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{modelState{}} },
	Step: func(state, step, _ any) []any { return findSuccessors(state.(modelState), step.(modelStep)) },
	Equal: func(first, second any) bool {
		a, b := first.(modelState), second.(modelState)
		return a.register == b.register && slices.Equal(a.openWrites, b.openWrites)
	},
}).ToModel()

func checkLinearizability(history *record) []string {
	violations, _ := checkHistories(history)
	return violations
}

// selectAnsweredCalls omits refused operations, so any effect of a refused write is a violation.
func selectAnsweredCalls(calls []*operation) []*operation {
	return slices.DeleteFunc(slices.Clone(calls), func(call *operation) bool {
		return call.Outcome == outcomeRefused || call.Outcome == outcomeUnclassified || call.Outcome == outcomeUnknown && !call.isWrite()
	})
}

func searchOrder(calls []*operation) porcupine.CheckResult {
	calls = selectAnsweredCalls(calls)
	return porcupine.CheckOperationsTimeout(registerModel, narrowIntervals(buildSteps(calls, countReads(calls))), searchTimeout)
}

// checkHistories returns the violations, and separately the names whose only violation is the known issue of isExplainedByLostWrites.
func checkHistories(history *record) (violations, undoneNames []string) {
	callsByName, rebuiltGroups := map[string][]*operation{}, findRebuiltGroups(history)
	for index := range history.Operations {
		call := &history.Operations[index]
		callsByName[call.Name] = append(callsByName[call.Name], call)
	}
	for _, name := range slices.Sorted(maps.Keys(callsByName)) {
		calls := callsByName[name]
		result := searchOrder(calls)
		if result != porcupine.Ok && rebuiltGroups[calls[0].Group] && isExplainedByLostWrites(calls, history.Loss.LastWrites) {
			undoneNames = append(undoneNames, name)
			continue
		}
		switch calls = selectAnsweredCalls(calls); result {
		case porcupine.Illegal:
			violation := name + " is not linearizable"
			if len(violations) < maxPrintedViolationCount {
				// Without the read counts, the order ends at a stale read and not at the write before it.
				violation += describeConflict(buildSteps(calls, nil))
			}
			violations = append(violations, violation)
		case porcupine.Unknown:
			violations = append(violations, fmt.Sprintf("%s: no order of %d operations was found in %s", name, len(calls), searchTimeout))
		}
	}
	return violations, undoneNames
}

// isExplainedByLostWrites reports whether the calls of one name show only the known issue of "recover-group --accept-lost-writes",
// which TestKnownIssueAcceptedRecoveryUndoesADelete runs. The calls until the loss must be linearizable. So must the later ones,
// from the contents of a put that either failed within lastWrites, or preceded a delete within lastWrites.
// An acknowledged put after that failure or delete rules it out.
func isExplainedByLostWrites(calls []*operation, lastWrites interval) bool {
	var earlier, later []*operation
	for _, call := range calls {
		if call.End <= lastWrites.End {
			earlier = append(earlier, call)
		}
		if call.End > lastWrites.End || call.Outcome == outcomeUnknown {
			later = append(later, call)
		}
	}
	isLastWrite := func(write *operation) bool {
		return lastWrites.containsInterval(write.interval) && !slices.ContainsFunc(earlier, func(other *operation) bool {
			return other.Kind == kindPut && other.Outcome == outcomeOK && other.Start > write.End
		})
	}
	hasLostDelete := slices.ContainsFunc(earlier, func(call *operation) bool {
		return call.Kind == kindDelete && call.mayHaveApplied() && isLastWrite(call)
	})
	isServed := func(put *operation) bool {
		isLostRefusal := !put.mayHaveApplied() && lastWrites.containsInterval(put.interval)
		mayReturn := hasLostDelete && (put.mayHaveApplied() || isLostRefusal) || isLostRefusal && isLastWrite(put)
		if put.Kind != kindPut || !mayReturn {
			return false
		}
		versions := map[client.Version]bool{max(put.Version, 1): true}
		for _, read := range later {
			if put.Outcome != outcomeOK && !read.isWrite() && read.Outcome == outcomeOK && read.Digest == put.Digest {
				versions[read.Version] = true
			}
		}
		return slices.ContainsFunc(slices.Collect(maps.Keys(versions)), func(version client.Version) bool {
			initial := &operation{interval: interval{-2, -1}, Kind: kindPut, Outcome: outcomeOK, Digest: put.Digest, Version: version}
			return searchOrder(append(slices.Clone(later), initial)) == porcupine.Ok
		})
	}
	return slices.ContainsFunc(earlier, isServed) && searchOrder(earlier) == porcupine.Ok
}

func countReads(calls []*operation) map[client.Version]int {
	counts := map[client.Version]int{}
	for _, call := range calls {
		if call.Outcome == outcomeOK && !call.isWrite() {
			counts[call.Version]++
		}
	}
	return counts
}

func buildSteps(calls []*operation, readCounts map[client.Version]int) (steps []porcupine.Operation) {
	slices.SortStableFunc(calls, func(first, second *operation) int { return cmp.Compare(first.Version, second.Version) })
	isRead := map[string]bool{}
	for _, call := range calls {
		isRead[call.Digest] = isRead[call.Digest] || !call.isWrite()
	}
	var acknowledged client.Version
	for _, call := range calls {
		if call.Kind == kindPut && call.Outcome == outcomeUnknown && !isRead[call.Digest] {
			call = new(*call)
			call.Digest = "unread" // Contents that no read returned are interchangeable.
		}
		step := porcupine.Operation{Input: modelStep{call, acknowledged, readCounts[call.Version]}, Call: int64(call.Start), Return: int64(call.End)}
		if call.Outcome == outcomeUnknown {
			step.Return = step.Call
		} else if call.Kind == kindPut && call.Outcome == outcomeOK {
			acknowledged = call.Version
		}
		steps = append(steps, step)
	}
	return steps
}

// describeConflict lists the end of the longest legal order, and the first operations that do not fit after it.
func describeConflict(steps []porcupine.Operation) string {
	const contextSize, timeout = 4, 3 * time.Second
	_, info := porcupine.CheckOperationsVerbose(registerModel, steps, timeout)
	var longest []int
	for _, order := range slices.Concat(info.PartialLinearizations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var text strings.Builder
	for _, index := range longest[max(0, len(longest)-contextSize):] {
		fmt.Fprintf(&text, "\n      ordered    %s", steps[index].Input.(modelStep).describeCall())
	}
	var remaining []*operation
	isOrdered := collectSet(longest)
	for index, step := range steps {
		if !isOrdered[index] {
			remaining = append(remaining, step.Input.(modelStep).operation)
		}
	}
	slices.SortFunc(remaining, func(first, second *operation) int { return cmp.Compare(first.End, second.End) })
	for _, call := range remaining[:min(len(remaining), contextSize)] {
		fmt.Fprintf(&text, "\n      remaining  %s", call.describeCall())
	}
	return text.String()
}
