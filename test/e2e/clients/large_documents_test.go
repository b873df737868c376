package clients

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const (
	chunkSize = protocol.MaxChunkSize
	videoName = "films/video"
	// videoSize has videoChunkCount chunks, of which the last is short.
	videoSize       = client.MaxUnchunkedSize + 1000
	videoChunkCount = videoSize/chunkSize + 1
)

// putChunked stores contents of any size as chunks, which keeps a test short.
func putChunked(ctx context.Context, archive *client.Client, body io.Reader, options client.PutOptions) (client.Info, error) {
	options.ExpectedSize = videoSize
	return archive.Put(ctx, videoName, body, options)
}

func TestLargeDocumentBehavesAsOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	archive, contents := cluster.Client, harness.GenerateSeededBytes(1, videoSize)
	options := client.PutOptions{Precondition: client.RequireAbsence(), Token: client.NewKeyedToken("first"), ContentType: "video/mp4"}
	info := testassert.RequireValue(archive.Put(t.Context(), videoName, bytes.NewReader(contents), options))
	isEqual := testassert.RequireValue(archive.MatchContents(info, bytes.NewReader(contents)))
	if info.Size != videoSize || info.MD5 != md5.Sum(contents) || !isEqual || info.Link.ChunkCount != videoChunkCount {
		t.Errorf("the result is %+v, expected the size and hashes of the contents, and %d chunks", info, videoChunkCount)
	}
	harness.ExpectListedNames(t, archive, client.ListOptions{}, videoName)
	first := harness.ListChunkRecords(cluster)
	cluster.WaitUntil("every chunk has moved", func(context.Context) error {
		for index, chunk := range harness.ListChunkRecords(cluster) {
			if chunk.Epoch <= first[index].Epoch {
				return fmt.Errorf("chunk %s has epoch %d", chunk.Label.Object, chunk.Epoch)
			}
		}
		return nil
	})
	expectContents(t, archive, videoName, client.GetOptions{}, contents)
	expectContents(t, archive, videoName, client.GetOptions{Offset: chunkSize - 1, Length: chunkSize + 2}, contents[chunkSize-1:2*chunkSize+1])
	expectContents(t, archive, videoName, client.GetOptions{Offset: -2000}, contents[videoSize-2000:])
	expectContents(t, archive, videoName, client.GetOptions{Offset: videoSize}, nil)

	options.Token = client.NewKeyedToken("first") // As another process would repeat it.
	if repeated, err := putChunked(t.Context(), archive, bytes.NewReader(contents[:chunkSize]), options); err != nil || repeated.Version != info.Version {
		t.Errorf("the repetition has version %d and error %v, expected version %d", repeated.Version, err, info.Version)
	}
	for _, options.Token = range []*client.Token{nil, client.NewToken()} {
		_, err := putChunked(t.Context(), archive, bytes.NewReader(contents[:chunkSize]), options)
		expectClientError(t, err, client.ErrPreconditionFailed)
	}
	_, err := putChunked(t.Context(), archive, io.MultiReader(bytes.NewReader(contents[:2*chunkSize]), newFailingReader(io.ErrUnexpectedEOF)), client.PutOptions{})
	expectClientError(t, err, io.ErrUnexpectedEOF)
	harness.WaitForChunkCount(cluster, videoChunkCount)
	cluster.WaitForSingleCopies(1 + videoChunkCount)
	cluster.RunCommand("audit").ExpectExitCode(0)

	// A reader has up to 17 chunks after its first byte, so only a longer document needs one after the overwrite.
	contents = harness.GenerateSeededBytes(3, 20*chunkSize)
	info = testassert.RequireValue(archive.Put(t.Context(), videoName, bytes.NewReader(contents), client.PutOptions{}))
	reader := testassert.RequireValue(archive.Get(t.Context(), videoName, client.GetOptions{}))
	defer reader.Close()
	testassert.RequireValue(reader.Read(make([]byte, 1)))
	testassert.RequireValue(putChunked(t.Context(), archive, harness.NewSeededReader(2, chunkSize+1), client.PutOptions{Precondition: client.RequireVersion(info.Version)}))
	rest, err := io.ReadAll(reader)
	if client.GetCode(err) != client.CodeSuperseded || !bytes.HasPrefix(contents[1:], rest) {
		t.Errorf("the read across an overwrite ended after %d bytes with error %v, expected only bytes of its version and CodeSuperseded", len(rest), err)
	}
	expectContents(t, archive, videoName, client.GetOptions{}, harness.GenerateSeededBytes(2, chunkSize+1))
	cluster.WaitForSingleCopies(3)
	cluster.RunCommand("rm", videoName).ExpectExitCode(0)
	cluster.WaitForSingleCopies(0)
}

