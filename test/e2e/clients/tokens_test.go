package clients

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestTokenResolvesOnAnotherClient(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	closed := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := client.PutOptions{Token: client.NewToken(), Precondition: client.RequireAbsence()}
	interrupted, returned := options, make(chan struct{})
	interrupted.OnSent = func(int64) {
		cancel()
		<-returned
	}
	_, err := harness.PutText(ctx, closed, "bucket/key", "hello", interrupted)
	close(returned)
	testassert.RequireErrorIs(t, err, client.ErrOutcomeUnknown)
	testassert.RequireNoError(t, closed.Close())

	first := testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", "hello", options))
	if second := testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", "hello", options)); second.Version != first.Version {
		t.Errorf("version of the repetition is %d, expected %d", second.Version, first.Version)
	}
	cluster.ExpectDocuments(testcluster.Documents{"bucket/key": []byte("hello")})
}

func TestDeleteTokenReplaysNoFailure(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	options := client.DeleteOptions{Token: client.NewToken(), Precondition: client.RequireAbsence()}
	info := testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", "hello", client.PutOptions{}))
	testassert.RequireErrorIs(t, cluster.Client.Delete(t.Context(), "bucket/key", options), client.ErrPreconditionFailed)
	options.Precondition = client.RequireVersion(info.Version)
	for range 2 {
		testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), "bucket/key", options))
	}
	_, err := cluster.Client.StatRecord(t.Context(), "bucket/key")
	testassert.RequireErrorIs(t, err, client.ErrNotFound)
}

func TestPutDoesNotTakeTheClassOfItsBodysError(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	_, absence := cluster.Client.StatRecord(t.Context(), "bucket/absent")
	testassert.RequireErrorIs(t, absence, client.ErrNotFound)
	_, err := cluster.Client.Put(t.Context(), "bucket/key", iotest.ErrReader(errors.Join(absence, os.ErrClosed)), client.PutOptions{})
	if errors.Is(err, client.ErrNotFound) || client.GetCode(err) == client.CodeNotFound || !errors.Is(err, os.ErrClosed) {
		t.Errorf("error is %v with code %s, expected the cause without its class", err, client.GetCode(err))
	}
}

func TestDelayedPutIsNotDatedBeforeTheVersionThatItReplaces(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	var replaced client.Info
	var replacedErr error
	overtake := sync.OnceFunc(func() {
		time.Sleep(10 * time.Millisecond)
		replaced, replacedErr = harness.PutText(t.Context(), cluster.Client, "bucket/key", "replaced", client.PutOptions{})
	})
	info := testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", "overtaken", client.PutOptions{OnSent: func(int64) { overtake() }}))
	testassert.RequireNoError(t, replacedErr)
	if stored := cluster.StatDocument("bucket/key"); stored.ModifiedAt.Before(replaced.ModifiedAt) || !stored.ModifiedAt.Equal(info.ModifiedAt) {
		t.Errorf("time is %s and was reported as %s, expected one time from %s on", stored.ModifiedAt, info.ModifiedAt, replaced.ModifiedAt)
	}

	writer, bulkErr := cluster.Client.NewBulkWriter(t.Context()), error(nil)
	writer.Put("bucket/key", strings.NewReader("batched"), client.PutOptions{}, func(_ client.Info, err error) { bulkErr = err })
	time.Sleep(2 * time.Second)
	replaced = testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", "replaced", client.PutOptions{}))
	writer.Flush()
	if modifiedAt := cluster.StatDocument("bucket/key").ModifiedAt; bulkErr != nil || modifiedAt.Before(replaced.ModifiedAt) {
		t.Errorf("time of the batched put is %s with error %v, expected at least %s", modifiedAt, bulkErr, replaced.ModifiedAt)
	}

	// Another client could store a version while this one waits for the group.
	cluster.PausePeers(cluster.GetPeers()...)
	sealed, results := make(chan struct{}), make(chan error, 1)
	go func() {
		_, err := harness.PutText(t.Context(), cluster.Client, "bucket/key", "waiting", client.PutOptions{Finalize: func(*client.Attributes) error { close(sealed); return nil }})
		results <- err
	}()
	<-sealed
	time.Sleep(3 * time.Second)
	resumedAt := time.Now()
	for _, peer := range cluster.GetPeers() {
		cluster.ResumePeer(peer)
	}
	testassert.RequireNoError(t, <-results)
	if modifiedAt := cluster.StatDocument("bucket/key").ModifiedAt; modifiedAt.Before(resumedAt.Add(-time.Second)) {
		t.Errorf("time is %s, expected at least %s, when the group became available", modifiedAt, resumedAt)
	}
}

