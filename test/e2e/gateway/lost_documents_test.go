package gateway

import (
	"context"
	"fmt"
	"html"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// holderFault makes the documents of one holder unreadable.
type holderFault struct {
	name           string
	expectedDamage string
	inject         func(*testcluster.Cluster, *testcluster.Peer)
}

func (f holderFault) isPermanent() bool { return f.expectedDamage != "holder_unreachable" }

var holderFaults = []holderFault{
	{"killed", "holder_unreachable", func(_ *testcluster.Cluster, holder *testcluster.Peer) { holder.Kill() }},
	{"paused", "holder_unreachable", (*testcluster.Cluster).PausePeer},
	{"revoked", "holder_revoked", func(cluster *testcluster.Cluster, holder *testcluster.Peer) {
		cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	}},
	{"empty disk", "missing", func(cluster *testcluster.Cluster, holder *testcluster.Peer) {
		cluster.EmptyDisk(holder)
		cluster.StartPeer(holder)
	}},
}

// damagedArchive has the files of source in the bucket "scans". Those in lostNames are unreadable.
type damagedArchive struct {
	*testcluster.Cluster
	source    string
	files     testcluster.Documents
	lostNames []string
}

type damageRow struct{ Name, Damage string }

type verificationSummary struct {
	CheckedCount    int `json:"checked_count"`
	UnreadableCount int `json:"unreadable_count"`
	DifferentCount  int `json:"different_count"`
	AbsentCount     int `json:"absent_count"`
	ExtraCount      int `json:"extra_count"`
}

func expectVerification(t *testing.T, output testcluster.Output, exitCode int, expected verificationSummary) {
	t.Helper()
	if actual := testcluster.ParseJSON[verificationSummary](output.ExpectExitCode(exitCode)); actual != expected {
		t.Fatalf("summary is %+v, expected %+v; stderr: %s", actual, expected, output.Stderr)
	}
}

// startDamagedArchive returns once "ls" marks exactly the lost documents.
func startDamagedArchive(t *testing.T, fault holderFault) *damagedArchive {
	t.Helper()
	a := &damagedArchive{
		Cluster: testcluster.Start(t, testcluster.Options{PausesRotation: true}),
		source:  t.TempDir(), files: testcluster.GenerateDocuments("box", 20, 100),
	}
	a.files["box/0"] = []byte{} // The document that is always lost is the one that a client can copy without reading it.
	harness.WriteFileTree(t, a.source, a.files)
	a.runAsWriter(t, "import", a.source, "scans").ExpectExitCode(0)
	holder := a.GetHolder("scans/box/0")
	var expected []damageRow
	for _, relative := range a.files.ListNames() {
		row := damageRow{Name: "scans/" + relative}
		if a.GetHolder(row.Name) == holder {
			row.Damage, a.lostNames = fault.expectedDamage, append(a.lostNames, row.Name)
		}
		expected = append(expected, row)
	}
	fault.inject(a.Cluster, holder)
	a.WaitUntil("ls marks the lost documents", func(context.Context) error {
		rows := testcluster.ParseJSONLines[damageRow](a.runAsWriter(t, "ls"))
		slices.SortFunc(rows, func(left, right damageRow) int { return strings.Compare(left.Name, right.Name) })
		if !slices.Equal(rows, expected) {
			return fmt.Errorf("it lists %v, expected %v", rows, expected)
		}
		return nil
	})
	return a
}

// runAsWriter runs a command with --json, and without the administrator's cached directory.
func (a *damagedArchive) runAsWriter(t *testing.T, arguments ...string) testcluster.Output {
	t.Helper()
	command := a.NewCommand(append(arguments, "--json", "--profile", a.GetClientProfilePath())...)
	command.Env = append(command.Env, "XDG_CACHE_HOME="+t.TempDir())
	return command.WaitForOutput()
}

func (a *damagedArchive) expectRepair(t *testing.T) {
	t.Helper()
	expectVerification(t, a.runAsWriter(t, "verify", "scans", "--against", a.source), 0, verificationSummary{CheckedCount: len(a.files)})
}

func runWithEachHolderFault(t *testing.T, check func(*testing.T, holderFault, *damagedArchive)) {
	for _, fault := range holderFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			archive := startDamagedArchive(t, fault)
			check(t, fault, archive)
			archive.expectRepair(t)
		})
	}
}

