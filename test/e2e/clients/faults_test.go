package clients

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestClientWithUnreachableHolder(t *testing.T) {
	t.Parallel()
	for description, stopPeer := range map[string]func(*testcluster.Cluster, *testcluster.Peer){
		"killed": func(_ *testcluster.Cluster, peer *testcluster.Peer) { peer.Kill() },
		"paused": (*testcluster.Cluster).PausePeer,
	} {
		t.Run(description, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
			archive, ctx := cluster.Client, t.Context()
			documents := testcluster.GenerateDocuments("stranded", 10, 100)
			cluster.PutDocuments(documents)
			harness.ExpectListedNames(t, archive, client.ListOptions{Stranded: true})
			const name = "stranded/0"
			holder := cluster.GetHolder(name)
			held := slices.DeleteFunc(documents.ListNames(), func(name string) bool { return cluster.GetHolder(name) != holder })
			stopPeer(cluster, holder)

			_, err := archive.Get(ctx, name, client.GetOptions{})
			expectClientCode(t, err, client.CodeHolderUnreachable)
			expectClientError(t, err, client.ErrRefused)
			harness.ExpectListedNames(t, archive, client.ListOptions{Stranded: true}, held...)
			harness.ExpectListedNames(t, archive, client.ListOptions{Holder: holder.ID}, held...)

			// Some of these stores are assigned to the stopped peer.
			replacements := testcluster.GenerateDocuments("stranded", 10, 200)
			for name, contents := range replacements {
				_, err := harness.PutText(ctx, archive, name, string(contents), client.PutOptions{})
				testassert.RequireNoError(t, err)
			}
			cluster.ExpectDocuments(replacements)
			harness.ExpectListedNames(t, archive, client.ListOptions{Stranded: true})
		})
	}
}

// The client reaches every peer. Each timeout ends while the holder is still waiting for its group.
func TestClientTellsAHolderWithoutMajorityFromAnUnreachableOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true})
	const name = "split/document"
	documents := testcluster.Documents{name: []byte("contents")}
	cluster.PutDocuments(documents)
	cluster.Partition(cluster.GetHolder(name))
	for _, timeout := range []time.Duration{2 * time.Second, 5 * time.Second} {
		archive := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: timeout})
		_, err := archive.Get(t.Context(), name, client.GetOptions{})
		expectClientCode(t, err, client.CodeNoMajority)
	}
	cluster.Heal()
	cluster.ExpectDocuments(documents)
}

// The reads outnumber the client's slots for one holder and group, so most of them time out in its queue.
func TestQueuedReadsReportAHolderWithoutMajority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true})
	const name, readCount = "split/popular", 200
	cluster.PutDocuments(testcluster.Documents{name: []byte("contents")})
	archive := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: 5 * time.Second})
	cluster.Partition(cluster.GetHolder(name))
	failures := make([]error, readCount)
	var reads sync.WaitGroup
	for index := range failures {
		reads.Go(func() { _, failures[index] = archive.Get(t.Context(), name, client.GetOptions{}) })
	}
	reads.Wait()
	for _, err := range failures {
		expectClientCode(t, err, client.CodeNoMajority)
	}
}

func TestClientReadsViaOnePeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	const name = "via/peer"
	cluster.PutDocuments(testcluster.Documents{name: []byte("contents")})
	holder := cluster.GetHolder(name)
	for _, peer := range cluster.GetPeers() {
		expected := client.CodeNotHolder
		if peer == holder {
			expected = client.CodeOK
		}
		_, err := testcluster.ReadDocument(t.Context(), cluster.Client, name, client.GetOptions{ViaPeer: peer.ID})
		expectClientCode(t, err, expected)
	}
}

func TestClientIsRefusedWithoutMajority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const name = "refused/present"
	documents := testcluster.Documents{name: []byte("original")}
	cluster.PutDocuments(documents)
	archive, ctx := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: 2 * time.Second}), t.Context()
	for _, witness := range cluster.GetWitnesses(0)[:2] {
		witness.Kill()
	}

	_, err := archive.Get(ctx, "refused/absent", client.GetOptions{})
	expectClientCode(t, err, client.CodeNoMajority)
	_, err = harness.PutText(ctx, archive, name, "replacement", client.PutOptions{})
	expectClientCode(t, err, client.CodeNoMajority)
	shortContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, err = harness.PutText(shortContext, cluster.Client, name, "abandoned", client.PutOptions{})
	expectClientError(t, err, client.ErrRefused)
	expectClientError(t, err, context.DeadlineExceeded)
	expectClientCode(t, archive.Delete(ctx, name, client.DeleteOptions{}), client.CodeNoMajority)
	for _, options := range []client.ListOptions{{}, {ContinueOnError: true}, {Stranded: true}} {
		var lastErr error
		for _, err := range archive.List(ctx, options) {
			lastErr = err
		}
		expectClientCode(t, lastErr, client.CodeNoMajority)
	}

	cluster.StartAllPeers()
	cluster.ExpectDocuments(documents)
}

