package handoff

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/base/usage"
	"custody/internal/bench"
	"custody/internal/bench/testbed"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func newBenchCommand(c *testcluster.Cluster, arguments ...string) *testcluster.Command {
	return c.NewCommand(slices.Concat(harness.SmallBenchArguments, []string{"--profile", c.GetAdminProfilePath()}, arguments)...)
}

func TestBenchShardsAndPhasesMergeIntoOneReport(t *testing.T) {
	t.Parallel()
	const shardCount = 2
	c := testcluster.Start(t, testcluster.Options{Weight: 24})
	directory := t.TempDir()
	mergeArguments := []string{"bench", "merge", "--json", "--range", "first=0s..2s", "--plot", filepath.Join(directory, "plot.svg")}
	for _, phases := range []string{"load", "run", "verify,audit"} {
		var commands []*testcluster.Command
		start := strconv.FormatInt(time.Now().Add(2*time.Second).Unix(), 10)
		for shard := range shardCount {
			path := filepath.Join(directory, strconv.Itoa(shard))
			commands = append(commands, newBenchCommand(c, "--shard", fmt.Sprintf("%d/%d", shard, shardCount), "--phases", phases,
				"--fragment", "0.2", "--start", start, "--duration", "10s", "--state", path, "--out", path+phases))
			testassert.RequireNoError(t, commands[shard].Start())
			mergeArguments = append(mergeArguments, path+phases)
		}
		for _, command := range commands {
			command.WaitForOutput().ExpectExitCode(0)
		}
	}

	report := testcluster.ParseJSON[bench.Report](c.RunCommand(mergeArguments...).ExpectExitCode(0))
	if report.Load.ObjectCount != 600 || report.ReadBack[bench.VerdictAnswered] != 600 {
		t.Errorf("loaded %d objects and read back %v, expected 600", report.Load.ObjectCount, report.ReadBack)
	}
	// The audit does not count the objects that fragmentation deleted.
	if count := report.Audit.CheckedCount; count < 500 || count >= 600 {
		t.Errorf("the audit checked %d objects, expected about 540", count)
	}
	if run := report.Run; run.HandoffRate == 0 || run.CPUPerHandoff == 0 || run.Reads.AnsweredRate == 0 || run.Writes.AnsweredRate == 0 || len(report.Ranges) != 1 {
		t.Errorf("the run has figures %+v and %d ranges, expected handoffs, reads, writes and one range", run, len(report.Ranges))
	}
	for resource, cause := range map[usage.Resource]string{usage.SentMessages: "Commit", usage.SentMessageBytes: "StreamHeader", usage.Fsyncs: "witness.log"} {
		if summary := report.Run.PeerUsage[resource]; summary.Causes[cause] == 0 || summary.Total <= summary.Causes[cause] {
			t.Errorf("a peer's %s are %+v, expected some for %s and some for other causes", resource, summary, cause)
		}
	}
	if plot, err := os.ReadFile(filepath.Join(directory, "plot.svg")); !strings.HasPrefix(string(plot), "<svg") {
		t.Errorf("the plot begins with %.20q, error %v", plot, err)
	}
}

func TestBenchFailsOnWrongAnswersAndLostCopies(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	statePath := filepath.Join(t.TempDir(), "state")
	newBenchCommand(c, "--phases", "load", "--load", "put", "--state", statePath).WaitForOutput().ExpectExitCode(0)
	testassert.RequireNoError(t, c.Client.Delete(t.Context(), "bench-7/1", client.DeleteOptions{}))
	c.PutDocuments(testcluster.Documents{"bench-7/2": []byte("other contents")})

	report := testcluster.ParseJSON[bench.Report](newBenchCommand(c, "--phases", "verify", "--state", statePath).WaitForOutput().ExpectExitCode(1))
	if report.ReadBack[bench.VerdictWrong] != 2 {
		t.Errorf("the read-back is %v, expected 2 wrong answers", report.ReadBack)
	}

	holder := c.GetHolder("bench-7/0")
	c.EmptyDisk(holder)
	c.StartPeer(holder)
	c.WaitForFullStrength()
	report = testcluster.ParseJSON[bench.Report](newBenchCommand(c, "--phases", "verify,audit", "--state", statePath).WaitForOutput().ExpectExitCode(1))
	if report.ReadBack[bench.VerdictLost] == 0 || report.Audit.MissingCount == 0 {
		t.Errorf("the read-back is %v and the audit is %+v, expected lost objects in both", report.ReadBack, report.Audit)
	}
}

