package access

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/frontend/fixity"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

type evidenceReport struct {
	Evidence      string
	SHA256        string
	ClaimedSHA256 string `json:"claimed_sha256"`
	Depositor     protocol.PeerID
	DepositedAt   time.Time `json:"deposited_at"`
}

func formatDigest(contents []byte) string { return fmt.Sprintf("%x", sha256.Sum256(contents)) }

// writeBag returns the directory of a bag whose payload is documents, by their names below prefix.
func writeBag(t *testing.T, prefix string, documents testcluster.Documents) string {
	directory, manifest := t.TempDir(), ""
	testassert.RequireNoError(t, os.Mkdir(filepath.Join(directory, "data"), 0o700))
	for name, contents := range documents {
		relative := strings.TrimPrefix(name, prefix)
		testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, relative), contents, 0o600))
		manifest += formatDigest(contents) + "  " + relative + "\n"
	}
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "manifest-sha256.txt"), []byte(manifest), 0o600))
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "bagit.txt"), []byte("BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n"), 0o600))
	return directory
}

func TestBagBecomesAnAttestedCollectionThatOutlivesItsDepositorAndKey(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	harness.CreateCollection(t, cluster, "letters")
	depositor, reader := harness.InviteToCollections(t, cluster, protocol.RoleDepositor, "letters"), harness.InviteToCollections(t, cluster, protocol.RoleReader, "letters")
	documents := testcluster.GenerateDocuments("letters/box/data/", 100, 1000)
	const emptyName, scanName = "letters/box/data/empty", "letters/box/data/scan"
	documents[emptyName], documents[scanName] = nil, bytes.Repeat([]byte("scan"), 300<<10)
	bag := writeBag(t, "letters/box/", documents)

	testassert.RequireNoError(t, os.WriteFile(filepath.Join(bag, "data/empty"), []byte("x"), 0o600))
	harness.ExpectOutputText(t, cluster.RunCommand("import", bag, "letters/box", "--profile", depositor.Path).ExpectExitCode(1).Stderr, "data/empty", "nothing was stored")
	cluster.RunCommand("verify", "letters").ExpectExitCode(3)
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(bag, "data/empty"), nil, 0o600))
	cluster.RunCommand("import", bag, "letters/box", "--no-wait", "--profile", depositor.Path).ExpectExitCode(0)
	before := harness.RunReportCommand[evidenceReport](t, cluster, 0, "stat", scanName, "--verify")
	if before.Evidence != "valid" || before.SHA256 != formatDigest(documents[scanName]) || before.Depositor != depositor.ID {
		t.Errorf("the evidence is %+v, expected a valid one of %s", before, depositor.ID)
	}
	if claim := harness.RunReportCommand[evidenceReport](t, cluster, 0, "stat", scanName); claim.Evidence != "uncompared" || claim.SHA256 != "" || claim.ClaimedSHA256 != before.SHA256 {
		t.Errorf("the evidence of unread contents is %+v, expected only a claim", claim)
	}

	cluster.RunCommand("revoke", depositor.ID.String()).ExpectExitCode(0)
	cluster.RunCommand("collection", "rotate-key", "letters").ExpectExitCode(0)
	if after := harness.RunReportCommand[evidenceReport](t, cluster, 0, "stat", scanName, "--verify"); after != before {
		t.Errorf("the evidence after the rotation is %+v, expected %+v", after, before)
	}
	attestationPath := filepath.Join(t.TempDir(), "box.jsonl")
	cluster.RunCommand("attest", "letters/box", "--out", attestationPath, "--profile", reader.Path).ExpectExitCode(0)
	manifest := testassert.RequireValue(fixity.ReadManifest(attestationPath))
	for _, entry := range manifest.Entries {
		if deposit := entry.Attested.Deposit; deposit == nil || deposit.Depositor != depositor.ID {
			t.Errorf("%s has the deposit %+v, expected one of %s", entry.Path, deposit, depositor.ID)
		}
	}
	if attestation := manifest.Attestation; attestation.DocumentCount != len(documents)+2 || attestation.Attester != reader.ID {
		t.Errorf("the attestation is %+v, expected %d documents and the attester %s", attestation, len(documents)+2, reader.ID)
	}
	fingerprint := harness.RunReportCommand[struct{ Archive string }](t, cluster, 0, "whoami").Archive
	harness.RunPlainCommand(t, 0, "check-attestation", attestationPath, "--archive", fingerprint, "--against", bag)
	harness.RunPlainCommand(t, 1, "check-attestation", attestationPath, "--archive", fingerprint, "--against", t.TempDir())
	harness.RunPlainCommand(t, 1, "check-attestation", attestationPath, "--archive", strings.Repeat("0", len(fingerprint)))

	manifestPaths := []string{attestationPath, filepath.Join(bag, "manifest-sha256.txt")}
	for _, path := range manifestPaths {
		cluster.RunCommand("verify", "letters/box", "--manifest", path).ExpectExitCode(0)
	}
	cluster.RunCommand("rm", scanName).ExpectExitCode(0)
	cluster.RunCommand("put", emptyName, attestationPath).ExpectExitCode(0)
	for _, path := range manifestPaths {
		harness.ExpectOutputText(t, cluster.RunCommand("verify", "letters/box", "--manifest", path).ExpectExitCode(1).Stdout, "1 different, 1 absent")
	}
}

