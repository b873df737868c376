package parity

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const (
	letterText = "Dear Ada"
	// shortTimeout ends the wait of a write whose parity is blocked.
	shortTimeout = 3 * time.Second
)

// confirmationArchive has an epoch at which the leader neither stripes a document unasked nor notices a dead holder within seconds.
type confirmationArchive struct {
	*testcluster.Cluster
	t       *testing.T
	gateway *harness.S3Gateway
}

func startConfirmationArchive(t *testing.T, gatewayArguments ...string) *confirmationArchive {
	t.Helper()
	return startArchiveOf(t, "", gatewayArguments...)
}

// startUnfinalizedArchive has format version 1, in which a version is visible while its write waits for parity.
func startUnfinalizedArchive(t *testing.T, gatewayArguments ...string) *confirmationArchive {
	t.Helper()
	return startArchiveOf(t, harness.BuildRelease(t, "ba9d0474"), gatewayArguments...)
}

func startArchiveOf(t *testing.T, initBinary string, gatewayArguments ...string) *confirmationArchive {
	t.Helper()
	options := harness.GetParityOptions()
	options.Epoch, options.UsesBreakpoints, options.InitBinary = 10*time.Minute, true, initBinary
	cluster, gateway := harness.StartGatewayWithBucket(t, options, gatewayArguments...)
	return &confirmationArchive{cluster, t, gateway}
}

// blockParity keeps every stripe from being encoded.
func (a *confirmationArchive) blockParity() (unblock func()) {
	testassert.RequireNoError(a.t, a.Breakpoints.Arm(breakpoint.SourceServesColumns))
	return func() { testassert.RequireNoError(a.t, a.Breakpoints.Disarm(breakpoint.SourceServesColumns)) }
}

func (a *confirmationArchive) waitForVersionAfter(name string, previous client.Version) (record client.Record) {
	a.WaitUntil(fmt.Sprintf("%s has a version after %d", name, previous), func(ctx context.Context) (err error) {
		if record, err = a.Client.StatRecord(ctx, name); err == nil && record.Version <= previous {
			return errors.New("the version is unchanged")
		}
		return err
	})
	return record
}

// expectSurvival reads a document once while holder is dead.
func (a *confirmationArchive) expectSurvival(name string, expected []byte, holder *testcluster.Peer) {
	a.t.Helper()
	holder.Kill()
	if contents, err := testcluster.ReadDocument(a.t.Context(), a.Client, name, client.GetOptions{}); err != nil || !bytes.Equal(contents, expected) {
		a.t.Errorf("without its holder, %s has %d bytes and error %v, expected its %d bytes", name, len(contents), err, len(expected))
	}
	a.StartPeer(holder)
}

// writer stores letterText under a name of the bucket "bucket", and returns the failure that its interface reports.
type writer func(a *confirmationArchive, name string) error

func convertOutput(output testcluster.Output) error {
	if output.ExitCode != 0 {
		return fmt.Errorf("exit code %d: %s", output.ExitCode, output.Stderr)
	}
	return nil
}

func convertResponse(response harness.S3Response) error {
	if response.Status != http.StatusOK || response.GetErrorCode() != "" {
		return fmt.Errorf("status %d: %s", response.Status, response.Body)
	}
	return nil
}

// chunkedOptions make even letterText a large document.
var chunkedOptions = client.PutOptions{ExpectedSize: client.MaxUnchunkedSize + 1}

// restoringWriters can store a document again.
var restoringWriters = map[string]writer{
	"put-file": func(a *confirmationArchive, name string) error {
		return convertOutput(a.RunCommand("put", name, harness.WriteInputFile(a.t, "letter", letterText)))
	},
	"put-pipe": func(a *confirmationArchive, name string) error {
		command := a.NewCommand("put", name, "-")
		command.Stdin = strings.NewReader(letterText)
		return convertOutput(command.WaitForOutput())
	},
	"bulk-writer": func(a *confirmationArchive, name string) (result error) {
		bulk := a.Client.NewBulkWriter(a.t.Context())
		bulk.Put(name, strings.NewReader(letterText), client.PutOptions{}, func(_ client.Info, err error) { result = err })
		bulk.Flush()
		return result
	},
	"s3-put": func(a *confirmationArchive, name string) error {
		return convertResponse(a.gateway.SendRequest(http.MethodPut, "/"+name, letterText, "Amz-Sdk-Invocation-Id: "+name))
	},
}

