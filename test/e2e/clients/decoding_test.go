package clients

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

// expectContents reads once, because a decodable document must not be refused.
func expectContents(t *testing.T, archive *client.Client, name string, options client.GetOptions, expected []byte) {
	t.Helper()
	if actual, err := testcluster.ReadDocument(t.Context(), archive, name, options); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("reading %s with %+v returned %d bytes and error %v, expected the %d stored bytes", name, options, len(actual), err, len(expected))
	}
}

func expectRanges(t *testing.T, archive *client.Client, name string, contents []byte) {
	t.Helper()
	size := int64(len(contents))
	expectContents(t, archive, name, client.GetOptions{}, contents)
	expectContents(t, archive, name, client.GetOptions{Offset: size / 2, Length: 70_000}, contents[size/2:min(size, size/2+70_000)])
	expectContents(t, archive, name, client.GetOptions{Offset: -1}, contents[max(size-1, 0):])
}

type protectedRow struct {
	Name, Damage string
	Size         int
	CopyDamage   string `json:"copy_damage"`
	IsProtected  bool   `json:"is_protected"`
}

func TestEveryReadDecodesWhenItsHolderFails(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testing.T, *testcluster.Cluster, string){
		"killed": func(_ *testing.T, c *testcluster.Cluster, name string) { c.GetHolder(name).Kill() },
		"paused": func(_ *testing.T, c *testcluster.Cluster, name string) { c.PausePeer(c.GetHolder(name)) },
		"revoked": func(_ *testing.T, c *testcluster.Cluster, name string) {
			c.RunCommand("revoke", "--force", c.GetHolder(name).ID.String()).ExpectExitCode(0)
		},
		"empty disk": func(_ *testing.T, c *testcluster.Cluster, name string) {
			holder := c.GetHolder(name)
			c.EmptyDisk(holder)
			c.StartPeer(holder)
		},
		"corrupt": func(t *testing.T, c *testcluster.Cluster, name string) { harness.CorruptCurrentCopy(t, c, name, 20) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, source, files := testcluster.Start(t, harness.GetParityOptions()), t.TempDir(), testcluster.Documents{}
			sizes := []int64{0, 1, 64 << 10, 3<<20 + 1}
			for index := range 60 {
				files[fmt.Sprint(index)] = harness.GenerateSeededBytes(byte(index), append(sizes, 5000)[min(index, len(sizes))])
			}
			harness.WriteFileTree(t, source, files)
			harness.ExpectTreeSummary(t, cluster.RunCommand("import", "--json", source, "scans"), 0, harness.TreeSummary{CopiedCount: len(files)})
			cluster.WaitForDispersal()
			// Among 20 peers, four holders sometimes have more than 8 shards of a stripe.
			var injected []*testcluster.Peer
			for index := range sizes {
				document := fmt.Sprint("scans/", index)
				if holder := cluster.GetHolder(document); name == "corrupt" || !slices.Contains(injected, holder) && harness.IsLossTolerated(cluster, append(injected, holder)...) {
					injected = append(injected, holder)
					injectFault(t, cluster, document)
				}
				expectRanges(t, cluster.Client, document, files[fmt.Sprint(index)])
			}
			if len(injected) < 2 {
				t.Errorf("the stripes tolerate the loss of %d holders, expected at least 2", len(injected))
			}
			expectReadableTree(t, cluster, source, files)
		})
	}
}

