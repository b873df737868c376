package fsutil

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"custody/test/testassert"
)

func requireOnlyFile(t *testing.T, path, expected string) {
	t.Helper()
	contents, err := os.ReadFile(path)
	testassert.RequireNoError(t, err)
	entries, err := os.ReadDir(filepath.Dir(path))
	testassert.RequireNoError(t, err)
	if string(contents) != expected || len(entries) != 1 {
		t.Fatalf("contents are %q among %d files, expected %q in the only file", contents, len(entries), expected)
	}
}

func TestWriteFileReplacesContentsAndMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings")
	for _, mode := range []fs.FileMode{0o644, 0o600} {
		testassert.RequireNoError(t, WriteFile(path, []byte(mode.String()), mode))
		requireOnlyFile(t, path, mode.String())
		information, err := os.Stat(path)
		testassert.RequireNoError(t, err)
		if runtime.GOOS != "windows" && information.Mode() != mode {
			t.Errorf("mode is %v, expected %v", information.Mode(), mode)
		}
	}
}

func TestFailedReplacementKeepsPreviousContents(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings")
	testassert.RequireNoError(t, WriteFile(path, []byte("previous"), 0o600))
	err := ReplaceFile(path, 0o600, func(writer io.Writer) error {
		_, _ = writer.Write([]byte("partial"))
		return io.ErrShortWrite
	})
	if !errors.Is(err, io.ErrShortWrite) {
		t.Fatalf("error is %v, expected %v", err, io.ErrShortWrite)
	}
	requireOnlyFile(t, path, "previous")
	testassert.RequireNoError(t, os.WriteFile(path+".tmp-"+"1", nil, 0o600))
	testassert.RequireNoError(t, RemoveTemporaryFiles(path))
	requireOnlyFile(t, path, "previous")
}

func TestMissingDirectoryIsNotRecreated(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing")
	path := filepath.Join(directory, "file")
	_, lockErr := LockDirectory(directory)
	_, spaceErr := GetFreeBytes(directory)
	errs := []error{WriteFile(path, nil, 0o600), RemoveFile(path), SyncDirectory(directory), lockErr, spaceErr}
	_, statErr := os.Stat(directory)
	for i, err := range append(errs, statErr) {
		if !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("error %d is %v, expected %v", i, err, fs.ErrNotExist)
		}
	}
}

func TestLockIsExclusiveUntilClosed(t *testing.T) {
	directory := t.TempDir()
	first, err := LockDirectory(directory)
	testassert.RequireNoError(t, err)
	if _, err := LockDirectory(directory); !errors.Is(err, ErrLocked) || !strings.Contains(err.Error(), directory) {
		t.Fatalf("error is %v, expected ErrLocked with the directory's path", err)
	}
	testassert.RequireNoError(t, first.Close())
	second, err := LockDirectory(directory)
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, second.Close())
}

func TestChecksDetectReplacedFile(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot replace an open file")
	}
	directory := t.TempDir()
	lock, err := LockDirectory(directory)
	testassert.RequireNoError(t, err)
	defer lock.Close()
	testassert.RequireNoError(t, errors.Join(lock.Check(), CheckNotDeleted(lock.file)))
	testassert.RequireNoError(t, WriteFile(filepath.Join(directory, LockFileName), nil, 0o600))
	for _, err := range []error{lock.Check(), CheckNotDeleted(lock.file)} {
		if !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("error is %v, expected %v", err, fs.ErrNotExist)
		}
	}
}

func TestNewAlignedBuffer(t *testing.T) {
	for _, size := range []int{1, 512, 5000, 1 << 20} {
		buffer := NewAlignedBuffer(size)
		if address := uintptr(unsafe.Pointer(&buffer[0])); len(buffer) != size || address%PageSize != 0 {
			t.Errorf("buffer has length %d at %#x, expected length %d at a page boundary", len(buffer), address, size)
		}
	}
}

func TestWriteFileAcceptsTheLongestName(t *testing.T) {
	path := filepath.Join(t.TempDir(), strings.Repeat("𝄞", 63)+"txt")
	testassert.RequireNoError(t, WriteFile(path, []byte("contents"), 0o600))
	requireOnlyFile(t, path, "contents")
}

func TestCreateDirectoryCreatesAncestorsAndRefusesAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "parent", "child")
	for range 2 {
		testassert.RequireNoError(t, CreateDirectory(path, 0o700))
	}
	filePath := filepath.Join(path, "file")
	testassert.RequireNoError(t, WriteFile(filePath, nil, 0o600))
	if CreateDirectory(filePath, 0o700) == nil {
		t.Fatal("CreateDirectory accepted the path of a file")
	}
}