var otherWriters = map[string]writer{
	"import": func(a *confirmationArchive, name string) error {
		return convertOutput(a.RunCommand("import", filepath.Dir(harness.WriteInputFile(a.t, filepath.Base(name), letterText)), "bucket"))
	},
	"go-put": func(a *confirmationArchive, name string) error {
		_, err := harness.PutText(a.t.Context(), a.Client, name, letterText, client.PutOptions{})
		return err
	},
	"go-upload": func(a *confirmationArchive, name string) error {
		upload := testassert.RequireValue(a.Client.BeginUpload(a.t.Context(), name))
		part := testassert.RequireValue(upload.PutPart(a.t.Context(), strings.NewReader(letterText)))
		testassert.RequireNoError(a.t, upload.AppendParts(a.t.Context(), []client.Part{part}, io.Discard, func() {}))
		_, err := upload.Complete(a.t.Context(), client.PutOptions{})
		return err
	},
	"s3-copy": func(a *confirmationArchive, name string) error {
		a.gateway.StoreObject(a.t, "/bucket/source", letterText)
		return convertResponse(a.gateway.SendRequest(http.MethodPut, "/"+name, "", "X-Amz-Copy-Source: bucket/source"))
	},
	"s3-metadata": func(a *confirmationArchive, name string) error {
		a.gateway.StoreObject(a.t, "/"+name, letterText)
		return convertResponse(a.gateway.SendRequest(http.MethodPut, "/"+name, "", "X-Amz-Copy-Source: "+name, "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-Year: 1921"))
	},
	"s3-multipart": func(a *confirmationArchive, name string) error {
		return convertResponse(a.prepareCompletion(name)())
	},
}

// prepareCompletion uploads letterText as one part.
func (a *confirmationArchive) prepareCompletion(name string) (complete func() harness.S3Response) {
	path := a.gateway.CreateUpload("/" + name)
	etag := a.gateway.StoreObject(a.t, path+"&partNumber=1", letterText).Header.Get("ETag")
	body := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
	return func() harness.S3Response { return a.gateway.SendRequest(http.MethodPost, path, body) }
}

func TestWriteSurvivesItsHolderOnceItReportsSuccess(t *testing.T) {
	t.Parallel()
	a := startConfirmationArchive(t)
	for _, writers := range []map[string]writer{restoringWriters, otherWriters} {
		for description, write := range writers {
			name := "bucket/" + description
			testassert.RequireNoError(t, write(a, name))
			a.expectSurvival(name, []byte(letterText), a.GetHolder(name))
		}
	}
}

func TestLargePipeSurvivesEachHolderOnceItReportsSuccess(t *testing.T) {
	t.Parallel()
	a, contents := startConfirmationArchive(t), harness.GenerateSeededBytes(1, client.MaxUnchunkedSize+1)
	command := a.NewCommand("put", "bucket/video", "-")
	command.Stdin = bytes.NewReader(contents)
	command.WaitForOutput().ExpectExitCode(0)
	chunks := harness.ListChunkRecords(a.Cluster)
	for _, chunk := range chunks {
		if !chunk.IsProtected {
			t.Errorf("chunk %s is unprotected after the put", chunk.Label.Object)
		}
	}
	a.expectSurvival("bucket/video", contents, a.GetHolder("bucket/video"))
	a.expectSurvival("bucket/video", contents, a.GetPeer(chunks[len(chunks)-1].GetHolder()))
}

// startWrite runs write beside the test. The result has its failure.
func startWrite(write func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- write() }()
	return result
}

func TestWriteIsStoredAgainIfItsHolderFailsDuringTheWait(t *testing.T) {
	t.Parallel()
	a := startUnfinalizedArchive(t)
	for description, write := range restoringWriters {
		name, unblock := "bucket/"+description, a.blockParity()
		result := startWrite(func() error { return write(a, name) })
		first := a.waitForVersionAfter(name, 0)
		a.GetPeer(first.Holder).Kill()
		a.waitForVersionAfter(name, first.Version)
		unblock()
		testassert.RequireNoError(t, <-result)
		a.expectSurvival(name, []byte(letterText), a.GetHolder(name))
		a.StartPeer(a.GetPeer(first.Holder))
	}
}

