package access

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/core/directory"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var rotationArguments = []string{"collection", "rotate-key", "letters"}

// startWithLetter returns an archive with one group and without parity, whose collection has documents.
func startWithLetter(t *testing.T) (cluster *testcluster.Cluster, writer *client.Client, documents testcluster.Documents) {
	cluster = testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, PausesRotation: true, Epoch: testcluster.Timeout})
	harness.CreateCollection(t, cluster, "letters")
	writer = cluster.OpenClient(harness.InviteToCollections(t, cluster, protocol.RoleWriter, "letters").Path, client.Options{})
	documents = testcluster.Documents{"letters/a": []byte("contents")}
	testassert.RequireValue(writer.Put(t.Context(), "letters/a", bytes.NewReader(documents["letters/a"]), client.PutOptions{Metadata: map[string]string{"from": "Ada"}}))
	return cluster, writer, documents
}

func loadIssuer(cluster *testcluster.Cluster) *admin.Issuer {
	return testassert.RequireValue(admin.LoadIssuer(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())), cluster.GetAuthorityPath()))
}

func countLocalCopies(cluster *testcluster.Cluster) int {
	return len(testassert.RequireValue(filepath.Glob(filepath.Join(filepath.Dir(cluster.GetAdminProfilePath()), "custody-reseal-*", "*protected"))))
}

func expectRestoredLetter(t *testing.T, cluster *testcluster.Cluster, writer *client.Client, documents testcluster.Documents) {
	t.Helper()
	harness.ExpectWithClient(t, writer, documents)
	if record := testassert.RequireValue(writer.StatRecord(t.Context(), "letters/a")); record.KeyGeneration != 2 || record.Metadata["from"] != "Ada" || countLocalCopies(cluster) > 0 {
		t.Errorf("the record is %+v beside %d local copies, expected generation 2, its metadata and no copy", record, countLocalCopies(cluster))
	}
	if report := harness.RunReportCommand[evidenceReport](t, cluster, 0, "stat", "letters/a"); report.Evidence != "valid" || report.Depositor != writer.GetIdentity().ID {
		t.Errorf("the evidence is %+v, expected that of the writer %s", report, writer.GetIdentity().ID)
	}
}

func TestRepeatedKeyRotationRestoresALostDocumentWithoutParity(t *testing.T) {
	t.Parallel()
	cluster, writer, documents := startWithLetter(t)
	harness.DestroyPeers(cluster, interruptRotation(t, cluster, writer))
	cluster.RunCommand(rotationArguments...).ExpectExitCode(0)
	expectRestoredLetter(t, cluster, writer, documents)
}

func TestRepeatedKeyRotationRestoresNoDeletedDocument(t *testing.T) {
	t.Parallel()
	cluster, writer, _ := startWithLetter(t)
	cluster.StartPeer(interruptRotation(t, cluster, writer))
	testassert.RequireNoError(t, writer.Delete(t.Context(), "letters/a", client.DeleteOptions{}))
	cluster.RunCommand(append(rotationArguments, "--restore-absent")...).ExpectExitCode(0)
	cluster.RunCommand("stat", "letters/a").ExpectExitCode(3)
	if count := countLocalCopies(cluster); count > 0 {
		t.Errorf("%d local copies remain, expected none", count)
	}
}

func TestRepeatedKeyRotationKeepsTheLastCopyThroughARecovery(t *testing.T) {
	t.Parallel()
	for name, seizedCount := range map[string]int{"with a survivor": 2, "without a survivor": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, writer, documents := startWithLetter(t)
			witnesses, firstHolder := cluster.GetWitnesses(0), cluster.GetPeer(testassert.RequireValue(writer.StatRecord(t.Context(), "letters/a")).Holder)
			holder := interruptRotation(t, cluster, writer)
			if firstHolder != holder {
				waitForCopyCount(cluster, firstHolder, 0)
			}
			harness.DestroyPeers(cluster, append(witnesses[:seizedCount], holder)...)
			cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
			arguments := rotationArguments
			if seizedCount == len(witnesses) { // Nothing tells the loss from a delete.
				harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(4).Stderr, `"letters/a"`, "--restore-absent")
				arguments = append(slices.Clone(arguments), "--restore-absent")
			}
			cluster.RunCommand(arguments...).ExpectExitCode(0)
			expectRestoredLetter(t, cluster, writer, documents)
		})
	}
}

