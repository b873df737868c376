package release

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
)

const codeMapPath = harness.RepositoryRoot + "/docs/code.md"

// codeReferencePattern captures the path and the optional function names of "`holder/receive.go`: `AcceptStream`, `finishCommit`".
var codeReferencePattern = regexp.MustCompile("`([\\w/]+\\.go)`(?:: (`\\w+`(?:, `\\w+`)*))?")

func TestCodeMapNamesExistingFunctions(t *testing.T) {
	checkCodeReferences(t, codeMapPath)
}

func TestProtocolNamesExistingFiles(t *testing.T) {
	checkCodeReferences(t, harness.RepositoryRoot+"/docs/protocol.md")
}

func checkCodeReferences(t *testing.T, pagePath string) {
	t.Helper()
	page, err := os.ReadFile(pagePath)
	testassert.RequireNoError(t, err)
	references := codeReferencePattern.FindAllStringSubmatch(string(page), -1)
	if len(references) == 0 {
		t.Fatalf("%s has no reference that matches %s", pagePath, codeReferencePattern)
	}
	for _, reference := range references {
		path := reference[1]
		if !strings.HasPrefix(path, "/") {
			path = "internal/" + path
		}
		source, err := os.ReadFile(filepath.Join(harness.RepositoryRoot, path))
		testassert.RequireNoError(t, err)
		for _, name := range regexp.MustCompile(`\w+`).FindAllString(reference[2], -1) {
			if !regexp.MustCompile(`(?m)^func (\(.*?\) )?` + name + `\b`).Match(source) {
				t.Errorf("%s has no function %s: update %s", path, name, pagePath)
			}
		}
	}
}

func TestCodeMapListsEveryPackage(t *testing.T) {
	page, err := os.ReadFile(codeMapPath)
	testassert.RequireNoError(t, err)
	for _, pattern := range []string{harness.RepositoryRoot + "/internal/*/*.go", harness.RepositoryRoot + "/internal/*/*/*.go", harness.RepositoryRoot + "/internal/*/*/*/*.go"} {
		paths, err := filepath.Glob(pattern)
		testassert.RequireNoError(t, err)
		for _, path := range paths {
			if directory := filepath.Dir(path); !strings.Contains(string(page), "`"+filepath.Base(directory)+"`") {
				t.Fatalf("%s does not list the package %s", codeMapPath, directory)
			}
		}
	}
}

func TestPageOfKnownIssuesListsExactlyTheExpectedFailures(t *testing.T) {
	root := os.DirFS(harness.RepositoryRoot)
	page, err := fs.ReadFile(root, "docs/known-issues.md")
	testassert.RequireNoError(t, err)
	var listed, defined []string
	for _, line := range regexp.MustCompile(`(?m)^Tests: (.*)$`).FindAllStringSubmatch(string(page), -1) {
		listed = append(listed, regexp.MustCompile(`\w+`).FindAllString(line[1], -1)...)
	}
	testPattern := regexp.MustCompile(`(?m)^func TestKnownIssue(\w+)\(t \*testing\.T\)`)
	testassert.RequireNoError(t, fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, match := range testPattern.FindAllStringSubmatch(string(source), -1) {
			defined = append(defined, match[1])
		}
		return err
	}))
	for _, name := range slices.Concat(listed, defined) {
		if isListed, isDefined := slices.Contains(listed, name), slices.Contains(defined, name); isListed != isDefined {
			t.Errorf("TestKnownIssue%s: it is in docs/known-issues.md: %t; it exists: %t", name, isListed, isDefined)
		}
	}
	if len(defined) == 0 {
		t.Errorf("no test matches %s", testPattern)
	}
}
