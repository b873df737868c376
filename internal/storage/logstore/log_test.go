package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"custody/test/testassert"
)

func createRecords(sizes ...int) (records [][]byte) {
	for i, size := range sizes {
		records = append(records, bytes.Repeat([]byte{byte('a' + i)}, size))
	}
	return records
}

// openLog opens the log and checks its records.
func openLog(t testing.TB, directory string, expected [][]byte) *Log {
	t.Helper()
	log, records, err := Open(directory)
	testassert.RequireNoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	if !slices.EqualFunc(records, expected, bytes.Equal) {
		t.Fatalf("the log's %d records differ from the %d expected", len(records), len(expected))
	}
	return log
}

// encodeLog returns a file that was rewritten with base and then appended to, without its trailing zeros.
func encodeLog(t testing.TB, base, appended [][]byte) []byte {
	t.Helper()
	log := openLog(t, t.TempDir(), nil)
	testassert.RequireNoError(t, log.Rewrite(base))
	for _, record := range appended {
		testassert.RequireNoError(t, log.Append(record))
	}
	contents, err := os.ReadFile(log.path)
	testassert.RequireNoError(t, err)
	return contents[:log.end]
}

func createDirectory(t testing.TB, contents []byte) string {
	t.Helper()
	directory := t.TempDir()
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, FileName), contents, 0o600))
	return directory
}

func requireEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("directory has entries %v and error %v, expected neither", entries, err)
	}
}

func TestRecordsSurviveReopening(t *testing.T) {
	directory := t.TempDir()
	records := createRecords(0, 1, sectorSize-frameHeaderSize, sectorSize, 3*growthSize, 0, 100)
	for i, record := range records {
		log := openLog(t, directory, records[:i])
		testassert.RequireNoError(t, errors.Join(log.Append(record), log.Close()))
	}
	log := openLog(t, directory, records)
	testassert.RequireNoError(t, errors.Join(log.Rewrite(records[3:5]), log.Append(records[5]), log.Close()))
	openLog(t, directory, records[3:6])
}

func TestLogWithoutRecordsHasNoFile(t *testing.T) {
	directory := t.TempDir()
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, FileName+".tmp-1"), []byte("interrupted rewrite"), 0o600))
	log := openLog(t, directory, nil)
	requireEmptyDirectory(t, directory)
	records := createRecords(10, 20)
	testassert.RequireNoError(t, errors.Join(log.Append(records[0]), log.Rewrite(nil)))
	requireEmptyDirectory(t, directory)
	testassert.RequireNoError(t, log.Append(records[1]))
	openLog(t, directory, records[1:])
}

func TestTornTailIsDropped(t *testing.T) {
	records := createRecords(100, 700, 4*sectorSize-frameHeaderSize, 50)
	contents := encodeLog(t, records[:1], records[1:3])
	tailStart := len(contents) - 4*sectorSize
	var crashStates [][]byte
	for lostSectors := 1; lostSectors < 1<<4; lostSectors++ {
		state := slices.Clone(contents)
		for sector := range 4 {
			if lostSectors&(1<<sector) != 0 {
				clear(state[tailStart+sector*sectorSize:][:sectorSize])
			}
		}
		crashStates = append(crashStates, state)
	}
	for _, length := range []int{0, 1, frameHeaderSize, sectorSize, 4*sectorSize - 1} {
		crashStates = append(crashStates, contents[:tailStart+length])
	}
	for _, state := range crashStates {
		directory := createDirectory(t, state)
		testassert.RequireNoError(t, openLog(t, directory, records[:2]).Append(records[3]))
		openLog(t, directory, [][]byte{records[0], records[1], records[3]})
	}
}

func TestTornRecordThatContainsFramesIsDropped(t *testing.T) {
	records := createRecords(100, 100)
	embedded := append(make([]byte, sectorSize-frameHeaderSize), encodeLog(t, nil, records)...)
	contents := encodeLog(t, records[:1], [][]byte{embedded})
	clear(contents[2*sectorSize : 3*sectorSize])
	openLog(t, createDirectory(t, contents), records[:1])
}