func newFailingReader(err error) io.Reader {
	reader, writer := io.Pipe()
	writer.CloseWithError(err)
	return reader
}

func TestKilledUploadKeepsTheOldVersionAndLeavesNoChunk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	old := harness.GenerateSeededBytes(1, chunkSize+1)
	testassert.RequireValue(putChunked(t.Context(), cluster.Client, bytes.NewReader(old), client.PutOptions{}))
	put := cluster.NewCommand("put", videoName, "-", "--upload-timeout", "20s")
	input := testassert.RequireValue(put.StdinPipe())
	testassert.RequireNoError(t, put.Start())
	testassert.RequireValue(io.Copy(input, harness.NewSeededReader(2, videoSize)))
	harness.WaitForChunkCount(cluster, 2+videoChunkCount-1)
	testassert.RequireNoError(t, put.Process.Kill())
	_ = put.Wait()
	cluster.RestartPeer(cluster.GetLeader(0))
	harness.WaitForChunkCount(cluster, 2)
	cluster.WaitForSingleCopies(3)
	expectContents(t, cluster.Client, videoName, client.GetOptions{}, old)
}

func TestInterruptedUploadSendsOnlyTheChunksThatAreMissingOrDiffer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	contents, options := harness.GenerateSeededBytes(1, 4*chunkSize), client.PutOptions{ResumeKey: "video.mp4"}
	options.Finalize = func(*client.Attributes) error { return io.ErrClosedPipe }
	_, err := putChunked(t.Context(), cluster.Client, bytes.NewReader(contents[:3*chunkSize]), options)
	expectClientError(t, err, io.ErrClosedPipe)
	earlier := harness.WaitForChunkCount(cluster, 3)

	contents[chunkSize]++
	options.Finalize = nil
	testassert.RequireValue(putChunked(t.Context(), cluster.Client, bytes.NewReader(contents), options))
	reused := slices.DeleteFunc(harness.WaitForChunkCount(cluster, 4), func(chunk protocol.Record) bool {
		return !slices.ContainsFunc(earlier, func(other protocol.Record) bool { return other.Label == chunk.Label })
	})
	if len(reused) != 2 {
		t.Errorf("the second attempt has reused %d chunks, expected 2", len(reused))
	}
	expectContents(t, cluster.Client, videoName, client.GetOptions{}, contents)
}

// findChunkOf returns the record of the chunk whose plaintext has size bytes.
func findChunkOf(t *testing.T, cluster *testcluster.Cluster, size int64) protocol.Record {
	t.Helper()
	for _, chunk := range harness.ListChunkRecords(cluster) {
		if chunk.Label.Size >= size && chunk.Label.Size < size+chunkSize/64 {
			return chunk
		}
	}
	t.Fatalf("no chunk has %d bytes", size)
	return protocol.Record{}
}

// storeInParts returns the contents of the video, which has one chunk for each size.
func storeInParts(t *testing.T, archive *client.Client, sizes ...int64) (contents []byte) {
	t.Helper()
	upload := testassert.RequireValue(archive.BeginUpload(t.Context(), videoName))
	var appended bytes.Buffer
	for index, size := range sizes {
		contents = append(contents, harness.GenerateSeededBytes(byte(index), size)...)
		part := testassert.RequireValue(upload.PutPart(t.Context(), harness.NewSeededReader(byte(index), size)))
		testassert.RequireNoError(t, upload.AppendParts(t.Context(), []client.Part{part}, &appended, func() {}))
	}
	if info, err := upload.Complete(t.Context(), client.PutOptions{}); err != nil || info.MD5 != md5.Sum(contents) || !bytes.Equal(appended.Bytes(), contents) {
		t.Fatalf("the upload has the MD5 %x and error %v, expected that of its parts", info.MD5, err)
	}
	return contents
}

