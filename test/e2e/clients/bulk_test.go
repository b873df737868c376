package clients

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func listAllRecords(t *testing.T, archive *client.Client) (records []client.Record) {
	t.Helper()
	for record, err := range archive.List(t.Context(), client.ListOptions{}) {
		testassert.RequireNoError(t, err)
		records = append(records, record)
	}
	return records
}

// expectBulkReads requires the contents in expected, and failureCode for each name that it lacks.
func expectBulkReads(t *testing.T, archive *client.Client, records []client.Record, expected testcluster.Documents, failureCode client.Code) {
	t.Helper()
	var consumed sync.WaitGroup
	bulk := archive.NewBulkReader(t.Context())
	for _, record := range records {
		consumed.Add(1)
		bulk.Get(record, func(reader *client.Reader, err error) {
			defer consumed.Done()
			var contents []byte
			if err == nil {
				contents, err = io.ReadAll(reader)
			}
			expectedContents, isReadable := expected[record.Name]
			expectedCode := failureCode
			if isReadable {
				expectedCode = client.CodeOK
			}
			if client.GetCode(err) != expectedCode || !bytes.Equal(contents, expectedContents) {
				t.Errorf("%s: read %d bytes with error %v, expected %d bytes with code %s", record.Name, len(contents), err, len(expectedContents), expectedCode)
			}
		})
	}
	bulk.Close()
	consumed.Wait()
}

func TestBulkReaderReadsCurrentVersionsOfStaleRecords(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("bulk", 2000, 100)
	documents["bulk/empty"], documents["bulk/large"] = []byte{}, harness.GenerateSeededBytes(1, 300<<10)
	cluster.PutDocuments(documents)
	records := listAllRecords(t, cluster.Client)
	expectBulkReads(t, cluster.Client, records, documents, client.CodeOK)

	documents["bulk/0"], documents["bulk/1"] = []byte("overwritten"), harness.GenerateSeededBytes(2, 300<<10)
	cluster.PutDocuments(testcluster.Documents{"bulk/0": documents["bulk/0"], "bulk/1": documents["bulk/1"]})
	testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), "bulk/2", client.DeleteOptions{}))
	delete(documents, "bulk/2")
	// The holder of a batch sends only the start of a document that is larger than its record says.
	grown := cluster.StatDocument("bulk/1")
	grown.Size = 1
	expectBulkReads(t, cluster.Client, append(records, grown), documents, client.CodeNotFound)

	cluster.ResumeRotation()
	cluster.WaitForHandoffs(1, "bulk/0", "bulk/3")
	expectBulkReads(t, cluster.Client, records, documents, client.CodeNotFound)
}

func TestBulkReaderIsRefusedWithoutMajority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	cluster.PutDocuments(testcluster.GenerateDocuments("bulk", 10, 100))
	archive := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: 2 * time.Second})
	records := listAllRecords(t, cluster.Client)
	for _, witness := range cluster.GetWitnesses(0)[:2] {
		witness.Kill()
	}
	expectBulkReads(t, archive, records, nil, client.CodeNoMajority)
}

func TestKeyedPutsShareTransfersAndApplyOnceAcrossClients(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	clients := []*client.Client{cluster.Client, cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{})}
	documents := testcluster.GenerateDocuments("keyed", 300, 100)
	names := documents.ListNames()
	versions := make([][2]client.Version, len(names))
	var workers errgroup.Group
	for nameIndex, name := range names {
		for clientIndex, archive := range clients {
			workers.Go(func() error {
				options := client.PutOptions{Token: client.NewKeyedToken("key"), Precondition: client.RequireAbsence()}
				info, err := archive.Put(t.Context(), name, bytes.NewReader(documents[name]), options)
				versions[nameIndex][clientIndex] = info.Version
				return err
			})
		}
	}
	testassert.RequireNoError(t, workers.Wait())
	cluster.ExpectDocuments(documents)
	distinctVersions := map[client.Version]bool{}
	for index, name := range names {
		record := cluster.StatDocument(name)
		if versions[index] != [2]client.Version{record.Version, record.Version} {
			t.Errorf("%s: the clients got versions %v, expected %d twice", name, versions[index], record.Version)
		}
		distinctVersions[record.Version] = true
	}
	if len(distinctVersions) >= len(names) {
		t.Errorf("%d documents took %d transfers, expected fewer", len(names), len(distinctVersions))
	}
}

