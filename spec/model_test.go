// Package spec_test checks the Promela models of the custody protocol with the spin model checker.
package spec_test

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"custody/test/testassert"
	"custody/test/testpriority"
)

const (
	custodyModel    = "custody.pml"
	quorumReadModel = "quorum_read.pml"
	standingModel   = "standing.pml"
	restartModel    = "restart.pml"
	stripeModel     = "stripe.pml"
	stagedModel     = "staged.pml"
)

// expectedViolations maps each weakened variant to the property that it breaks.
var expectedViolations = map[string]string{
	"WEAKEN_COMMIT_BEFORE_FSYNC":         "currentCopyIsDurable",
	"WEAKEN_COMMIT_UNVERIFIED_OBJECTS":   "currentCopyIsDurable",
	"WEAKEN_COMMIT_WHEN_NOT_PENDING":     "currentCopyIsDurable",
	"WEAKEN_DELETE_KEEPS_HANDOFF":        "currentCopyIsLatest",
	"WEAKEN_DELETE_KEEPS_OLDER_STORES":   "versionIncreases",
	"WEAKEN_DELETE_WITHOUT_REQUEST_ID":   "requestAppliesOnce",
	"WEAKEN_DISCARD_AT_STARTUP":          "currentCopyIsDurable",
	"WEAKEN_KEYS_BEFORE_BYTES":           "keyHasBytes",
	"WEAKEN_OLDER_STORE_COMMITS":         "versionIncreases",
	"WEAKEN_PREPARE_FROM_FORMER_HOLDER":  "currentCopyIsLatest",
	"WEAKEN_READ_WITHOUT_CONFIRMATION":   "readIsLatest",
	"WEAKEN_REPLACE_FINISHED_COPY":       "currentCopyIsDurable",
	"WEAKEN_RESCUE_ANY_VERSION":          "currentCopyIsLatest",
	"WEAKEN_RESCUE_WITHOUT_DIGEST":       "newCopyIsIntact",
	"WEAKEN_RESCUE_WITHOUT_TRANSFER":     "currentCopyIsDurable",
	"WEAKEN_RETRY_KEEPS_EARLIER_ATTEMPT": "requestAppliesOnce",
	"WEAKEN_STORE_KEEPS_HANDOFF":         "currentCopyIsLatest",
	"WEAKEN_STORE_WITHOUT_REQUEST_ID":    "requestAppliesOnce",
	"WEAKEN_UNKNOWN_IS_PROOF":            "currentCopyIsDurable",
	"WEAKEN_WIPE_BY_OBJECT_ID":           "currentCopyIsDurable",
	"WEAKEN_WIPE_ON_TIMEOUT":             "currentCopyIsDurable",
	"WEAKEN_WIPE_PENDING":                "currentCopyIsDurable",
	"WEAKEN_WIPE_SPARE":                  "lastIntactCopyIsKept",
	"WEAKEN_WIPE_WHOLE_BATCH":            "currentCopyIsDurable",

	"WEAKEN_DELETE_KEEPS_REBUILD":    "rebuildReplacesItsCopy",
	"WEAKEN_HANDOFF_KEEPS_REBUILD":   "rebuildReplacesItsCopy",
	"WEAKEN_REBUILD_BESIDE_HANDOFF":  "rebuildReplacesItsCopy",
	"WEAKEN_REBUILD_STRIPED_VERSION": "currentCopyIsLatest",
	"WEAKEN_REBUILD_WITHOUT_DIGEST":  "newCopyIsIntact",
	"WEAKEN_REBUILD_WITHOUT_RECORD":  "currentCopyIsLatest",
	"WEAKEN_STORE_KEEPS_REBUILD":     "rebuildReplacesItsCopy",

	"WEAKEN_CACHED_KEY_DECODES":        "decodedReadIsLatest",
	"WEAKEN_END_ERASES_ONE_KEY":        "endedVersionHasNoKey",
	"WEAKEN_END_IGNORES_SPARE_ROWS":    "protectedDocumentIsRecoverable",
	"WEAKEN_END_LEAVES_ONE_SPARE_ROW":  "protectedDocumentIsRecoverable",
	"WEAKEN_REMOVE_BEFORE_ENCODING":    "protectedDocumentIsRecoverable",
	"WEAKEN_REMOVE_IGNORES_MEMBERS":    "protectedDocumentIsRecoverable",
	"WEAKEN_REMOVE_IGNORES_SPARE_ROWS": "protectedDocumentIsRecoverable",
	"WEAKEN_UNDISPERSED_SHARD_COUNTS":  "protectedDocumentIsRecoverable",

	"WEAKEN_ABORT_DROPS_SHARED_STRIPE":         "acknowledgedVersionSurvivesOnePeer",
	"WEAKEN_ABORT_KEEPS_STAGED_KEY":            "endedVersionHasNoKey",
	"WEAKEN_ABSENCE_IS_CHECKED_AT_PREPARE":     "previousVersionEndsWithProtectedSuccessor",
	"WEAKEN_COMMIT_WITHOUT_PROTECTION":         "acknowledgedVersionSurvivesOnePeer",
	"WEAKEN_DELETE_KEEPS_STAGED_KEY":           "endedVersionHasNoKey",
	"WEAKEN_ENCODING_SUFFICES":                 "previousVersionEndsWithProtectedSuccessor",
	"WEAKEN_EXEMPT_COMMIT_IS_ACKNOWLEDGED":     "acknowledgedVersionSurvivesOnePeer",
	"WEAKEN_MISSING_HOLDER_COUNTS":             "previousVersionEndsWithProtectedSuccessor",
	"WEAKEN_PROTECTION_IS_CHECKED_AT_PROPOSAL": "previousVersionEndsWithProtectedSuccessor",
	"WEAKEN_RECOVERY_ABORTS_STAGED_STORE":      "recoveryKeepsAcknowledgedVersion",
	"WEAKEN_RECOVERY_COMMITS_STAGED_STORE":     "recoveryKeepsAcknowledgedVersion",
	"WEAKEN_REFUSAL_KEEPS_STAGED_KEY":          "endedVersionHasNoKey",
	"WEAKEN_REPEATABLE_OVERWRITE_IS_EXEMPT":    "previousVersionEndsWithProtectedSuccessor",
	"WEAKEN_RETRY_KEEPS_STAGED_KEY":            "endedVersionHasNoKey",
	"WEAKEN_STAGED_MEMBERS_COUNT":              "acknowledgedVersionSurvivesOnePeer",
	"WEAKEN_STAGE_ERASES_PREVIOUS_KEY":         "acknowledgedVersionSurvivesOnePeer",

	"WEAKEN_ANY_REPLICA_COUNTS":           "readIsLatest",
	"WEAKEN_APPLIED_STATE_SUFFICES":       "readIsLatest",
	"WEAKEN_CALLER_CHOOSES_VOTERS":        "readIsLatest",
	"WEAKEN_CONFIGURATION_IS_NO_CONFLICT": "readIsLatest",
	"WEAKEN_MINORITY_CONFIRMS":            "readIsLatest",
	"WEAKEN_ROLLED_BACK_REPLICA_REPORTS":  "readIsLatest",
	"WEAKEN_ROUND_PRECEDES_READ":          "readIsLatest",

	"WEAKEN_LEASE_SUFFICES":                   "readIsLatest",
	"WEAKEN_MINORITY_OF_SAMPLE_SUFFICES":      "readIsLatest",
	"WEAKEN_RUNNING_CHECK_CONFIRMS":           "readIsLatest",
	"WEAKEN_UNCONFIRMED_COMPARISON_IS_REUSED": "readIsLatest",
	"WEAKEN_VIEW_AWAITS_CHECK":                "readIsLatest",

	"WEAKEN_FLOOR_FOLLOWS_MAJORITY":    "leaderHasCommittedEntries",
	"WEAKEN_MAJORITY_ADMITS":           "leaderHasCommittedEntries",
	"WEAKEN_MAJORITY_OF_OTHERS_ADMITS": "leaderHasCommittedEntries",
	"WEAKEN_OLD_ENTRY_IS_BARRIER":      "leaderHasCommittedEntries",
	"WEAKEN_VOTE_IS_NOT_FORFEITED":     "leaderHasCommittedEntries",
	"WEAKEN_WATERMARK_BELOW_FLOOR":     "leaderHasCommittedEntries",
	"WEAKEN_WATERMARK_OUTLASTS_REBOOT": "leaderHasCommittedEntries",
}