func TestLostChunkLeavesTheOtherRangesReadable(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	contents := storeInParts(t, cluster.Client, 100_000, 200_000, 300_000, 400_000)
	for _, size := range []int64{200_000, 400_000} {
		chunk := findChunkOf(t, cluster, size)
		for _, found := range harness.ListPeerCopies(t, cluster.GetPeer(chunk.GetHolder())) {
			if found.Label == chunk.Label {
				harness.FlipFileBit(t, found.Path, found.Offset+size)
			}
		}
	}
	harness.ExpectOutputText(t, cluster.RunCommand("verify", "films").ExpectExitCode(1).Stderr, "bytes 100000-299999, 600000-999999 cannot be read")
	expectContents(t, cluster.Client, videoName, client.GetOptions{Length: 100_000}, contents[:100_000])
	directory := t.TempDir()
	for byteRange, exitCode := range map[string]int{"300000-599999": 0, "300000-": 4, "1000000-": 2, "5-4": 2} {
		cluster.RunCommand("get", videoName, filepath.Join(directory, "range"), "--range", byteRange).ExpectExitCode(exitCode)
	}
	harness.ExpectFileTree(t, directory, testcluster.Documents{"range": contents[300_000:600_000]})
	_, err := testcluster.ReadDocument(t.Context(), cluster.Client, videoName, client.GetOptions{})
	testassert.RequireCode(t, err, client.CodeCorrupt)
	cluster.WaitUntil("stat reports both chunks", func(ctx context.Context) error {
		record, err := cluster.Client.Stat(ctx, videoName)
		if expected := []client.ByteRange{{Offset: 100_000, Length: 200_000}, {Offset: 600_000, Length: 400_000}}; record.Damage != client.CodeCorrupt ||
			!slices.Equal(record.UnreadableRanges, expected) {
			return errors.Join(err, fmt.Errorf("it has the damage %s in %v", record.Damage, record.UnreadableRanges))
		}
		return nil
	})
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{Stranded: true}, videoName)

	source := t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"video": contents})
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "films", "--json"), 0, harness.TreeSummary{CopiedCount: 1})
	cluster.RunCommand("verify", "films", "--against", source).ExpectExitCode(0)
}

func TestUploadThatHasLostAChunkKeepsTheOldVersion(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, PausesRotation: true})
	old := harness.PutWithClient(t, cluster.Client, testcluster.Documents{videoName: []byte("old")})[0]
	contents, options := harness.GenerateSeededBytes(1, chunkSize+1000), client.PutOptions{ResumeKey: "video"}
	source, sink := io.Pipe()
	defer sink.Close()
	results := make(chan error, 1)
	go func() {
		_, err := putChunked(t.Context(), cluster.Client, source, options)
		source.CloseWithError(err)
		results <- err
	}()
	testassert.RequireValue(sink.Write(contents[:chunkSize]))
	harness.KillAndRevokePeers(cluster, cluster.GetPeer(harness.WaitForChunkCount(cluster, 1)[0].GetHolder()))
	testassert.RequireValue(sink.Write(contents[chunkSize:]))
	testassert.RequireNoError(t, sink.Close())
	testassert.RequireCode(t, <-results, client.CodeHolderUnreachable)
	if record := testassert.RequireValue(cluster.Client.StatRecord(t.Context(), videoName)); record.Version != old.Version {
		t.Errorf("the version is %d, expected %d", record.Version, old.Version)
	}
	testassert.RequireValue(putChunked(t.Context(), cluster.Client, bytes.NewReader(contents), options))
	expectContents(t, cluster.Client, videoName, client.GetOptions{}, contents)
}

