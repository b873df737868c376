package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"custody/internal/storage/crc"
	"custody/test/testassert"
	"custody/test/testdisk"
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

func requireRecords(t *testing.T, name string, actual, expected [][]byte) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s: records are %.3q, expected %.3q", name, actual, expected)
	}
}

func TestDamageIsMarkedAndSparesTheOtherRecords(t *testing.T) {
	records := createRecords(100, 100, 100)
	first, second, third := records[0], records[1], records[2]
	appended, rewritten := encodeLog(t, records[:1], records[1:]), encodeLog(t, records, nil)
	flipBit := func(contents []byte, offset int) []byte {
		contents = slices.Clone(contents)
		contents[offset] ^= 1
		return contents
	}
	for name, test := range map[string]struct {
		contents []byte
		expected [][]byte
	}{
		"empty file":                  {nil, [][]byte{nil}},
		"version":                     {flipBit(appended, 8), [][]byte{first, second, third, nil}},
		"salt":                        {flipBit(appended, 12), [][]byte{first, second, third, nil}},
		"first record":                {flipBit(appended, sectorSize+50), [][]byte{nil, second, third}},
		"appended length":             {flipBit(appended, 2*sectorSize+1), [][]byte{first, nil, third}},
		"appended record":             {flipBit(appended, 2*sectorSize+50), [][]byte{first, nil, third}},
		"last appended length":        {flipBit(appended, 3*sectorSize+1), [][]byte{first, second, nil}},
		"last appended record":        {flipBit(appended, 3*sectorSize+50), [][]byte{first, second, nil}},
		"two bits in the last record": {flipBit(flipBit(appended, 3*sectorSize+50), 3*sectorSize+70), [][]byte{first, second, nil}},
		"two bits in the last header": {flipBit(flipBit(appended, 3*sectorSize+1), 3*sectorSize+5), [][]byte{first, second, nil}},
		"last rewritten record":       {flipBit(rewritten, 3*sectorSize+50), [][]byte{first, second, nil}},
		"truncated rewrite":           {rewritten[:3*sectorSize], [][]byte{first, second, nil}},
	} {
		directory := createDirectory(t, test.contents)
		log, actual, err := Open(directory)
		testassert.RequireNoError(t, err)
		requireRecords(t, name, actual, test.expected)
		testassert.RequireErrorIs(t, log.Append(first), errRewriteIncomplete)
		if !bytes.Equal(testassert.RequireValue(os.ReadFile(log.path)), test.contents) {
			t.Errorf("%s: the damaged file changed before Rewrite", name)
		}
		testassert.RequireNoError(t, errors.Join(log.Rewrite(records[:1]), log.Append(second), log.Close()))
		openLog(t, directory, records[:2])
	}
}

func TestAppendChangesNoPhysicalSectorOfAnEarlierRecord(t *testing.T) {
	const physicalSectorSize = 4096
	records := createRecords(10, 600, 0, 4084, 4085, 100)
	log := openLog(t, t.TempDir(), nil)
	for index, record := range records {
		testassert.RequireNoError(t, log.Append(record))
		contents := testassert.RequireValue(os.ReadFile(log.path))
		clear(contents[log.end/physicalSectorSize*physicalSectorSize:])
		openLog(t, createDirectory(t, contents), records[:index+1])
	}
}

func TestOneWrongReadLosesNoRecord(t *testing.T) {
	records := createRecords(100, 100, 100)
	contents := encodeLog(t, records[:1], records[1:])
	for wrongIndex := range 2 {
		for offset := 0; offset < len(contents); offset += sectorSize {
			readIndex := -1
			decoded, err := decodeBestRead(func() ([]byte, []int64) {
				result := slices.Clone(contents)
				if readIndex++; readIndex == wrongIndex {
					clear(result[offset:][:sectorSize])
				}
				return result, nil
			})
			testassert.RequireNoError(t, err)
			requireRecords(t, "zeroed read", decoded.records, records)
		}
	}
}

func TestUnreadableFileHeaderLosesNoRecord(t *testing.T) {
	records := createRecords(100, 5000, 100)
	contents := encodeLog(t, records[:1], records[1:])
	clear(contents[:sectorSize])
	requireRecords(t, "no header", testassert.RequireValue(decodeFile(contents, []int64{0})).records, append(records, nil))
}

func TestRecordsThatCannotBeSyncedAreNotMarkedAsLost(t *testing.T) {
	records := createRecords(100, 100)
	path := filepath.Join(createDirectory(t, encodeLog(t, records, nil)), FileName)
	log := &Log{path: path, syncData: func(*os.File) error { return syscall.EIO }}
	defer log.Close()
	requireRecords(t, "failed sync", testassert.RequireValue(log.recoverRecords()), records)
	testassert.RequireErrorIs(t, log.Append(records[0]), errRewriteIncomplete)
}

func TestOnlyOneUnreadableSectorIsATornTail(t *testing.T) {
	records := createRecords(100)
	contents := append(encodeLog(t, records, nil), make([]byte, 2*sectorSize)...)
	requireRecords(t, "one sector", testassert.RequireValue(decodeFile(contents, []int64{2 * sectorSize})).records, records)
	requireRecords(t, "two sectors", testassert.RequireValue(decodeFile(contents, []int64{2 * sectorSize, 3 * sectorSize})).records, append(records, nil))
}

