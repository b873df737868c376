package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func writeInputFile(t *testing.T, name, contents string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	testassert.RequireNoError(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

// runReportCommand runs a command with --json, expects an exit code, and decodes the one object that it prints.
func runReportCommand[Report any](t *testing.T, cluster *testcluster.Cluster, exitCode int, arguments ...string) Report {
	t.Helper()
	return testcluster.ParseJSON[Report](cluster.RunCommand(append(arguments, "--json")...).ExpectExitCode(exitCode))
}

func storeGeneratedDocuments(cluster *testcluster.Cluster, count int) testcluster.Documents {
	documents := testcluster.GenerateDocuments("papers", count, 1000)
	cluster.PutDocuments(documents)
	return documents
}

func findSurveyedPeer(survey *admin.Survey, id protocol.PeerID) admin.Peer {
	if index := slices.IndexFunc(survey.Peers, func(peer admin.Peer) bool { return peer.ID == id }); index >= 0 {
		return survey.Peers[index]
	}
	return admin.Peer{}
}

// listNamesOnPeer returns the sorted names of the documents whose recognized holder is peer.
func listNamesOnPeer(cluster *testcluster.Cluster, documents testcluster.Documents, peer *testcluster.Peer) []string {
	return slices.DeleteFunc(documents.ListNames(), func(name string) bool { return cluster.StatDocument(name).Holder != peer.ID })
}

// waitForExitCode repeats a command until it has the expected exit code.
func waitForExitCode(t *testing.T, cluster *testcluster.Cluster, expected int, arguments ...string) (output testcluster.Output) {
	t.Helper()
	cluster.WaitUntil(fmt.Sprintf("custody %q exits with %d", arguments, expected), func(context.Context) error {
		if output = cluster.RunCommand(arguments...); output.ExitCode != expected {
			return fmt.Errorf("exit code is %d: %s%s", output.ExitCode, output.Stdout, output.Stderr)
		}
		return nil
	})
	return output
}
