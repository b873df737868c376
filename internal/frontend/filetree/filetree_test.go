package filetree

import (
	"bytes"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"

	"custody/test/testassert"
)

func TestPartitionedPathsKeepEveryPathInOrder(t *testing.T) {
	const partitionCount = 4
	paths := newPartitionedPaths(partitionCount)
	defer paths.Close()
	var expected [partitionCount][]string
	for number := range 5000 {
		// The last partition stays empty.
		index, path := number%(partitionCount-1), fmt.Sprintf("directory/file\n%d", number)
		expected[index] = append(expected[index], path)
		if err := paths.addPath(index, path); err != nil {
			t.Fatal(err)
		}
	}
	for index := range partitionCount {
		if size := len(paths.partitions[index].buffer); size >= extentSize {
			t.Errorf("partition %d keeps %d bytes in memory, expected fewer than %d", index, size, extentSize)
		}
		if actual, err := paths.readPaths(index); err != nil || !slices.Equal(actual, expected[index]) {
			t.Errorf("partition %d has %d paths with error %v, expected %d", index, len(actual), err, len(expected[index]))
		}
	}
}

func TestPartitionedPathsWriteNoNameToTheTemporaryFile(t *testing.T) {
	const name = "informants/1974.pdf"
	paths := newPartitionedPaths(1)
	defer paths.Close()
	for paths.fileSize == 0 {
		testassert.RequireNoError(t, paths.addPath(0, name))
	}
	contents, err := io.ReadAll(io.NewSectionReader(paths.file, 0, paths.fileSize))
	testassert.RequireNoError(t, err)
	if bytes.Contains(contents, []byte(name)) {
		t.Errorf("the temporary file contains %q, expected only ciphertext", name)
	}
}

func TestGetLocalPath(t *testing.T) {
	for _, testCase := range []struct {
		relative    string
		size        int64
		path        string // Empty if the name must be refused.
		isDirectory bool
	}{
		{"a/b.txt", 1, "a/b.txt", false},
		{"empty", 0, "empty", false},
		{"a/", 0, "a", true},
		{"", 0, ".", true},
		{relative: "", size: 1},
		{relative: "a/", size: 1},
		{relative: "a//b"},
		{relative: "."},
		{relative: "a/./b"},
		{relative: "../a"},
		{relative: "a/../b"},
		{relative: "/a"},
		{relative: "a\x00b"},
	} {
		path, isDirectory, err := getLocalPath(testCase.relative, testCase.size)
		if filepath.ToSlash(path) != testCase.path || isDirectory != testCase.isDirectory || (err != nil) != (testCase.path == "") {
			t.Errorf("result is %q, %t, %v, expected %+v", path, isDirectory, err, testCase)
		}
	}
}

func TestPathClaimsRefuseAnotherSpellingOfAFile(t *testing.T) {
	claims := newPathClaims()
	for _, path := range []string{"cases/Report.txt", "cases/report.pdf", "caf\u00e9"} {
		testassert.RequireNoError(t, claims.claimPath(path))
	}
	for _, path := range []string{"cases/report.txt", "CASES/Report.txt", "CAFE\u0301"} {
		testassert.RequireErrorText(t, claims.claimPath(path), "letter case")
	}
}