func TestBenchPrintsTheHolderOfEachOverwrite(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	output := newBenchCommand(c, "--objects", "1", "--phases", "load,run", "--duration", "3s", "--print-holders").WaitForOutput().ExpectExitCode(0)
	record, err := c.Client.StatRecord(t.Context(), "bench-7/0")
	testassert.RequireNoError(t, err)
	// scripts/fleet-run.sh parses this line.
	if expected := fmt.Sprintf("wrote object %s to peer %s\n", record.ObjectID, record.Holder); !strings.Contains(output.Stderr, expected) {
		t.Errorf("the progress is %q, expected the line %q", output.Stderr, expected)
	}
}

func TestBenchRepeatsRefusedReadBack(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	statePath := filepath.Join(t.TempDir(), "state")
	newBenchCommand(c, "--objects", "1", "--phases", "load", "--state", statePath).WaitForOutput().ExpectExitCode(0)
	holder := c.GetHolder("bench-7/0")
	c.PausePeer(holder)

	verify := newBenchCommand(c, "--objects", "1", "--phases", "verify", "--state", statePath)
	testassert.RequireNoError(t, verify.Start())
	// One read is refused as soon as the benchmark's first one, so only two outlast it.
	for _, timeout := range []string{"9s", "2s"} {
		c.RunCommand("get", "bench-7/0", "-", "--timeout", timeout).ExpectExitCode(4)
	}
	c.ResumePeer(holder)
	report := testcluster.ParseJSON[bench.Report](verify.WaitForOutput())
	if report.ReadBack[bench.VerdictAnswered] != 1 || len(report.ReadBack) != 1 {
		t.Errorf("the read-back is %v, expected only 1 answer", report.ReadBack)
	}
	if int64(len(report.Violations)) != report.RefusedFirstReadBackCount {
		t.Errorf("the violations are %q, expected one for each of %d first refusals", report.Violations, report.RefusedFirstReadBackCount)
	}
}

func TestBenchReadBackDoesNotOverloadSlowHolders(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	arguments := []string{"--objects", "100", "--sizes", "lognormal", "--state", filepath.Join(t.TempDir(), "state"), "--phases"}
	newBenchCommand(c, append(arguments, "load")...).WaitForOutput().ExpectExitCode(0)
	for _, peer := range c.GetPeers() {
		harness.RestartWithArguments(c, peer, "--max-upload", "5Mbit/s")
	}
	c.WaitForFullStrength()

	report := testcluster.ParseJSON[bench.Report](newBenchCommand(c, append(arguments, "verify")...).WaitForOutput())
	if report.ReadBack[bench.VerdictAnswered] != 100 || len(report.Violations) > 0 {
		t.Errorf("the read-back is %v with violations %q, expected 100 answers and no violation", report.ReadBack, report.Violations)
	}
}

func TestBenchScenariosReportTheirFigures(t *testing.T) {
	t.Parallel()
	for scenario, expectedFigure := range map[bench.ScenarioName]string{
		bench.ScenarioStorm:       "storm_seconds",
		bench.ScenarioEvacuation:  "evacuation_seconds",
		bench.ScenarioChurn:       "churn_repair_p99_seconds",
		bench.ScenarioLeaderKill:  "silent_leader_outage_max_seconds",
		bench.ScenarioSplit:       "heal_seconds",
		bench.ScenarioStaleHolder: "heal_seconds",
		bench.ScenarioDailyCycle:  "day_reads_answered_percent",
		bench.ScenarioParityCost:  "network_bytes_over_no_parity",
		bench.ScenarioLonePuts:    "lone_puts_seconds",
		bench.ScenarioSparse:      "cpu_milliseconds_per_transfer",
	} {
		t.Run(string(scenario), func(t *testing.T) {
			t.Parallel()
			testcluster.ReservePeers(t, 16)
			arguments := []string{"--scenario", string(scenario), "--peers", "12", "--epoch", "5s", "--duration", "8s"}
			// Each group has batches of 16 classes with parity, which 16 groups cannot rotate in 5 s beside the other tests.
			if slices.Contains([]bench.ScenarioName{bench.ScenarioDailyCycle, bench.ScenarioParityCost, bench.ScenarioLonePuts, bench.ScenarioSparse}, scenario) {
				arguments = append(arguments, "--groups", "2")
			} else {
				arguments = append(arguments, "--groups", "4")
			}
			output := testcluster.NewCommand(t, slices.Concat(harness.SmallBenchArguments, arguments)...).WaitForOutput().ExpectExitCode(0)
			report := testcluster.ParseJSON[bench.Report](output)
			if !hasPositiveFigure(report, expectedFigure) {
				t.Errorf("the figures are %v, expected a positive %s", report.Figures, expectedFigure)
			}
		})
	}
}

