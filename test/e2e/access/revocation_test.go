package access

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"custody/client"
	"custody/internal/core/directory"
	"custody/internal/core/routing"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// runClientCommand runs a command with the writer's profile and the given cache.
func runClientCommand(cluster *testcluster.Cluster, cacheDirectory string, arguments ...string) testcluster.Output {
	command := cluster.NewCommand(append(arguments, "--profile", cluster.GetClientProfilePath())...)
	command.Env = append(command.Env, "XDG_CACHE_HOME="+cacheDirectory)
	return command.WaitForOutput()
}

func copyCacheDirectory(t *testing.T, source string) string {
	destination := t.TempDir()
	testassert.RequireNoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

// waitForCopyCount waits until the peer's disk has that many copies, and no custody log.
func waitForCopyCount(cluster *testcluster.Cluster, peer *testcluster.Peer, expectedCount int) {
	files := testassert.RequireValue(datadir.Open(peer.DataDirectory))
	cluster.WaitUntil("the revoked peer has wiped what is obsolete", func(context.Context) error {
		scan, err := files.ScanCopies(false)
		if hasLog, _ := files.HasWitnessLog(); err == nil && (hasLog || len(scan.Copies) != expectedCount) {
			err = fmt.Errorf("peer %s has %d copies, expected %d; witness log: %t", peer.ID, len(scan.Copies), expectedCount, hasLog)
		}
		return err
	})
}

func requireText(t *testing.T, source, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Fatalf("%s is %q, expected it to contain %q", source, actual, expected)
	}
}

func TestRevokedPeersThatReturnFormNoSecondArchive(t *testing.T) {
	t.Parallel()
	const groupCount, lostCount, workerCount = 8, 12, 8
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 30, GroupCount: groupCount, WitnessCount: 5})
	cluster.PauseRotation()
	names := harness.StoreGeneratedDocuments(cluster, 120).ListNames()
	oldCache := t.TempDir()
	runClientCommand(cluster, oldCache, "get", names[0], "-").ExpectExitCode(0)

	// Whole groups return, so that their restart checks pass at once.
	var lost []*testcluster.Peer
	var witnesses [groupCount][]*testcluster.Peer
	for group := range witnesses {
		witnesses[group] = cluster.GetWitnesses(protocol.GroupID(group))
		for _, witness := range witnesses[group] {
			if len(lost) < lostCount && !slices.Contains(lost, witness) {
				lost = append(lost, witness)
			}
		}
	}
	harness.KillAndRevokePeers(cluster, lost...)
	for group := range witnesses {
		if survivors := slices.DeleteFunc(witnesses[group], func(peer *testcluster.Peer) bool { return slices.Contains(lost, peer) }); len(survivors) < 3 {
			cluster.RunCommand("recover-group", fmt.Sprint(group), "--accept-lost-writes") // The exit code tells whether documents were lost.
		}
	}
	documents := testcluster.Documents{}
	for _, name := range names {
		documents[name] = []byte("second version of " + name)
	}
	cluster.PutDocuments(documents)

	var starts, workers sync.WaitGroup
	for _, peer := range lost {
		starts.Go(func() { cluster.StartPeer(peer) })
	}
	starts.Wait()
	thirdVersion := harness.WriteInputFile(t, "third", "third version")
	for chunk := range slices.Chunk(names, len(names)/workerCount) {
		workers.Go(func() {
			for index, name := range chunk {
				caches := []string{t.TempDir(), copyCacheDirectory(t, oldCache)}
				if output := runClientCommand(cluster, caches[index%2], "get", name, "-"); output.Stdout != string(documents[name]) {
					t.Errorf("get %s exited with %d and printed %d other bytes: %s", name, output.ExitCode, len(output.Stdout), output.Stderr)
				}
				if output := runClientCommand(cluster, caches[1-index%2], "put", name, thirdVersion); output.ExitCode != 0 {
					t.Errorf("put %s exited with %d: %s", name, output.ExitCode, output.Stderr)
				}
			}
		})
	}
	workers.Wait()
	for _, name := range names {
		documents[name] = []byte("third version")
	}
	cluster.ExpectDocuments(documents)
	for _, peer := range lost {
		waitForCopyCount(cluster, peer, 0)
	}
}

