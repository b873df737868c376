package release

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
)

var (
	// relativeLinkPattern captures the path and the anchor of a Markdown link without a scheme.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func listHeadingAnchors(page []byte) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(string(page), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestReleaseDocumentationHasNoBrokenLink(t *testing.T) {
	t.Parallel()
	outputDirectory := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), harness.FindTool(t, "bash"), harness.RepositoryRoot+"/scripts/copy-docs.sh", outputDirectory).CombinedOutput(); err != nil {
		t.Fatalf("copy-docs.sh: %v\n%s", err, output)
	}
	files, linkCount := os.DirFS(outputDirectory), 0
	testassert.RequireNoError(t, fs.WalkDir(files, ".", func(pagePath string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(pagePath) != ".md" {
			return err
		}
		page, err := fs.ReadFile(files, pagePath)
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(string(page), -1) {
			linkCount++
			targetPath, anchor := pagePath, link[2]
			if link[1] != "" {
				targetPath = path.Join(path.Dir(pagePath), link[1])
			}
			if _, err := fs.Stat(files, targetPath); err != nil {
				t.Errorf("%s has a broken link: %v", pagePath, err)
			} else if target, _ := fs.ReadFile(files, targetPath); anchor != "" && !slices.Contains(listHeadingAnchors(target), anchor) {
				t.Errorf("%s links to %s#%s, which is no heading", pagePath, targetPath, anchor)
			}
		}
		return err
	}))
	if linkCount == 0 {
		t.Errorf("no link matches %s", relativeLinkPattern)
	}
}