func TestImportKeepsTheEvidenceOfAVersionThatItStoresAgain(t *testing.T) {
	t.Parallel()
	const name = "bucket/letter"
	a, inputPath := startUnfinalizedArchive(t), harness.WriteInputFile(t, "letter", letterText)
	a.RunCommand("put", name, inputPath, "--profile", harness.InviteProfile(t, a.Cluster, "depositor").Path).ExpectExitCode(0)
	type deposit struct{ Evidence, Depositor string }
	expected := harness.RunReportCommand[deposit](t, a.Cluster, 0, "stat", name)
	original, table, unblock := a.waitForVersionAfter(name, 0), harness.WriteInputFile(t, "metadata.csv", "path,year\nletter,1921\n"), a.blockParity()
	result := startWrite(func() error {
		return convertOutput(a.RunCommand("import", filepath.Dir(inputPath), "bucket", "--metadata", table, "--overwrite"))
	})
	first := a.waitForVersionAfter(name, original.Version)
	harness.KillAndRevokePeers(a.Cluster, a.GetPeer(first.Holder))
	a.waitForVersionAfter(name, first.Version)
	unblock()
	testassert.RequireNoError(t, <-result)
	if actual := harness.RunReportCommand[deposit](t, a.Cluster, 0, "stat", name); actual != expected || actual.Evidence != "valid" {
		t.Errorf("the deposit is %+v, expected the valid %+v", actual, expected)
	}
}

func TestLostChunkOfAStreamLeavesThePreviousVersion(t *testing.T) {
	t.Parallel()
	a := startConfirmationArchive(t)
	archive := a.OpenClient(a.GetClientProfilePath(), client.Options{Timeout: shortTimeout})
	previous := testassert.RequireValue(harness.PutText(t.Context(), a.Client, "bucket/video", "previous", client.PutOptions{}))
	a.blockParity()
	result := startWrite(func() error {
		_, err := archive.Put(t.Context(), "bucket/video", io.MultiReader(strings.NewReader(letterText)), chunkedOptions)
		return err
	})
	a.GetPeer(harness.WaitForChunkCount(a.Cluster, 1)[0].GetHolder()).Kill()
	if err := <-result; !errors.Is(err, client.ErrRefused) || a.StatDocument("bucket/video").Version != previous.Version {
		t.Errorf("Put returned %v, expected ErrRefused and the previous version", err)
	}
}

func TestPutOfALargeFileSendsALostChunkAgain(t *testing.T) {
	t.Parallel()
	const chunkCount = 17
	a, contents := startConfirmationArchive(t), harness.GenerateSeededBytes(1, client.MaxUnchunkedSize+1)
	unblock, command := a.blockParity(), a.NewCommand("put", "bucket/video", harness.WriteInputFile(t, "video", string(contents)), "--timeout", "10s")
	testassert.RequireNoError(t, command.Start())
	a.GetPeer(harness.WaitForChunkCount(a.Cluster, chunkCount)[0].GetHolder()).Kill()
	unblock()
	command.WaitForOutput().ExpectExitCode(0)
	a.expectSurvival("bucket/video", contents, a.GetHolder("bucket/video"))
}

func TestImportOfALargeFileSendsALostChunkAgain(t *testing.T) {
	t.Parallel()
	const chunkCount = 17
	a, contents := startConfirmationArchive(t), harness.GenerateSeededBytes(1, client.MaxUnchunkedSize+1)
	directory := filepath.Dir(harness.WriteInputFile(t, "video", string(contents)))
	unblock, command := a.blockParity(), a.NewCommand("import", directory, "bucket", "--timeout", "10s")
	testassert.RequireNoError(t, command.Start())
	a.GetPeer(harness.WaitForChunkCount(a.Cluster, chunkCount)[0].GetHolder()).Kill()
	unblock()
	command.WaitForOutput().ExpectExitCode(0)
	a.expectSurvival("bucket/video", contents, a.GetHolder("bucket/video"))
}