// The raid destroys three peers, and the churn one.
func TestBenchCountsTheDocumentsOfDestroyedPeers(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		scenario         bench.ScenarioName
		parity           string
		expectedExitCode int
	}{{bench.ScenarioRaid, "off", 1}, {bench.ScenarioRaid, "on", 0}, {bench.ScenarioPermanentChurn, "on", 0}} {
		t.Run(fmt.Sprint(test.scenario, " with parity ", test.parity), func(t *testing.T) {
			t.Parallel()
			testcluster.ReservePeers(t, 28)
			arguments := []string{"--scenario", string(test.scenario), "--parity", test.parity, "--peers", "23", "--groups", "4", "--epoch", "5s", "--duration", "8s"}
			output := testcluster.NewCommand(t, slices.Concat(harness.SmallBenchArguments, arguments)...).WaitForOutput().ExpectExitCode(test.expectedExitCode)
			report := testcluster.ParseJSON[bench.Report](output)
			if isLost := hasPositiveFigure(report, "lost_document_percent"); isLost != (test.parity == "off") {
				t.Errorf("the figures are %v, expected lost documents only without parity", report.Figures)
			}
			if test.scenario == bench.ScenarioRaid && test.parity == "on" && (report.Run.Parity.RebuiltCount == 0 || report.Run.Parity.DecodedOverDirectP50 == 0) {
				t.Errorf("the figures of parity are %+v, expected decoded reads and rebuilt documents", report.Run.Parity)
			}
		})
	}
}

func TestBenchCutsLinksWithThePacketFilter(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("sh", "-c", testbed.PacketFilterCommand+" nft list tables").CombinedOutput(); err != nil {
		testassert.SkipOutsideCI(t, "this machine has no nft or no user namespaces: %v: %s", err, output)
	}
	testcluster.ReservePeers(t, 16)
	command := testcluster.NewCommand(t, slices.Concat(harness.SmallBenchArguments,
		[]string{"--scenario", "stale-holder", "--packet-filter", "--peers", "8", "--groups", "16", "--epoch", "1h", "--duration", "20s"})...)
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", "exec " + testbed.PacketFilterCommand + ` "$@"`, "-"}, command.Args...)
	report := testcluster.ParseJSON[bench.Report](command.WaitForOutput().ExpectExitCode(0))
	if report.Run.MaxUnreachablePeerCount == 0 || !hasPositiveFigure(report, "heal_spare_copy_count") {
		t.Errorf("the run is %+v with figures %v, expected an unreachable peer that keeps obsolete copies", report.Run, report.Figures)
	}
}

func hasPositiveFigure(report bench.Report, name string) bool {
	return slices.ContainsFunc(report.Figures, func(figure bench.Figure) bool { return figure.Name == name && figure.Value > 0 })
}

func TestBenchRefusesContradictoryFlags(t *testing.T) {
	t.Parallel()
	for expected, arguments := range map[string][]string{
		"need a --seed":          {"--profile", "absent", "--shard", "0/2"},
		"cannot be combined":     {"--profile", "absent", "--scenario", "storm"},
		"need the state file":    {"--profile", "absent", "--phases", "run"},
		"need the --profile":     {"--seed", "1", "--shard", "0/2"},
		"invalid scenario":       {"--scenario", "flood"},
		"invalid phase":          {"--phases", "load,rest"},
		"invalid size profile":   {"--sizes", "8k"},
		"invalid object count":   {"--objects", "0"},
		"read and write rates":   {"--reads", "NaN"},
		"invalid time":           {"--start", "noon"},
		"fragment and verify":    {"--fragment", "20"},
		"too few for groups of ": {"--peers", "-1"},
	} {
		output := testcluster.NewCommand(t, append([]string{"bench"}, arguments...)...).WaitForOutput().ExpectExitCode(2)
		if !strings.Contains(output.Stderr, expected) {
			t.Errorf("bench %q printed %q, expected it to contain %q", arguments, output.Stderr, expected)
		}
	}
}

func TestBenchFailsOnObjectsOfARevokedHolder(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	newBenchCommand(c, "--objects", "1", "--phases", "load").WaitForOutput().ExpectExitCode(0)
	harness.DestroyPeers(c, c.GetHolder("bench-7/0"))
	harness.WaitForExitCode(t, c, 1, "audit")
	report := testcluster.ParseJSON[bench.Report](newBenchCommand(c, "--objects", "1", "--phases", "audit", "--expect-faults").WaitForOutput().ExpectExitCode(1))
	if report.Audit.MissingCount != 1 {
		t.Errorf("the audit is %+v, expected 1 missing object", report.Audit)
	}
}