func TestUnknownVersionIsRefused(t *testing.T) {
	contents := encodeLog(t, createRecords(1), nil)
	contents[8] = formatVersion + 1
	binary.LittleEndian.PutUint32(contents[28:], crc.ComputeChecksum(contents[:28]))
	_, _, err := Open(createDirectory(t, contents))
	testassert.RequireErrorText(t, err, "use a newer release")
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

// Each fixture was written by the first release with its version, and must never be regenerated.
func readFixture(t *testing.T, name string) (contents []byte, records [][]byte) {
	t.Helper()
	contents, err := os.ReadFile(filepath.Join("testdata", name))
	testassert.RequireNoError(t, err)
	return contents, createRecords(10, 600, 0, 1000)
}

func TestFixturesOpenAndAcceptAppends(t *testing.T) {
	for _, name := range []string{"v1.witness", "v2.witness"} {
		contents, records := readFixture(t, name)
		directory, added := createDirectory(t, contents), createRecords(5, 6)
		log := openLog(t, directory, records)
		testassert.RequireNoError(t, errors.Join(log.Append(added[0]), log.Append(added[1])))
		if reopened := openLog(t, directory, slices.Concat(records, added)); reopened.header.sectorSize != sectorSize {
			t.Errorf("%s has sector size %d after an append, expected %d", name, reopened.header.sectorSize, sectorSize)
		}
	}
}

// The migration writes a temporary file and renames it, so a crash leaves a part of that file, or the result.
func TestMigrationSurvivesACrashAtEachStep(t *testing.T) {
	contents, records := readFixture(t, "v1.witness")
	expected := append(slices.Clone(records), []byte("added"))
	migrated := encodeLog(t, expected, nil)
	for length := 0; length <= len(migrated); length += sectorSize / 2 {
		directory := createDirectory(t, contents)
		testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, FileName+".tmp-1"), migrated[:length], 0o600))
		testassert.RequireNoError(t, openLog(t, directory, records).Append([]byte("added")))
		testassert.RequireNoError(t, openLog(t, directory, expected).Rewrite(nil))
		requireEmptyDirectory(t, directory)
	}

	directory := createDirectory(t, contents)
	log := openLog(t, directory, records)
	syncData := log.syncData
	log.syncData = func(*os.File) error { return syscall.EIO } // It runs after the rename.
	testassert.RequireErrorIs(t, log.Append([]byte("added")), syscall.EIO)
	testassert.RequireNoError(t, openLog(t, directory, expected).Close())
	log.syncData = syncData
	testassert.RequireNoError(t, log.Append([]byte("added")))
	openLog(t, directory, expected)
}

func TestMigrationOnAFullFileSystem(t *testing.T) {
	contents, records := readFixture(t, "v1.witness")
	for _, isRemoved := range []bool{false, true} {
		disk := testdisk.MountTmpfs(t, 1<<20)
		directory := filepath.Join(disk.Path, "witness")
		testassert.RequireNoError(t, os.CopyFS(directory, os.DirFS(createDirectory(t, contents))))
		disk.FillSpace()
		log := openLog(t, directory, records)
		testassert.RequireErrorIs(t, log.Append([]byte("added")), syscall.ENOSPC)
		openLog(t, directory, records)
		if isRemoved {
			testassert.RequireNoError(t, log.Rewrite(nil))
			requireEmptyDirectory(t, directory)
		} else {
			disk.FreeSpace()
			testassert.RequireNoError(t, log.Append([]byte("added")))
			openLog(t, directory, append(slices.Clone(records), []byte("added")))
		}
	}
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(encodeLog(f, createRecords(10, 600), createRecords(0, 30)))
	f.Add([]byte(magic))
	f.Fuzz(func(t *testing.T, contents []byte) {
		decoded, err := decodeFile(contents, nil)
		if err != nil || decoded.isDamaged() {
			return
		}
		var encoded bytes.Buffer
		testassert.RequireNoError(t, writeRecords(&encoded, newFileHeader(decoded.records), decoded.records))
		requireRecords(t, "re-encoded", testassert.RequireValue(decodeFile(encoded.Bytes(), nil)).records, decoded.records)
	})
}

// BenchmarkAppend appends records of the size of one small Raft entry.
func BenchmarkAppend(b *testing.B) {
	log, record := openLog(b, b.TempDir(), nil), createRecords(400)[0]
	for b.Loop() {
		testassert.RequireNoError(b, log.Append(record))
	}
}

func TestTornAppendAfterATornTailIsDropped(t *testing.T) {
	records := createRecords(100)
	contents := encodeLog(t, records, [][]byte{bytes.Repeat([]byte{1}, 3000)})
	const tailOffset = 2 * sectorSize
	clear(contents[tailOffset:][:logicalSectorSize])
	log := openLog(t, createDirectory(t, contents), records)
	durable := [][]byte{contents}
	log.syncData = func(file *os.File) error {
		synced, err := os.ReadFile(file.Name())
		durable = append(durable, synced)
		return err
	}
	testassert.RequireNoError(t, log.Append(bytes.Repeat([]byte{2}, 3000)))
	torn, complete := durable[len(durable)-2], durable[len(durable)-1]
	copy(torn[tailOffset:], complete[tailOffset:][:logicalSectorSize])
	openLog(t, createDirectory(t, torn), records)
}
