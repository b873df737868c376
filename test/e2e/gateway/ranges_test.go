package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestDelayedRangeIsNotServedFromALaterVersion(t *testing.T) {
	t.Parallel()
	const partSize, partCount = 300_000, 40 // A reader fetches fewer chunks at once.
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true})
	upload := testassert.RequireValue(cluster.Client.BeginUpload(t.Context(), "bucket/key"))
	for range partCount {
		part := testassert.RequireValue(upload.PutPart(t.Context(), bytes.NewReader(make([]byte, partSize))))
		testassert.RequireNoError(t, upload.AppendParts(t.Context(), []client.Part{part}, io.Discard, func() {}))
	}
	testassert.RequireValue(upload.Complete(t.Context(), client.PutOptions{}))
	countServedBytes := func(ctx context.Context) (byteCount uint64, err error) {
		for _, peer := range cluster.GetPeers() {
			status, err := cluster.Admin.GetPeerStatus(ctx, peer.ID, protocol.GetPeerStatus{})
			if err != nil {
				return 0, err
			}
			byteCount += status.Holder.ReadByteCount
		}
		return byteCount, nil
	}
	var previousCount uint64
	cluster.WaitUntil("every peer answers", func(ctx context.Context) (err error) {
		previousCount, err = countServedBytes(ctx)
		return err
	})
	for _, peer := range cluster.GetPeers() {
		cluster.LimitUplink(peer, 200_000)
	}
	responses := make(chan harness.S3Response, 1)
	go func() {
		responses <- gateway.SendRequest(http.MethodGet, "/bucket/key", "", fmt.Sprint("Range: bytes=0-", partSize*partCount-2))
	}()
	cluster.WaitUntil("the gateway reads the chunks of the first version", func(ctx context.Context) error {
		byteCount, err := countServedBytes(ctx)
		if err == nil && byteCount < previousCount+partSize {
			err = fmt.Errorf("the peers have served %d bytes", byteCount-previousCount)
		}
		return err
	})
	cluster.PutDocuments(testcluster.Documents{"bucket/key": []byte("second")})
	for _, peer := range cluster.GetPeers() {
		cluster.LimitUplink(peer, 0)
	}
	// On a slow machine the response has begun, and breaks off instead.
	if response := <-responses; strings.HasPrefix(response.Body, "second") {
		t.Errorf("the response is %d %.200q, expected 412 or the first version", response.Status, response.Body)
	}
}

func TestRcloneGetsNoFirstRangeOfAnotherVersion(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "first version")
	gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent).ExpectResult(t, http.StatusOK, "")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", rcloneUserAgent, "Range: bytes=5-").ExpectResult(t, http.StatusPartialContent, "")
	for _, contents := range []string{"other version", "other"} {
		gateway.StoreObject(t, "/bucket/key", contents)
		gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", rcloneUserAgent, "Range: bytes=0-4").ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
	}
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", rcloneUserAgent).ExpectBody(t, "other")
}