func TestDamageBeforeTailIsCorruption(t *testing.T) {
	records := createRecords(100, 100, 100)
	appended, rewritten := encodeLog(t, records[:1], records[1:]), encodeLog(t, records, nil)
	flipBit := func(contents []byte, offset int) []byte {
		contents = slices.Clone(contents)
		contents[offset] ^= 1
		return contents
	}
	for name, contents := range map[string][]byte{
		"empty file":            nil,
		"version":               flipBit(appended, 8),
		"salt":                  flipBit(appended, 12),
		"appended length":       flipBit(appended, 2*sectorSize+1),
		"appended record":       flipBit(appended, 2*sectorSize+50),
		"last rewritten record": flipBit(rewritten, 3*sectorSize+50),
		"truncated rewrite":     rewritten[:3*sectorSize],
	} {
		directory := createDirectory(t, contents)
		if _, _, err := Open(directory); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error is %v, expected ErrCorrupt", name, err)
		}
		testassert.RequireNoError(t, Discard(directory))
		openLog(t, directory, nil)
	}
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	contents := encodeLog(t, createRecords(1), nil)
	contents[8] = formatVersion + 1
	binary.LittleEndian.PutUint32(contents[28:], crc32.Checksum(contents[:28], castagnoli))
	if _, _, err := Open(createDirectory(t, contents)); err == nil || errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected one other than ErrCorrupt", err)
	}
}

func TestAppendRewritesRecordAfterFailedSync(t *testing.T) {
	directory, records := t.TempDir(), createRecords(100, 2000, 100)
	log := openLog(t, directory, nil)
	testassert.RequireNoError(t, log.Append(records[0]))
	syncData := log.syncData
	log.syncData = func(file *os.File) error { // Loses the written bytes, as the kernel may.
		log.syncData = syncData
		return errors.Join(file.Truncate(log.end), syscall.ENOSPC)
	}
	if err := log.Append(records[1]); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error is %v, expected ENOSPC", err)
	}
	testassert.RequireNoError(t, errors.Join(log.Append(records[1]), log.Append(records[2])))
	openLog(t, directory, records)
}

func TestAppendFailsUntilFailedRewriteIsRepeated(t *testing.T) {
	directory, records := t.TempDir(), createRecords(100, 200, 300)
	log := openLog(t, directory, nil)
	testassert.RequireNoError(t, log.Append(records[0]))
	syncData := log.syncData
	log.syncData = func(*os.File) error { return syscall.EIO }
	if err := log.Rewrite(records[1:2]); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected EIO", err)
	}
	log.syncData = syncData
	if err := log.Append(records[2]); !errors.Is(err, errRewriteIncomplete) {
		t.Fatalf("error is %v, expected %v", err, errRewriteIncomplete)
	}
	testassert.RequireNoError(t, errors.Join(log.Rewrite(records[1:2]), log.Append(records[2])))
	openLog(t, directory, records[1:])
}

func TestRemovedDirectoryFailsEveryOperation(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot remove an open file")
	}
	directory, records := t.TempDir(), createRecords(100)
	log := openLog(t, directory, nil)
	testassert.RequireNoError(t, errors.Join(log.Append(records[0]), os.RemoveAll(directory)))
	errs := []error{log.Append(records[0]), log.Rewrite(records), log.Rewrite(nil)}
	_, _, openErr := Open(directory)
	for i, err := range append(errs, openErr) {
		if !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("error %d is %v, expected %v", i, err, fs.ErrNotExist)
		}
	}
}

// The fixture was written by the first release and must never be regenerated.
func TestVersion1FixtureOpens(t *testing.T) {
	contents, err := os.ReadFile("testdata/v1.witness")
	testassert.RequireNoError(t, err)
	openLog(t, createDirectory(t, contents), createRecords(10, 600, 0, 1000))
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(encodeLog(f, createRecords(10, 600), createRecords(0, 30)))
	f.Add([]byte(magic))
	f.Fuzz(func(t *testing.T, contents []byte) {
		header, err := decodeFileHeader(contents)
		if err != nil {
			return
		}
		records, end, err := header.decodeRecords(contents)
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		testassert.RequireNoError(t, writeRecords(&encoded, header, records))
		decoded, decodedEnd, err := header.decodeRecords(encoded.Bytes())
		if err != nil || decodedEnd != end || !slices.EqualFunc(decoded, records, bytes.Equal) {
			t.Fatalf("re-encoded records end at %d with error %v, expected the same records and end %d", decodedEnd, err, end)
		}
	})
}