// expectReadableTree checks the commands on the bucket "scans", which has the files of source.
func expectReadableTree(t *testing.T, cluster *testcluster.Cluster, source string, files testcluster.Documents) {
	t.Helper()
	run := func(arguments ...string) testcluster.Output {
		return cluster.RunCommand(append(arguments, "--json", "--profile", cluster.GetClientProfilePath())...).ExpectExitCode(0)
	}
	copyPath, exported := filepath.Join(t.TempDir(), "copy"), t.TempDir()
	run("get", "--no-wait", "scans/3", copyPath)
	if !bytes.Equal(testassert.RequireValue(os.ReadFile(copyPath)), files["3"]) {
		t.Error("get wrote other contents than were stored")
	}
	listRows := func() []protectedRow {
		return append(testcluster.ParseJSONLines[protectedRow](run("ls", "scans/")), testcluster.ParseJSON[protectedRow](run("stat", "scans/3")))
	}
	rows := listRows()
	for _, row := range rows {
		if expected := len(files[strings.TrimPrefix(row.Name, "scans/")]); row.Damage != "" || row.Size != expected || len(rows)-1 != len(files) {
			t.Errorf("one of %d rows is %+v, expected %d documents without damage, and size %d", len(rows)-1, row, len(files), expected)
		}
	}
	if output := run("ls", "--stranded"); output.Stdout != "" {
		t.Errorf("ls --stranded printed %s, expected nothing", output.Stdout)
	}
	harness.ExpectTreeSummary(t, run("export", "scans", exported), 0, harness.TreeSummary{CopiedCount: len(files)})
	harness.ExpectFileTree(t, exported, files)
	run("verify", "scans", "--against", source)
	harness.ExpectTreeSummary(t, run("import", "--repair-only", source, "scans"), 0, harness.TreeSummary{UnchangedCount: len(files)})
	// The faults can use up the tolerance of a stripe. Its documents are then unprotected until the repair.
	cluster.WaitUntil("every row is protected", func(context.Context) error {
		for _, row := range listRows() {
			if !row.IsProtected {
				return fmt.Errorf("%+v is unprotected", row)
			}
		}
		return nil
	})
}

func TestReadContinuesWhenPeersFailDuringItsBody(t *testing.T) {
	t.Parallel()
	for name, failPeers := range map[string]func(*testcluster.Cluster, ...*testcluster.Peer){
		"killed": func(_ *testcluster.Cluster, peers ...*testcluster.Peer) { harness.KillEachPeer(peers) },
		"paused": (*testcluster.Cluster).PausePeers,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The document exceeds the buffers of the sockets, so each failure interrupts a body.
			const size = client.MaxUnchunkedSize
			cluster, contents := testcluster.Start(t, harness.GetParityOptions()), harness.GenerateSeededBytes(1, size)
			harness.StoreProtectedDocuments(t, cluster, testcluster.Documents{"films/large": contents})
			reader := testassert.RequireValue(cluster.Client.Get(t.Context(), "films/large", client.GetOptions{}))
			defer reader.Close()
			holder, parityHolders := cluster.GetHolder("films/large"), listParityHolders(t, cluster)
			parityHolders = slices.DeleteFunc(parityHolders, func(peer *testcluster.Peer) bool { return peer == holder })
			for part, failed := range [][]*testcluster.Peer{nil, {holder}, parityHolders[:3], nil} {
				failPeers(cluster, failed...)
				expected, start := contents[int64(part)*size/4:int64(part+1)*size/4], time.Now()
				actual := make([]byte, len(expected))
				if _, err := io.ReadFull(reader, actual); err != nil || !bytes.Equal(actual, expected) || time.Since(start) >= client.DefaultTimeout {
					t.Fatalf("part %d ended after %s with error %v, expected the stored bytes within %s", part, time.Since(start), err, client.DefaultTimeout)
				}
			}
			expectContents(t, cluster.Client, "films/large", client.GetOptions{}, contents)
		})
	}
}

// listParityHolders returns the running peers with parity objects, those with the fewest first.
func listParityHolders(t *testing.T, cluster *testcluster.Cluster) (holders []*testcluster.Peer) {
	counts := map[*testcluster.Peer]int{}
	for _, peer := range cluster.GetPeers() {
		for _, found := range harness.ListPeerCopies(t, peer) {
			if !found.Label.Object.IsParity() || found.Label.IsOnEncoder() {
				continue
			}
			if counts[peer]++; counts[peer] == 1 {
				holders = append(holders, peer)
			}
		}
	}
	slices.SortFunc(holders, func(left, right *testcluster.Peer) int { return counts[left] - counts[right] })
	return holders
}