func TestEmptyPutsNeedNoForceToReplaceEmptyContents(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	emptyPath := harness.WriteInputFile(t, "empty", "")
	outputs := make([]testcluster.Output, 24)
	var commands sync.WaitGroup
	for index := range outputs {
		commands.Go(func() { outputs[index] = cluster.RunCommand("put", "bucket/done", emptyPath) })
	}
	commands.Wait()
	for _, output := range outputs {
		output.ExpectExitCode(0)
	}

	depositor := harness.InviteProfile(t, cluster, "depositor")
	for range 2 {
		cluster.RunCommand("put", "bucket/deposit", emptyPath, "--profile", depositor.Path).ExpectExitCode(0)
	}
	testassert.RequireValue(cluster.Client.Put(t.Context(), "bucket/letter", strings.NewReader("hello"), client.PutOptions{}))
	cluster.RunCommand("put", "bucket/letter", emptyPath, "--profile", depositor.Path).ExpectExitCode(1)
	cluster.RunCommand("put", "bucket/letter", emptyPath).ExpectExitCode(1)
	cluster.ExpectDocuments(testcluster.Documents{"bucket/letter": []byte("hello")})
}

// displaceOutcomes makes the only group of cluster discard every outcome that it has.
func displaceOutcomes(t *testing.T, cluster *testcluster.Cluster) {
	const retainedOutcomeCount, workerCount = 4096, 64
	var writes sync.WaitGroup
	for range workerCount {
		writes.Go(func() {
			for range retainedOutcomeCount/workerCount + 2 {
				_ = cluster.Client.Delete(t.Context(), "bucket/other", client.DeleteOptions{Token: client.NewToken()}) // The group records each failure.
			}
		})
	}
	writes.Wait()
}

// interruptPut runs duringUpload while a put of "bucket/key" is streaming, and then cancels that put.
func interruptPut(t *testing.T, cluster *testcluster.Cluster, duringUpload func()) (*client.Client, *client.Token) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	token, returned := client.NewToken(), make(chan struct{})
	interrupt := sync.OnceFunc(func() {
		duringUpload()
		cancel()
	})
	slow := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: testcluster.Timeout})
	_, err := harness.PutText(ctx, slow, "bucket/key", "hello", client.PutOptions{Token: token, OnSent: func(int64) { interrupt(); <-returned }})
	close(returned)
	testassert.RequireErrorIs(t, err, client.ErrOutcomeUnknown)
	return slow, token
}

func TestInterruptedPutThatOutlastsTheRetainedOutcomesIsResolved(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	slow, token := interruptPut(t, cluster, func() { displaceOutcomes(t, cluster) })
	_, isApplied, err := slow.ResolvePut(t.Context(), "bucket/key", token)
	testassert.RequireNoError(t, err)
	if _, err := slow.Stat(t.Context(), "bucket/key"); isApplied {
		testassert.RequireNoError(t, err)
	} else {
		testassert.RequireErrorIs(t, err, client.ErrNotFound)
	}
	_, err = harness.PutText(t.Context(), slow, "bucket/key", "hello", client.PutOptions{Token: token})
	testassert.RequireNoError(t, err)
}
