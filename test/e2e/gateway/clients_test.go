package gateway

import (
	"crypto/md5"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// s3ClientWeight accounts for the CPU time of an S3 client and its large uploads.
const s3ClientWeight = 24

// generateFileTree returns contents by relative path. One file needs a multipart upload.
func generateFileTree() testcluster.Documents {
	large := make([]byte, 21<<20+7)
	rand.Read(large)
	files := testcluster.Documents{"large.bin": large, "empty": {}, "a b/ü+%&.txt": []byte("hello")}
	maps.Copy(files, testcluster.GenerateDocuments("letters/1974", 30, 4096))
	return files
}

// editFileTree changes, adds and removes one file, in directory and in files.
func editFileTree(t *testing.T, directory string, files testcluster.Documents) {
	t.Helper()
	for _, name := range []string{"letters/1974/0", "added"} {
		files[name] = []byte("new contents")
		testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), files[name], 0o600))
	}
	delete(files, "letters/1974/1")
	testassert.RequireNoError(t, os.Remove(filepath.Join(directory, "letters/1974/1")))
}

func expectPresignedDownload(t *testing.T, gateway *harness.S3Gateway, url, expected string) {
	t.Helper()
	if !strings.HasPrefix(url, gateway.Endpoint+"/") {
		t.Fatalf("presigned URL is %q, expected one below %s", url, gateway.Endpoint)
	}
	harness.ReadResponse(http.Get(strings.TrimSpace(url))).ExpectBody(t, expected) //nolint:bodyclose // ReadResponse closes it.
}

func TestGatewayWithRclone(t *testing.T) {
	t.Parallel()
	rclone := harness.FindTool(t, "rclone")
	cluster := testcluster.Start(t, testcluster.Options{Parity: true, Weight: s3ClientWeight})
	gateway := harness.StartGateway(t, cluster.GetClientProfilePath())
	options := []string{
		"--config", gateway.WriteConfig("rclone"), "--retries", "1", "--low-level-retries", "1",
		"--s3-upload-cutoff", "5Mi", "--s3-copy-cutoff", "8Mi", "--multi-thread-cutoff", "5Mi", "--multi-thread-chunk-size", "3Mi",
	}
	runRclone := func(arguments ...string) string {
		return gateway.RunTool(nil, rclone, append(arguments, options...)...)
	}
	files := generateFileTree()
	source, download := t.TempDir(), t.TempDir()
	harness.WriteFileTree(t, source, files)

	runRclone("copy", source, "custody:archive/first")
	cluster.WaitForHandoffs(1, "archive/first/large.bin", "archive/first/empty")
	runRclone("check", source, "custody:archive/first")
	editFileTree(t, source, files)
	runRclone("sync", source, "custody:archive/first")
	runRclone("move", "custody:archive/first", "custody:archive/second")
	runRclone("check", "--download", source, "custody:archive/second")

	if listing := runRclone("lsf", "custody:archive"); listing != "second/\n" {
		t.Errorf("lsf printed %q after the move, expected only second/", listing)
	}
	digests := runRclone("md5sum", "--s3-list-chunk", "7", "--s3-list-version", "1", "custody:archive/second")
	for name, content := range files {
		if line := fmt.Sprintf("%x  %s\n", md5.Sum(content), name); !strings.Contains(digests, line) {
			t.Errorf("md5sum lacks the line %q", line)
		}
	}
	expectPresignedDownload(t, gateway, runRclone("link", "--expire", "1h", "custody:archive/second/a b/ü+%&.txt"), "hello")
	runRclone("copy", "custody:archive/second", download)
	harness.ExpectFileTree(t, download, files)
	runRclone("delete", "custody:archive")
	runRclone("rmdir", "custody:archive")
	gateway.SendRequest(http.MethodGet, "/archive", "").ExpectResult(t, http.StatusNotFound, "NoSuchBucket")
}

func TestGatewayWithAWSCLI(t *testing.T) {
	t.Parallel()
	aws := harness.FindTool(t, "aws")
	cluster := testcluster.Start(t, testcluster.Options{Parity: true, Weight: s3ClientWeight})
	gateway := harness.StartGateway(t, cluster.GetClientProfilePath())
	environment := []string{"AWS_CONFIG_FILE=" + gateway.WriteConfig("aws"), "AWS_PROFILE=custody", "AWS_MAX_ATTEMPTS=1"}
	runAWS := func(arguments ...string) string {
		return gateway.RunTool(environment, aws, append([]string{"--endpoint-url", gateway.Endpoint, "s3"}, arguments...)...)
	}
	files := generateFileTree()
	source, download := t.TempDir(), t.TempDir()
	harness.WriteFileTree(t, source, files)

	runAWS("mb", "s3://archive")
	runAWS("cp", "--recursive", source, "s3://archive/first")
	cluster.WaitForHandoffs(1, "archive/first/large.bin")
	editFileTree(t, source, files)
	runAWS("sync", "--delete", source, "s3://archive/first")
	runAWS("mv", "--recursive", "s3://archive/first", "s3://archive/second")
	if listing := runAWS("ls", "--recursive", "--page-size", "7", "s3://archive"); strings.Count(listing, "\n") != len(files) {
		t.Errorf("ls printed\n%s\nexpected %d lines", listing, len(files))
	}
	if buckets := runAWS("ls"); !strings.HasSuffix(buckets, " archive\n") {
		t.Errorf("ls printed %q, expected the bucket archive", buckets)
	}
	expectPresignedDownload(t, gateway, runAWS("presign", "s3://archive/second/a b/ü+%&.txt"), "hello")
	runAWS("sync", "s3://archive/second", download)
	harness.ExpectFileTree(t, download, files)
	runAWS("rb", "--force", "s3://archive")
	gateway.SendRequest(http.MethodGet, "/archive", "").ExpectResult(t, http.StatusNotFound, "NoSuchBucket")
}

// Over HTTP boto3 sends its checksum in a header, and over HTTPS in an aws-chunked trailer.
func TestGatewayWithBoto3(t *testing.T) {
	t.Parallel()
	python := harness.FindTool(t, "python3")
	const versionCheck = `import boto3; assert [int(part) for part in boto3.__version__.split(".")] >= [1, 42]`
	if err := exec.CommandContext(t.Context(), python, "-c", versionCheck).Run(); err != nil {
		harness.SkipForMissingTool(t, "python3 with boto3 1.42 or later", err)
	}
	certificatePath, keyPath := writeServerCertificate(t)
	for scheme, arguments := range map[string][]string{"http": nil, "https": {"--tls-cert", certificatePath, "--tls-key", keyPath}} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Parity: true, Weight: s3ClientWeight})
			gateway := harness.StartGateway(t, cluster.GetClientProfilePath(), arguments...)
			environment := []string{"AWS_CA_BUNDLE=" + certificatePath, "SSL_CERT_FILE=" + certificatePath, "AWS_MAX_ATTEMPTS=1"}
			gateway.RunTool(environment, "sh", "-c", `. "$0" && exec "$1" testdata/gateway_boto3.py`, gateway.WriteConfig("env"), python)
		})
	}
}
