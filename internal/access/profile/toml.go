package profile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"custody/internal/base/textfile"
)

// DecodeTOML parses a document whose top-level key "version" must equal expectedVersion, into a struct that
// has a field for that key. It accepts CRLF and a byte order mark, and rejects unknown keys by name.
func DecodeTOML[Document any](text []byte, expectedVersion int, document *Document) error {
	text, err := textfile.DecodeText(text)
	if err != nil {
		return err
	}
	var header struct {
		Version int `toml:"version"`
	}
	if err := toml.Unmarshal(text, &header); err != nil {
		return describeDecodeError(err)
	}
	if header.Version == 0 {
		return fmt.Errorf("the key \"version\" is missing, expected version = %d", expectedVersion)
	}
	if header.Version != expectedVersion {
		return fmt.Errorf("version is %d, expected %d: use the release of custody that wrote the file", header.Version, expectedVersion)
	}
	return describeDecodeError(toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(document))
}

// describeDecodeError adds line numbers and key names, but no excerpt, which may be secret.
func describeDecodeError(err error) error {
	if unknown, found := errors.AsType[*toml.StrictMissingError](err); found {
		var keys []string
		for _, entry := range unknown.Errors {
			line, _ := entry.Position()
			keys = append(keys, fmt.Sprintf("%q on line %d", strings.Join(entry.Key(), "."), line))
		}
		return fmt.Errorf("unknown key %s", strings.Join(keys, ", "))
	}
	if syntax, found := errors.AsType[*toml.DecodeError](err); found {
		line, _ := syntax.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}
