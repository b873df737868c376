package access

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/core/directory"
	"custody/internal/network/session"
	"custody/internal/network/stream"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// readSealedObject returns the bytes that a seized holder would have.
func readSealedObject(t *testing.T, connection *session.Session, record client.Record) []byte {
	exchange := testassert.RequireValue(connection.OpenStream(t.Context(), record.Holder))
	_, body, err := stream.RequestRead(exchange, &protocol.ReadRequest{Object: record.ObjectID, Length: -1})
	testassert.RequireNoError(t, err)
	defer body.Close()
	return testassert.RequireValue(io.ReadAll(body))
}

func TestKeyRotationRunsBesideClientsAndShutsOutAnEarlierKey(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	harness.CreateCollection(t, cluster, "letters")
	invite := func(role protocol.Role) admin.Invitation {
		return harness.InviteToCollections(t, cluster, role, "letters")
	}
	open := func(role protocol.Role) *client.Client {
		return cluster.OpenClient(invite(role).Path, client.Options{})
	}
	stolen, idle, reader, writer, depositor := invite(protocol.RoleReader), invite(protocol.RoleWriter), open(protocol.RoleReader), open(protocol.RoleWriter), open(protocol.RoleDepositor)
	documents := testcluster.GenerateDocuments("letters/", 40, 1000)
	harness.PutWithClient(t, writer, documents)
	described := testassert.RequireValue(writer.Put(t.Context(), "letters/described", strings.NewReader("text"),
		client.PutOptions{ContentType: "text/plain", Metadata: map[string]string{"from": "Ada"}}))
	stolenKeys := testassert.RequireValue(sealing.NewCollectionKeys(testassert.RequireValue(profile.Load(stolen.Path)).ListKeyrings()[0]))
	openWithStolenKeys := func(name string) error {
		record := testassert.RequireValue(reader.StatRecord(t.Context(), name))
		_, err := stolenKeys.ReadHeader(record.ObjectID, bytes.NewReader(readSealedObject(t, cluster.Admin.GetSession(), record)))
		return err
	}
	testassert.RequireNoError(t, openWithStolenKeys(described.Name))
	cluster.RunCommand("revoke", stolen.ID.String()).ExpectExitCode(0)
	cluster.RunCommand("collection", "set", "letters", "hold=on").ExpectExitCode(0)
	harness.ExpectOutputText(t, cluster.RunCommand("collection", "rotate-key", "letters").ExpectExitCode(1).Stderr, "under a hold")
	cluster.RunCommand("collection", "set", "letters", "hold=off").ExpectExitCode(0)

	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	written := testcluster.Documents{}
	clients.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			for name, archive := range map[string]*client.Client{fmt.Sprint("letters/busy", index%4): writer, fmt.Sprint("letters/deposit", index%16): depositor} {
				written[name] = []byte(name)
				if archive == writer {
					written[name] = fmt.Append(nil, index)
				}
				if _, err := archive.Put(t.Context(), name, bytes.NewReader(written[name]), client.PutOptions{}); err != nil {
					t.Errorf("a store during the rotation fails: %v", err)
					return
				}
			}
		}
	})
	clients.Go(func() {
		for ctx.Err() == nil && !t.Failed() {
			harness.ExpectWithClient(t, reader, documents)
		}
	})
	output := cluster.RunCommand("collection", "rotate-key", "letters", "--json")
	stopClients()
	clients.Wait()
	if rotation := testcluster.ParseJSON[admin.KeyRotation](output.ExpectExitCode(0)); rotation.KeyGeneration != 2 || rotation.IsRotating || rotation.StoredCount <= int64(len(documents)) {
		t.Errorf("the rotation is %+v", rotation)
	}

	cluster.RunCommand("put", "letters/late", harness.WriteInputFile(t, "late", "late"), "--profile", idle.Path).ExpectExitCode(0)
	maps.Copy(documents, written)
	documents["letters/late"], documents[described.Name] = []byte("late"), []byte("text")
	harness.ExpectWithClient(t, reader, documents)
	for name := range documents {
		testassert.RequireCode(t, openWithStolenKeys(name), protocol.CodeDenied)
	}
	if after := testassert.RequireValue(reader.StatRecord(t.Context(), described.Name)); !after.ModifiedAt.Equal(described.ModifiedAt) ||
		after.ContentType != "text/plain" || after.Metadata["from"] != "Ada" {
		t.Errorf("the attributes are %+v, expected %+v", after.Attributes, described.Attributes)
	}
	harness.ExpectOutputText(t, cluster.RunCommand("renew", stolen.Path).ExpectExitCode(1).Stderr, "is revoked")
	harness.SpreadOrders(cluster)
	cluster.Admin.GetSession().AccessTable(func(table *directory.Table) {
		if grants := table.Orders.ListKeyGrants(stolen.ID); len(grants) > 0 {
			t.Errorf("the revoked reader has %d grants", len(grants))
		}
	})
}

