package clients

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"custody/client"
	"custody/internal/cli"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

// startSlowCommand returns once the command has begun to write a file that matches pattern, other than those in known.
func startSlowCommand(t *testing.T, command *testcluster.Command, pattern string, known ...os.FileInfo) (started os.FileInfo) {
	testassert.RequireNoError(t, command.Start())
	testcluster.WaitUntil(t, "the download has begun", func(context.Context) error {
		for _, path := range testassert.RequireValue(filepath.Glob(pattern)) {
			if status, err := os.Stat(path); err == nil && status.Size() > 0 && (len(known) == 0 || !os.SameFile(status, known[0])) {
				started = status
				return nil
			}
		}
		return errors.New("there is no temporary file")
	})
	return started
}

func TestOverlappingExportsPublishOnlyCompleteFiles(t *testing.T) {
	t.Parallel()
	cluster, destination := harness.StartSmallCluster(t, true), t.TempDir()
	documents := testcluster.GenerateDocuments("b", 1, 8<<20)
	cluster.PutDocuments(documents)
	cluster.LimitUplink(cluster.GetHolder("b/0"), 2e6)
	first, second := cluster.NewCommand("export", "b", destination), cluster.NewCommand("export", "b", destination)
	pattern := filepath.Join(destination, "*.partial")
	firstFile := startSlowCommand(t, first, pattern)
	testassert.RequireNoError(t, first.Process.Signal(syscall.SIGSTOP))
	startSlowCommand(t, second, pattern, firstFile)
	testassert.RequireNoError(t, second.Process.Kill())
	second.WaitForOutput()
	testassert.RequireNoError(t, first.Process.Signal(syscall.SIGCONT))
	first.WaitForOutput().ExpectExitCode(0)
	harness.ExpectFileTree(t, destination, testcluster.Documents{"0": documents["b/0"]}) // The killed run's file is gone too.
}

func TestSuspendedImportRepeatsItsLookup(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	cluster, source := harness.StartSmallCluster(t, false), t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"file": []byte("hello")})
	testassert.RequireNoError(t, os.Symlink("file", filepath.Join(source, "link"))) // Its failure is printed just before the lookup.
	witnesses := cluster.GetWitnesses(0)
	command := cluster.NewCommand("import", source, "b", "--json", "--timeout", timeout.String())
	command.Stderr = nil
	stderr := testassert.RequireValue(command.StderrPipe())
	cluster.PausePeers(witnesses[1:]...)
	testassert.RequireNoError(t, command.Start())
	testassert.RequireValue(stderr.Read(make([]byte, 1)))
	time.Sleep(time.Second)
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(timeout + 2*time.Second)
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGCONT))
	time.Sleep(500 * time.Millisecond) // No reply may precede the expired timeout.
	for _, peer := range witnesses[1:] {
		cluster.ResumePeer(peer)
	}
	harness.ExpectTreeSummary(t, command.WaitForOutput(), 1, harness.TreeSummary{CopiedCount: 1, FailedCount: 1})
}

func TestExportWritesNoTwoDocumentsToOneFile(t *testing.T) {
	t.Parallel()
	cluster, destination := harness.StartSmallCluster(t, false), t.TempDir()
	cluster.PutDocuments(testcluster.Documents{"b/1974/a": []byte("first"), "b/latest/a": []byte("second")})
	testassert.RequireNoError(t, errors.Join(os.Mkdir(filepath.Join(destination, "1974"), 0o700), os.Symlink("1974", filepath.Join(destination, "latest"))))
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b", destination, "--overwrite", "--json"), 1, harness.TreeSummary{CopiedCount: 1, FailedCount: 1})
	harness.ExpectFileTree(t, filepath.Join(destination, "1974"), testcluster.Documents{"a": []byte("first")})
}

func TestExportKeepsADocumentThatIsNamedLikeATemporaryFile(t *testing.T) {
	t.Parallel()
	cluster, destination := harness.StartSmallCluster(t, false), t.TempDir()
	const name = ".custody-ca978112ca1bbdcafac231b3.partial" // Earlier releases used it for the path "a".
	files := testcluster.Documents{"a": make([]byte, 8<<20), name: []byte("leftover")}
	cluster.PutDocuments(testcluster.Documents{"b/a": files["a"], "b/" + name: files[name]})
	cluster.RunCommand("export", "b", destination, "--overwrite").ExpectExitCode(0)
	harness.ExpectFileTree(t, destination, files)
}

