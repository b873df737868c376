package simulator

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"custody/test/testassert"
)

var runsMutations = flag.Bool("mutations", false, "run TestMutationsAreCaught, which compiles the simulator once per bug")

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

func writeCombinedOverlay(t *testing.T, applied ...mutation) string {
	var overlay struct{ Replace map[string]string }
	for _, m := range applied {
		testassert.RequireNoError(t, json.Unmarshal(testassert.RequireValue(os.ReadFile(m.writeOverlay(t))), &overlay))
	}
	if len(overlay.Replace) != len(applied) {
		t.Fatalf("%d mutations replace %d files, expected one file each", len(applied), len(overlay.Replace))
	}
	path := filepath.Join(t.TempDir(), "overlay.json")
	testassert.RequireNoError(t, os.WriteFile(path, testassert.RequireValue(json.Marshal(overlay)), 0o600))
	return path
}

var mutations = slices.Concat(
	formatMutations, holderMutations, ledgerMutations, multiraftMutations, paritySeedMutations, placementMutations, recoveryMutations, repairMutations, routingMutations, stripeMutations, witnessMutations,
)

// writeOverlay returns the path of a go build overlay that applies the mutation.
func (m mutation) writeOverlay(t *testing.T) string {
	sourcePath, err := filepath.Abs(filepath.Join("..", "..", "internal", m.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(sourcePath)
	if count := strings.Count(string(source), m.original); err != nil || count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1: update the mutation (read error: %v)", m.file, count, m.original, err)
	}
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: mutatedPath}})
	if err != nil {
		t.Fatal(err)
	}
	for path, contents := range map[string]string{mutatedPath: strings.Replace(string(source), m.original, m.replacement, 1), overlayPath: string(overlay)} {
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlayPath
}

func TestEachMutationMatchesTheSourceOnce(t *testing.T) {
	t.Parallel()
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) { m.writeOverlay(t) })
	}
}

// expectUnitTestFailure requires a failed test, which a build error is not.
func (m mutation) expectUnitTestFailure(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "test", "-overlay", m.writeOverlay(t), "-vet=off", "../../internal/"+m.unitPackage, "-run", m.tests)
	if output, err := command.CombinedOutput(); !strings.Contains(string(output), "--- FAIL") {
		t.Fatalf("%s did not catch the bug: exit error %v, output:\n%s", m.tests, err, output)
	}
}

func TestMutationsAreCaught(t *testing.T) {
	t.Parallel()
	if !*runsMutations {
		t.Skip("needs the flag -mutations")
	}
	failurePattern := regexp.MustCompile(`seed (\d+): (at |panic).*`)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			if m.unitPackage != "" {
				m.expectUnitTestFailure(t)
				return
			}
			tests := m.tests
			if tests == "" {
				tests = "TestSeeds"
			}
			newTestCommand := func(applied ...mutation) *exec.Cmd {
				if m.ignoresTimelineIDs {
					applied = append(applied, withoutTimelineIDs...)
				}
				return exec.CommandContext(t.Context(),
					"go", "test", "-overlay", writeCombinedOverlay(t, applied...), "-vet=off", ".", "-run", tests, "-seed-count", "2000")
			}
			output, err := newTestCommand(m).CombinedOutput()
			failure := failurePattern.FindSubmatch(output)
			if err == nil || failure == nil {
				t.Fatalf("%s did not catch the bug: exit error %v, output:\n%s", tests, err, output)
			}
			// This executable has no mutation.
			baseline := exec.CommandContext(t.Context(), os.Args[0], "-test.run", tests, "-first-seed", string(failure[1]), "-seed-count", "1")
			if m.ignoresTimelineIDs {
				baseline = newTestCommand() // Every seed runs, because history IDs hide a defect of this rule from the ordinary run.
			}
			if output, err := baseline.CombinedOutput(); err != nil {
				t.Fatalf("%s fails without the mutation too: exit error %v, output:\n%s", tests, err, output)
			}
			t.Logf("%s: %.160s", tests, failure[0])
		})
	}
}
