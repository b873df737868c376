package parity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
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

const previousText = "Dear Charles"

// waitForStagedReceiver returns the receiver of the group's only store, once a stripe is being created for it.
func (a *confirmationArchive) waitForStagedReceiver() (receiver *testcluster.Peer) {
	a.WaitUntil("a store waits for its parity", func(ctx context.Context) error {
		_, status, err := a.Admin.GetGroupStatus(ctx, 0, protocol.GetGroupStatus{IncludeTransfers: true})
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Transfers, func(transfer protocol.TransferStatus) bool { return transfer.IsStore })
		if index < 0 || !slices.ContainsFunc(status.Transfers, func(transfer protocol.TransferStatus) bool { return transfer.Sender == 0 }) {
			return fmt.Errorf("the transfers are %+v", status.Transfers)
		}
		receiver = a.GetPeer(status.Transfers[index].Receiver)
		return nil
	})
	return receiver
}

func (a *confirmationArchive) storePrevious(name string) client.Version {
	return testassert.RequireValue(harness.PutText(a.t.Context(), a.Client, name, previousText, client.PutOptions{})).Version
}

func (a *confirmationArchive) expectProtectedVersion(name string, expected client.Version) {
	a.t.Helper()
	if record := a.StatDocument(name); record.Version != expected || !record.IsProtected {
		a.t.Errorf("%s has version %d and IsProtected %t, expected the protected version %d", name, record.Version, record.IsProtected, expected)
	}
}

// listOverwriters returns the writers that can replace a document with one store. The source of a copy must have letterText.
func listOverwriters(timeout time.Duration) map[string]writer {
	writers := maps.Clone(restoringWriters)
	writers["put-file"] = func(a *confirmationArchive, name string) error {
		return convertOutput(a.RunCommand("put", name, harness.WriteInputFile(a.t, "letter", letterText), "--timeout", timeout.String()))
	}
	writers["put-pipe"] = func(a *confirmationArchive, name string) error {
		command := a.NewCommand("put", name, "-", "--timeout", timeout.String())
		command.Stdin = strings.NewReader(letterText)
		return convertOutput(command.WaitForOutput())
	}
	writers["import"] = func(a *confirmationArchive, name string) error {
		directory := filepath.Dir(harness.WriteInputFile(a.t, filepath.Base(name), letterText))
		return convertOutput(a.RunCommand("import", directory, "bucket", "--overwrite", "--timeout", timeout.String()))
	}
	writers["s3-copy"] = func(a *confirmationArchive, name string) error {
		return convertResponse(a.gateway.SendRequest(http.MethodPut, "/"+name, "", "X-Amz-Copy-Source: bucket/source"))
	}
	writers["go-put"] = otherWriters["go-put"]
	return writers
}

func TestOverwriteOutlastsTheLossOfItsReceiverBesideThePreviousVersion(t *testing.T) {
	t.Parallel()
	a := startConfirmationArchive(t)
	a.gateway.StoreObject(t, "/bucket/source", letterText)
	for description, write := range listOverwriters(testcluster.Timeout) {
		name := "bucket/" + description
		previous := a.storePrevious(name)
		a.WaitForDispersal()
		unblock := a.blockParity()
		result := startWrite(func() error { return write(a, name) })
		receiver := a.waitForStagedReceiver()
		receiver.Kill()
		a.expectProtectedVersion(name, previous)
		unblock()
		testassert.RequireNoError(t, <-result)
		a.StartPeer(receiver)
		a.WaitForDispersal()
		a.expectSurvival(name, []byte(letterText), a.GetHolder(name))
	}
}

// refusalTimeout is the timeout of a write that must be staged before it ends. A receiver counts as stalled after half
// of it, which shortTimeout would let a busy machine reach.
const refusalTimeout = 10 * time.Second

func TestRefusedOverwriteLeavesThePreviousVersionProtected(t *testing.T) {
	t.Parallel()
	a := startConfirmationArchive(t, "--timeout", refusalTimeout.String())
	a.gateway.StoreObject(t, "/bucket/source", letterText)
	writers, versions := listOverwriters(refusalTimeout), map[string]client.Version{}
	for description := range writers {
		versions[description] = a.storePrevious("bucket/" + description)
	}
	a.WaitForDispersal()
	a.Client = a.OpenClient(a.GetClientProfilePath(), client.Options{Timeout: refusalTimeout})
	unblock, results := a.blockParity(), map[string]<-chan error{}
	for description, write := range writers {
		results[description] = startWrite(func() error { return write(a, "bucket/"+description) })
	}
	for _, result := range results {
		harness.ExpectOutputText(t, fmt.Sprint(<-result), "the document is unchanged", "parity has not protected the new version", "custody status")
	}
	unblock()
	a.Client = a.OpenClient(a.GetClientProfilePath(), client.Options{})
	for description, version := range versions {
		name := "bucket/" + description
		a.expectProtectedVersion(name, version)
		a.expectSurvival(name, []byte(previousText), a.GetHolder(name))
	}
}

