package release

import (
	"io/fs"
	"os"
	"strings"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
)

// A word is what "wc -w" counts.
func TestDocumentationStaysWithinItsWordLimits(t *testing.T) {
	root := os.DirFS(harness.RepositoryRoot)
	for pattern, maxWordCount := range map[string]int{"README.md": 1310, "CHANGELOG.md": 1500, "docs/*.md": 32_000} {
		wordCount := 0
		for _, path := range testassert.RequireValue(fs.Glob(root, pattern)) {
			wordCount += len(strings.Fields(string(testassert.RequireValue(fs.ReadFile(root, path)))))
		}
		if wordCount == 0 || wordCount > maxWordCount {
			t.Errorf("%s has %d words, expected 1 to %d", pattern, wordCount, maxWordCount)
		}
	}
}
