package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"custody/client"
)

// Generated versions are multiples of versionStep, which leaves headroom for those of puts with an unknown outcome.
const (
	versionStep         = 10
	maxGeneratedVersion = 3 * versionStep
)

// referenceRegister specifies one name without the shortcuts of register. Its version is zero if the name is absent.
type referenceRegister struct {
	digest           string
	version, highest client.Version
}

// listSuccessors returns every state that call can leave.
func (r referenceRegister) listSuccessors(call operation) (successors []referenceRegister) {
	isSatisfied := call.IfVersion == nil || *call.IfVersion == r.version
	switch {
	case call.Outcome == outcomeUnknown,
		call.Outcome == outcomeNotFound && r.version == 0,
		call.Outcome == outcomePreconditionFailed && !isSatisfied,
		call.Outcome == outcomeOK && call.Kind == kindGet && call.Version == r.version && call.Digest == r.digest:
		successors = append(successors, r)
	}
	if !isSatisfied || call.Outcome != outcomeOK && call.Outcome != outcomeUnknown {
		return successors
	}
	if call.Kind == kindDelete && r.version != 0 {
		successors = append(successors, referenceRegister{highest: r.highest})
	}
	for version := r.highest + 1; call.Kind == kindPut && version <= max(maxGeneratedVersion, r.highest+1); version++ {
		if version == call.Version || call.Outcome == outcomeUnknown && (version == r.highest+1 || version%versionStep == 0) {
			successors = append(successors, referenceRegister{call.Digest, version, version})
		}
	}
	return successors
}

// hasLegalOrder tries every order of calls that respects their intervals. A call of unknown outcome never ends.
func (r referenceRegister) hasLegalOrder(calls []operation) bool {
	for index, call := range calls {
		if slices.ContainsFunc(calls, func(other operation) bool { return other.Outcome != outcomeUnknown && other.End < call.Start }) {
			continue
		}
		for _, successor := range r.listSuccessors(call) {
			if successor.hasLegalOrder(slices.Delete(slices.Clone(calls), index, index+1)) {
				return true
			}
		}
	}
	return len(calls) == 0
}

func drawCall(random *rand.Rand) operation {
	version := client.Version(versionStep * (1 + random.IntN(maxGeneratedVersion/versionStep)))
	digest := fmt.Sprint(version)
	call := pickElement(random, []operation{
		newCall(kindPut, outcomeOK, digest, version), newCall(kindPut, outcomeUnknown, digest, 0),
		newCall(kindGet, outcomeOK, digest, version), newCall(kindGet, outcomeNotFound, "", 0),
		newCall(kindDelete, outcomeOK, "", 0), newCall(kindDelete, outcomeUnknown, "", 0),
		newCall(kindPut, outcomePreconditionFailed, digest, 0),
	})
	if call.Outcome == outcomePreconditionFailed || call.isWrite() && random.IntN(4) == 0 {
		call = addPrecondition(client.Version(versionStep*random.IntN(3)), call)
	}
	call.Start = time.Duration(1 + random.IntN(20))
	call.End = call.Start + time.Duration(random.IntN(12))
	return call
}

func TestLinearizabilityAcceptsOnlyWhatAnExhaustiveSearchAccepts(t *testing.T) {
	const historyCount, maxCallCount = 20_000, 7
	random, acceptedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range historyCount {
		calls := make([]operation, 2+random.IntN(maxCallCount-1))
		for index := range calls {
			calls[index] = drawCall(random)
		}
		if len(checkLinearizability(&record{Operations: arrangeCalls(calls...)})) > 0 {
			continue
		}
		if acceptedCount++; !(referenceRegister{}).hasLegalOrder(calls) {
			for _, call := range calls {
				t.Log(call.describeCall())
			}
			t.Fatal("the check accepts these calls, expected a violation")
		}
	}
	if acceptedCount < historyCount/10 {
		t.Errorf("the check accepts %d of %d histories, expected at least a tenth", acceptedCount, historyCount)
	}
}