func TestManifestOutlastsTheLossOfItsReceiver(t *testing.T) {
	t.Parallel()
	const name = "bucket/video"
	a, options, unblocks := startConfirmationArchive(t), chunkedOptions, make(chan func(), 1)
	previous := a.storePrevious(name)
	options.Finalize = func(*client.Attributes) error { // It runs between the parity of the chunks and the store of the manifest.
		a.WaitForDispersal()
		unblocks <- a.blockParity()
		return nil
	}
	result := startWrite(func() error {
		_, err := a.Client.Put(t.Context(), name, io.MultiReader(strings.NewReader(letterText)), options)
		return err
	})
	unblock, receiver := <-unblocks, a.waitForStagedReceiver()
	receiver.Kill()
	a.expectProtectedVersion(name, previous)
	unblock()
	testassert.RequireNoError(t, <-result)
	a.StartPeer(receiver)
	a.expectSurvival(name, []byte(letterText), a.GetHolder(name))
}

func TestImportThatCannotBeRepeatedOutlastsTheLossOfItsReceiver(t *testing.T) {
	t.Parallel()
	a := startConfirmationArchive(t)
	for collection, role := range map[string]protocol.Role{"deposits": protocol.RoleDepositor, "held": protocol.RoleWriter} {
		harness.CreateCollection(t, a.Cluster, collection)
		if role == protocol.RoleWriter {
			a.RunCommand("collection", "set", collection, "hold=on").ExpectExitCode(0)
		}
		name, profilePath := collection+"/letter", harness.InviteToCollections(t, a.Cluster, role, collection).Path
		a.WaitForDispersal()
		unblock, command := a.blockParity(), a.NewCommand("import", filepath.Dir(harness.WriteInputFile(t, "letter", letterText)), collection, "--profile", profilePath)
		testassert.RequireNoError(t, command.Start())
		receiver := a.waitForStagedReceiver()
		a.RunCommand("stat", name).ExpectExitCode(3)
		harness.DestroyPeers(a.Cluster, receiver)
		unblock()
		command.WaitForOutput().ExpectExitCode(0)
		holder := a.GetPeer(testcluster.ParseJSON[struct{ Holder protocol.PeerID }](a.RunCommand("stat", "--json", name).ExpectExitCode(0)).Holder)
		holder.Kill()
		harness.ExpectOutputText(t, a.RunCommand("get", name, "-").ExpectExitCode(0).Stdout, letterText)
		a.StartPeer(holder)
	}
}

func TestStagedStoreDoesNotDelayTheEvacuationOfItsReceiver(t *testing.T) {
	t.Parallel()
	const name = "bucket/letter"
	a := startConfirmationArchive(t)
	a.WaitForDispersal()
	unblock := a.blockParity()
	result := startWrite(func() error { return otherWriters["go-put"](a, name) })
	receiver := a.waitForStagedReceiver()
	a.RunCommand("danger", "--data-dir", receiver.DataDirectory, "--wait").ExpectExitCode(0)
	if _, err := a.Client.StatRecord(t.Context(), name); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the lookup of a staged name returned %v, expected ErrNotFound", err)
	}
	unblock()
	testassert.RequireNoError(t, <-result)
	a.expectSurvival(name, []byte(letterText), a.GetHolder(name))
}

func TestLargeStoreWaitsForItsParityBeyondItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 8 * time.Second
	a, contents := startConfirmationArchive(t), harness.GenerateSeededBytes(1, 8_000_000)
	inputPath := harness.WriteInputFile(t, "video", string(contents))
	for name, binaryPath := range map[string]string{"bucket/current": "", "bucket/released": harness.BuildRelease(t, "ba9d0474")} {
		a.WaitForDispersal()
		unblock, command := a.blockParity(), a.NewCommand("put", name, inputPath, "--timeout", timeout.String())
		command.Path = cmp.Or(binaryPath, command.Path)
		testassert.RequireNoError(t, command.Start())
		a.waitForStagedReceiver()
		time.Sleep(3 * timeout / 2)
		unblock()
		command.WaitForOutput().ExpectExitCode(0)
		a.expectSurvival(name, contents, a.GetHolder(name))
	}
}

func TestKnownIssueReleasedClientCannotDecodeACutStripe(t *testing.T) {
	t.Parallel()
	const name = "bucket/letter"
	a, binaryPath := startConfirmationArchive(t), harness.BuildRelease(t, "ba9d0474")
	testassert.RequireNoError(t, otherWriters["go-put"](a, name))
	a.GetHolder(name).Kill()
	a.RunCommand("get", name, "-").ExpectExitCode(0)
	command := a.NewCommand("get", name, "-", "--timeout", "5s")
	command.Path = binaryPath
	output := command.WaitForOutput()
	if output.ExitCode != 0 && output.Stdout != "" {
		t.Errorf("the failed read has returned %q, expected no byte", output.Stdout)
	}
	testassert.ExpectKnownIssue(t, convertOutput(output))
}
