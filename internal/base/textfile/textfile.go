// Package textfile converts text files, as editors and shells save them, to UTF-8.
package textfile

import (
	"os"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewDecoder returns a transformer that decodes UTF-8 or UTF-16 with a byte order mark, and copies any other input.
func NewDecoder() transform.Transformer { return unicode.BOMOverride(encoding.Nop.NewDecoder()) }

// DecodeText applies NewDecoder to data.
func DecodeText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(NewDecoder(), data)
	return text, err
}

// ReadFile returns the decoded contents of a file.
func ReadFile(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text, err := DecodeText(data)
	return string(text), err
}