func TestNoCommandReportsALostDocumentAsIntact(t *testing.T) {
	t.Parallel()
	runWithEachHolderFault(t, func(t *testing.T, fault holderFault, a *damagedArchive) {
		lostCount, intactCount, exitCode := len(a.lostNames), len(a.files)-len(a.lostNames), 4
		if fault.isPermanent() {
			exitCode = 1
		}
		if row := testcluster.ParseJSON[damageRow](a.runAsWriter(t, "stat", a.lostNames[0])); row.Damage != fault.expectedDamage {
			t.Errorf("stat reports the damage %q, expected %q", row.Damage, fault.expectedDamage)
		}
		harness.ExpectListedNames(t, a.Client, client.ListOptions{Stranded: true}, a.lostNames...)
		expectVerification(t, a.runAsWriter(t, "verify", "scans"), exitCode, verificationSummary{CheckedCount: len(a.files), UnreadableCount: lostCount})
		unrepaired := harness.TreeSummary{UnchangedCount: intactCount, UnreadableCount: lostCount}
		harness.ExpectTreeSummary(t, a.runAsWriter(t, "export", "scans", a.source), exitCode, unrepaired)
		harness.ExpectTreeSummary(t, a.runAsWriter(t, "export", "scans", t.TempDir()), exitCode, harness.TreeSummary{CopiedCount: intactCount, FailedCount: lostCount})
		if !fault.isPermanent() {
			harness.ExpectTreeSummary(t, a.runAsWriter(t, "import", a.source, "scans"), 4, unrepaired)
			harness.ExpectTreeSummary(t, a.runAsWriter(t, "import", a.source, "scans", "--force"), 0, harness.TreeSummary{CopiedCount: len(a.files)})
			return
		}
		report := testcluster.ParseJSON[admin.AuditReport](a.RunCommand("audit", "--json").ExpectExitCode(1))
		if report.LostCount+report.MissingCount != int64(lostCount) || report.StrandedCount != 0 {
			t.Errorf("audit is %+v, expected %d lost or missing copies and no stranded one", report, lostCount)
		}
		harness.ExpectTreeSummary(t, a.runAsWriter(t, "import", a.source, "scans"), 0, harness.TreeSummary{UnchangedCount: intactCount, CopiedCount: lostCount})
	})
}

func TestRcloneFindsAndRepairsLostDocuments(t *testing.T) {
	t.Parallel()
	rclone := harness.FindTool(t, "rclone")
	runWithEachHolderFault(t, func(t *testing.T, fault holderFault, a *damagedArchive) {
		gateway := harness.StartGateway(t, a.GetClientProfilePath())
		options := []string{"--config", gateway.WriteConfig("rclone"), "--retries", "1", "--low-level-retries", "1", "--transfers", "20", "--checkers", "20"}
		tryRclone := func(arguments ...string) error {
			_, err := gateway.TryTool(nil, rclone, append(arguments, options...)...)
			return err
		}
		testassert.RequireNoError(t, tryRclone("delete", "--min-age", "1d", "--use-server-modtime", "custody:scans"))
		testassert.RequireNoError(t, tryRclone("dedupe", "--by-hash", "--dedupe-mode", "first", "custody:scans"))
		a.expectPlaceholders(t, gateway, fault)
		modes := []string{"--checksum", "--fast-list"}
		if fault.isPermanent() { // A document with an unreachable holder has its true size.
			modes = append(modes, "--size-only")
		}
		for _, mode := range modes {
			testassert.RequireErrorText(t, tryRclone("check", mode, a.source, "custody:scans"), fmt.Sprintf(" %d differences found", len(a.lostNames)))
		}
		testassert.RequireErrorText(t, tryRclone("sync", "custody:scans", a.source), "ServiceUnavailable")
		harness.ExpectFileTree(t, a.source, a.files)
		testassert.RequireNoError(t, tryRclone("copy", a.source, "custody:scans"))
		testassert.RequireNoError(t, tryRclone("check", a.source, "custody:scans"))
	})
}

