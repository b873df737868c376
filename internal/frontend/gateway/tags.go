package gateway

import (
	"encoding/xml"
	"net/http"
)

// emptyTagging is the tag set of every object, because the gateway refuses each write that has tags.
type emptyTagging struct {
	XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ Tagging"`
	TagSet  struct{}
}

// writeTagSet implements GetObjectTagging, which the aws CLI calls before a multipart copy.
func (b *backend) writeTagSet(response *responseWriter, request *http.Request) error {
	bucket, key := splitPath(request.URL.Path)
	if _, err := b.HeadObject(request.Context(), bucket, key); err != nil {
		return err
	}
	response.writeXML(http.StatusOK, emptyTagging{})
	return nil
}
