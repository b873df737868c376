package gateway

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var (
	videoSize  = flag.Int64("video-size", 0, "run TestVideoPassesUnderRotationAndKills with this many bytes, such as 8589934592")
	videoEpoch = flag.Duration("video-epoch", time.Minute, "epoch of that test")
)

func formatCompletion(parts map[int]string, numbers ...int) string {
	var listed strings.Builder
	for _, number := range numbers {
		fmt.Fprintf(&listed, "<Part><PartNumber>%d</PartNumber><ETag>%x</ETag></Part>", number, md5.Sum([]byte(parts[number])))
	}
	return "<CompleteMultipartUpload>" + listed.String() + "</CompleteMultipartUpload>"
}

func formatCRC32Header(contents string) string {
	return "X-Amz-Checksum-Crc32: " + base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(contents))))
}

func TestLargeMultipartUploadStoresItsPartsAsChunks(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const path, largeChunkCount = "/bucket/video", client.MaxUnchunkedSize / protocol.MaxChunkSize
	gateway.StoreObject(t, path, "old")
	parts := map[int]string{1: "on the disk", 2: string(harness.GenerateSeededBytes(1, client.MaxUnchunkedSize)), 3: "replaced", 4: "omitted", 9: "last"}
	uploadPath := gateway.CreateUpload(path, "X-Amz-Checksum-Algorithm: CRC32", "X-Amz-Checksum-Type: FULL_OBJECT")
	uploadPart := func(number int) {
		gateway.StoreObject(t, fmt.Sprintf("%s&partNumber=%d", uploadPath, number), parts[number])
	}
	for _, number := range []int{1, 2, 9, 4, 3} {
		uploadPart(number)
	}
	harness.WaitForChunkCount(cluster, largeChunkCount+4)
	parts[3] = "third"
	uploadPart(3)
	gateway.SendRequest(http.MethodPut, uploadPath+"&partNumber=3", "corrupted", formatCRC32Header("sent")).ExpectResult(t, http.StatusBadRequest, "BadDigest")

	expected, completion := parts[1]+parts[2]+parts[3]+parts[9], formatCompletion(parts, 1, 2, 3, 9)
	gateway.SendRequest(http.MethodPost, uploadPath, completion, formatCRC32Header("other")).ExpectResult(t, http.StatusBadRequest, "BadDigest")
	gateway.SendRequest(http.MethodPost, uploadPath, completion, "If-None-Match: *").ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
	gateway.SendRequest(http.MethodGet, path, "").ExpectBody(t, "old")
	gateway.RepeatRequest(http.MethodPost, uploadPath, completion, formatCRC32Header(expected)).ExpectResult(t, http.StatusOK, "")
	harness.WaitForChunkCount(cluster, largeChunkCount+3)
	if record := cluster.StatDocument("bucket/video"); record.MD5 != md5.Sum([]byte(expected)) || !strings.HasSuffix(record.GetETag(), "-4") {
		t.Errorf("the document has the MD5 %x and the ETag %s, expected that of its contents and 4 parts", record.MD5, record.GetETag())
	}
	gateway.RepeatRequest(http.MethodGet, path, "").ExpectBody(t, expected)
	if response := gateway.RepeatRequest(http.MethodGet, path, "", "Range: bytes=-20"); response.Body != expected[len(expected)-20:] {
		t.Errorf("the last 20 bytes are %d %q, expected %q", response.Status, response.Body, expected[len(expected)-20:])
	}

	uploadPath = gateway.CreateUpload("/bucket/aborted")
	gateway.StoreObject(t, uploadPath+"&partNumber=1", "", "X-Amz-Copy-Source: "+path)
	harness.WaitForChunkCount(cluster, 2*largeChunkCount+4)
	gateway.SendRequest(http.MethodDelete, uploadPath, "").ExpectResult(t, http.StatusNoContent, "")
	harness.WaitForChunkCount(cluster, largeChunkCount+3)
}

