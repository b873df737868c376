package protocol

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// GetTextKey returns the form in which names and failure domains are compared. It ignores letter case, spacing,
// Unicode composition, format characters, and a word processor's apostrophes, quotes and dashes.
func GetTextKey(text string) string {
	return norm.NFC.String(strings.Join(strings.Fields(strings.Map(foldCharacter, text)), " "))
}

func foldCharacter(character rune) rune {
	switch {
	case character <= unicode.MaxASCII:
	case strings.ContainsRune("‘’ʼ", character):
		return '\''
	case strings.ContainsRune("“”", character):
		return '"'
	case unicode.Is(unicode.Dash, character):
		return '-'
	case unicode.Is(unicode.Cf, character):
		return -1
	}
	return unicode.ToLower(character)
}