func TestDocumentWithTooFewShardsIsRefusedAndListedAsStranded(t *testing.T) {
	t.Parallel()
	cluster, contents := testcluster.Start(t, harness.GetParityOptions()), []byte("Dear Ada")
	harness.StoreProtectedDocuments(t, cluster, testcluster.Documents{"letters/june": contents})
	holder, parityHolders := cluster.GetHolder("letters/june"), listParityHolders(t, cluster)
	holder.Kill()
	if record := cluster.StatDocument("letters/june"); record.Damage != client.CodeOK {
		t.Fatalf("the witnesses report damage %s, expected none", record.Damage)
	}
	if record := testassert.RequireValue(cluster.Client.Stat(t.Context(), "letters/june")); record.Damage != client.CodeOK || record.CopyDamage != client.CodeHolderUnreachable {
		t.Fatalf("Stat reports damage %s and copy damage %s, expected only an unreachable holder", record.Damage, record.CopyDamage)
	}
	// The group has not noticed these failures yet, so only the client's own requests show them.
	killed := slices.DeleteFunc(parityHolders[1:], func(peer *testcluster.Peer) bool { return peer == holder })
	harness.KillEachPeer(killed)
	if record := testassert.RequireValue(cluster.Client.Stat(t.Context(), "letters/june")); record.Damage != client.CodeHolderUnreachable {
		t.Errorf("Stat reports damage %s, expected %s", record.Damage, client.CodeHolderUnreachable)
	}
	_, err := testcluster.ReadDocument(t.Context(), cluster.Client, "letters/june", client.GetOptions{})
	if client.GetCode(err) != client.CodeHolderUnreachable || !strings.Contains(err.Error(), "need 4") {
		t.Errorf("the read failed with %v, expected %s and the number of shards", err, client.CodeHolderUnreachable)
	}
	harness.StartEachPeer(cluster, killed)
	cluster.ExpectDocuments(testcluster.Documents{"letters/june": contents})
}

func TestDocumentIsNotLostWhileAbsentPeersHaveItsShards(t *testing.T) {
	t.Parallel()
	cluster, documents := testcluster.Start(t, harness.GetParityOptions()), testcluster.Documents{"letters/june": []byte("Dear Ada")}
	harness.StoreProtectedDocuments(t, cluster, documents)
	holder := cluster.GetHolder("letters/june")
	sleepingPeers := slices.DeleteFunc(listParityHolders(t, cluster), func(peer *testcluster.Peer) bool { return peer == holder })
	harness.KillEachPeer(sleepingPeers)
	harness.KillAndRevokePeers(cluster, holder)
	harness.ExpectOutputText(t, cluster.RunCommand("stat", "letters/june", "--json").Stdout, `"damage":"holder_unreachable"`)
	cluster.WaitUntil("the group has noticed the absences", func(ctx context.Context) error {
		record, err := session.CallGroup[*protocol.Record](ctx, cluster.Admin.GetSession(), 0, &protocol.GetRecord{Object: cluster.Client.GetObjectID("letters/june")})
		if err == nil && record.IsDecodable {
			_, _ = testcluster.ReadDocument(ctx, cluster.Client, "letters/june", client.GetOptions{}) // It reports the sources that fail.
			return errors.New("it calls the document decodable")
		}
		return err
	})
	for _, arguments := range [][]string{{"verify", "letters"}, {"get", "letters/june", "-"}} {
		if stderr := cluster.RunCommand(arguments...).ExpectExitCode(4).Stderr; strings.Contains(stderr, "is lost") || strings.Contains(stderr, "waiting does not help") {
			t.Errorf("%q prints %q, expected no loss", arguments, stderr)
		}
	}
	harness.ExpectOutputText(t, cluster.RunCommand("stat", "letters/june", "--json").Stdout, `"damage":"holder_unreachable"`)
	harness.StartEachPeer(cluster, sleepingPeers)
	harness.WaitForExitCode(t, cluster, 0, "verify", "letters")
}