func TestCompletionNamesAPartWhoseChunkIsLost(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true}, "--timeout", "10s")
	gateway.StoreObject(t, "/bucket/video", "old")
	parts, uploadPath := map[int]string{1: string(harness.GenerateSeededBytes(1, client.MaxUnchunkedSize+1))}, gateway.CreateUpload("/bucket/video")
	gateway.StoreObject(t, uploadPath+"&partNumber=1", parts[1])
	holder := harness.WaitForChunkCount(cluster, client.MaxUnchunkedSize/protocol.MaxChunkSize+1)[0].GetHolder()
	// This completion reads the part back, so that the gateway takes an equal one for done.
	gateway.RepeatRequest(http.MethodPost, uploadPath, formatCompletion(parts, 1), "If-None-Match: *").ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
	cluster.GetPeer(holder).Kill()
	response := gateway.RepeatRequest(http.MethodPost, uploadPath, formatCompletion(parts, 1))
	harness.ExpectOutputText(t, response.ExpectResult(t, http.StatusBadRequest, "InvalidPart").Body, "parts [1]")
	gateway.StoreObject(t, uploadPath+"&partNumber=1", parts[1])
	gateway.RepeatRequest(http.MethodPost, uploadPath, formatCompletion(parts, 1)).ExpectResult(t, http.StatusOK, "")
	gateway.RepeatRequest(http.MethodGet, "/bucket/video", "").ExpectBody(t, parts[1])
}

func TestVideoPassesUnderRotationAndKills(t *testing.T) {
	if *videoSize == 0 {
		t.Skip("it needs -video-size")
	}
	aws := harness.FindTool(t, "aws")
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{PeerCount: 14, WitnessCount: 5, Parity: true, Epoch: *videoEpoch})
	environment := []string{"AWS_CONFIG_FILE=" + gateway.WriteConfig("aws"), "AWS_PROFILE=custody"}
	newAWSCommand := func(arguments ...string) *exec.Cmd {
		return gateway.NewToolCommand(t.Context(), environment, aws, append([]string{"--endpoint-url", gateway.Endpoint, "s3", "cp"}, arguments...)...)
	}
	newCommand := func(verb string) *exec.Cmd { // Unlike the result of NewCommand, it has no timeout.
		return exec.CommandContext(t.Context(), cluster.GetBinary(), verb, "bucket/video", "-", "--profile", cluster.GetClientProfilePath())
	}
	killCount := 0
	stopKills := cluster.RepeatInBackground(1, 5*time.Second, func(context.Context, int) {
		faultTarget := cluster.GetPeers()[rand.IntN(len(cluster.GetPeers()))]
		faultTarget.Kill()
		time.Sleep(3 * time.Second) // The length of the fault.
		cluster.StartPeer(faultTarget)
		killCount++
	})
	for seed, transfer := range []struct {
		name             string
		upload, download *exec.Cmd
	}{
		{"custody", newCommand("put"), newCommand("get")},
		{"aws", newAWSCommand("-", "s3://bucket/video", "--expected-size", strconv.FormatInt(*videoSize, 10)), newAWSCommand("s3://bucket/video", "-")},
	} {
		sent, received := sha256.New(), sha256.New()
		transfer.upload.Stdin, transfer.download.Stdout = io.TeeReader(harness.NewSeededReader(byte(seed), *videoSize), sent), received
		for _, command := range []*exec.Cmd{transfer.upload, transfer.download} {
			var stderr bytes.Buffer
			start := time.Now()
			command.Stderr = &stderr
			if command.Run() != nil {
				t.Fatalf("%v has failed after %s: %s", command.Args, time.Since(start), &stderr)
			}
			t.Logf("%s, upload=%t: %s, %.0f MB/s", transfer.name, command == transfer.upload, time.Since(start), float64(*videoSize)/time.Since(start).Seconds()/1e6)
		}
		if !bytes.Equal(received.Sum(nil), sent.Sum(nil)) {
			t.Fatalf("%s has read the SHA-256 %x, expected %x", transfer.name, received.Sum(nil), sent.Sum(nil))
		}
		testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), "bucket/video", client.DeleteOptions{}))
		harness.WaitForChunkCount(cluster, 0)
	}
	stopKills()
	t.Logf("%d peers were killed", killCount)
}