func TestLargeDocumentIsStoredAgainIfItsManifestIsLost(t *testing.T) {
	t.Parallel()
	a, options := startUnfinalizedArchive(t), chunkedOptions
	blockParity := sync.OnceValue(a.blockParity)
	options.Finalize = func(*client.Attributes) error { // It runs between the parity of the chunks and the commit of the manifest.
		blockParity()
		return nil
	}
	result := startWrite(func() error {
		_, err := harness.PutText(t.Context(), a.Client, "bucket/video", letterText, options)
		return err
	})
	a.GetPeer(a.waitForVersionAfter("bucket/video", 0).Holder).Kill()
	blockParity()()
	testassert.RequireNoError(t, <-result)
	a.expectSurvival("bucket/video", []byte(letterText), a.GetHolder("bucket/video"))
}

func TestWriteSucceedsIfAnotherReplacesOrDeletesItDuringTheWait(t *testing.T) {
	t.Parallel()
	a := startUnfinalizedArchive(t)
	a.blockParity()
	for name, replace := range map[string]func(name string){
		"bucket/overwritten": func(name string) { harness.PutUnconfirmed(t, a.Client, name, []byte("later")) },
		"bucket/deleted":     func(name string) { a.RunCommand("rm", name).ExpectExitCode(0) },
	} {
		result := startWrite(func() error { return otherWriters["go-put"](a, name) })
		a.waitForVersionAfter(name, 0)
		replace(name)
		testassert.RequireNoError(t, <-result)
	}
}

func TestRetryDoesNotTakeAnUnprotectedVersionForConfirmed(t *testing.T) {
	t.Parallel()
	a, ctx := startUnfinalizedArchive(t, "--timeout", shortTimeout.String()), t.Context()
	harness.CreateCollection(t, a.Cluster, "reports")
	options := client.Options{Timeout: shortTimeout}
	archive, token := a.OpenClient(a.GetClientProfilePath(), options), client.NewToken()
	depositorPath := harness.InviteToCollections(t, a.Cluster, protocol.RoleDepositor, "reports").Path
	putWithToken := func(name string, token *client.Token) error {
		_, err := harness.PutText(ctx, archive, name, letterText, client.PutOptions{Token: token})
		return err
	}
	complete, inputPath := a.prepareCompletion("bucket/multipart"), harness.WriteInputFile(t, "letter", letterText)
	attempts := map[string]func() error{
		"bucket/token":      func() error { return putWithToken("bucket/token", token) },
		"bucket/key":        func() error { return putWithToken("bucket/key", client.NewKeyedToken("key")) },
		"bucket/invocation": func() error { return restoringWriters["s3-put"](a, "bucket/invocation") },
		"bucket/multipart":  func() error { return convertResponse(complete()) },
		"reports/deposit": func() error {
			return convertOutput(a.RunCommand("put", "reports/deposit", inputPath, "--profile", depositorPath, "--timeout", shortTimeout.String()))
		},
	}
	expectedTexts := map[string]string{"bucket/invocation": "OutcomeUnknown", "bucket/multipart": "OutcomeUnknown", "reports/deposit": "exit code 5"}
	unblock, versions := a.blockParity(), map[string]client.Version{}
	for range 2 {
		results := map[string]<-chan error{}
		for name, attempt := range attempts {
			results[name] = startWrite(attempt)
		}
		for name, result := range results {
			harness.ExpectOutputText(t, fmt.Sprint(<-result), client.ErrUnconfirmed.Error(), "custody status", expectedTexts[name])
			versions[name] = testcluster.ParseJSON[struct{ Version client.Version }](a.RunCommand("stat", "--json", name).ExpectExitCode(0)).Version
		}
	}
	if _, isApplied, err := archive.ResolvePut(ctx, "bucket/token", token); !isApplied || !errors.Is(err, client.ErrUnconfirmed) || !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("ResolvePut returned %t and %v, expected true and ErrUnconfirmed", isApplied, err)
	}
	unblock()
	for name, attempt := range attempts {
		a.WaitUntil("a retry of "+name+" succeeds", func(context.Context) error { return attempt() })
		record := testcluster.ParseJSON[struct {
			Version     client.Version
			IsProtected bool `json:"is_protected"`
		}](a.RunCommand("stat", "--json", name))
		if record.Version != versions[name] || !record.IsProtected {
			t.Errorf("%s has the record %+v, expected the protected version %d", name, record, versions[name])
		}
	}
}