func TestReadTriesOtherSourcesAfterWrongBytes(t *testing.T) {
	t.Parallel()
	options := harness.GetParityOptions()
	options.UsesBreakpoints = true
	cluster, documents := testcluster.Start(t, options), testcluster.Documents{}
	names := harness.ListNamesOfDistinctClasses(cluster.Client, "scans", 8)
	for index, name := range names {
		documents[name] = harness.GenerateSeededBytes(byte(index), 400_000)
	}
	harness.StoreProtectedDocuments(t, cluster, documents)
	wrongHolder := cluster.GetPeers()[slices.IndexFunc(cluster.GetPeers(), func(peer *testcluster.Peer) bool {
		return len(harness.ListNamesOnPeer(cluster, documents, peer)) == 1
	})]
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.SourceEncryptsColumn.LimitToProcess(wrongHolder.GetProcessID())))
	name := names[slices.IndexFunc(names, func(name string) bool { return cluster.GetHolder(name) != wrongHolder })]
	cluster.GetHolder(name).Kill()
	// Each choice of sources includes the wrong column with a probability of about a half.
	for range 10 {
		expectRanges(t, cluster.Client, name, documents[name])
	}
}

func TestAuditReportsAStripeWithWrongParity(t *testing.T) {
	t.Parallel()
	options := harness.GetParityOptions()
	options.UsesBreakpoints, options.Epoch = true, 10*time.Minute
	cluster := testcluster.Start(t, options)
	harness.StoreProtectedDocuments(t, cluster, testcluster.GenerateDocuments("sound", 10, 1000))
	if report := harness.RunReportCommand[admin.AuditReport](t, cluster, 0, "audit", "--sample", "4"); report.DecodedCount != 4 {
		t.Fatalf("the audit decoded %d documents, expected 4", report.DecodedCount)
	}
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.EncoderSelectsRow))
	harness.StoreProtectedDocuments(t, cluster, testcluster.Documents{"wrong/june": harness.GenerateSeededBytes(1, 100_000)})
	testassert.RequireNoError(t, cluster.Breakpoints.Disarm(breakpoint.EncoderSelectsRow))
	report := harness.RunReportCommand[admin.AuditReport](t, cluster, 1, "audit")
	if report.DecodedCount != 10 || report.WrongStripeCount != 1 || len(report.Findings) != 1 || report.Findings[0].Name != "wrong/june" {
		t.Fatalf("the report is %+v, expected 10 decoded documents, and a wrong stripe for wrong/june", report)
	}
}

func TestExportBesideAPausedHolderWaitsOnlyOnce(t *testing.T) {
	t.Parallel()
	// On a disk that other tests keep busy, the fsyncs of the files alone can outlast the timeout.
	cluster, source, exported := testcluster.Start(t, harness.GetParityOptions()), t.TempDir(), testdisk.MountTmpfs(t, 64<<20).Path
	files := testcluster.GenerateDocuments("box", 8000, 1000)
	harness.WriteFileTree(t, source, files)
	cluster.RunCommand("import", source, "scans").ExpectExitCode(0)
	expectOneClassForEachStore(t, cluster)
	holder := cluster.GetHolder("scans/box/0")
	cluster.PausePeer(holder)
	start := time.Now()
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "--json", "scans", exported), 0, harness.TreeSummary{CopiedCount: len(files)})
	if duration := time.Since(start); duration >= client.DefaultTimeout {
		t.Errorf("the export took %s, expected less than one timeout of %s", duration, client.DefaultTimeout)
	}
	harness.ExpectFileTree(t, exported, files)
}

// expectOneClassForEachStore requires that no document has moved.
func expectOneClassForEachStore(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	firstObjects := map[client.Version]client.ObjectID{}
	for record, err := range cluster.Client.List(t.Context(), client.ListOptions{RecordsOnly: true}) {
		testassert.RequireNoError(t, err)
		firstObjects[record.Version] = cmp.Or(firstObjects[record.Version], record.ObjectID)
		if actual, expected := record.ObjectID.GetSlot(), firstObjects[record.Version].GetSlot(); actual != expected {
			t.Fatalf("store %d has the classes %d and %d, expected one", record.Version, actual, expected)
		}
	}
}

func TestConcurrentPutsShareAStoreOnlyWithinOneClass(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, harness.GetParityOptions())
	var puts errgroup.Group
	for name := range testcluster.GenerateDocuments("letters", 200, 1) {
		puts.Go(func() error {
			_, err := harness.PutText(t.Context(), cluster.Client, name, "Dear Ada", client.PutOptions{})
			return err
		})
	}
	testassert.RequireNoError(t, puts.Wait())
	expectOneClassForEachStore(t, cluster)
}

