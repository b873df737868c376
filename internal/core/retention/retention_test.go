package retention

import (
	"iter"
	"reflect"
	"testing"

	"custody/internal/protocol"
)

// listFlags returns the address of every field of facts but Status.
func listFlags(t *testing.T, facts *CopyFacts) (flags []*bool) {
	value := reflect.ValueOf(facts).Elem()
	for index := range value.NumField() {
		switch field := value.Field(index).Addr().Interface().(type) {
		case *bool:
			flags = append(flags, field)
		case *protocol.CopyStatus:
		default:
			t.Fatalf("field %s has type %T, expected one that iterateFacts enumerates", value.Type().Field(index).Name, field)
		}
	}
	return flags
}

// iterateFacts yields every combination of facts. That includes impossible ones, and a status that only a later release knows.
func iterateFacts(t *testing.T) iter.Seq[CopyFacts] {
	return func(yield func(CopyFacts) bool) {
		var facts CopyFacts
		flags := listFlags(t, &facts)
		for combination := range 1 << len(flags) {
			for index, flag := range flags {
				*flag = combination>>index&1 == 1
			}
			for facts.Status = 0; facts.Status <= protocol.CopyStatusOrphaned+1; facts.Status++ {
				if !yield(facts) {
					return
				}
			}
		}
	}
}

func TestInvariantsHoldForEveryCombinationOfFacts(t *testing.T) {
	t.Parallel()
	// An invariant is violated by facts that satisfy its premise, and whose action does not satisfy its conclusion.
	isWiped := func(_ CopyFacts, action CopyAction) bool { return action == ActionWipe }
	invariants := []struct {
		name                string
		premise, conclusion func(CopyFacts, CopyAction) bool
	}{
		{"only an obsolete copy is wiped", isWiped, func(f CopyFacts, _ CopyAction) bool { return f.Status == protocol.CopyStatusObsolete }},
		{"a wipe needs a majority", isWiped, func(f CopyFacts, _ CopyAction) bool { return !f.IsUnconfirmed }},
		{"only the object's group orders a wipe", isWiped, func(f CopyFacts, _ CopyAction) bool { return !f.IsInOtherGroup }},
		{"a recovery wipes nothing that an unseen history may list", isWiped, func(f CopyFacts, _ CopyAction) bool { return !f.AwaitsLedger && !f.IsUncompared }},
		{"a divergent copy is wiped only beside a successor", isWiped, func(f CopyFacts, _ CopyAction) bool { return !f.IsDivergent || f.HasSuccessor }},
		{"a copy on a revoked peer is no proof", isWiped, func(f CopyFacts, _ CopyAction) bool { return !f.IsListedHolderRevoked }},
		{"a listed copy that is in doubt must be read", isWiped, func(f CopyFacts, _ CopyAction) bool {
			return f.IsListedCopyVerified || (!f.FollowsListedCopy || f.HasFailedWrite) && !f.IsListedDiskFaulty && !f.IsFormerCopy
		}},
		{
			"a pending or leaving copy keeps its status",
			func(f CopyFacts, _ CopyAction) bool {
				return !f.IsInOtherGroup && (f.Status == protocol.CopyStatusPending || f.Status == protocol.CopyStatusLeaving)
			},
			func(f CopyFacts, action CopyAction) bool { return action.GetStatus() == f.Status },
		},
		{
			"no fact makes a copy current or pending",
			func(_ CopyFacts, action CopyAction) bool {
				return action == ActionHold || action == ActionAwaitHandoff || action == ActionEndTransfer
			},
			func(f CopyFacts, action CopyAction) bool { return action.GetStatus() == f.Status },
		},
		{
			"an absent sender keeps no copy on its receiver",
			func(f CopyFacts, _ CopyAction) bool {
				return f.Status == protocol.CopyStatusObsolete && f.FollowsListedCopy && f.IsVerificationOverdue && (!f.HasFailedWrite || !f.IsListedDiskFaulty && !f.IsFormerCopy) &&
					!f.IsUnconfirmed && !f.IsInOtherGroup && !f.AwaitsLedger && !f.IsDivergent && !f.IsUncompared
			},
			func(_ CopyFacts, action CopyAction) bool { return action == ActionRescue || action == ActionWipe },
		},
		{
			"an absent holder keeps no former copy on an evacuating peer",
			func(f CopyFacts, _ CopyAction) bool {
				return f.Status == protocol.CopyStatusObsolete && f.IsFormerCopy && f.HasSuccessor && f.IsEvacuating && f.IsVerificationOverdue &&
					!f.IsUnconfirmed && !f.IsInOtherGroup && !f.AwaitsLedger && !f.IsUncompared
			},
			func(_ CopyFacts, action CopyAction) bool { return action == ActionRescue || action == ActionWipe },
		},
	}
	premiseCounts := make([]int, len(invariants))
	for facts := range iterateFacts(t) {
		action, reason := DecideCopyAction(facts)
		for index, invariant := range invariants {
			if !invariant.premise(facts, action) {
				continue
			}
			premiseCounts[index]++
			if !invariant.conclusion(facts, action) {
				t.Fatalf("%s: %+v gives action %d, because %s", invariant.name, facts, action, reason)
			}
		}
	}
	for index, invariant := range invariants {
		if premiseCounts[index] == 0 {
			t.Errorf("%s: no combination of facts satisfies the premise", invariant.name)
		}
	}
}