func TestRevokedPeerKeepsCurrentCopiesUntilItIsSalvaged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 8, GroupCount: 4, WitnessCount: 3})
	cluster.PauseRotation()
	documents := harness.StoreGeneratedDocuments(cluster, 80)
	revoked, held := harness.FindLargestHolder(cluster, documents)
	receiver := cluster.GetWitnesses(cluster.StatDocument(held[3]).Group)[0]
	cluster.RunCommand("salvage", revoked.ID.String()).ExpectExitCode(2)
	harness.KillAndRevokePeers(cluster, revoked)
	overwrite := func(name string) {
		documents[name] = []byte("later write")
		cluster.PutDocuments(testcluster.Documents{name: documents[name]})
	}
	overwrite(held[0])
	cluster.RunCommand("rm", held[1]).ExpectExitCode(0)
	delete(documents, held[1])

	cluster.StartPeer(revoked)
	waitForCopyCount(cluster, revoked, len(held)-2)
	advice := "custody salvage " + revoked.ID.String()
	requireText(t, "the log", string(testassert.RequireValue(os.ReadFile(revoked.LogPath))), advice)
	requireText(t, "doctor", cluster.RunCommand("doctor", "--data-dir", revoked.DataDirectory).Stdout, advice)
	requireText(t, "danger", cluster.RunCommand("danger", "--wait", "--timeout", "1s", "--data-dir", revoked.DataDirectory).ExpectExitCode(4).Stderr, advice)
	cluster.RunCommand("get", held[3], "-").ExpectExitCode(4)

	revoked.Kill()
	if saved := testassert.RequireValue(testassert.RequireValue(datadir.Open(revoked.DataDirectory)).ReadTable()); !saved.Orders.IsRevoked(revoked.ID) {
		t.Error("the revocation is not on the peer's disk")
	}
	cluster.StartPeer(revoked)
	overwrite(held[2])
	result := harness.RunReportCommand[admin.SalvageResult](t, cluster, 0, "salvage", revoked.ID.String(), "--receiver", receiver.ID.String())
	if expected := (admin.SalvageResult{ID: revoked.ID, Receiver: receiver.ID, SalvagedCount: uint64(len(held) - 3)}); result != expected {
		t.Errorf("result is %+v, expected %+v", result, expected)
	}
	// The receiver is a witness of that document's group, and so hands it on.
	history := testassert.RequireValue(cluster.Client.History(t.Context(), held[3]))
	if !slices.ContainsFunc(history, func(tenure client.Tenure) bool { return tenure.Holder == receiver.ID }) {
		t.Errorf("the history is %+v, expected the holder %s in it", history, receiver.ID)
	}
	cluster.ExpectDocuments(documents)
	cluster.RunCommand("get", held[1], "-").ExpectExitCode(3)
	cluster.RunCommand("danger", "--wait", "--data-dir", revoked.DataDirectory).ExpectExitCode(0)
	cluster.WaitForSingleCopies(len(documents))
}

func TestSalvageRescuesCopiesWhoseRecordsWereLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, WitnessCount: 3})
	cluster.PauseRotation()
	documents := harness.StoreGeneratedDocuments(cluster, 20)
	holder, held := harness.FindLargestHolder(cluster, documents)
	harness.KillAndRevokePeers(cluster, append(cluster.GetWitnesses(0), holder)...)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes")
	cluster.RunCommand("get", held[0], "-").ExpectExitCode(4)
	cluster.StartPeer(holder)
	if result := harness.RunReportCommand[admin.SalvageResult](t, cluster, 0, "salvage", holder.ID.String()); result.AdoptedCount != len(held) {
		t.Errorf("result is %+v, expected %d adopted copies", result, len(held))
	}
	waitForCopyCount(cluster, holder, 0)
	cluster.ExpectDocuments(documents)
	cluster.RunCommand("recover-group", "--all", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	requireText(t, "the listing", cluster.RunCommand("ls").ExpectExitCode(0).Stdout, held[0])
}

