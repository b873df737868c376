package gateway

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestGatewayVerifiesAndReturnsCompositeChecksums(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true})
	partDigest := sha256.Sum256([]byte("hello"))
	compositeDigest := sha256.Sum256(slices.Concat(partDigest[:], partDigest[:]))
	partChecksum, composite := base64.StdEncoding.EncodeToString(partDigest[:]), base64.StdEncoding.EncodeToString(compositeDigest[:])
	uploadPath := gateway.CreateUpload("/bucket/key", "X-Amz-Checksum-Algorithm: SHA256")
	for _, number := range []string{"1", "2"} {
		gateway.RepeatRequest(http.MethodPut, uploadPath+"&partNumber="+number, "hello").ExpectResult(t, http.StatusOK, "")
	}
	completeUpload := func(secondChecksum string, headers ...string) harness.S3Response {
		const part = "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><ChecksumSHA256>%s</ChecksumSHA256></Part>"
		body := fmt.Sprintf("<CompleteMultipartUpload>"+part+part+"</CompleteMultipartUpload>", 1, helloETag, partChecksum, 2, helloETag, secondChecksum)
		return gateway.RepeatRequest(http.MethodPost, uploadPath, body, headers...)
	}
	for _, incorrect := range []string{partChecksum, partChecksum + "-2", composite + "-3"} {
		completeUpload(partChecksum, "X-Amz-Checksum-Sha256: "+incorrect).ExpectResult(t, http.StatusBadRequest, "BadDigest")
	}
	completeUpload(composite).ExpectResult(t, http.StatusBadRequest, "InvalidPart")
	completeUpload(partChecksum, "X-Amz-Checksum-Crc32: AAAAAA==-2").ExpectResult(t, http.StatusBadRequest, "InvalidRequest")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "").ExpectResult(t, http.StatusNotFound, "NoSuchKey")

	response := completeUpload(partChecksum, "X-Amz-Checksum-Sha256: "+composite+"-2").ExpectResult(t, http.StatusOK, "")
	harness.ExpectOutputText(t, response.Body, "<ChecksumSHA256>"+composite+"-2</ChecksumSHA256>", "<ChecksumType>COMPOSITE</ChecksumType>")
	header := gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", "X-Amz-Checksum-Mode: ENABLED").Header
	if actual := header.Get("X-Amz-Checksum-Sha256"); actual != composite+"-2" {
		t.Errorf("HEAD returned the checksum %q, expected %s-2", actual, composite)
	}
}

func TestGatewayConfirmsOrRefusesServerSideEncryption(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true})
	const name = "X-Amz-Server-Side-Encryption"
	gateway.RepeatRequest(http.MethodPut, "/bucket/key", "hello", name+": aws:kms").ExpectResult(t, http.StatusNotImplemented, "NotImplemented")
	gateway.RepeatRequest(http.MethodPut, "/locked", "", "X-Amz-Bucket-Object-Lock-Enabled: true").ExpectResult(t, http.StatusNotImplemented, "NotImplemented")
	for _, response := range []harness.S3Response{
		gateway.RepeatRequest(http.MethodPut, "/bucket/key", "hello", name+": AES256"), gateway.RepeatRequest(http.MethodHead, "/bucket/key", ""),
	} {
		if actual := response.ExpectResult(t, http.StatusOK, "").Header.Get(name); actual != "AES256" {
			t.Errorf("%s is %q, expected AES256", name, actual)
		}
	}
}

func TestGatewayVerifiesAChecksumInTheQuery(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true})
	const path = "/bucket/key?x-amz-checksum-crc32=NhCmhg%3D%3D"
	gateway.RepeatRequest(http.MethodPut, path, "jello").ExpectResult(t, http.StatusBadRequest, "BadDigest")
	gateway.RepeatRequest(http.MethodPut, path, "hello").ExpectResult(t, http.StatusOK, "")
}