func TestEachRuleGivesItsActionAndReason(t *testing.T) {
	t.Parallel()
	const obsolete, current, unknown = protocol.CopyStatusObsolete, protocol.CopyStatusCurrent, protocol.CopyStatusUnknown
	for _, rule := range []struct {
		facts  CopyFacts
		action CopyAction
		reason Reason
	}{
		{CopyFacts{}, ActionWait, ReasonStatus},
		{CopyFacts{Status: obsolete}, ActionWipe, ReasonStatus},
		{CopyFacts{Status: obsolete, IsDamaged: true, IsEvacuating: true, IsRevoked: true, IsInherited: true}, ActionWipe, ReasonStatus},
		{CopyFacts{Status: obsolete, IsInOtherGroup: true}, ActionWait, ReasonOtherGroup},
		{CopyFacts{Status: obsolete, AwaitsLedger: true, IsListedHolderRevoked: true}, ActionWait, ReasonAwaitedLedger},
		{CopyFacts{Status: obsolete, IsListedHolderRevoked: true, IsDivergent: true}, ActionRescue, ReasonRevokedHolder},
		{CopyFacts{Status: obsolete, IsDivergent: true, FollowsListedCopy: true, IsListedCopyVerified: true}, ActionWait, ReasonDivergent},
		{CopyFacts{Status: obsolete, IsDivergent: true, HasSuccessor: true}, ActionWipe, ReasonStatus},
		{CopyFacts{Status: obsolete, IsUncompared: true, IsUnconfirmed: true}, ActionWait, ReasonUncompared},
		{CopyFacts{Status: obsolete, IsUnconfirmed: true, FollowsListedCopy: true}, ActionWait, ReasonUnconfirmed},
		{CopyFacts{Status: obsolete, FollowsListedCopy: true}, ActionWait, ReasonUnverified},
		{CopyFacts{Status: obsolete, FollowsListedCopy: true, IsListedCopyVerified: true}, ActionWipe, ReasonVerified},
		{CopyFacts{Status: obsolete, FollowsListedCopy: true, IsVerificationOverdue: true}, ActionRescue, ReasonUnverified},
		{CopyFacts{Status: obsolete, FollowsListedCopy: true, HasFailedWrite: true}, ActionWipe, ReasonStatus},
		{CopyFacts{Status: obsolete, HasSuccessor: true, IsListedDiskFaulty: true, IsVerificationOverdue: true}, ActionWait, ReasonUnverified},
		{CopyFacts{Status: obsolete, HasSuccessor: true, IsListedDiskFaulty: true, IsListedCopyVerified: true}, ActionWipe, ReasonVerified},
		{CopyFacts{Status: obsolete, HasSuccessor: true, IsFormerCopy: true, IsVerificationOverdue: true}, ActionWait, ReasonUnverified},
		{CopyFacts{Status: obsolete, HasSuccessor: true, IsFormerCopy: true, IsEvacuating: true}, ActionWait, ReasonUnverified},
		{CopyFacts{Status: obsolete, HasSuccessor: true, IsFormerCopy: true, IsEvacuating: true, IsVerificationOverdue: true}, ActionRescue, ReasonUnverified},
		{CopyFacts{Status: current, IsUnconfirmed: true}, ActionHold, ReasonStatus},
		{CopyFacts{Status: current, IsMarkedDamaged: true}, ActionRescue, ReasonDamageMark},
		{CopyFacts{Status: current, IsMarkedDamaged: true, IsDamaged: true}, ActionHold, ReasonStatus},
		{CopyFacts{Status: unknown, IsEvacuating: true, IsAbsent: true}, ActionWait, ReasonStatus},
		{CopyFacts{Status: unknown, IsInherited: true}, ActionWait, ReasonStatus},
		{CopyFacts{Status: unknown, IsInherited: true, IsEvacuating: true}, ActionQuarantine, ReasonUnlistedCopy},
		{CopyFacts{Status: unknown, IsInherited: true, IsEvacuating: true, IsRevoked: true}, ActionWait, ReasonStatus},
		{CopyFacts{Status: unknown, IsInherited: true, IsAbsent: true, IsRevoked: true}, ActionQuarantine, ReasonUnlistedCopy},
	} {
		if action, reason := DecideCopyAction(rule.facts); action != rule.action || reason != rule.reason {
			t.Errorf("%+v gives action %d (%s), expected %d (%s)", rule.facts, action, reason, rule.action, rule.reason)
		}
	}
}