func TestKeyRotationStaysUnfinishedWhileARecoveryAwaitsAPeer(t *testing.T) {
	t.Parallel()
	cluster, writer, documents := startWithLetter(t)
	holder := cluster.GetPeer(testassert.RequireValue(writer.StatRecord(t.Context(), "letters/a")).Holder)
	holder.Kill()
	harness.DestroyPeers(cluster, cluster.GetWitnesses(0)...)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-stale", "--accept-loss").ExpectExitCode(4)
	harness.ExpectOutputText(t, cluster.RunCommand(rotationArguments...).ExpectExitCode(4).Stderr, "recovery of group 0 was unfinished")

	cluster.StartPeer(holder)
	harness.WaitForExitCode(t, cluster, 0, "recover-group", "0", "--accept-loss")
	cluster.RunCommand(rotationArguments...).ExpectExitCode(0)
	expectRestoredLetter(t, cluster, writer, documents)
}

func TestKeyRotationStoresChunksAgainThatPrecedeTheirManifestsKey(t *testing.T) {
	t.Parallel()
	cluster, writer, _ := startWithLetter(t)
	upload := testassert.RequireValue(writer.BeginUpload(t.Context(), "letters/video"))
	part := testassert.RequireValue(upload.PutPart(t.Context(), bytes.NewReader([]byte("frames"))))
	testassert.RequireNoError(t, upload.AppendParts(t.Context(), []client.Part{part}, io.Discard, func() {}))

	// The first step of a rotation introduces the generation, and still accepts the previous one.
	var state protocol.Collection
	cluster.Admin.GetSession().AccessTable(func(table *directory.Table) { state = table.Orders.GetCollections()[0] })
	state.Revision, state.Generation = state.Revision+1, 2
	testassert.RequireValue(session.CallGroup[*protocol.CollectionStates](t.Context(), cluster.Admin.GetSession(), 0, &protocol.ChangeCollection{State: state}))
	cluster.RunCommand("collection", "set", "letters", "hold=off").ExpectExitCode(0) // It publishes the state of group 0.
	harness.SpreadOrders(cluster)
	harness.InviteToCollections(t, cluster, protocol.RoleReader, "letters") // It publishes every missing grant.
	harness.SpreadOrders(cluster)
	cluster.WaitUntil("the writer has the new key", func(ctx context.Context) error {
		info, err := writer.Put(ctx, "letters/probe", bytes.NewReader(nil), client.PutOptions{})
		if err == nil && info.KeyGeneration != 2 {
			return fmt.Errorf("it has generation %d", info.KeyGeneration)
		}
		return err
	})
	countOutdatedChunks := func() int {
		return len(slices.DeleteFunc(harness.ListChunkRecords(cluster), func(chunk protocol.Record) bool { return protocol.GetKeyGeneration(chunk.Attributes) > 1 }))
	}
	if info := testassert.RequireValue(upload.Complete(t.Context(), client.PutOptions{})); info.KeyGeneration != 2 || countOutdatedChunks() != 1 {
		t.Fatalf("the manifest has generation %d beside %d chunks of generation 1, expected 2 beside 1", info.KeyGeneration, countOutdatedChunks())
	}

	if rotation := harness.RunReportCommand[admin.KeyRotation](t, cluster, 0, rotationArguments...); rotation.KeyGeneration != 2 {
		t.Fatalf("the rotation is %+v, expected that it continues generation 2", rotation)
	}
	if count := countOutdatedChunks(); count > 0 {
		t.Errorf("%d chunks have key generation 1, expected none", count)
	}
	harness.ExpectWithClient(t, writer, testcluster.Documents{"letters/video": []byte("frames")})
}

