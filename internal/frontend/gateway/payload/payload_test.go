package payload

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/rclone/gofakes3"
)

// The signed requests are the worked examples of the Amazon S3 SigV4 streaming documentation.
const (
	exampleSecretKey  = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
	exampleCredential = "AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request,SignedHeaders=host,Signature="
	exampleSize       = 65536 + 1024

	helloSHA256        = "2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824"
	helloCRC32         = "NhCmhg=="
	helloWithTrailer   = "3\r\nhel\r\n2\r\nlo\r\n0\r\nx-amz-checksum-crc32:" + helloCRC32 + "\r\n\r\n"
	crc32TrailerHeader = "x-amz-checksum-crc32"
)

func newHeader(pairs ...string) http.Header {
	header := http.Header{}
	for index := 0; index < len(pairs); index += 2 {
		header.Set(pairs[index], pairs[index+1])
	}
	return header
}

func newTrailerHeader(decodedSize int) http.Header {
	return newHeader(contentSHA256Header, unsignedChunksAndTrailer, decodedLengthHeader, strconv.Itoa(decodedSize), trailerHeader, crc32TrailerHeader)
}

func newSignedHeader(encoding, seedSignature string) http.Header {
	return newHeader(contentSHA256Header, encoding, decodedLengthHeader, strconv.Itoa(exampleSize),
		"X-Amz-Date", "20130524T000000Z", "Authorization", exampleCredential+seedSignature)
}

func formatSignedChunks(first, second, last string) string {
	return "10000;chunk-signature=" + first + "\r\n" + strings.Repeat("a", 65536) + "\r\n" +
		"400;chunk-signature=" + second + "\r\n" + strings.Repeat("a", 1024) + "\r\n" +
		"0;chunk-signature=" + last + "\r\n"
}

func decodeBody(header http.Header, body string) (string, error) {
	reader, err := NewReader(header, iotest.HalfReader(strings.NewReader(body)), int64(len(body)), exampleSecretKey)
	if err != nil {
		return "", err
	}
	decoded, err := io.ReadAll(reader)
	return string(decoded), err
}

func TestReader(t *testing.T) {
	signedHeader := newSignedHeader(signedChunks, "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9")
	signedBody := formatSignedChunks(
		"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
		"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
		"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9") + "\r\n"
	signedTrailerHeader := newSignedHeader(signedChunksAndTrailer, "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e")
	signedTrailerHeader.Set(trailerHeader, "x-amz-checksum-crc32c")
	signedTrailerBody := formatSignedChunks(
		"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
		"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
		"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992") +
		"x-amz-checksum-crc32c:sOO8/Q==\r\n" +
		"x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"
	example := strings.Repeat("a", exampleSize)

	for _, testCase := range []struct {
		name         string
		header       http.Header
		body         string
		expectedBody string
		expectedCode gofakes3.ErrorCode
	}{
		{"unsigned", newHeader(contentSHA256Header, unsignedPayload), "hello", "hello", ""},
		{"signed digest", newHeader(contentSHA256Header, helloSHA256), "hello", "hello", ""},
		{"wrong signed digest", newHeader(contentSHA256Header, helloSHA256), "hellO", "", ErrContentSHA256Mismatch},
		{"unknown encoding", newHeader(contentSHA256Header, "STREAMING-OTHER"), "", "", gofakes3.ErrInvalidArgument},
		{"body under a signature of none", newHeader("Authorization", exampleCredential), "hello", "", ErrContentSHA256Mismatch},
		{"Content-MD5", newHeader(contentMD5Header, "XUFAKrxLKna5cZ2REBfFkg=="), "hello", "hello", ""},
		{"wrong Content-MD5", newHeader(contentMD5Header, "XUFAKrxLKna5cZ2REBfFkg=="), "hellO", "", gofakes3.ErrBadDigest},
		{"CRC32 header", newHeader(crc32TrailerHeader, helloCRC32), "hello", "hello", ""},
		{"CRC64NVME header", newHeader("x-amz-checksum-crc64nvme", "rosUhgp5mIg="), "123456789", "123456789", ""},
		{"wrong CRC32 header", newHeader(crc32TrailerHeader, helloCRC32), "hellO", "", gofakes3.ErrBadDigest},
		{"unknown algorithm", newHeader("x-amz-checksum-other", "AAAA"), "", "", gofakes3.ErrInvalidRequest},
		{"trailer", newTrailerHeader(5), helloWithTrailer, "hello", ""},
		{"empty with trailer", newTrailerHeader(0), "0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", "", ""},
		{"wrong trailer", newTrailerHeader(5), strings.Replace(helloWithTrailer, "lo", "lO", 1), "", gofakes3.ErrBadDigest},
		{"missing trailer", newTrailerHeader(5), "5\r\nhello\r\n0\r\n\r\n", "", gofakes3.ErrInvalidRequest},
		{"shorter than declared", newTrailerHeader(6), helloWithTrailer, "", gofakes3.ErrIncompleteBody},
		{"longer than declared", newTrailerHeader(4), helloWithTrailer, "", gofakes3.ErrIncompleteBody},
		{"no final chunk", newTrailerHeader(5), "5\r\nhello\r\n", "", gofakes3.ErrIncompleteBody},
		{"signed chunks", signedHeader, signedBody, example, ""},
		{"modified chunk", signedHeader, strings.Replace(signedBody, "aaaa", "aaab", 1), "", ErrSignatureMismatch},
		{"signed trailer", signedTrailerHeader, signedTrailerBody, example, ""},
		{"modified trailer", signedTrailerHeader, strings.Replace(signedTrailerBody, "sOO8", "sOO9", 1), "", ErrSignatureMismatch},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			decoded, err := decodeBody(testCase.header, testCase.body)
			if !gofakes3.HasErrorCode(err, testCase.expectedCode) {
				t.Fatalf("error is %v, expected code %q", err, testCase.expectedCode)
			}
			if err == nil && decoded != testCase.expectedBody {
				t.Errorf("decoded body is %.20q, expected %.20q", decoded, testCase.expectedBody)
			}
		})
	}
}

func FuzzChunkedBody(f *testing.F) {
	f.Add(helloWithTrailer, 5)
	f.Add("7fffffffffffffff\r\nhello", 5)
	f.Add("0;chunk-signature=00\r\n\r\n", 0)
	f.Fuzz(func(t *testing.T, body string, decodedSize int) {
		decoded, err := decodeBody(newTrailerHeader(decodedSize), body)
		if err == nil && len(decoded) != decodedSize {
			t.Errorf("accepted %d bytes, expected the declared %d", len(decoded), decodedSize)
		}
		if _, err := decodeBody(newSignedHeader(signedChunks, "00"), body); err == nil {
			t.Error("accepted chunks without valid signatures")
		}
	})
}
