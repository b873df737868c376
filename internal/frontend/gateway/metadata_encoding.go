package gateway

import (
	"encoding/base64"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/rclone/gofakes3"
)

// S3 tools change or copy a document by storing the headers of its HeadObject again, so those must state all its metadata.
// A value that a header cannot carry becomes an encoded word of RFC 2047, as in S3. The keys that cannot have a header share one.
const (
	// packedMetadataKey has a value in the form of a URL's query.
	packedMetadataKey = "custody-other"
	// maxSimpleKeyCount leaves room for the other headers of a response, of which Python's http.client accepts 100.
	maxSimpleKeyCount = 75

	encodedWordPrefix, encodedWordSuffix = "=?UTF-8?B?", "?="
)

var (
	headerNamePattern = regexp.MustCompile("^[\\w!#$%&'*+.^`|~-]+$")
	// storedHeaders are the standard headers that count as metadata.
	storedHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires", "X-Amz-Website-Redirect-Location"}
)

// encodeMetadata returns metadata as headers can carry it. With needsSimpleHeaders they are few, and in ASCII.
func encodeMetadata(metadata map[string]string, needsSimpleHeaders bool) map[string]string {
	encoded, packed, keyCount := make(map[string]string, len(metadata)), url.Values{}, 0
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		switch value := metadata[key]; {
		case strings.HasPrefix(key, systemMetadataPrefix):
			encoded[key] = value
		case !headerNamePattern.MatchString(key), key == packedMetadataKey, needsSimpleHeaders && keyCount == maxSimpleKeyCount:
			packed.Set(key, value)
		default:
			encoded[key] = encodeValue(value, needsSimpleHeaders)
			keyCount++
		}
	}
	if len(packed) > 0 {
		encoded[packedMetadataKey] = packed.Encode()
	}
	return encoded
}

func encodeValue(value string, needsASCII bool) string {
	isAltered := func(character rune) bool {
		return character < ' ' && character != '\t' || character == unicode.MaxASCII || needsASCII && character > unicode.MaxASCII
	}
	if !strings.ContainsFunc(value, isAltered) && value == strings.Trim(value, " \t") {
		return value
	}
	return encodedWordPrefix + base64.StdEncoding.EncodeToString([]byte(value)) + encodedWordSuffix
}

// decodeValue reverses only the results of encodeValue, so that a client reads any other encoded word as it has stored it.
func decodeValue(value string) string {
	decoded, err := base64.StdEncoding.DecodeString(strings.TrimSuffix(strings.TrimPrefix(value, encodedWordPrefix), encodedWordSuffix))
	if err == nil && encodeValue(string(decoded), true) == value {
		return string(decoded)
	}
	return value
}

// decodeMetadataHeaders reverses encodeMetadata in the headers of a store, and limits the size of the result.
func decodeMetadataHeaders(header http.Header) error {
	packed, err := url.ParseQuery(header.Get(userMetadataPrefix + packedMetadataKey))
	if err != nil {
		return gofakes3.ErrorMessagef(gofakes3.ErrInvalidArgument, "the metadata %s is not as HeadObject returns it: %v", packedMetadataKey, err)
	}
	header.Del(userMetadataPrefix + packedMetadataKey)
	for name, values := range header {
		if strings.HasPrefix(name, userMetadataPrefix) {
			values[0] = decodeValue(values[0])
		}
	}
	for key := range packed {
		if name := userMetadataPrefix + key; len(header.Values(name)) == 0 && !strings.HasPrefix(key, systemMetadataPrefix) {
			header.Set(name, packed.Get(key))
		}
	}
	size := 0
	for name, values := range header {
		if key, isUserMetadata := strings.CutPrefix(name, userMetadataPrefix); isUserMetadata || slices.Contains(storedHeaders, name) {
			size += len(key) + len(values[0])
		}
	}
	if size > maxMetadataSize {
		return gofakes3.ErrorMessagef(gofakes3.ErrMetadataTooLarge, "the metadata has %d bytes, expected at most %d", size, maxMetadataSize)
	}
	return nil
}
