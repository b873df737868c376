package blobstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"custody/internal/base/fsutil"
)

// ScanOptions selects how thoroughly Scan checks each copy.
type ScanOptions struct {
	// VerifyContents authenticates every byte. Otherwise Scan checks only that the bytes are present.
	VerifyContents bool
}

// ScannedCopy locates one copy in the files.
type ScannedCopy struct {
	ListedCopy
	Path string // The file that Offset refers to.
}

// ScanResult lists the contents of a directory, ordered like ListCopies.
type ScanResult struct {
	Copies            []ScannedCopy // Readable copies.
	Unreadable        []ScannedCopy // Copies whose label is intact but whose bytes are not.
	DamagedLabelCount int
	HasReadError      bool // Some of the damage is an I/O error, which may be transient.
	// HasUnlabelledBytes tells that the object file has bytes although no label was found. The labels may have been misread as free.
	HasUnlabelledBytes bool
}

// Scan lists the copies in directory from the files alone, and changes nothing.
// A process may have the store open: a copy that it stores or wipes during the
// scan is listed as readable or not at all.
func Scan(directory string, options ScanOptions) (ScanResult, error) {
	result, err := scanDirectory(directory, options)
	if err != nil {
		return ScanResult{}, fmt.Errorf("scan the copies in %s: %w", directory, err)
	}
	for _, copies := range []*[]ScannedCopy{&result.Copies, &result.Unreadable} {
		slices.SortFunc(*copies, func(a, b ScannedCopy) int { return compareRefs(a.Label.GetRef(), b.Label.GetRef()) })
	}
	return result, nil
}

func scanDirectory(directory string, options ScanOptions) (ScanResult, error) {
	if err := checkFormatVersion(directory); err != nil {
		return ScanResult{}, err
	}
	scan := scanner{options: options, objects: objectReaders{bytes.NewReader(nil), bytes.NewReader(nil)}, objectPath: filepath.Join(directory, objectFileName)}
	objectFile, err := openReadOnlyFile(scan.objectPath)
	if err == nil {
		defer objectFile.Close()
		scan.objects = (objectReaders{objectFile, objectFile.device})
		if options.VerifyContents {
			_ = fsutil.DropCache(objectFile.File) // The cache may have bytes that the device has lost.
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return ScanResult{}, err
	}
	if err := scan.scanLabelFile(filepath.Join(directory, labelFileName)); err != nil {
		return ScanResult{}, err
	}
	if result := &scan.result; len(result.Copies)+len(result.Unreadable)+result.DamagedLabelCount == 0 {
		length, _ := scan.objects.cached.ReadAt(make([]byte, 1), 0)
		result.HasUnlabelledBytes = length > 0
	}
	return scan.result, nil
}

func openReadOnlyFile(path string) (systemFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return systemFile{}, err
	}
	return newSystemFile(file)
}

type scanner struct {
	options    ScanOptions
	labels     io.ReaderAt
	objects    objectReaders
	objectPath string
	result     ScanResult
}

func (s *scanner) scanLabelFile(path string) error {
	labels, err := fsutil.OpenDeviceReader(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer labels.Close()
	size, err := labels.GetSize()
	if s.labels = labels; err == nil {
		s.scanSlots(extent{0, size}.getOuterPages())
	}
	return err
}

func (s *scanner) scanSlots(within extent) {
	listing := listSlots(s.labels, s.objects.device, within)
	scanned := map[copyIdentity]bool{} // A slot may have a backup.
	for _, found := range listing.valid {
		if identity := found.getIdentity(found.batch); !scanned[identity] {
			scanned[identity] = true
			s.scanCopy(found)
		}
	}
	for _, suspect := range listing.damaged { // A read that overlaps a write may be torn.
		current := listSlots(s.labels, s.objects.device, suspect)
		s.result.DamagedLabelCount += current.countDamaged()
		s.result.HasReadError = s.result.HasReadError || current.hasReadError
	}
}

func (s *scanner) scanCopy(found slot) {
	checkCopy := checkPresence
	if s.options.VerifyContents {
		checkCopy = verifyContents
	}
	damage := checkCopy(s.objects, new(found.storedCopy))
	scanned := ScannedCopy{ListedCopy: found.describeCopy(found.batch, damage), Path: s.objectPath}
	if damage == nil {
		s.result.Copies = append(s.result.Copies, scanned)
		return
	}
	// The damage is real only if the copy was not wiped meanwhile.
	if slices.Contains(listSlots(s.labels, s.objects.device, found.getSlotExtent()).valid, found) {
		s.result.Unreadable = append(s.result.Unreadable, scanned)
		s.result.HasReadError = s.result.HasReadError || errors.Is(damage, ErrReadFailed)
	}
}
