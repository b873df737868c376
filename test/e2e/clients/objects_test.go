package clients

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func expectClientError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func expectClientCode(t *testing.T, err error, expected client.Code) {
	t.Helper()
	if code := client.GetCode(err); code != expected {
		t.Fatalf("error is %v with code %s, expected code %s", err, code, expected)
	}
}

func TestClientReadsEverySizeAndRange(t *testing.T) {
	t.Parallel()
	archive := testcluster.Start(t, testcluster.Options{}).Client
	const chunk = 64 << 10
	for _, size := range []int64{0, 1, 4096, chunk - 1, chunk, chunk + 1, 100_000, 1 << 20, 3<<20 + 5} {
		name, contents := fmt.Sprintf("sizes/%d", size), harness.GenerateSeededBytes(1, size)
		info, err := archive.Put(t.Context(), name, iotest.HalfReader(bytes.NewReader(contents)), client.PutOptions{})
		if err != nil || info.Size != size || info.MD5 != md5.Sum(contents) {
			t.Fatalf("size %d: info is %+v with error %v", size, info, err)
		}
		for options, expected := range map[client.GetOptions][]byte{
			{}:                             contents,
			{Length: 10}:                   contents[:min(10, size)],
			{Offset: -10}:                  contents[max(size-10, 0):],
			{Offset: size / 2}:             contents[size/2:],
			{Offset: size + 1}:             nil,
			{Offset: chunk - 1, Length: 2}: contents[min(chunk-1, size):min(chunk+1, size)],
			{Offset: 2 * chunk, Length: 7}: contents[min(2*chunk, size):min(2*chunk+7, size)],
		} {
			if actual, err := testcluster.ReadDocument(t.Context(), archive, name, options); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("size %d, options %+v: read %d bytes with error %v, expected %d", size, options, len(actual), err, len(expected))
			}
		}
	}
}

func TestClientKeepsAttributesAcrossHandoffs(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	const name = "attributes/hello"
	expected, err := harness.PutText(t.Context(), cluster.Client, name, "hello", client.PutOptions{
		ContentType: "text/plain", Metadata: map[string]string{"author": "Zoë"},
		Finalize: func(attributes *client.Attributes) error {
			attributes.Checksums = map[string]string{"CRC32": "NhCmhg=="}
			return nil
		},
	})
	if err != nil || expected.GetETag() != "5d41402abc4b2a76b9719d911017c592" || len(expected.Checksums) != 1 {
		t.Fatalf("info is %+v with error %v", expected, err)
	}
	cluster.WaitForHandoffs(2, name)
	reader, err := cluster.Client.Get(t.Context(), name, client.GetOptions{})
	testassert.RequireNoError(t, err)
	defer reader.Close()
	for _, actual := range []client.Info{reader.Info, cluster.StatDocument(name).Info} {
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("info is %+v, expected %+v", actual, expected)
		}
	}
	header, err := cluster.Client.ReadHeader(t.Context(), expected.ObjectID)
	if err != nil || header.Version != expected.Version || len(header.SealedName) == 0 {
		t.Errorf("header is %+v with error %v, expected version %d", header, err, expected.Version)
	}
	history, err := cluster.Client.History(t.Context(), name)
	if err != nil || len(history) < 3 || history[1].Epoch != history[0].Epoch+1 || history[1].Holder == history[0].Holder {
		t.Errorf("history is %+v with error %v, expected at least 3 consecutive epochs", history, err)
	}
}

func TestClientStoresNothingAfterBadInput(t *testing.T) {
	t.Parallel()
	archive := testcluster.Start(t, testcluster.Options{PausesRotation: true}).Client
	const name = "bad/input"
	for _, size := range []int64{10, 2 << 20} {
		body := io.MultiReader(harness.NewSeededReader(1, size), iotest.ErrReader(io.ErrUnexpectedEOF))
		_, err := archive.Put(t.Context(), name, body, client.PutOptions{})
		expectClientError(t, err, io.ErrUnexpectedEOF)
	}
	errDigest := errors.New("wrong digest")
	_, err := harness.PutText(t.Context(), archive, name, "x", client.PutOptions{Finalize: func(*client.Attributes) error { return errDigest }})
	expectClientError(t, err, errDigest)
	_, err = harness.PutText(t.Context(), archive, name, "x", client.PutOptions{ContentType: strings.Repeat("x", 9000)})
	expectClientError(t, err, client.ErrInvalid)
	_, err = archive.Put(t.Context(), name, harness.NewSeededReader(1, client.MaxDocumentSize+1), client.PutOptions{ExpectedSize: client.MaxDocumentSize + 1})
	expectClientError(t, err, client.ErrTooLarge)
	for _, invalid := range []string{"", "bucket", "bucket/", "/key", "bucket/\xff", "bucket/" + strings.Repeat("k", client.MaxKeySize+1)} {
		_, err = harness.PutText(t.Context(), archive, invalid, "x", client.PutOptions{})
		expectClientError(t, err, client.ErrInvalid)
	}
	_, err = archive.Get(t.Context(), name, client.GetOptions{})
	expectClientError(t, err, client.ErrNotFound)
}