func TestExportSynchronizesAnUnchangedFile(t *testing.T) {
	t.Parallel()
	strace, cluster := harness.FindTool(t, "strace"), harness.StartSmallCluster(t, false)
	destination, tracePath := t.TempDir(), filepath.Join(t.TempDir(), "trace")
	cluster.PutDocuments(testcluster.Documents{"b/0001.tif": []byte("contents")})
	harness.WriteFileTree(t, destination, testcluster.Documents{"0001.tif": []byte("contents")})
	command := cluster.NewCommand("export", "b", destination)
	command.Path, command.Args = strace, append([]string{strace, "-f", "-y", "-o", tracePath, "-e", "trace=fsync"}, command.Args...)
	command.WaitForOutput().ExpectExitCode(0)
	if trace := testassert.RequireValue(os.ReadFile(tracePath)); !regexp.MustCompile(`fsync\(\d+<[^>]*0001.tif>`).Match(trace) {
		t.Errorf("the file got no fsync:\n%s", trace)
	}
}

func TestTreeCommandsResolveALinkBeforeItsParent(t *testing.T) {
	t.Parallel()
	cluster, root := harness.StartSmallCluster(t, false), t.TempDir()
	expected := testcluster.Documents{"meant": []byte("contents")}
	harness.WriteFileTree(t, root, testcluster.Documents{"disk/tools/script": nil, "disk/scans/meant": expected["meant"], "scans/other": nil})
	testassert.RequireNoError(t, os.Symlink("disk/tools", filepath.Join(root, "tools")))
	cluster.RunCommand("import", root+"/tools/../scans", "b").ExpectExitCode(0)
	cluster.RunCommand("verify", "b", "--against", root+"/tools/../scans").ExpectExitCode(0)
	cluster.RunCommand("export", "b", root+"/tools/../output").ExpectExitCode(0)
	harness.ExpectFileTree(t, filepath.Join(root, "disk/output"), expected)
}

func TestImportFollowsNoLinkThatReplacesAFileAfterTheWalk(t *testing.T) {
	t.Parallel()
	cluster, source, outside := harness.StartSmallCluster(t, false), t.TempDir(), t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"file": nil, "directory/file": nil})
	harness.WriteFileTree(t, outside, testcluster.Documents{"file": []byte("secret")})
	witnesses := cluster.GetWitnesses(0)[:2]
	cluster.PausePeers(witnesses...)
	command := cluster.NewCommand("import", source, "b", "--json")
	testassert.RequireNoError(t, command.Start())
	time.Sleep(4 * time.Second) // The import has walked the tree, and waits for the records.
	for name, target := range map[string]string{"file": filepath.Join(outside, "file"), "directory": outside} {
		testassert.RequireNoError(t, errors.Join(os.RemoveAll(filepath.Join(source, name)), os.Symlink(target, filepath.Join(source, name))))
	}
	for _, witness := range witnesses {
		cluster.ResumePeer(witness)
	}
	harness.ExpectTreeSummary(t, command.WaitForOutput(), 1, harness.TreeSummary{FailedCount: 2})
}

func TestFileThatChangesDuringItsReadIsNotStored(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartSmallCluster(t, false), t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"scan": make([]byte, 128<<20)})
	path := filepath.Join(source, "scan")
	file := testassert.RequireValue(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = file.WriteAt([]byte("saved"), 0)
		}
	}()
	for _, arguments := range [][]string{{"import", source, "b"}, {"put", "b/scan", path}} {
		harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(1).Stderr, "changed while it was read")
	}
	redirected, input := cluster.NewCommand("put", "b/scan", "-"), testassert.RequireValue(os.Open(path))
	defer input.Close()
	redirected.Stdin = input
	harness.ExpectOutputText(t, redirected.WaitForOutput().ExpectExitCode(1).Stderr, "changed while it was read")
	cluster.RunCommand("stat", "b/scan").ExpectExitCode(3)
}

func TestImportRepairsADocumentThatVerifyHasJustReportedAsLost(t *testing.T) {
	t.Parallel()
	for _, restartsHolder := range []bool{false, true} {
		t.Run(fmt.Sprintf("restart=%t", restartsHolder), func(t *testing.T) {
			t.Parallel()
			cluster, source := harness.StartSmallCluster(t, false), t.TempDir()
			const size = client.MaxUnchunkedSize
			harness.WriteFileTree(t, source, testcluster.Documents{"scan": make([]byte, size)})
			cluster.RunCommand("import", source, "b").ExpectExitCode(0)
			holder := cluster.GetHolder("b/scan")
			stored := harness.ListPeerCopies(t, holder)[0]
			harness.FlipFileBit(t, stored.Path, stored.Offset+size-1000)
			cluster.RunCommand("verify", "b").ExpectExitCode(1)
			if restartsHolder {
				cluster.RestartPeer(holder)
			}
			harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "b", "--json"), 0, harness.TreeSummary{CopiedCount: 1})
		})
	}
}

