package gateway

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"html"
	"io"
	"net/http"
	"strings"

	"github.com/rclone/gofakes3"

	"custody/internal/frontend/gateway/payload"
	"custody/internal/frontend/gateway/staging"
)

const checksumElementPrefix = "Checksum"

// completionDocument is the body of CompleteMultipartUpload, with the checksums that gofakes3 drops.
type completionDocument struct {
	Parts []struct {
		PartNumber int
		ETag       string
		Elements   []xmlElement `xml:",any"`
	} `xml:"Part"`
}

// getPartChecksums returns the checksums of each listed part, as headers.
func (d *completionDocument) getPartChecksums() []http.Header {
	checksums := make([]http.Header, len(d.Parts))
	for index, part := range d.Parts {
		checksums[index] = http.Header{}
		for _, element := range part.Elements {
			if algorithm, isChecksum := strings.CutPrefix(element.XMLName.Local, checksumElementPrefix); isChecksum && element.Value != "" {
				checksums[index].Set(payload.ChecksumPrefix+algorithm, element.Value)
			}
		}
	}
	return checksums
}

// findChecksumName returns the header name of the one algorithm that an upload uses, or "" if it uses none.
func (c *call) findChecksumName(upload *staging.Upload) (found string, err error) {
	if algorithm := upload.Target.ChecksumAlgorithm; algorithm != "" {
		found = http.CanonicalHeaderKey(payload.ChecksumPrefix + algorithm)
	}
	for _, checksums := range append([]http.Header{c.objectChecksum}, c.completion.getPartChecksums()...) {
		for name := range checksums {
			if found = cmp.Or(found, name); found != name {
				return "", gofakes3.ErrorMessagef(gofakes3.ErrInvalidRequest, "the upload has the checksums %s and %s, expected one algorithm", found, name)
			}
		}
	}
	return found, nil
}

// verifyPartChecksums checks the listed checksum of each part and, unless the upload has a FULL_OBJECT
// checksum, the composite one. It returns the checksum of the object as client.Attributes.Checksums, or nil.
func (c *call) verifyPartChecksums(upload *staging.Upload, parts []staging.Part) (checksums map[string]string, err error) {
	name, err := c.findChecksumName(upload)
	if name == "" {
		return nil, err
	}
	digest, err := payload.NewChecksumHash(name)
	if err != nil {
		return nil, err
	}
	var partDigests []byte
	listedChecksums := c.completion.getPartChecksums()
	for index := range parts {
		if _, err := io.Copy(digest, upload.OpenParts(parts[index:index+1])); err != nil {
			return nil, err
		}
		actual := base64.StdEncoding.EncodeToString(digest.Sum(nil))
		if listed := listedChecksums[index].Get(name); listed != "" && listed != actual {
			return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidPart, "%s of part %d is %s, but the request lists %q", name, parts[index].Number, actual, listed)
		}
		partDigests = digest.Sum(partDigests)
		digest.Reset()
	}
	if c.hasFullObjectChecksum || upload.Target.HasFullObjectChecksum {
		_, err := io.Copy(digest, upload.OpenParts(parts))
		return newStoredChecksums(name, base64.StdEncoding.EncodeToString(digest.Sum(nil))), err
	}
	digest.Write(partDigests)
	encoded := base64.StdEncoding.EncodeToString(digest.Sum(nil))
	composite := fmt.Sprintf("%s-%d", encoded, len(parts))
	if declared := c.objectChecksum.Get(name); declared != "" && declared != composite && declared != encoded {
		return nil, gofakes3.ErrorMessagef(gofakes3.ErrBadDigest, "%s is %q, but the composite checksum of the parts is %s", name, declared, composite)
	}
	return newStoredChecksums(name, composite), nil
}

// isCompositeChecksum recognizes the part count after the base64 digest.
func isCompositeChecksum(value string) bool { return strings.Contains(value, "-") }

// formatChecksumElements returns stored checksums as the XML elements of a CompleteMultipartUploadResult.
func formatChecksumElements(checksums map[string]string) string {
	var elements strings.Builder
	for algorithm, value := range checksums {
		if _, err := payload.NewChecksumHash(http.CanonicalHeaderKey(payload.ChecksumPrefix + algorithm)); err != nil {
			continue // A Go program may store any name.
		}
		checksumType := "FULL_OBJECT"
		if isCompositeChecksum(value) {
			checksumType = "COMPOSITE"
		}
		fmt.Fprintf(&elements, "<%[1]s>%[2]s</%[1]s><ChecksumType>%[3]s</ChecksumType>", checksumElementPrefix+strings.ToUpper(algorithm), html.EscapeString(value), checksumType)
	}
	return elements.String()
}