var (
	variantPattern    = regexp.MustCompile(`WEAKEN_[A-Z_]+`)
	stateCountPattern = regexp.MustCompile(`\d+ states, stored`)
	// Spin reports "errors: 0" also for a search that a limit cut short.
	incompletePattern = regexp.MustCompile(`max search depth too small|Search not completed|out of memory`)
)

func TestMain(m *testing.M) {
	testpriority.LowerPriority()
	m.Run()
}

func readModel(t *testing.T, modelFileName string) []byte {
	t.Helper()
	model, err := os.ReadFile(modelFileName)
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func requireTools(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits the model checker")
	}
	for _, tool := range []string{"spin", "cc"} {
		if _, err := exec.LookPath(tool); err != nil {
			testassert.SkipOutsideCI(t, "%s is not installed; on Debian, run: apt-get install spin gcc", tool)
		}
	}
}

// runVerifier generates, compiles and runs the verifier for the given macro definitions, and returns its report.
func runVerifier(t *testing.T, modelFileName, optimization string, definitions ...string) (report string) {
	t.Helper()
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, modelFileName), readModel(t, modelFileName), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, arguments := range [][]string{
		slices.Concat([]string{"spin"}, definitions, []string{"-a", modelFileName}),
		{"cc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=2048", "-o", "pan", "pan.c"},
		{filepath.Join(directory, "pan"), "-n", "-w22", "-m1000000"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		if report = string(output); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, report)
		}
	}
	return report
}

