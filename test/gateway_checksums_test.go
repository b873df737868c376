package test

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"custody/test/testcluster"
)

func TestGatewayVerifiesAndReturnsCompositeChecksums(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{})
	partDigest := sha256.Sum256([]byte("hello"))
	compositeDigest := sha256.Sum256(slices.Concat(partDigest[:], partDigest[:]))
	partChecksum, composite := base64.StdEncoding.EncodeToString(partDigest[:]), base64.StdEncoding.EncodeToString(compositeDigest[:])
	uploadPath := gateway.createUpload("/bucket/key", "X-Amz-Checksum-Algorithm: SHA256")
	for _, number := range []string{"1", "2"} {
		gateway.repeatRequest(http.MethodPut, uploadPath+"&partNumber="+number, "hello").expectResult(t, http.StatusOK, "")
	}
	completeUpload := func(secondChecksum string, headers ...string) s3Response {
		const part = "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><ChecksumSHA256>%s</ChecksumSHA256></Part>"
		body := fmt.Sprintf("<CompleteMultipartUpload>"+part+part+"</CompleteMultipartUpload>", 1, helloETag, partChecksum, 2, helloETag, secondChecksum)
		return gateway.repeatRequest(http.MethodPost, uploadPath, body, headers...)
	}
	for _, incorrect := range []string{partChecksum, partChecksum + "-2", composite + "-3"} {
		completeUpload(partChecksum, "X-Amz-Checksum-Sha256: "+incorrect).expectResult(t, http.StatusBadRequest, "BadDigest")
	}
	completeUpload(composite).expectResult(t, http.StatusBadRequest, "InvalidPart")
	completeUpload(partChecksum, "X-Amz-Checksum-Crc32: AAAAAA==-2").expectResult(t, http.StatusBadRequest, "InvalidRequest")
	gateway.repeatRequest(http.MethodGet, "/bucket/key", "").expectResult(t, http.StatusNotFound, "NoSuchKey")

	response := completeUpload(partChecksum, "X-Amz-Checksum-Sha256: "+composite+"-2").expectResult(t, http.StatusOK, "")
	expectOutputText(t, response.body, "<ChecksumSHA256>"+composite+"-2</ChecksumSHA256>", "<ChecksumType>COMPOSITE</ChecksumType>")
	header := gateway.repeatRequest(http.MethodHead, "/bucket/key", "", "X-Amz-Checksum-Mode: ENABLED").header
	if actual := header.Get("X-Amz-Checksum-Sha256"); actual != composite+"-2" {
		t.Errorf("HEAD returned the checksum %q, expected %s-2", actual, composite)
	}
}

func TestGatewayConfirmsOrRefusesServerSideEncryption(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{})
	const name = "X-Amz-Server-Side-Encryption"
	gateway.repeatRequest(http.MethodPut, "/bucket/key", "hello", name+": aws:kms").expectResult(t, http.StatusNotImplemented, "NotImplemented")
	gateway.repeatRequest(http.MethodPut, "/locked", "", "X-Amz-Bucket-Object-Lock-Enabled: true").expectResult(t, http.StatusNotImplemented, "NotImplemented")
	for _, response := range []s3Response{
		gateway.repeatRequest(http.MethodPut, "/bucket/key", "hello", name+": AES256"), gateway.repeatRequest(http.MethodHead, "/bucket/key", ""),
	} {
		if actual := response.expectResult(t, http.StatusOK, "").header.Get(name); actual != "AES256" {
			t.Errorf("%s is %q, expected AES256", name, actual)
		}
	}
}

func TestGatewayVerifiesAChecksumInTheQuery(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{})
	const path = "/bucket/key?x-amz-checksum-crc32=NhCmhg%3D%3D"
	gateway.repeatRequest(http.MethodPut, path, "jello").expectResult(t, http.StatusBadRequest, "BadDigest")
	gateway.repeatRequest(http.MethodPut, path, "hello").expectResult(t, http.StatusOK, "")
}