func TestVerifyAgainstOriginalsAwaitsParity(t *testing.T) {
	t.Parallel()
	a, directory := startConfirmationArchive(t), filepath.Dir(harness.WriteInputFile(t, "letter", letterText))
	unblock, readerPath := a.blockParity(), harness.InviteProfile(t, a.Cluster, "reader").Path
	harness.ExpectOutputText(t, a.RunCommand("import", directory, "bucket/box", "--no-wait").ExpectExitCode(0).Stderr, "keep the originals")
	checksumPath := harness.WriteInputFile(t, "SHA256SUMS", fmt.Sprintf("%x  letter\n", sha256.Sum256([]byte(letterText))))
	a.RunCommand("verify", "bucket/box").ExpectExitCode(0)
	comparisons := [][]string{{"--against", directory}, {"--against", directory, "--profile", readerPath}, {"--manifest", checksumPath, "--profile", readerPath}}
	exited := make(chan testcluster.Output, len(comparisons))
	for _, comparison := range comparisons {
		command := a.NewCommand(append([]string{"verify", "bucket/box"}, comparison...)...)
		testassert.RequireNoError(t, command.Start())
		go func() { exited <- command.WaitForOutput() }()
	}
	select {
	case output := <-exited:
		t.Fatalf("verify has exited with %d while parity is blocked, expected that it waits", output.ExitCode)
	case <-time.After(2 * time.Second):
	}
	unblock()
	for range comparisons {
		(<-exited).ExpectExitCode(0)
	}
	a.expectSurvival("bucket/box/letter", []byte(letterText), a.GetHolder("bucket/box/letter"))
}

func TestRcloneMoveKeepsTheSourceOfAnEqualButUnprotectedDocument(t *testing.T) {
	t.Parallel()
	rclone, a := harness.FindTool(t, "rclone"), startConfirmationArchive(t, "--timeout", shortTimeout.String())
	configPath, unblock := a.gateway.WriteConfig("rclone"), a.blockParity()
	moves := map[string]func() error{}
	for directory, flags := range map[string][]string{"by-time": nil, "by-checksum": {"--checksum"}} {
		path := harness.WriteInputFile(t, "letter", letterText)
		a.RunCommand("import", filepath.Dir(path), "bucket/"+directory, "--no-wait").ExpectExitCode(0)
		arguments := append([]string{"move", filepath.Dir(path), "custody:bucket/" + directory, "--config", configPath, "--retries", "1", "--low-level-retries", "1"}, flags...)
		moves[path] = func() error {
			_, err := a.gateway.TryTool(nil, rclone, arguments...)
			return err
		}
	}
	results := map[string]<-chan error{}
	for path, move := range moves {
		results[path] = startWrite(move)
	}
	for path, result := range results {
		err := <-result
		if _, statErr := os.Stat(path); err == nil || statErr != nil {
			t.Fatalf("rclone returned %v, and the source has the error %v, expected a failure that keeps it", err, statErr)
		}
	}
	download := t.TempDir()
	harness.PutUnconfirmed(t, a.Client, "bucket/download/letter", []byte(letterText))
	a.gateway.RunTool(nil, rclone, "copy", "custody:bucket/download/letter", download, "--config", configPath)
	harness.ExpectFileTree(t, download, testcluster.Documents{"letter": []byte(letterText)})
	unblock()
	for path, move := range moves {
		a.WaitUntil("rclone moves "+path, func(context.Context) error { return move() })
	}
}