func TestKeyRotationResumesUnlessItsKeyHasReachedARevokedCredential(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	harness.CreateCollection(t, cluster, "letters")
	invited := harness.InviteToCollections(t, cluster, protocol.RoleWriter, "letters")
	writer, documents := cluster.OpenClient(invited.Path, client.Options{}), testcluster.GenerateDocuments("letters/", 8, 1000)
	harness.PutWithClient(t, writer, documents)
	holder := cluster.GetPeer(testassert.RequireValue(writer.StatRecord(t.Context(), documents.ListNames()[0])).Holder)
	holder.Kill()
	expectUnfinished := func(generation protocol.KeyGeneration) {
		t.Helper()
		harness.ExpectOutputText(t, cluster.RunCommand("collection", "rotate-key", "letters").ExpectExitCode(4).Stderr, fmt.Sprint("key generation ", generation), "keep their earlier key")
	}
	for _, group := range cluster.Admin.GetArchive().ListGroupIDs() {
		cluster.WaitForGroup(group)
	}
	expectUnfinished(2)
	harness.ExpectOutputText(t, cluster.RunCommand("ls", "--stranded").Stdout, documents.ListNames()[0])
	cluster.RunCommand("revoke", invited.ID.String()).ExpectExitCode(0)
	expectUnfinished(3)
	cluster.StartPeer(holder)
	rotation := testcluster.ParseJSON[admin.KeyRotation](harness.WaitForExitCode(t, cluster, 0, "collection", "rotate-key", "letters", "--json"))
	if rotation.KeyGeneration != 3 || rotation.IsRotating {
		t.Errorf("the rotation is %+v", rotation)
	}
	harness.ExpectWithClient(t, cluster.OpenClient(harness.InviteToCollections(t, cluster, protocol.RoleReader, "letters").Path, client.Options{}), documents)
}

func TestKeyRotationStoresADocumentAgainWhoseNewHolderFailsBeforeItsParity(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, harness.GetParityOptions())
	harness.CreateCollection(t, cluster, "letters")
	writer := cluster.OpenClient(harness.InviteToCollections(t, cluster, protocol.RoleWriter, "letters").Path, client.Options{})
	documents := testcluster.Documents{"letters/a": []byte("contents")}
	testassert.RequireNoError(t, writer.AwaitProtection(t.Context(), harness.PutWithClient(t, writer, documents)[0]))
	issuer := testassert.RequireValue(admin.LoadIssuer(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())), cluster.GetAuthorityPath()))

	// The leader waits for further members of the stripe until the rotation asks for its protection, which follows OnStored.
	_, err := cluster.Admin.RotateCollectionKey(t.Context(), issuer, "letters", client.ResealOptions{OnStored: func(stored client.Info) {
		record, err := writer.StatRecord(t.Context(), stored.Name)
		if err != nil {
			t.Error(err)
			return
		}
		cluster.GetPeer(record.Holder).Kill()
	}})
	testassert.RequireNoError(t, err)
	if record := testassert.RequireValue(writer.StatRecord(t.Context(), "letters/a")); !record.IsProtected || record.KeyGeneration != 2 {
		t.Errorf("the record is %+v, expected generation 2 and protection", record)
	}
	harness.ExpectWithClient(t, writer, documents)
}

// interruptRotation ends a rotation of one document after its store, and returns the new holder, which it has killed.
func interruptRotation(t *testing.T, cluster *testcluster.Cluster, writer *client.Client) *testcluster.Peer {
	issuer := testassert.RequireValue(admin.LoadIssuer(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())), cluster.GetAuthorityPath()))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var holder *testcluster.Peer
	_, err := cluster.Admin.RotateCollectionKey(ctx, issuer, "letters", client.ResealOptions{Directory: filepath.Dir(cluster.GetAdminProfilePath()), OnStored: func(stored client.Info) {
		if record, err := writer.StatRecord(ctx, stored.Name); err == nil {
			holder = cluster.GetPeer(record.Holder)
			holder.Kill()
		} else {
			t.Errorf("the writer cannot look up the new version: %v", err)
		}
		cancel()
	}})
	if err == nil || holder == nil {
		t.Fatalf("the rotation has returned %v, expected an interruption after its store", err)
	}
	return holder
}