func TestClientPreconditions(t *testing.T) {
	t.Parallel()
	archive, ctx := testcluster.Start(t, testcluster.Options{}).Client, t.Context()
	const name = "conditional/key"
	ifAbsent := client.PutOptions{Precondition: client.RequireAbsence()}
	first, err := harness.PutText(ctx, archive, name, "first", ifAbsent)
	testassert.RequireNoError(t, err)
	_, err = harness.PutText(ctx, archive, name, "second", ifAbsent)
	expectClientError(t, err, client.ErrPreconditionFailed)
	err = archive.Delete(ctx, name, client.DeleteOptions{Precondition: client.RequireVersion(first.Version + 1)})
	expectClientError(t, err, client.ErrPreconditionFailed)
	testassert.RequireNoError(t, archive.Delete(ctx, name, client.DeleteOptions{Precondition: client.RequireVersion(first.Version)}))
	expectClientError(t, archive.Delete(ctx, name, client.DeleteOptions{}), client.ErrNotFound)

	_, err = harness.PutText(ctx, archive, name, "recreated", ifAbsent)
	testassert.RequireNoError(t, err)
	_, err = harness.PutText(ctx, archive, name, "stale", client.PutOptions{Precondition: client.RequireVersion(first.Version)})
	expectClientError(t, err, client.ErrPreconditionFailed)
}

func TestClientConditionalIncrementsLoseNoUpdate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	const name, workerCount, incrementCount = "conditional/counter", 6, 10
	cluster.PutDocuments(testcluster.Documents{name: []byte("0")})
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for range workerCount * incrementCount {
		workers.Go(func() error {
			for {
				if err := incrementCounter(t.Context(), cluster.Client, name); !errors.Is(err, client.ErrPreconditionFailed) {
					return err
				}
			}
		})
	}
	testassert.RequireNoError(t, workers.Wait())
	cluster.ExpectDocuments(testcluster.Documents{name: []byte(strconv.Itoa(workerCount * incrementCount))})
}

func incrementCounter(ctx context.Context, archive *client.Client, name string) error {
	reader, err := archive.Get(ctx, name, client.GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	var value int
	if _, err := fmt.Fscan(reader, &value); err != nil {
		return err
	}
	_, err = harness.PutText(ctx, archive, name, strconv.Itoa(value+1), client.PutOptions{Precondition: client.RequireVersion(reader.Version)})
	return err
}

func TestClientReadsHotKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	const name, writerCount, readCount, size = "hot/key", 4, 100, 20_000
	cluster.PutDocuments(testcluster.Documents{name: make([]byte, size)})
	var acknowledged atomic.Uint64
	var isDone atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isDone.Store(true)
	for range writerCount {
		archive := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{})
		writers.Go(func() {
			for value := byte(0); !isDone.Load(); value++ {
				info, err := archive.Put(t.Context(), name, bytes.NewReader(bytes.Repeat([]byte{value}, size)), client.PutOptions{})
				if err != nil {
					t.Error(err)
					return
				}
				acknowledged.Store(uint64(info.Version))
			}
		})
	}
	for versions, count := map[client.Version]bool{}, 0; !t.Failed() && (count < readCount || len(versions) < 20); count++ {
		minVersion := client.Version(acknowledged.Load())
		reader, err := cluster.Client.Get(t.Context(), name, client.GetOptions{})
		testassert.RequireNoError(t, err)
		contents, err := io.ReadAll(reader)
		if err := errors.Join(err, reader.Close()); err != nil || md5.Sum(contents) != reader.MD5 || reader.Version < minVersion {
			t.Fatalf("read %d bytes of version %d with error %v, expected all of version %d or later", len(contents), reader.Version, err, minVersion)
		}
		versions[reader.Version] = true
	}
}

// slowReadSize exceeds the socket buffers, so that the holder is still sending when the document moves.
const slowReadSize = 48 << 20

func TestClientSlowReaderFollowsHandoffs(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	const name, partCount = "slow/document", 4
	info, err := cluster.Client.Put(t.Context(), name, harness.NewSeededReader(1, slowReadSize), client.PutOptions{})
	testassert.RequireNoError(t, err)
	reader, err := cluster.Client.Get(t.Context(), name, client.GetOptions{})
	testassert.RequireNoError(t, err)
	defer reader.Close()
	digest := md5.New()
	for range partCount {
		cluster.WaitForHandoffs(1, name)
		_, err := io.CopyN(digest, reader, slowReadSize/partCount)
		testassert.RequireNoError(t, err)
	}
	if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || !bytes.Equal(digest.Sum(nil), info.MD5[:]) {
		t.Errorf("MD5 is %x and the final error is %v, expected %x and EOF", digest.Sum(nil), err, info.MD5)
	}
}

func TestClientSlowReaderNeverMixesVersions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	const name = "slow/document"
	original := harness.GenerateSeededBytes(1, slowReadSize)
	cluster.PutDocuments(testcluster.Documents{name: original})
	reader, err := cluster.Client.Get(t.Context(), name, client.GetOptions{})
	testassert.RequireNoError(t, err)
	defer reader.Close()
	cluster.PutDocuments(testcluster.Documents{name: harness.GenerateSeededBytes(2, slowReadSize)})
	cluster.WaitForSingleCopies(1)
	contents, err := io.ReadAll(reader)
	expectClientCode(t, err, client.CodeSuperseded)
	if !bytes.HasPrefix(original, contents) {
		t.Errorf("the %d bytes read are not a prefix of the opened version", len(contents))
	}
}

func TestClientCoalescesConcurrentPuts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("concurrent", 500, 100)
	var workers errgroup.Group
	for name, contents := range documents {
		workers.Go(func() error {
			_, err := cluster.Client.Put(t.Context(), name, bytes.NewReader(contents), client.PutOptions{})
			return err
		})
	}
	testassert.RequireNoError(t, workers.Wait())
	cluster.ExpectDocuments(documents)
	transfers := map[client.TransferID]bool{}
	for record, err := range cluster.Client.List(t.Context(), client.ListOptions{}) {
		testassert.RequireNoError(t, err)
		transfers[record.TransferID] = true
	}
	if len(transfers) >= len(documents) {
		t.Errorf("%d documents took %d transfers, expected fewer", len(documents), len(transfers))
	}
}
