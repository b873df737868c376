// Package payload decodes and verifies the body of an authenticated S3 request:
// aws-chunked framing, chunk and trailer signatures, the signed SHA-256, the
// declared length, Content-MD5 and the x-amz-checksum-* value in a header or trailer.
//
// Every error is an S3 error response.
package payload

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"net/http"
	"strconv"

	"github.com/rclone/gofakes3"
)

// S3 error codes that gofakes3 does not define.
const (
	ErrContentSHA256Mismatch gofakes3.ErrorCode = "XAmzContentSHA256Mismatch"
	ErrSignatureMismatch     gofakes3.ErrorCode = "SignatureDoesNotMatch"
)

const (
	contentSHA256Header = "X-Amz-Content-Sha256"
	decodedLengthHeader = "X-Amz-Decoded-Content-Length"
	contentMD5Header    = "Content-Md5"
	trailerHeader       = "X-Amz-Trailer"

	unsignedPayload          = "UNSIGNED-PAYLOAD"
	unsignedChunksAndTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks             = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksAndTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// Reader yields the decoded body. It returns io.EOF only after every verification
// has succeeded, so a consumer must read to io.EOF before it commits.
type Reader struct {
	source       io.Reader
	trailer      http.Header // Filled by the chunk decoder before it returns io.EOF.
	declaredSize int64
	readSize     int64
	signedDigest *digest   // nil if the request does not sign a SHA-256 of the whole body.
	contentMD5   *digest   // nil if absent.
	checksum     *checksum // nil if absent.
	err          error
}

// NewReader returns a Reader of body, which header describes. contentLength is -1 if unknown.
// The caller must have verified the request's signature with secretKey.
func NewReader(header http.Header, body io.Reader, contentLength int64, secretKey string) (*Reader, error) {
	reader := &Reader{source: body, declaredSize: contentLength, trailer: http.Header{}}
	var err error
	if reader.checksum, err = parseChecksum(header); err != nil {
		return nil, err
	}
	if reader.contentMD5, err = parseContentMD5(header); err != nil {
		return nil, err
	}
	switch encoding := header.Get(contentSHA256Header); encoding {
	case "":
		if header.Get("Authorization") != "" { // Such a signature covers an empty body; a presigned URL covers none.
			reader.signedDigest, err = parseSignedDigest(emptySHA256)
		}
	case unsignedPayload:
	case unsignedChunksAndTrailer:
		err = reader.decodeChunks(header, nil)
	case signedChunks, signedChunksAndTrailer:
		err = reader.decodeChunks(header, newSignatureChain(header, secretKey, encoding == signedChunksAndTrailer))
	default:
		reader.signedDigest, err = parseSignedDigest(encoding)
	}
	if _, hasDecodedLength := header[decodedLengthHeader]; hasDecodedLength && err == nil {
		err = reader.parseDecodedLength(header) // Otherwise the framing of undeclared chunks would become contents.
	}
	if err != nil {
		return nil, err
	}
	return reader, nil
}

func (r *Reader) decodeChunks(header http.Header, signatures *signatureChain) error {
	r.source = newChunkDecoder(r.source, signatures, r.trailer)
	return r.parseDecodedLength(header)
}

func (r *Reader) parseDecodedLength(header http.Header) error {
	text := header.Get(decodedLengthHeader)
	size, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return gofakes3.ErrorMessagef(gofakes3.ErrMissingContentLength, "%s is %q, expected a byte count", decodedLengthHeader, text)
	}
	r.declaredSize = int64(size)
	return nil
}

func parseSignedDigest(text string) (*digest, error) {
	expected, err := hex.DecodeString(text)
	if err != nil || len(expected) != sha256.Size {
		return nil, gofakes3.ErrorInvalidArgument(contentSHA256Header, text, "expected a hexadecimal SHA-256, UNSIGNED-PAYLOAD or a SigV4 streaming mode")
	}
	return &digest{Hash: sha256.New(), expected: expected}, nil
}

// RemoveHeaders deletes the headers that describe the encoding and the checksums of a body.
func RemoveHeaders(header http.Header) {
	maps.DeleteFunc(header, func(name string, _ []string) bool {
		return IsChecksumHeader(name) || name == contentSHA256Header || name == decodedLengthHeader || name == contentMD5Header
	})
}

// GetSize returns the declared length of the decoded body, or -1 if it is unknown.
func (r *Reader) GetSize() int64 { return r.declaredSize }

// GetChecksum returns the header name and value of the verified checksum.
// Both are empty if the request has none or Read has not returned io.EOF.
func (r *Reader) GetChecksum() (name, value string) {
	if r.checksum == nil || r.err != io.EOF { //nolint:errorlint // io.EOF is never wrapped.
		return "", ""
	}
	return r.checksum.name, r.checksum.getValue()
}

func (r *Reader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer)
	r.readSize += int64(count)
	if r.signedDigest != nil {
		r.signedDigest.Write(buffer[:count])
	}
	if r.contentMD5 != nil {
		r.contentMD5.Write(buffer[:count])
	}
	if r.checksum != nil {
		r.checksum.Write(buffer[:count])
	}
	switch {
	case r.declaredSize >= 0 && r.readSize > r.declaredSize:
		count, r.err = 0, gofakes3.ErrorMessagef(gofakes3.ErrIncompleteBody, "the body exceeds its declared length of %d bytes", r.declaredSize)
	case errors.Is(err, io.EOF):
		r.err = r.verifyEnd()
	case err != nil:
		r.err = convertReadError(err)
	}
	return count, r.err
}

// verifyEnd returns io.EOF if the complete body is valid.
func (r *Reader) verifyEnd() error {
	if r.readSize < r.declaredSize {
		return gofakes3.ErrorMessagef(gofakes3.ErrIncompleteBody, "the body has %d bytes, expected %d", r.readSize, r.declaredSize)
	}
	if r.signedDigest != nil && !r.signedDigest.isMatch() {
		return gofakes3.ErrorMessagef(ErrContentSHA256Mismatch, "the body does not match %s", contentSHA256Header)
	}
	if r.contentMD5 != nil && !r.contentMD5.isMatch() {
		return gofakes3.ErrorMessage(gofakes3.ErrBadDigest, "the body does not match Content-MD5")
	}
	if r.checksum != nil {
		if err := r.checksum.verifyValue(r.trailer); err != nil {
			return err
		}
	}
	return io.EOF
}

func convertReadError(err error) error {
	if response, isResponse := errors.AsType[gofakes3.Error](err); isResponse {
		return response
	}
	return gofakes3.ErrorMessagef(gofakes3.ErrIncompleteBody, "read the body: %v", err)
}