func TestPlainRevokeRefusesPeerWithDeletedCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, WitnessCount: 3})
	cluster.PauseRotation()
	holder, held := harness.FindLargestHolder(cluster, harness.StoreGeneratedDocuments(cluster, 1))
	holder.Kill()
	cluster.RunCommand("rm", held[0]).ExpectExitCode(0)
	cluster.RunCommand("revoke", holder.ID.String()).ExpectExitCode(4)
	cluster.StartPeer(holder)
	for _, peer := range []*testcluster.Peer{holder, cluster.GetWitnesses(0)[0]} {
		cluster.RunCommand("revoke", peer.ID.String()).ExpectExitCode(0)
		peer.Kill()
		waitForCopyCount(cluster, peer, 0)
	}
}

func TestRevokedPeerLearnsOnlyItsRevocationAndCopyStatuses(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	holder, held := harness.FindLargestHolder(c.Cluster, harness.StoreGeneratedDocuments(c.Cluster, 1))
	query := &protocol.GetRecord{Object: c.StatDocument(held[0]).ObjectID}
	ref := c.loadProfileCaller(c.GetClientProfilePath()).getReply(c.witnesses[0], groupPath, query).(*protocol.Record).Label.GetRef()
	harness.KillAndRevokePeers(c.Cluster, holder)
	c.WaitUntil("every witness has the order", func(ctx context.Context) (err error) {
		err = c.Admin.RefreshDirectory(ctx)
		for index := 0; err == nil && index < len(c.witnesses); index++ {
			err = c.Admin.GetSession().Synchronize(ctx, c.witnesses[index].ID)
		}
		if reply, _ := c.loadPeerCaller(holder).sendRequest(c.witnesses[0], controlPath, &protocol.Ping{}); err == nil && getReplyCode(reply) != protocol.CodeDenied {
			err = fmt.Errorf("the reply to a ping is %v", reply)
		}
		return err
	})
	caller := c.loadPeerCaller(holder)
	revocation := caller.getReply(c.witnesses[0], controlPath, &protocol.GetView{Groups: []protocol.GroupID{0}}).(*protocol.Revocation)
	if len(revocation.Orders) != 1 || len(revocation.Contacts) != 0 {
		t.Errorf("the reply is %+v, expected one order and no contact", revocation)
	}
	request := &protocol.GroupRequest{Timeout: testcluster.Timeout, Body: protocol.Operation{Message: &protocol.CheckCopies{Copies: []protocol.CopyRef{ref}}}}
	envelope, connection := protocol.Envelope{Call: 1 << 32, Body: protocol.Payload{Message: request}}, caller.connections[c.witnesses[0]]
	testassert.RequireNoError(t, writeFrame(connection, protocol.Encode(&envelope)))
	testassert.RequireNoError(t, readFrame(connection, &envelope))
	response := envelope.Body.Message.(*protocol.GroupResponse)
	statuses := testassert.RequireValue(protocol.CastReply[*protocol.CopyStatuses](response.Body.Message, nil)).CopyStatuses
	if len(response.Contacts)+len(response.Route.Members) > 0 || statuses[0] != protocol.CopyStatusCurrent {
		t.Errorf("the response is %+v with statuses %v, expected a current copy and no witness", response, statuses)
	}
}

// listCachedPeers returns the peers whose addresses are in any file of a cache.
func listCachedPeers(cluster *testcluster.Cluster, cacheDirectory string) (cached []protocol.PeerID) {
	var contents []byte
	for _, path := range testassert.RequireValue(filepath.Glob(filepath.Join(cacheDirectory, "custody", "*"))) {
		contents = append(contents, testassert.RequireValue(os.ReadFile(path))...)
	}
	for _, peer := range cluster.Admin.ListKnownPeers() {
		if bytes.Contains(contents, []byte(peer.Address)) {
			cached = append(cached, peer.ID)
		}
	}
	return cached
}