func TestAbsentPeersDoNotWaiveTheWait(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Parity: true, PeerCount: 12, GroupCount: 1})
	absent, path := harness.ListNonWitnesses(cluster)[1:], harness.WriteInputFile(t, "letter", letterText)
	for _, peer := range absent {
		cluster.StopPeer(peer)
	}
	put := cluster.RunCommand("put", "bucket/put", path, "--json", "--timeout", "5s").ExpectExitCode(4)
	harness.ExpectOutputText(t, put.Stdout, "the document is unchanged", "absent", "custody status")
	cluster.RunCommand("stat", "bucket/put").ExpectExitCode(3)
	imported := cluster.RunCommand("import", filepath.Dir(path), "bucket", "--timeout", "5s").ExpectExitCode(4)
	harness.ExpectOutputText(t, imported.Stderr, "1 documents are stored, but unprotected", "absent", "custody status")
	harness.StartEachPeer(cluster, absent)
	harness.ExpectOutputText(t, harness.WaitForExitCode(t, cluster, 0, "import", filepath.Dir(path), "bucket").Stdout, "1 unchanged")
}

func TestRunningClientWaitsOnceParityIsOn(t *testing.T) {
	t.Parallel()
	a := startConfirmationArchive(t)
	a.RunCommand("settings", "set", "parity=off").ExpectExitCode(0)
	archive := a.OpenClient(a.GetClientProfilePath(), client.Options{Timeout: refusalTimeout})
	testassert.RequireValue(harness.PutText(t.Context(), archive, "bucket/before", letterText, client.PutOptions{}))
	a.blockParity()
	a.RunCommand("settings", "set", "parity=on").ExpectExitCode(0)
	if _, err := harness.PutText(t.Context(), archive, "bucket/after", letterText, client.PutOptions{}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a put without parity returned %v, expected ErrRefused", err)
	}
}

func TestBulkWriterFillsItsStripes(t *testing.T) {
	t.Parallel()
	a, documents := startConfirmationArchive(t), testcluster.GenerateDocuments("bucket", 6000, 100)
	var failureCount atomic.Int64
	bulk := a.Client.NewBulkWriter(t.Context())
	for name, contents := range documents {
		bulk.Put(name, bytes.NewReader(contents), client.PutOptions{}, func(_ client.Info, err error) {
			if err != nil {
				failureCount.Add(1)
			}
		})
	}
	bulk.Flush()
	_, status := a.WaitForGroup(0)
	if parity := status.Parity; failureCount.Load() > 0 || parity.UnprotectedCount > 0 || parity.StripeCount > int64(len(documents)/4) {
		t.Errorf("%d stores failed, and the parity is %+v, expected no unprotected document and at least 4 members in a stripe", failureCount.Load(), parity)
	}
}

func TestImportOfADepositorNamesTheFilesThatItHasLost(t *testing.T) {
	t.Parallel()
	a := startUnfinalizedArchive(t)
	harness.CreateCollection(t, a.Cluster, "reports")
	profilePath := harness.InviteToCollections(t, a.Cluster, protocol.RoleDepositor, "reports").Path
	unblock, command := a.blockParity(), a.NewCommand("import", filepath.Dir(harness.WriteInputFile(t, "letter", letterText)), "reports", "--profile", profilePath)
	testassert.RequireNoError(t, command.Start())
	stat := harness.WaitForExitCode(t, a.Cluster, 0, "stat", "--json", "reports/letter")
	harness.DestroyPeers(a.Cluster, a.GetPeer(testcluster.ParseJSON[struct{ Holder protocol.PeerID }](stat).Holder))
	unblock()
	harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(4).Stderr, "letter: its holder failed before parity protected it", "keep the file")
}

func TestCallBeforeTheFirstViewKnowsOfChunksAndParity(t *testing.T) {
	t.Parallel()
	a := startConfirmationArchive(t)
	info := testassert.RequireValue(harness.PutText(t.Context(), a.Client, "bucket/letter", letterText, client.PutOptions{}))
	for description, call := range map[string]func(*client.Client) error{
		"AwaitProtection": func(archive *client.Client) error { return archive.AwaitProtection(t.Context(), info) },
		"BeginUpload": func(archive *client.Client) error {
			_, err := archive.BeginUpload(t.Context(), "bucket/video")
			return err
		},
		"UsesParity": func(archive *client.Client) error {
			if !archive.UsesParity() {
				return errors.New("the result is false")
			}
			return nil
		},
	} {
		if err := client.OpenAndRun(t.Context(), a.GetClientProfilePath(), client.Options{}, call); err != nil {
			t.Errorf("%s failed inside OpenAndRun: %v", description, err)
		}
	}
}