// A caller gives up while the receiver is about to commit, or to report the commit, and then repeats the store.
func TestClientTokenResolvesUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, step := range []breakpoint.Step{breakpoint.ReceiverCommits, breakpoint.ReceiverReplies} {
		t.Run(string(step), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesBreakpoints: true, UsesProxy: true})
			const name = "token/key"
			archive := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: 5 * time.Second})
			options := client.PutOptions{Token: client.NewToken(), Precondition: client.RequireAbsence()}
			testassert.RequireNoError(t, cluster.Breakpoints.Arm(step))
			results := make(chan error)
			go func() {
				_, err := harness.PutText(t.Context(), archive, name, "contents", options)
				results <- err
			}()
			cluster.WaitUntil("the receiver has stopped", func(context.Context) error { return cluster.Breakpoints.CheckStopped() })
			cluster.CutOffClients()
			err := <-results
			if err != nil { // The client may have resolved the store before the cut.
				expectClientError(t, err, client.ErrOutcomeUnknown)
			}
			testassert.RequireNoError(t, cluster.Breakpoints.Release())
			cluster.Heal()

			var info client.Info
			cluster.WaitUntil("the repeated store has succeeded", func(ctx context.Context) (err error) {
				info, err = harness.PutText(ctx, archive, name, "contents", options)
				return err
			})
			if record := cluster.StatDocument(name); record.Version != info.Version || record.Epoch != 1 {
				t.Errorf("record is %+v, expected version %d in epoch 1", record, info.Version)
			}
		})
	}
}

func TestClientTokensApplyOnce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	other, ctx := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{}), t.Context()
	putToken, deleteToken := client.NewToken(), client.NewToken()
	for name, testCase := range map[string]struct {
		repeater                    *client.Client
		getPutToken, getDeleteToken func() *client.Token
	}{
		"token/same-process": {cluster.Client, func() *client.Token { return putToken }, func() *client.Token { return deleteToken }},
		"token/other-process": {
			other, func() *client.Token { return client.NewKeyedToken("put") }, func() *client.Token { return client.NewKeyedToken("delete") },
		},
	} {
		first, err := harness.PutText(ctx, cluster.Client, name, "first", client.PutOptions{Token: testCase.getPutToken()})
		testassert.RequireNoError(t, err)
		testassert.RequireNoError(t, cluster.Client.Delete(ctx, name, client.DeleteOptions{Token: testCase.getDeleteToken()}))
		testassert.RequireNoError(t, testCase.repeater.Delete(ctx, name, client.DeleteOptions{Token: testCase.getDeleteToken()}))
		later := testcluster.Documents{name: []byte("later")}
		cluster.PutDocuments(later)

		repeated, err := harness.PutText(ctx, testCase.repeater, name, "first", client.PutOptions{Token: testCase.getPutToken()})
		if err != nil || repeated.Version != first.Version {
			t.Errorf("%s: version is %d with error %v, expected %d", name, repeated.Version, err, first.Version)
		}
		testassert.RequireNoError(t, testCase.repeater.Delete(ctx, name, client.DeleteOptions{Token: testCase.getDeleteToken()}))
		cluster.ExpectDocuments(later)
	}
}

// Each prepare cancels the other clients' pending stores, so the stores end only if those clients pause.
func TestClientsWithOneKeyAllSucceed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const name = "keyed/document"
	documents := testcluster.Documents{name: harness.GenerateSeededBytes(1, 2<<20)}
	versions := make([]client.Version, 6)
	var barrier sync.WaitGroup
	barrier.Add(len(versions))
	var workers errgroup.Group
	for index := range versions {
		archive := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{})
		workers.Go(func() error {
			// The barrier makes the first prepares coincide.
			options := client.PutOptions{Token: client.NewKeyedToken("key"), Finalize: func(*client.Attributes) error {
				barrier.Done()
				barrier.Wait()
				return nil
			}}
			info, err := archive.Put(t.Context(), name, bytes.NewReader(documents[name]), options)
			versions[index] = info.Version
			return err
		})
	}
	testassert.RequireNoError(t, workers.Wait())
	cluster.ExpectDocuments(documents)
	if expected := cluster.StatDocument(name).Version; slices.Min(versions) != expected || slices.Max(versions) != expected {
		t.Errorf("the clients got versions %v, expected %d for each", versions, expected)
	}
}