func TestHolderSavesDamageBeforeItTellsAReader(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	const size = 1 << 20
	cluster.PutDocuments(testcluster.Documents{"b/scan": make([]byte, size)})
	holder := cluster.GetHolder("b/scan")
	stored := harness.ListPeerCopies(t, holder)[0]
	harness.FlipFileBit(t, stored.Path, stored.Offset+size-1000)
	tracer := exec.CommandContext(t.Context(), harness.FindTool(t, "strace"),
		"-f", "-o", os.DevNull, "-p", fmt.Sprint(holder.GetProcessID()), "-e", "trace=/^rename", "-e", "inject=/^rename:delay_enter=2s")
	notices := testassert.RequireValue(tracer.StderrPipe())
	testassert.RequireNoError(t, tracer.Start())
	defer func() { _, _ = tracer.Process.Signal(os.Interrupt), tracer.Wait() }()
	if notice, _ := bufio.NewReader(notices).ReadString('\n'); !strings.Contains(notice, "attached") {
		testassert.SkipOutsideCI(t, "strace cannot attach to the holder: %s", notice)
	}
	_, readErr := testcluster.ReadDocument(t.Context(), cluster.Client, "b/scan", client.GetOptions{ViaPeer: holder.ID})
	_, err := os.Stat(filepath.Join(holder.DataDirectory, "damage"))
	testassert.RequireNoError(t, err)
	testassert.RequireCode(t, readErr, client.CodeCorrupt)
}

func TestVerifyCountsANameThatNoFileCanHaveAsExtra(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartSmallCluster(t, false), t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"letter": nil})
	cluster.PutDocuments(testcluster.Documents{"b/letter": nil, "b/letter/note": nil, "b/" + strings.Repeat("x", 256): nil})
	harness.ExpectOutputText(t, cluster.RunCommand("verify", "b", "--against", source).ExpectExitCode(0).Stdout, "2 extra")
}

func TestIncompleteListingDoesNotHideAPermanentFailure(t *testing.T) {
	t.Parallel()
	cluster, source := testcluster.Start(t, testcluster.Options{PeerCount: 12, PausesRotation: true}), t.TempDir()
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 100, 10))
	for index := range 100 {
		harness.WriteFileTree(t, source, testcluster.Documents{fmt.Sprint(index): nil})
	}
	cluster.PausePeers(cluster.GetWitnesses(0)[:2]...)
	harness.ExpectOutputText(t, cluster.RunCommand("export", "b", source, "--timeout", "6s").ExpectExitCode(1).Stderr, "listing is incomplete", "files failed")
}

func TestTreeKeepsModificationTimesOfOtherCenturies(t *testing.T) {
	t.Parallel()
	cluster, disk := harness.StartSmallCluster(t, false), testdisk.MountTmpfs(t, 1<<20)
	source, destination := filepath.Join(disk.Path, "source"), filepath.Join(disk.Path, "destination")
	times := map[string]time.Time{"1650": time.Date(1650, 1, 2, 3, 4, 5, 6000, time.UTC), "2300": time.Date(2300, 1, 2, 3, 4, 5, 6000, time.UTC)}
	for name, modifiedAt := range times {
		harness.WriteFileTree(t, source, testcluster.Documents{name: nil})
		stamp := syscall.Timespec{Sec: modifiedAt.Unix(), Nsec: int64(modifiedAt.Nanosecond())}
		testassert.RequireNoError(t, syscall.UtimesNano(filepath.Join(source, name), []syscall.Timespec{stamp, stamp}))
	}
	cluster.RunCommand("import", source, "b").ExpectExitCode(0)
	cluster.RunCommand("export", "b", destination).ExpectExitCode(0)
	for name, expected := range times {
		if actual := testassert.RequireValue(os.Stat(filepath.Join(destination, name))).ModTime(); !actual.Equal(expected) {
			t.Errorf("%s has the modification time %s, expected %s", name, actual, expected)
		}
	}
}

func TestExportEndsSoonAfterItsLinkHasFailed(t *testing.T) {
	t.Parallel()
	cluster, destination := harness.StartSmallCluster(t, true), t.TempDir()
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 1500, 70<<10))
	for _, peer := range cluster.GetPeers() {
		cluster.LimitUplink(peer, 2e6)
	}
	command := cluster.NewCommand("export", "b", destination, "--timeout", "5s")
	startSlowCommand(t, command, filepath.Join(destination, "[0-9]*"))
	cluster.CutOffClients()
	harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(4).Stderr, "no peer has answered for 5s")
}