func TestEvidenceFollowsEveryBodySizeAndAttestOmitsNothing(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	archive, expected := cluster.Client, testcluster.Documents{}
	// Between these sizes, the first bytes that a read obtains end inside the trailer.
	for size := 98_800; size < 99_800; size += 100 {
		expected[fmt.Sprint("bucket/", size)] = bytes.Repeat([]byte{1}, size)
	}
	harness.PutWithClient(t, archive, expected)
	upload := testassert.RequireValue(archive.BeginUpload(t.Context(), "bucket/parts"))
	second, first := testassert.RequireValue(upload.PutPart(t.Context(), strings.NewReader("second"))), testassert.RequireValue(upload.PutPart(t.Context(), strings.NewReader("first")))
	testassert.RequireNoError(t, upload.AppendParts(t.Context(), []client.Part{first, second}, io.Discard, func() {}))
	testassert.RequireValue(upload.Complete(t.Context(), client.PutOptions{}))
	testassert.RequireValue(archive.Put(t.Context(), "bucket/chunks", strings.NewReader("chunk"), client.PutOptions{ExpectedSize: client.MaxUnchunkedSize + 1}))
	expected["bucket/parts"], expected["bucket/chunks"] = []byte("firstsecond"), []byte("chunk")
	for name, contents := range expected {
		reader := testassert.RequireValue(archive.Get(t.Context(), name, client.GetOptions{}))
		claim, claimErr := reader.ReadClaim()
		digest, deposit, err := reader.VerifyContents(io.Discard)
		if reader.Close(); claim == nil || deposit == nil || digest.String() != formatDigest(contents) || claim.SHA256 != digest || deposit.Depositor != archive.GetIdentity().Caller {
			t.Fatalf("%s has the claim %+v and the deposit %+v, with the errors %v and %v", name, claim, deposit, claimErr, err)
		}
		stored := testassert.RequireValue(reader.ReadStoredEvidence())
		_, err = archive.Put(t.Context(), name, strings.NewReader("other"), client.PutOptions{Evidence: stored})
		testassert.RequireCode(t, err, protocol.CodeInvalid)
	}

	outputPath := filepath.Join(t.TempDir(), "bucket.jsonl")
	harness.KillAndRevokePeers(cluster, harness.ListHolders(cluster, "bucket/parts")...)
	output := cluster.RunCommand("attest", "bucket", "--out", outputPath)
	if _, err := os.Stat(outputPath); output.ExitCode == 0 || err == nil || !strings.Contains(output.Stderr, "bucket/parts") {
		t.Errorf("attest exits with %d and writes a file unless %v, expected a failure for the lost document: %s", output.ExitCode, err, output.Stderr)
	}
}

func TestOtherContentsUnderADepositorsSignatureAreInvalid(t *testing.T) {
	t.Parallel()
	const name = "bucket/letter"
	cluster := startCollectionCluster(t)
	cluster.PutDocuments(testcluster.Documents{name: []byte("signed")})
	reader := testassert.RequireValue(cluster.Client.Get(t.Context(), name, client.GetOptions{}))
	defer reader.Close()
	options := client.PutOptions{Evidence: testassert.RequireValue(reader.ReadStoredEvidence()), Finalize: func(attributes *client.Attributes) error {
		attributes.Fingerprint = reader.Fingerprint
		return nil
	}}
	testassert.RequireValue(cluster.Client.Put(t.Context(), name, strings.NewReader("change"), options))
	if report := harness.RunReportCommand[evidenceReport](t, cluster, 0, "stat", name); report != (evidenceReport{Evidence: "invalid"}) {
		t.Errorf("the evidence is %+v, expected an invalid one without a digest or depositor", report)
	}
	for _, arguments := range [][]string{{"stat", name, "--verify"}, {"verify", "bucket"}, {"attest", "bucket", "--out", filepath.Join(t.TempDir(), "out")}} {
		harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(1).Stderr, "has signed "+formatDigest([]byte("signed")))
	}
}
