package cli

import (
	"regexp"
	"runtime"
	"strings"
)

var plainArgumentPattern = regexp.MustCompile(`^[\w./:@+-]+$`)

// quoteArgument makes text one word of a shell command.
func quoteArgument(text string) string {
	switch {
	case plainArgumentPattern.MatchString(text):
		return text
	case runtime.GOOS == "windows":
		return `"` + text + `"`
	}
	return quoteShellWord(text)
}

// quoteShellWord returns text as one word of a POSIX shell command.
func quoteShellWord(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