func TestClientNeitherListsNorStoresThePeers(t *testing.T) {
	t.Parallel()
	const peerCount = 30
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: peerCount, GroupCount: 4, WitnessCount: 3})
	harness.StoreGeneratedDocuments(cluster, 200)
	cacheDirectory := t.TempDir()
	for _, survey := range []string{"peers", "status"} {
		if output := runClientCommand(cluster, cacheDirectory, survey, "--json"); output.ExitCode == 0 || output.GetErrorCode() != client.CodeDenied.String() {
			t.Errorf("%s exited with %d and printed %s%s, expected a denial", survey, output.ExitCode, output.Stdout, output.Stderr)
		}
	}
	runClientCommand(cluster, cacheDirectory, "export", "papers/", t.TempDir()).ExpectExitCode(0)
	if count := len(listCachedPeers(cluster, cacheDirectory)); count == 0 || count > routing.MaxContactCount {
		t.Fatalf("the cache has %d addresses, expected 1 to %d", count, routing.MaxContactCount)
	}

	contactsPath := testassert.RequireValue(filepath.Glob(filepath.Join(cacheDirectory, "custody", "*.contacts")))[0]
	var wholeDirectory []byte
	cluster.Admin.GetSession().AccessTable(func(table *directory.Table) { wholeDirectory = table.Encode() })
	testassert.RequireNoError(t, os.WriteFile(strings.TrimSuffix(contactsPath, ".contacts")+".directory", wholeDirectory, 0o600))
	testassert.RequireNoError(t, os.Remove(contactsPath))
	if count := len(listCachedPeers(cluster, cacheDirectory)); count != peerCount {
		t.Fatalf("the cache of the earlier release has %d addresses, expected %d", count, peerCount)
	}
	runClientCommand(cluster, cacheDirectory, "get", "papers/0", "-").ExpectExitCode(0)
	if count := len(listCachedPeers(cluster, cacheDirectory)); count > routing.MaxContactCount {
		t.Errorf("the upgraded cache has %d addresses, expected at most %d", count, routing.MaxContactCount)
	}
}

func TestSalvageFailsWhileRecordsNameThePeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, WitnessCount: 3})
	cluster.PauseRotation()
	documents := harness.StoreGeneratedDocuments(cluster, 10)
	revoked, held := harness.FindLargestHolder(cluster, documents)
	harness.KillAndRevokePeers(cluster, revoked)
	labelPath := filepath.Join(revoked.DataDirectory, "copies", "labels.v1")
	labels := testassert.RequireValue(os.ReadFile(labelPath))
	testassert.RequireNoError(t, os.WriteFile(labelPath, make([]byte, len(labels)), 0o600))
	cluster.StartPeer(revoked)
	if result := harness.RunReportCommand[admin.SalvageResult](t, cluster, 1, "salvage", revoked.ID.String()); result.RecordedCount != int64(len(held)) {
		t.Errorf("result is %+v, expected %d records that name the peer", result, len(held))
	}
	revoked.Kill()
	testassert.RequireNoError(t, os.WriteFile(labelPath, labels, 0o600))
	cluster.StartPeer(revoked)
	cluster.RunCommand("salvage", revoked.ID.String()).ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}

func TestRevokedPeerKeepsTheBytesOfOneLabelThatReadsAsZeros(t *testing.T) {
	t.Parallel()
	const labelSize = 128
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, WitnessCount: 3})
	cluster.PauseRotation()
	documents := harness.StoreGeneratedDocuments(cluster, 10)
	revoked, _ := harness.FindLargestHolder(cluster, documents)
	harness.KillAndRevokePeers(cluster, revoked)
	labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(revoked)))
	offset := bytes.Index(labels, harness.ListPeerCopies(t, revoked)[0].Label.Object[:])
	labelFile := testassert.RequireValue(os.OpenFile(harness.GetLabelsPath(revoked), os.O_WRONLY, 0))
	defer labelFile.Close()
	testassert.RequireValue(labelFile.WriteAt(make([]byte, labelSize), int64(offset)))
	cluster.StartPeer(revoked)
	cluster.RunCommand("salvage", revoked.ID.String()).ExpectExitCode(1)
	// A peer without such a label releases its unlabelled bytes after 10 s.
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, revoked, "danger", "--wait", "--timeout", "30s").ExpectExitCode(4).Stderr, "without a label", "--discard-damaged")

	testassert.RequireValue(labelFile.WriteAt(labels[offset:][:labelSize], int64(offset)))
	cluster.RestartPeer(revoked)
	cluster.RunCommand("salvage", revoked.ID.String()).ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
	harness.RunOnPeerDirectory(cluster, revoked, "danger", "--wait").ExpectExitCode(0) // The gaps that the first salvage left do not prevent it.
}