func TestExportKeepsTheTemporaryFilesOfARunningExportBelowIt(t *testing.T) {
	t.Parallel()
	cluster, destination := harness.StartSmallCluster(t, true), t.TempDir()
	documents := testcluster.GenerateDocuments("b", 1, 8<<20)
	cluster.PutDocuments(documents)
	cluster.PutDocuments(testcluster.Documents{"outer/scans/index": []byte("index")})
	cluster.LimitUplink(cluster.GetHolder("b/0"), 2e6)
	inner := cluster.NewCommand("export", "b", filepath.Join(destination, "scans"))
	startSlowCommand(t, inner, filepath.Join(destination, "scans", "*.partial"))
	testassert.RequireNoError(t, inner.Process.Signal(syscall.SIGSTOP))
	cluster.RunCommand("export", "outer", destination).ExpectExitCode(0)
	testassert.RequireNoError(t, inner.Process.Signal(syscall.SIGCONT))
	inner.WaitForOutput().ExpectExitCode(0)
	harness.ExpectFileTree(t, destination, testcluster.Documents{"scans/0": documents["b/0"], "scans/index": []byte("index")})
}

func TestExportRemovesLeftoversBesideADocumentThatFails(t *testing.T) {
	t.Parallel()
	cluster, destination := harness.StartSmallCluster(t, false), t.TempDir()
	cluster.PutDocuments(testcluster.Documents{"b/box/a": []byte("stored")})
	harness.WriteFileTree(t, destination, testcluster.Documents{"box/a": []byte("local"), "box/.custody-0123456789abcdef01234567.partial": []byte("leftover")})
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b", destination, "--json"), 1, harness.TreeSummary{ConflictCount: 1})
	harness.ExpectFileTree(t, destination, testcluster.Documents{"box/a": []byte("local")})
}

func TestGetWritesNoReportIntoTheFileOfStderr(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	cluster.PutDocuments(testcluster.Documents{"b/a": []byte("contents")})
	if actual := cluster.RunCommand("get", "b/a", "/dev/stderr").ExpectExitCode(0).Stderr; actual != "contents" {
		t.Errorf("stderr is %q, expected only the document", actual)
	}
}

func TestHangupEndsAGetThatIsBlockedOnAPipe(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 1, 4<<20))
	reader, writer, err := os.Pipe()
	testassert.RequireNoError(t, err)
	defer reader.Close()
	command := cluster.NewCommand("get", "b/0", "-")
	command.Stdout = writer
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP) // Under nohup the command would otherwise inherit an ignored SIGHUP.
	defer signal.Stop(hangups)
	testassert.RequireNoError(t, errors.Join(command.Start(), writer.Close()))
	testassert.RequireValue(reader.Read(make([]byte, 1)))
	time.Sleep(time.Second) // The pipe fills.
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGHUP))
	killTimer := time.AfterFunc(30*time.Second, func() { _ = command.Process.Kill() })
	if command.WaitForOutput(); !killTimer.Stop() {
		t.Error("the command still ran 30 s after SIGHUP")
	}
}

func TestInterruptedGetReportsNoHolderFailure(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartSmallCluster(t, true), t.TempDir()
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 1, 32<<20))
	cluster.LimitUplink(cluster.GetHolder("b/0"), 1e6)
	command := cluster.NewCommand("get", "--json", "b/0", filepath.Join(directory, "scan"))
	startSlowCommand(t, command, filepath.Join(directory, "*"))
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	if output := command.WaitForOutput().ExpectExitCode(1).Stdout; !strings.Contains(output, `"interrupted"`) || strings.Contains(output, "holder") {
		t.Errorf("output is %s, expected only an interruption", output)
	}
}

// stallingWriter delays its second write.
type stallingWriter struct {
	delay time.Duration
	lines []string
}

func (w *stallingWriter) Write(data []byte) (int, error) {
	w.lines = append(w.lines, string(data))
	if len(w.lines) == 2 {
		time.Sleep(w.delay)
	}
	return len(data), nil
}

// A blocked stderr leaves the link idle between two files, as a slow disk does.
func TestImportTakesNoIdleLinkForDead(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartSmallCluster(t, false), t.TempDir()
	harness.WriteFileTree(t, source, testcluster.GenerateDocuments("d", 12, 10))
	cluster.RunCommand("import", source, "b").ExpectExitCode(0)
	cluster.GetHolder("b/d/0").Kill()
	stderr := &stallingWriter{delay: 6 * time.Second}
	cli.Run(t.Context(), []string{"import", source, "b", "--timeout", "5s", "--profile", cluster.GetClientProfilePath()}, nil, t.Output(), stderr)
	harness.ExpectOutputText(t, strings.Join(stderr.lines, ""), "because their holders do not answer")
}

func TestVerifySaysThatItsCountsOmitAnUnavailableGroup(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 20)
	if output := cluster.RunCommand("verify", "papers", "--json").ExpectExitCode(0); !strings.Contains(output.Stdout, `"is_partial":false`) {
		t.Errorf("verify printed %s, expected a complete result", output.Stdout)
	}
	harness.KillEachPeer(cluster.GetWitnesses(0)[1:])
	harness.ExpectOutputText(t, cluster.RunCommand("verify", "papers", "--timeout", "3s").ExpectExitCode(4).Stdout, "INCOMPLETE", "not reached")
}
