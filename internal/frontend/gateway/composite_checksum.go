package gateway

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"hash"
	"html"
	"net/http"
	"slices"
	"strings"

	"github.com/rclone/gofakes3"

	"custody/internal/frontend/gateway/compat"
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
	found = upload.Target.ChecksumName
	for _, checksums := range append([]http.Header{c.objectChecksum}, c.completion.getPartChecksums()...) {
		for name := range checksums {
			if found = cmp.Or(found, name); found != name {
				return "", gofakes3.ErrorMessagef(gofakes3.ErrInvalidRequest, "the upload has the checksums %s and %s, expected one algorithm", found, name)
			}
		}
	}
	if found != "" {
		_, err = payload.NewChecksumHash(found)
	}
	return found, err
}

// partObserver computes what a completion checks. It implements staging.Observer.
type partObserver struct {
	zeros        compat.ZeroCounter
	checksumName string
	part, whole  hash.Hash // Nil without a supported checksumName.
	partDigests  [][]byte
}

func newPartObserver(checksumName string) *partObserver {
	observer := &partObserver{checksumName: checksumName}
	// findChecksumName refuses an unsupported one.
	observer.part, _ = payload.NewChecksumHash(checksumName)
	observer.whole, _ = payload.NewChecksumHash(checksumName)
	return observer
}

func (o *partObserver) Write(data []byte) (int, error) {
	if o.part != nil {
		o.part.Write(data)
		o.whole.Write(data)
	}
	return o.zeros.Write(data)
}

func (o *partObserver) EndPart() {
	if o.part != nil {
		o.partDigests = append(o.partDigests, o.part.Sum(nil))
		o.part.Reset()
	}
}

// verifyChecksums checks the listed checksum of each part, and the FULL_OBJECT or else the composite one.
// It returns the checksum of the object as client.Attributes.Checksums, or nil.
func (c *call) verifyChecksums(upload *staging.Upload, observer *partObserver) (checksums map[string]string, err error) {
	name := observer.checksumName
	if name == "" {
		return nil, nil
	}
	for index, listedChecksums := range c.completion.getPartChecksums() {
		actual := base64.StdEncoding.EncodeToString(observer.partDigests[index])
		if listed := listedChecksums.Get(name); listed != "" && listed != actual {
			return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidPart, "%s of part %d is %s, but the request lists %q", name, c.completion.Parts[index].PartNumber, actual, listed)
		}
	}
	if c.hasFullObjectChecksum || upload.Target.HasFullObjectChecksum {
		return newStoredChecksums(name, base64.StdEncoding.EncodeToString(observer.whole.Sum(nil))), payload.VerifyChecksum(c.objectChecksum, observer.whole)
	}
	defer observer.part.Reset()
	observer.part.Write(slices.Concat(observer.partDigests...))
	encoded := base64.StdEncoding.EncodeToString(observer.part.Sum(nil))
	composite := fmt.Sprintf("%s-%d", encoded, len(observer.partDigests))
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