func TestWaitForProtectionEndsInAnArchiveThatCannotProtect(t *testing.T) {
	t.Parallel()
	for expectedCause, options := range map[string]testcluster.Options{
		"too few peers": {Parity: true, PeerCount: 5, GroupCount: 1},
		"parity is off": {},
	} {
		t.Run(expectedCause, func(t *testing.T) {
			t.Parallel()
			cluster, source := testcluster.Start(t, options), t.TempDir()
			harness.WriteFileTree(t, source, testcluster.GenerateDocuments("box", 3, 100))
			imported := cluster.RunCommand("import", source, "scans").ExpectExitCode(0)
			plainPut := cluster.RunCommand("put", "letters/may", harness.WriteInputFile(t, "may", "Dear Ada")).ExpectExitCode(0)
			for _, warning := range []string{imported.Stderr, plainPut.Stderr} {
				if !strings.Contains(warning, expectedCause) || strings.Count(warning, "\n") != 1 {
					t.Errorf("the command printed %q, expected one warning with %q", warning, expectedCause)
				}
			}
			put := cluster.RunCommand("put", "--json", "--wait-protected", "letters/june", harness.WriteInputFile(t, "june", "Dear Ada")).ExpectExitCode(1)
			harness.ExpectOutputText(t, put.Stderr, `"unprotected"`, "is stored, but unprotected", expectedCause)
			expectContents(t, cluster.Client, "letters/june", client.GetOptions{}, []byte("Dear Ada"))
			if err := cluster.Client.AwaitProtection(t.Context(), cluster.StatDocument("letters/june").Info); !errors.Is(err, client.ErrUnprotectable) {
				t.Errorf("AwaitProtection returned %v, expected ErrUnprotectable", err)
			}
		})
	}
}

func TestLonePutIsProtectedWithinSeconds(t *testing.T) {
	t.Parallel()
	options := harness.GetParityOptions()
	options.Epoch = 10 * time.Minute
	cluster, start := testcluster.Start(t, options), time.Now()
	cluster.RunCommand("put", "--wait-protected", "letters/june", harness.WriteInputFile(t, "june", "Dear Ada")).ExpectExitCode(0)
	t.Logf("put took %s", time.Since(start))
	if duration := time.Since(start); duration > 30*time.Second {
		t.Errorf("put took %s, expected at most 30 s", duration)
	}
	cluster.GetHolder("letters/june").Kill()
	expectContents(t, cluster.Client, "letters/june", client.GetOptions{}, []byte("Dear Ada"))
}

func TestImportStoresAgainWhatIsLostBeforeItsProtection(t *testing.T) {
	t.Parallel()
	options := harness.GetParityOptions()
	options.UsesBreakpoints = true
	cluster, source := testcluster.Start(t, options), t.TempDir()
	files, documents := testcluster.GenerateDocuments("box", 100, 1000), testcluster.Documents{}
	harness.WriteFileTree(t, source, files)
	for path, contents := range files {
		documents["scans/"+path] = contents
	}
	// While no peer serves a column, no stripe is encoded.
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.SourceServesColumns))
	command := cluster.NewCommand("import", source, "scans")
	testassert.RequireNoError(t, command.Start())
	cluster.WaitForSurvey("every file is stored", func(survey *admin.Survey) bool { return survey.Status.ObjectCount == int64(len(files)) })
	holder, names := harness.FindLargestHolder(cluster, documents)
	harness.KillAndRevokePeers(cluster, holder)
	documents[names[0]] = []byte("a colleague's version")
	testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), names[0], client.DeleteOptions{})) // Only a new name commits without parity.
	harness.PutUnconfirmed(t, cluster.Client, names[0], documents[names[0]])
	testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), names[1], client.DeleteOptions{}))
	delete(documents, names[1])
	testassert.RequireNoError(t, cluster.Breakpoints.Disarm(breakpoint.SourceServesColumns))

	harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(0).Stderr, "were stored again")
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{}, documents.ListNames()...)
	for name, contents := range documents {
		expectContents(t, cluster.Client, name, client.GetOptions{}, contents)
		if !cluster.StatDocument(name).IsProtected && name != names[0] {
			t.Errorf("%s is unprotected after the import", name)
		}
	}
}