// putUntilApplied repeats a conditional write with one key, in turn through each client, and interrupts the first attempts.
func putUntilApplied(ctx context.Context, clients []*client.Client, name string, contents []byte) (client.Info, error) {
	for attempt := 0; ; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, time.Millisecond<<min(attempt, 14))
		options := client.PutOptions{Token: client.NewKeyedToken(name), Precondition: client.RequireAbsence()}
		info, err := clients[attempt%len(clients)].Put(attemptContext, name, bytes.NewReader(contents), options)
		cancel()
		if err == nil || errors.Is(err, client.ErrPreconditionFailed) || ctx.Err() != nil {
			return info, err
		}
	}
}

func TestInterruptedKeyedPutsApplyOnceWhilePeersRestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	clients := []*client.Client{cluster.Client, cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{})}
	documents := testcluster.Documents{}
	for round, peer := range cluster.GetPeers() {
		added := testcluster.GenerateDocuments(fmt.Sprint("round-", round), 100, 100)
		maps.Copy(documents, added)
		var workers errgroup.Group
		var hasProgress sync.Once
		progress := make(chan struct{})
		for name, contents := range added {
			workers.Go(func() error {
				info, err := putUntilApplied(t.Context(), clients, name, contents)
				hasProgress.Do(func() { close(progress) })
				if err != nil {
					return err
				}
				record, err := cluster.Client.Stat(t.Context(), name)
				if err == nil && record.Version != info.Version {
					err = fmt.Errorf("%s has version %d, expected %d", name, record.Version, info.Version)
				}
				return err
			})
		}
		<-progress
		cluster.RestartPeer(peer)
		testassert.RequireNoError(t, workers.Wait())
	}
	expectBulkReads(t, cluster.Client, listAllRecords(t, cluster.Client), documents, client.CodeOK)
}

func TestBulkReaderWaitsForAHolderThatItOverloads(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("bulk", 100, 200_000)
	cluster.PutDocuments(documents)
	for _, peer := range cluster.GetPeers() {
		if !slices.Contains(cluster.GetWitnesses(0), peer) {
			harness.RestartWithArguments(cluster, peer, "--max-upload", "4Mbit/s")
		}
	}
	reader := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: 5 * time.Second})
	expectBulkReads(t, reader, listAllRecords(t, cluster.Client), documents, client.CodeOK)
}

func TestBulkReaderDoesNotWaitForOneSlowHolderAtATime(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 32, PausesRotation: true, Weight: 16, ConfigurePeers: func(peers []*testcluster.Peer) {
		for _, peer := range peers {
			peer.Arguments = append(peer.Arguments, "--max-upload", "4Mbit/s")
		}
	}})
	for name, contents := range testcluster.GenerateDocuments("b", 500, 60_000) { // Single puts spread each group over its holders.
		testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, name, string(contents), client.PutOptions{}))
	}
	recordsByHolder := map[client.PeerID][]client.Record{}
	for record, err := range cluster.Client.List(t.Context(), client.ListOptions{RecordsOnly: true}) {
		testassert.RequireNoError(t, err)
		recordsByHolder[record.Holder] = append(recordsByHolder[record.Holder], record)
	}
	reader, servingHolders := cluster.Client.NewBulkReader(t.Context()), make(chan client.PeerID, 500)
	for holder, records := range recordsByHolder {
		for _, record := range records {
			reader.Get(record, func(_ *client.Reader, err error) {
				if servingHolders <- holder; err != nil {
					t.Error(err)
				}
			})
		}
	}
	reader.Close()
	earlyHolders := map[client.PeerID]bool{}
	for range cap(servingHolders) / 3 {
		earlyHolders[<-servingHolders] = true
	}
	if len(earlyHolders) < len(recordsByHolder)-2 {
		t.Errorf("%d of %d holders served the first third of the documents, expected all but at most 2", len(earlyHolders), len(recordsByHolder))
	}
}
