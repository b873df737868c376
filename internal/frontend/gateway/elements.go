package gateway

import (
	"bytes"
	"errors"
	"io"
	"path"
	"slices"

	xxml "github.com/minio/xxml"
	"github.com/rclone/gofakes3"
)

// elementSchema has the patterns of the permitted children of each XML element. The root has the name "".
type elementSchema map[string][]string

var (
	bucketSchema     = elementSchema{"": {"LocationConstraint"}}
	deletionSchema   = elementSchema{"": {"Object", "Quiet"}, "Object": {"Key", "VersionId", "ETag", "LastModifiedTime", "Size"}}
	completionSchema = elementSchema{"": {"Part"}, "Part": {"PartNumber", "ETag", checksumElementPrefix + "*", "LastModified", "Size"}}
)

// xmlElement is any element with text.
type xmlElement struct {
	XMLName xxml.Name
	Value   string `xml:",chardata"`
}

// decodeDocument uses the decoder of gofakes3, and refuses what that would drop: an
// element outside schema, all but the last of repeated values, and a second root.
func decodeDocument(body []byte, schema elementSchema, document any) error {
	err := xxml.Unmarshal(body, document)
	if err == nil {
		err = schema.checkChildren(xxml.NewDecoder(bytes.NewReader(body)), nil)
	}
	if err != nil {
		return gofakes3.ErrorMessage(gofakes3.ErrMalformedXML, err.Error())
	}
	return nil
}

// checkChildren reads to the end of parent, which is nil for the whole document.
func (s elementSchema) checkChildren(decoder *xxml.Decoder, parent *string) error {
	seenNames := map[string]bool{}
	for {
		token, err := decoder.Token()
		if _, isEnd := token.(xxml.EndElement); isEnd || errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		child, isStart := token.(xxml.StartElement)
		if !isStart {
			continue
		}
		name := ""
		if parent != nil {
			name = child.Name.Local
		}
		isPermitted := parent == nil || slices.ContainsFunc(s[*parent], func(pattern string) bool {
			isMatch, _ := path.Match(pattern, name) // The patterns are valid.
			return isMatch
		})
		// Only the elements that have children form lists.
		if isList := name != "" && s[name] != nil; !isPermitted || seenNames[name] && !isList {
			return errors.New("the element " + child.Name.Local + " is repeated, misplaced or not implemented")
		}
		seenNames[name] = true
		if err := s.checkChildren(decoder, &name); err != nil {
			return err
		}
	}
}