func TestKeyRotationTrustsNoGenerationThatPrecedesARevocation(t *testing.T) {
	t.Parallel()
	cluster, writer, _ := startWithLetter(t)
	// The archive knows neither ID, as after an interrupted invitation or one by an administrator who is cut off.
	const firstID, secondID = "00000000000000aa", "00000000000000bb"
	expectGeneration := func(expected protocol.KeyGeneration, exitCode int) {
		t.Helper()
		cluster.RunCommand(rotationArguments...).ExpectExitCode(exitCode)
		harness.SpreadOrders(cluster)
		if state := cluster.Admin.ListCollections()[0]; state.KeyGeneration != expected || state.IsRotating != (exitCode != 0) {
			t.Fatalf("the collection is %+v after exit code %d, expected generation %d", state, exitCode, expected)
		}
	}
	holder := cluster.GetPeer(testassert.RequireValue(writer.StatRecord(t.Context(), "letters/a")).Holder)
	holder.Kill()
	expectGeneration(2, 4)
	cluster.RunCommand("revoke", firstID, "--force").ExpectExitCode(0)
	expectGeneration(3, 4)
	cluster.StartPeer(holder)
	harness.WaitForExitCode(t, cluster, 0, "get", "letters/a", "-")
	expectGeneration(3, 0)

	_, err := cluster.Admin.RotateCollectionKey(t.Context(), loadIssuer(cluster), "letters", client.ResealOptions{Directory: t.TempDir(), OnStored: func(client.Info) {
		cluster.RunCommand("revoke", secondID, "--force")
		harness.SpreadOrders(cluster)
	}})
	testassert.RequireCode(t, err, protocol.CodeSuperseded)
	expectGeneration(5, 0)
}

func TestReadOfALargeDocumentOutlastsAKeyRotationButNoOverwrite(t *testing.T) {
	t.Parallel()
	cluster, writer, _ := startWithLetter(t)
	const name, size, headSize = "letters/video", client.MaxUnchunkedSize + 2*protocol.MaxChunkSize, 1000
	storeVideo := func(seed byte) {
		testassert.RequireValue(writer.Put(t.Context(), name, harness.NewSeededReader(seed, size), client.PutOptions{ExpectedSize: size}))
	}
	readAcross := func(replaceVersion func()) ([]byte, error) {
		reader := testassert.RequireValue(writer.Get(t.Context(), name, client.GetOptions{}))
		defer reader.Close()
		head := testassert.RequireValue(io.ReadAll(io.LimitReader(reader, headSize))) // The reader has no buffers for the last chunks.
		replaceVersion()
		rest, err := io.ReadAll(reader)
		return append(head, rest...), err
	}
	storeVideo(1)
	if actual, err := readAcross(func() { cluster.RunCommand(rotationArguments...).ExpectExitCode(0) }); err != nil || !bytes.Equal(actual, harness.GenerateSeededBytes(1, size)) {
		t.Errorf("the read has %d bytes and error %v, expected the %d of the document", len(actual), err, size)
	}
	_, err := readAcross(func() { storeVideo(2) })
	testassert.RequireCode(t, err, protocol.CodeSuperseded)
}

// The running administrator has no register, and has not yet pulled the orders of the commands.
func TestKeyRotationFirstLearnsTheOrdersOfOtherAdministrators(t *testing.T) {
	t.Parallel()
	cluster, _, _ := startWithLetter(t)
	revoked := harness.InviteToCollections(t, cluster, protocol.RoleReader, "letters")
	harness.SpreadOrders(cluster)
	invited := harness.InviteToCollections(t, cluster, protocol.RoleReader, "letters")
	cluster.RunCommand("revoke", revoked.ID.String()).ExpectExitCode(0)
	testassert.RequireValue(cluster.Admin.RotateCollectionKey(t.Context(), loadIssuer(cluster), "letters", client.ResealOptions{Directory: t.TempDir()}))
	cluster.Admin.GetSession().AccessTable(func(table *directory.Table) {
		if revokedCount, invitedCount := len(table.Orders.ListKeyGrants(revoked.ID)), len(table.Orders.ListKeyGrants(invited.ID)); revokedCount != 0 || invitedCount != 1 {
			t.Errorf("the revoked reader has %d grants and the invited one %d, expected 0 and 1", revokedCount, invitedCount)
		}
	})
}

func TestUploadWithoutAChunkOutlastsAKeyRotation(t *testing.T) {
	t.Parallel()
	cluster, writer, _ := startWithLetter(t)
	upload := testassert.RequireValue(writer.BeginUpload(t.Context(), "letters/video"))
	cluster.RunCommand(rotationArguments...).ExpectExitCode(0)
	var part client.Part
	cluster.WaitUntil("the part is stored under the new key", func(ctx context.Context) (err error) {
		part, err = upload.PutPart(ctx, bytes.NewReader([]byte("frames")))
		return err
	})
	testassert.RequireNoError(t, upload.AppendParts(t.Context(), []client.Part{part}, io.Discard, func() {}))
	testassert.RequireValue(upload.Complete(t.Context(), client.PutOptions{}))
	harness.ExpectWithClient(t, writer, testcluster.Documents{"letters/video": []byte("frames")})
}
