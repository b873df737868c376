package simulator

import (
	"cmp"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var runsMutations = flag.Bool("mutations", false, "run TestMutationsAreCaught, which takes minutes")

// mutation is a bug that a build overlay plants in one production file.
type mutation struct {
	name, file, original, replacement string
	// tests selects the tests that must catch the bug. Empty means the random seeds.
	tests string
	// unitPackage, unless empty, is the package below internal that has those tests, instead of the simulator.
	unitPackage string
	// ignoresTimelineIDs is set for a rule that only the copies of earlier releases need. The test then runs with withoutTimelineIDs.
	ignoresTimelineIDs bool
}

// withoutTimelineIDs removes the evidence of a fork that history IDs give a recovery.
var withoutTimelineIDs = []mutation{
	{file: "core/ledger/recoverystate/fork_timelines.go", original: "!s.HasExtendedMetadata() || origin.History == 0 ||", replacement: "true ||"},
	{file: "core/ledger/generations.go", original: "InheritSpans(projected.ledger.timeline.GetSpans(),", replacement: "InheritSpans(nil,"},
	{file: "core/multiraft/foreign_copies.go", original: "return rolledBackCount >", replacement: "return false && rolledBackCount >"},
}

var mutations = slices.Concat(
	formatMutations, holderMutations, ledgerMutations, multiraftMutations, paritySeedMutations, placementMutations, recoveryMutations, repairMutations, routingMutations, stagingMutations, stripeMutations, toleranceMutations, uploadMutations, witnessMutations,
)

func TestEachMutationMatchesTheSourceOnce(t *testing.T) {
	t.Parallel()
	names := map[string]bool{}
	for _, m := range mutations {
		if _, _, err := m.readSource(); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
		if names[m.name] {
			t.Errorf("two mutations have the name %q, expected one", m.name)
		}
		names[m.name] = true
	}
}

// expectUnitTestFailure requires a failed test, which a build error is not.
func (m mutation) expectUnitTestFailure(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "test", applyMutations(t, m).writeFlag(t), "-vet=off", "../../internal/"+m.unitPackage, "-run", m.tests)
	if output, err := command.CombinedOutput(); !strings.Contains(string(output), "--- FAIL") {
		t.Fatalf("%s did not catch the bug: exit error %v, output:\n%s", m.tests, err, output)
	}
}

// runTests runs the tests of the mutation in a test executable. Few threads waste few seeds beyond the first that fails.
func (m mutation) runTests(t *testing.T, executable, activeName string, flags ...string) ([]byte, error) {
	command := exec.CommandContext(t.Context(), executable, append([]string{"-test.run", cmp.Or(m.tests, "TestSeeds"), "-seed-count", "2000"}, flags...)...)
	command.Env = append(os.Environ(), "GOMAXPROCS=4", mutationVariable+"="+activeName)
	return command.CombinedOutput()
}

var seedFailurePattern = regexp.MustCompile(`seed (\d+): (at |panic).*`)

// expectSeedFailure requires that a seed fails in mutated, and returns that seed.
func (m mutation) expectSeedFailure(t *testing.T, mutated string) string {
	output, err := m.runTests(t, mutated, m.name)
	failure := seedFailurePattern.FindSubmatch(output)
	if err == nil || failure == nil {
		t.Fatalf("%q did not catch the bug: exit error %v, output:\n%s", m.tests, err, output)
	}
	t.Logf("%.160s", failure[0])
	return string(failure[1])
}

func (m mutation) expectBaselinePass(t *testing.T, baseline string, flags ...string) {
	if output, err := m.runTests(t, baseline, "", flags...); err != nil {
		t.Fatalf("%q fails without the mutation too: exit error %v, output:\n%s", m.tests, err, output)
	}
}

func TestMutationsAreCaught(t *testing.T) {
	t.Parallel()
	if !*runsMutations {
		t.Skip("needs the flag -mutations")
	}
	overlay, switchedNames := switchMutations(mutations)
	switched := overlay.buildSimulator(t)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			defer acquireCore()()
			switch {
			case m.unitPackage != "":
				m.expectUnitTestFailure(t)
			case m.ignoresTimelineIDs:
				m.expectSeedFailure(t, applyMutations(t, append([]mutation{m}, withoutTimelineIDs...)...).buildSimulator(t))
				// Every seed runs, because history IDs hide a defect of this rule from the ordinary run.
				m.expectBaselinePass(t, applyMutations(t, withoutTimelineIDs...).buildSimulator(t))
			default:
				mutated := switched
				if !slices.Contains(switchedNames, m.name) {
					mutated = applyMutations(t, m).buildSimulator(t)
				}
				m.expectBaselinePass(t, switched, "-first-seed", m.expectSeedFailure(t, mutated), "-seed-count", "1")
			}
		})
	}
}
