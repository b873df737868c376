// Package textfile converts text files, as editors and shells save them, to UTF-8, and finds the table in a CSV file.
package textfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrNotText is the error for a file in another encoding.
var ErrNotText = errors.New("file is not UTF-8 text: save it as UTF-8")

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

// ReadText returns UTF-8, or UTF-16 with a byte order mark, as a string of at most maxSize bytes whose lines end in LF.
func ReadText(reader io.Reader, maxSize int64) (string, error) {
	text, err := ReadVerbatimText(reader, maxSize)
	if err == nil && strings.ContainsRune(text, 0) {
		return "", ErrNotText
	}
	return NormalizeLineEnds(text), err
}

// ReadVerbatimText is ReadText, but keeps every CR, and accepts NUL.
func ReadVerbatimText(reader io.Reader, maxSize int64) (string, error) {
	decoded, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, NewDecoder()), maxSize+1))
	switch {
	case err != nil:
		return "", err
	case int64(len(decoded)) > maxSize:
		return "", fmt.Errorf("file exceeds the limit of %d bytes", maxSize)
	case !utf8.Valid(decoded):
		return "", ErrNotText
	}
	return string(decoded), nil
}

// NormalizeLineEnds replaces CRLF and CR by LF.
func NormalizeLineEnds(text string) string {
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
}