func TestInterruptedDownloadResumes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true})
	contents := storeInParts(t, cluster.Client, 100_000, 200_000, chunkSize)
	for _, command := range []string{"get", "export"} {
		directory := t.TempDir()
		arguments := map[string][]string{"get": {"get", videoName, filepath.Join(directory, "video")}, "export": {"export", "films", directory}}[command]
		slowHolder := cluster.GetPeer(new(findChunkOf(t, cluster, chunkSize)).GetHolder())
		cluster.LimitUplink(slowHolder, 100_000)
		download := cluster.NewCommand(arguments...)
		testassert.RequireNoError(t, download.Start())
		var partialPath string
		cluster.WaitUntil("two chunks have arrived", func(context.Context) error {
			for _, partialPath = range testassert.RequireValue(filepath.Glob(filepath.Join(directory, ".custody-*"))) {
				if status, err := os.Stat(partialPath); err == nil && status.Size() >= 300_000 {
					return nil
				}
			}
			return os.ErrNotExist
		})
		testassert.RequireNoError(t, download.Process.Kill())
		_ = download.Wait()
		cluster.LimitUplink(slowHolder, 0)
		harness.FlipFileBit(t, partialPath, 150_000) // As after a power failure.
		if command == "export" {                     // Only a download that resumes can now succeed.
			first := findChunkOf(t, cluster, 100_000)
			for _, found := range harness.ListPeerCopies(t, cluster.GetPeer(first.GetHolder())) {
				if found.Label == first.Label {
					harness.FlipFileBit(t, found.Path, found.Offset+50_000)
				}
			}
		}
		cluster.RunCommand(arguments...).ExpectExitCode(0)
		leftovers := testassert.RequireValue(filepath.Glob(filepath.Join(directory, "*.partial")))
		if written, err := os.ReadFile(filepath.Join(directory, "video")); !bytes.Equal(written, contents) || len(leftovers) > 0 {
			t.Errorf("%s has written %d bytes with error %v and left %v, expected only the document", command, len(written), err, leftovers)
		}
	}
}

func TestLargeDocumentSurvivesHoldersByParity(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, harness.GetParityOptions())
	neighbours := testcluster.GenerateDocuments("scans", 4, 100_000) // They are likely to share stripes with the chunks, which then wait for a fill.
	contents := storeInParts(t, cluster.Client, slices.Repeat([]int64{100_000}, 12)...)
	cluster.PutDocuments(neighbours)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	testassert.RequireNoError(t, cluster.Client.AwaitProtection(ctx, cluster.StatDocument(videoName).Info))
	cluster.WaitForDispersal()
	for _, chunk := range harness.ListChunkRecords(cluster) {
		if !chunk.IsProtected {
			t.Fatalf("chunk %s is unprotected, although its document is reported as protected", chunk.Label.Object)
		}
	}
	harness.KillAndRevokePeers(cluster, cluster.GetPeer(harness.ListChunkRecords(cluster)[0].GetHolder()))
	expectContents(t, cluster.Client, videoName, client.GetOptions{}, contents)
	if output := cluster.RunCommand("stat", videoName, "--json").ExpectExitCode(0).Stdout; strings.Contains(output, `"damage"`) {
		t.Errorf("stat prints %s, expected no damage", output)
	}
	cluster.RunCommand("rm", videoName).ExpectExitCode(0)
	harness.WaitForChunkCount(cluster, 0)
}

func TestLargeDocumentOfACollectionUsesItsKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	harness.CreateCollection(t, cluster, "films")
	openClient := func(role protocol.Role) *client.Client {
		return cluster.OpenClient(harness.InviteToCollections(t, cluster, role, "films").Path, client.Options{})
	}
	depositor, contents := openClient(protocol.RoleDepositor), harness.GenerateSeededBytes(1, chunkSize+1)
	for range 2 { // The second store finds its contents in place.
		testassert.RequireValue(putChunked(t.Context(), depositor, bytes.NewReader(contents), client.PutOptions{}))
	}
	_, err := putChunked(t.Context(), depositor, bytes.NewReader(contents[1:]), client.PutOptions{})
	expectClientError(t, err, client.ErrDenied)
	expectContents(t, openClient(protocol.RoleReader), videoName, client.GetOptions{}, contents)
	for _, chunk := range harness.WaitForChunkCount(cluster, 2) {
		_, err := cluster.Client.ReadHeader(t.Context(), chunk.Label.Object)
		expectClientError(t, err, client.ErrDenied)
	}
}