func TestRepeatedKeyRotationRepairsADocumentThatAnInterruptionHasLeftWithoutParity(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, harness.GetParityOptions())
	harness.CreateCollection(t, cluster, "letters")
	writer := cluster.OpenClient(harness.InviteToCollections(t, cluster, protocol.RoleWriter, "letters").Path, client.Options{})
	documents := testcluster.Documents{"letters/a": []byte("the plaintext of a letter")}
	testassert.RequireNoError(t, writer.AwaitProtection(t.Context(), harness.PutWithClient(t, writer, documents)[0]))
	holder := interruptRotation(t, cluster, writer)
	cluster.RunCommand("revoke", "--force", holder.ID.String()).ExpectExitCode(0)
	listCopies := func() []string {
		return testassert.RequireValue(filepath.Glob(filepath.Join(filepath.Dir(cluster.GetAdminProfilePath()), "custody-reseal-*", "*.protected")))
	}
	if copies := listCopies(); len(copies) != 1 || bytes.Contains(testassert.RequireValue(os.ReadFile(copies[0])), []byte("plaintext")) {
		t.Fatalf("the copies are %q, expected one that is encrypted", copies)
	}

	cluster.RunCommand("collection", "rotate-key", "letters").ExpectExitCode(0)
	if record := testassert.RequireValue(writer.StatRecord(t.Context(), "letters/a")); !record.IsProtected || record.KeyGeneration != 2 || len(listCopies()) > 0 {
		t.Errorf("the record is %+v beside the copies %q, expected generation 2, protection and no copy", record, listCopies())
	}
	harness.ExpectWithClient(t, writer, documents)
	if report := harness.RunReportCommand[evidenceReport](t, cluster, 0, "stat", "letters/a"); report.Evidence != "valid" || report.Depositor != writer.GetIdentity().ID {
		t.Errorf("the evidence is %+v, expected that of the writer %s", report, writer.GetIdentity().ID)
	}
}

func TestKeyRotationKeepsACopyWhoseParityTheArchiveCannotRestore(t *testing.T) {
	t.Parallel()
	options := harness.GetParityOptions()
	options.PeerCount, options.WitnessCount = 6, 3
	cluster := testcluster.Start(t, options)
	harness.CreateCollection(t, cluster, "letters")
	writer := cluster.OpenClient(harness.InviteToCollections(t, cluster, protocol.RoleWriter, "letters").Path, client.Options{})
	harness.PutWithClient(t, writer, testcluster.Documents{"letters/a": []byte("contents")})
	cluster.StartPeer(interruptRotation(t, cluster, writer))
	copies := testassert.RequireValue(filepath.Glob(filepath.Join(filepath.Dir(cluster.GetAdminProfilePath()), "custody-reseal-*", "*.unprotected")))
	if len(copies) != 1 {
		t.Fatalf("the copies are %q, expected one", copies)
	}
	// The copy now has the name that it would have if the archive had shrunk since the rotation began.
	path := strings.TrimSuffix(copies[0], "unprotected") + "protected"
	testassert.RequireNoError(t, os.Rename(copies[0], path))
	harness.ExpectOutputText(t, cluster.RunCommand("collection", "rotate-key", "letters").ExpectExitCode(4).Stderr, "1 documents have lost their parity")
	testassert.RequireValue(os.Stat(path))

	cluster.RunCommand("settings", "set", "parity=off").ExpectExitCode(0)
	harness.WaitForExitCode(t, cluster, 0, "collection", "rotate-key", "letters")
	_, err := os.Stat(filepath.Dir(path))
	testassert.RequireErrorIs(t, err, os.ErrNotExist)
}

func TestAProfileWithAPassphraseRevealsNoKeyAndKeepsItThroughARenewal(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	cluster.PutDocuments(testcluster.Documents{"bucket/a": []byte("contents")})
	path := harness.InviteProfile(t, cluster, "reader").Path
	run := func(passphrase string, arguments ...string) testcluster.Output {
		command := cluster.NewCommand(arguments...)
		command.Env = append(command.Env, "CUSTODY_PROFILE_PASSPHRASE="+passphrase)
		return command.WaitForOutput()
	}
	run("", "passphrase", "set", "--profile", path, "--passphrase-file", harness.WriteInputFile(t, "short", "short")).ExpectExitCode(2)
	run("", "passphrase", "set", "--profile", path, "--passphrase-file", harness.WriteInputFile(t, "long", "\uFEFFcorrect horse battery\r\n")).ExpectExitCode(0)
	run("correct horse battery", "renew", path).ExpectExitCode(0)
	if text := string(testassert.RequireValue(os.ReadFile(path))); strings.Contains(text, "sealing_key") || !strings.Contains(text, "AGE ENCRYPTED") {
		t.Errorf("the profile is not encrypted: %.40s", text)
	}
	get := []string{"get", "bucket/a", "-", "--profile", path}
	harness.ExpectOutputText(t, run("", get...).ExpectExitCode(2).Stderr, "CUSTODY_PROFILE_PASSPHRASE")
	harness.ExpectOutputText(t, run("incorrect horse", get...).ExpectExitCode(2).Stderr, "passphrase is wrong")
	harness.ExpectOutputText(t, run("correct horse battery", get...).ExpectExitCode(0).Stdout, "contents")
	run("correct horse battery", "passphrase", "remove", "--profile", path).ExpectExitCode(0)
	run("", get...).ExpectExitCode(0)
}
