package clients

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestUnreadableRecordHidesNoOtherDocument(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 20, 10))
	text := testassert.RequireValue(os.ReadFile(cluster.GetClientProfilePath()))
	text = regexp.MustCompile(`(?m)^sealing_key = .*`).ReplaceAll(text, fmt.Appendf(nil, "sealing_key = '%064d'", 1))
	cluster.RunCommand("get", "b/0", "-", "--profile", harness.WriteInputFile(t, "changed.toml", string(text))).ExpectExitCode(2)

	// An earlier release stores with any key.
	wrong := testassert.RequireValue(client.NewFromSession(cluster.Admin.GetSession(), make([]byte, sealing.KeySize), client.Options{}))
	defer wrong.Close()
	id := testassert.RequireValue(harness.PutText(t.Context(), wrong, "b/new", "", client.PutOptions{})).ObjectID.String()
	listing := cluster.RunCommand("ls", "--json").ExpectExitCode(4)
	if count := len(testcluster.ParseJSONLines[struct{}](listing)); count != 20 {
		t.Errorf("the listing has %d rows, expected 20", count)
	}
	harness.ExpectOutputText(t, listing.Stderr, "rm --object-id "+id)
	cluster.RunCommand("get", "b/0", "-", "--profile", writeUncheckedProfile(t, cluster.GetClientProfilePath(), func(*profile.Profile) {})).ExpectExitCode(0)
	cluster.RunCommand("rm", "--object-id", id).ExpectExitCode(0)
	cluster.RunCommand("ls").ExpectExitCode(0)
}

func TestCheckOfAnOldRecordAsksThePresentHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	listed := testassert.RequireValue(cluster.Client.StatRecord(t.Context(), "papers/0"))
	expectDamage := func(expected client.Code) {
		t.Helper()
		record := listed
		if cluster.Client.NewCopyChecker(t.Context()).CheckRecords([]*client.Record{&record}); record.Damage != expected {
			t.Errorf("the damage is %s, expected %s", record.Damage, expected)
		}
	}
	harness.RunOnPeerDirectory(cluster, cluster.GetPeer(listed.Holder), "leave").ExpectExitCode(0)
	expectDamage(client.CodeOK)
	cluster.GetHolder("papers/0").Kill()
	expectDamage(client.CodeHolderUnreachable)
}

// countingBody tells its size, and adds the bytes that it yields to a counter.
type countingBody struct {
	*io.SectionReader
	byteCount *atomic.Int64
}

func (b countingBody) Read(buffer []byte) (int, error) {
	count, err := b.SectionReader.Read(buffer)
	b.byteCount.Add(int64(count))
	return count, err
}

func TestBulkWriterKeepsItsBoundWhileCallbacksWait(t *testing.T) {
	t.Parallel()
	const totalSize, maxKeptSize, putterCount = 320 << 20, 128 << 20, 8
	for _, size := range []int64{512 << 10, 32 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			writer := harness.StartSmallCluster(t, false).Client.NewBulkWriter(t.Context())
			contents, resume := bytes.NewReader(make([]byte, size)), make(chan struct{})
			var readByteCount, nextIndex atomic.Int64
			var putters sync.WaitGroup
			for range putterCount {
				putters.Go(func() {
					for index := nextIndex.Add(1); index <= totalSize/size; index = nextIndex.Add(1) {
						body := countingBody{io.NewSectionReader(contents, 0, size), &readByteCount}
						writer.Put(fmt.Sprint("b/", index), body, client.PutOptions{}, func(_ client.Info, err error) {
							if <-resume; err != nil {
								t.Error(err)
							}
						})
					}
				})
			}
			for previous := int64(-1); readByteCount.Load() != previous; time.Sleep(3 * time.Second) {
				previous = readByteCount.Load()
			}
			if count, limit := readByteCount.Load(), int64(maxKeptSize+putterCount*(2<<20)); count > limit {
				t.Errorf("the writer took %d bytes before any callback returned, expected at most %d", count, limit)
			}
			close(resume)
			putters.Wait()
			writer.Flush()
		})
	}
}

func TestSharedDownloadResumesAfterMoreThanItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true, UsesProxy: true})
	documents := testcluster.GenerateDocuments("b", 1, 4e6)
	cluster.PutDocuments(documents)
	holder, archive := cluster.GetHolder("b/0"), cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: timeout})
	cluster.LimitUplink(holder, 200e3)
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			if contents, err := testcluster.ReadDocument(t.Context(), archive, "b/0", client.GetOptions{}); err != nil || !bytes.Equal(contents, documents["b/0"]) {
				t.Errorf("the read returned %d bytes and the error %v", len(contents), err)
			}
		})
	}
	time.Sleep(timeout + time.Second)
	cluster.RestartPeer(holder)
	cluster.LimitUplink(holder, 0)
	readers.Wait()
}