// expectPlaceholders checks every field that the gateway states of each unreadable document.
func (a *damagedArchive) expectPlaceholders(t *testing.T, gateway *harness.S3Gateway, fault holderFault) {
	t.Helper()
	listing, etags := html.UnescapeString(gateway.RepeatRequest(http.MethodGet, "/scans", "").Body), map[string]bool{}
	for _, name := range a.lostNames {
		record := testassert.RequireValue(a.Client.StatRecord(t.Context(), name))
		trueETag, expectedSize := strconv.Quote(record.GetETag()), record.Size
		if fault.isPermanent() {
			expectedSize++
		}
		header := gateway.SendRequest(http.MethodHead, "/"+name, "", "If-None-Match: "+trueETag).ExpectResult(t, http.StatusOK, "").Header
		etag := header.Get("ETag")
		if etag == trueETag || etags[etag] || len(etag) != len(trueETag) || !strings.Contains(listing, etag) || strings.Contains(listing, trueETag) ||
			header.Get("Last-Modified") != record.ModifiedAt.Format(http.TimeFormat) || header.Get("Content-Length") != strconv.FormatInt(expectedSize, 10) {
			t.Errorf("header of %s is %v, expected a unique false ETag that is also listed, the time %s and the size %d", name, header, record.ModifiedAt, expectedSize)
		}
		etags[etag] = true
	}
	for _, condition := range []string{"Accept: */*", "If-None-Match: *", "If-Modified-Since: " + time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)} {
		gateway.SendRequest(http.MethodGet, "/"+a.lostNames[0], "", condition).ExpectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")
	}
}

func TestRcloneMovesNoOriginalOntoAnUnreadableDocument(t *testing.T) {
	t.Parallel()
	rclone := harness.FindTool(t, "rclone")
	for _, fault := range []holderFault{holderFaults[0], holderFaults[2]} {
		for _, flag := range []string{"--update", "--modify-window=2s"} {
			t.Run(fault.name+" "+flag, func(t *testing.T) {
				t.Parallel()
				a := startDamagedArchive(t, fault)
				gateway := harness.StartGateway(t, a.GetClientProfilePath())
				gateway.RunTool(nil, rclone, "move", flag, a.source, "custody:scans", "--config", gateway.WriteConfig("rclone"))
				harness.WriteFileTree(t, a.source, a.files)
				a.expectRepair(t)
			})
		}
	}
}

// startLostDocument stores bucket/key without an mtime, and revokes its holder. directory has the original, which is an hour older.
func startLostDocument(t *testing.T) (gateway *harness.S3Gateway, directory string) {
	t.Helper()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	source, documents := t.TempDir(), testcluster.Documents{"bucket/key": []byte("hello")}
	harness.WriteFileTree(t, source, documents)
	testassert.RequireNoError(t, os.Chtimes(filepath.Join(source, "bucket/key"), time.Time{}, time.Now().Add(-time.Hour)))
	cluster.PutDocuments(documents)
	holderFaults[2].inject(cluster, cluster.GetHolder("bucket/key"))
	cluster.WaitUntil("the gateway reports the document as lost", func(context.Context) error {
		if size := gateway.SendRequest(http.MethodHead, "/bucket/key", "").Header.Get("Content-Length"); size != "6" {
			return fmt.Errorf("its size is %q, expected 6", size)
		}
		return nil
	})
	return gateway, filepath.Join(source, "bucket")
}

func TestRcloneKeepsTheLastCopyOfARecentLostDocument(t *testing.T) {
	t.Parallel()
	rclone := harness.FindTool(t, "rclone")
	gateway, directory := startLostDocument(t)
	_, err := gateway.TryTool(nil, rclone, "sync", "--max-age", "30d", "custody:bucket", directory,
		"--config", gateway.WriteConfig("rclone"), "--retries", "1", "--low-level-retries", "1")
	testassert.RequireErrorText(t, err, "ServiceUnavailable")
	harness.ExpectFileTree(t, directory, testcluster.Documents{"key": []byte("hello")})
}