func TestProtocolHasNoViolation(t *testing.T) {
	requireTools(t)
	t.Parallel()
	for name, arguments := range map[string][]string{
		"2 peers and 4 transfers":                           {custodyModel, "-DPEER_COUNT=2", "-DTRANSFER_COUNT=4"},
		"3 peers, 3 transfers and 2 corrupt copies":         {custodyModel, "-DPEER_COUNT=3", "-DTRANSFER_COUNT=3", "-DDAMAGE_COUNT=2"},
		"2 peers, 3 transfers, a corrupt copy and rebuilds": {custodyModel, "-DTRANSFER_COUNT=3", "-DDAMAGE_COUNT=1", "-DALLOWS_REBUILDS=1"},
		"a stripe and its replacement":                      {stripeModel},
		"3 staged stores and the loss of a peer":            {stagedModel},
		"a quorum read beside 3 entries":                    {quorumReadModel},
		"a client beside 2 revoked peers":                   {standingModel},
		"2 crashes of 1 of 5 voters":                        {restartModel},
		"2 crashes of 1 of 5 voters beside a silent one":    {restartModel, "-DALLOWS_SILENT_VOTER"},
		"4 crashes among 2 of 3 voters":                     {restartModel, "-DVOTER_COUNT=3", "-DFIRST_FAULTY=1", "-DMAX_CRASH_COUNT=4"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runVerifier(t, arguments[0], "-O2", arguments[1:]...)
			if !strings.Contains(report, "errors: 0\n") || incompletePattern.MatchString(report) {
				t.Fatalf("expected a complete search without errors:\n%s", report)
			}
			t.Log(stateCountPattern.FindString(report))
		})
	}
}

func TestEachWeakenedVariantFails(t *testing.T) {
	requireTools(t)
	t.Parallel()
	models := mapVariantsToModels(t)
	for variant, property := range expectedViolations {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			report := runVerifier(t, models[variant], "-O0", "-DTRANSFER_COUNT=3", "-DDAMAGE_COUNT=1", "-DALLOWS_REBUILDS="+strconv.FormatBool(strings.Contains(variant, "REBUILD")), "-D"+variant)
			if !strings.Contains(report, "assertion violated "+property) {
				t.Fatalf("expected a violation of %s:\n%s", property, report)
			}
		})
	}
}

func mapVariantsToModels(t *testing.T) map[string]string {
	t.Helper()
	models := map[string]string{}
	for _, model := range []string{custodyModel, quorumReadModel, standingModel, restartModel, stripeModel, stagedModel} {
		for _, variant := range variantPattern.FindAllString(string(readModel(t, model)), -1) {
			models[variant] = model
		}
	}
	return models
}

func TestEveryVariantIsChecked(t *testing.T) {
	defined := slices.Sorted(maps.Keys(mapVariantsToModels(t)))
	if checked := slices.Sorted(maps.Keys(expectedViolations)); !slices.Equal(defined, checked) {
		t.Fatalf("the model has variants %v, expected %v", defined, checked)
	}
}
