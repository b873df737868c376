package filetree

import (
	"reflect"
	"strings"
	"testing"

	"custody/test/testassert"
)

func TestAttributeFileIsReadAsEditorsSaveIt(t *testing.T) {
	const line = `{"name":"a.txt","md5":"00ff","content_type":"text/plain","metadata":{"origin":"<Köln>"}}`
	expected := attributeEntries{"a.txt": {Name: "a.txt", MD5: "00ff", ContentType: "text/plain", Metadata: map[string]string{"origin": "<Köln>"}}}
	for _, text := range []string{line, "\ufeff" + line + "\r\n", "\n  " + line + "\n\n"} {
		if actual, err := parseAttributeFile(strings.NewReader(text)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q is read as %+v with the error %v, expected %+v", text, actual, err, expected)
		}
	}
	if actual := string(expected.encodeFile()); actual != line+"\n" {
		t.Errorf("the file is %q, expected %q", actual, line)
	}
}

func TestAttributeFileErrorNamesTheLine(t *testing.T) {
	for line, cause := range map[string]string{
		`{"name":"a"}`:                "no other line has",
		`{}`:                          `name is ""`,
		`{"name":"b","type":"text"}`:  `"type"`,
		`{"name":"b"} {"name":"c"}`:   "one JSON object",
		"{\"name\":\"K\xf6ln\"}":      "UTF-8",
		strings.Repeat("x", 64<<10+1): "too long",
	} {
		_, err := parseAttributeFile(strings.NewReader("{\"name\":\"a\"}\n" + line))
		testassert.RequireErrorText(t, err, "line 2")
		testassert.RequireErrorText(t, err, cause)
	}
}