func TestPlaceholderDoesNotEnterStoredMetadata(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const modificationTime = "1700000000"
	gateway.StoreObject(t, "/bucket/key", "hello", rcloneUserAgent, "X-Amz-Meta-Mtime: "+modificationTime)
	cluster.GetHolder("bucket/key").Kill()
	for index, expected := range []struct {
		userAgent                string
		hasTrueETag, hasTrueTime bool
	}{
		{"User-Agent: s3fs/1.90", false, true},
		{"User-Agent: Boto3/1.43.0", false, true},
		{rcloneUserAgent, false, false}, // This need not be the run that stored it.
		{rcloneUserAgent, false, false},
	} {
		header := gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", expected.userAgent).ExpectResult(t, http.StatusOK, "").Header
		if (header.Get("ETag") == helloETag) != expected.hasTrueETag || (header.Get("X-Amz-Meta-Mtime") == modificationTime) != expected.hasTrueTime {
			t.Errorf("header of response %d is %v, expected %+v", index, header, expected)
		}
	}
}

func TestAWSCLIKeepsOriginalsAndRepairsLostDocuments(t *testing.T) {
	t.Parallel()
	aws := harness.FindTool(t, "aws")
	runWithEachHolderFault(t, func(t *testing.T, fault holderFault, a *damagedArchive) {
		gateway := harness.StartGateway(t, a.GetClientProfilePath())
		environment := []string{"AWS_CONFIG_FILE=" + gateway.WriteConfig("aws"), "AWS_PROFILE=custody", "AWS_MAX_ATTEMPTS=1"}
		_, err := gateway.TryTool(environment, aws, "--endpoint-url", gateway.Endpoint, "s3", "sync", "--delete", "s3://scans", a.source)
		harness.ExpectFileTree(t, a.source, a.files)
		if fault.isPermanent() {
			testassert.RequireErrorText(t, err, "download failed")
		} else { // A document with an unreachable holder has its true size, and the aws CLI compares no digest.
			_, err := gateway.TryTool(environment, aws, "--endpoint-url", gateway.Endpoint, "s3", "sync", "s3://scans", t.TempDir())
			testassert.RequireErrorText(t, err, "download failed")
			gateway.RunTool(environment, aws, "--endpoint-url", gateway.Endpoint, "s3", "sync", a.source, "s3://scans")
			a.expectPlaceholders(t, gateway, fault) // The documents may be intact, so the sync must not have replaced them.
			record := testassert.RequireValue(a.Client.StatRecord(t.Context(), a.lostNames[0]))
			a.RunCommand("revoke", record.Holder.String(), "--force").ExpectExitCode(0)
			a.WaitUntil("the gateway reports the empty document as lost", func(context.Context) error {
				if size := gateway.SendRequest(http.MethodHead, "/scans/box/0", "").Header.Get("Content-Length"); size != "1" {
					return fmt.Errorf("its size is %q, expected 1", size)
				}
				return nil
			})
		}
		gateway.RunTool(environment, aws, "--endpoint-url", gateway.Endpoint, "s3", "sync", a.source, "s3://scans")
	})
}

func TestListingReportsNoDamageDuringRotation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Epoch: time.Second})
	documents := testcluster.GenerateDocuments("b", 200, 100)
	cluster.PutDocuments(documents)
	stop := cluster.RepeatInBackground(2, time.Millisecond, func(ctx context.Context, _ int) {
		for record, err := range cluster.Client.List(ctx, client.ListOptions{}) {
			if err == nil && client.IsLoss(record.Damage) {
				t.Errorf("%s has the damage %s, expected none", record.Name, record.Damage)
			}
		}
	})
	cluster.WaitForHandoffs(4, documents.ListNames()...)
	stop()
}

func TestVerifyComparesEveryByte(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	const largeSize = 1 << 20
	source := t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"edited": []byte("first"), "removed": nil, "large": harness.GenerateSeededBytes(1, largeSize)})
	cluster.RunCommand("import", source, "b").ExpectExitCode(0)
	cluster.RunCommand("verify", "mistyped").ExpectExitCode(3)
	cluster.RunCommand("verify", "b", "--against", filepath.Join(source, "mistyped")).ExpectExitCode(1)
	testassert.RequireNoError(t, os.Remove(filepath.Join(source, "removed")))
	arguments := []string{"verify", "b", "--against", source, "--json"}
	expected := verificationSummary{CheckedCount: 3, ExtraCount: 1}
	expectVerification(t, cluster.RunCommand(arguments...), 0, expected)

	harness.WriteFileTree(t, source, testcluster.Documents{"added": nil})
	expected.AbsentCount++
	expectVerification(t, cluster.RunCommand(arguments...), 1, expected)
	harness.WriteFileTree(t, source, testcluster.Documents{"edited": []byte("other")})
	expected.DifferentCount++
	expectVerification(t, cluster.RunCommand(arguments...), 1, expected)
	for _, stored := range harness.ListPeerCopies(t, cluster.GetHolder("b/large")) {
		if stored.Label.Size > largeSize {
			harness.OverwriteFileBytes(t, stored.Path, stored.Offset+largeSize-100)
		}
	}
	expected.UnreadableCount++
	output := cluster.RunCommand(arguments...)
	expectVerification(t, output, 1, expected)
	harness.ExpectOutputText(t, output.Stderr, "b/added", "b/edited", "b/large")
}

func TestKnownIssueBisyncTakesAnUnreadableDocumentForChanged(t *testing.T) {
	t.Parallel()
	rclone, source := harness.FindTool(t, "rclone"), t.TempDir()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	arguments := []string{
		"bisync", source, "custody:bucket", "--config", gateway.WriteConfig("rclone"), "--workdir", t.TempDir(), "--force",
		"--retries", "1", "--low-level-retries", "1", "--conflict-resolve", "path2", "--conflict-loser", "delete",
	}
	harness.WriteFileTree(t, source, testcluster.Documents{"key": []byte("hello")})
	gateway.RunTool(nil, rclone, append(arguments, "--resync")...)
	harness.WriteFileTree(t, source, testcluster.Documents{"key": []byte("edited")})
	cluster.GetHolder("bucket/key").Kill()
	_, _ = gateway.TryTool(nil, rclone, arguments...) // Only the local file decides.
	_, violation := os.Stat(filepath.Join(source, "key"))
	testassert.ExpectKnownIssue(t, violation)
}

func TestInterruptedStatReportsNoHolderFailure(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	cluster.PutDocuments(testcluster.Documents{"b/key": []byte("hello")})
	for index := range 1000 {
		timeout := time.Duration(index) * 3 * time.Microsecond
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		record, err := cluster.Client.Stat(ctx, "b/key")
		if cancel(); err == nil && record.Damage != client.CodeOK {
			t.Fatalf("damage is %s with a timeout of %s, expected none or an error", record.Damage, timeout)
		}
	}
}

func TestImportRepairsADocumentWithItsAttributes(t *testing.T) {
	t.Parallel()
	cluster, source := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true}), t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"key": []byte("hello")})
	expected := testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", "hello", client.PutOptions{
		ContentType: "text/plain", CustomETag: "etag-1", Metadata: map[string]string{"origin": "box"}, Checksums: map[string]string{"crc32": "NhCmhg=="},
	}))
	holderFaults[2].inject(cluster, cluster.GetHolder("bucket/key"))
	cluster.WaitUntil("the import succeeds", func(context.Context) error {
		if code := cluster.RunCommand("import", source, "bucket").ExitCode; code != 0 {
			return fmt.Errorf("exit code is %d, expected 0", code)
		}
		return nil
	})
	actual := testassert.RequireValue(cluster.Client.StatRecord(t.Context(), "bucket/key"))
	actual.ModifiedAt = expected.ModifiedAt
	if actual.Version == expected.Version || !reflect.DeepEqual(actual.Attributes, expected.Attributes) {
		t.Errorf("the repaired document is %+v, expected a later version of %+v", actual.Info, expected)
	}
}
