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
		*copies = slices.Compact(*copies) // A slot may have a backup.
	}
	return result, nil
}

func scanDirectory(directory string, options ScanOptions) (ScanResult, error) {
	if err := checkFormatVersion(directory); err != nil {
		return ScanResult{}, err
	}
	labels, err := fsutil.OpenDeviceReader(filepath.Join(directory, labelFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return ScanResult{}, nil
	} else if err != nil {
		return ScanResult{}, err
	}
	defer labels.Close()
	size, err := labels.GetSize()
	if err != nil {
		return ScanResult{}, err
	}
	scan := scanner{options: options, labels: labels, objects: bytes.NewReader(nil), objectPath: filepath.Join(directory, objectFileName)}
	if objects, err := os.Open(scan.objectPath); err == nil {
		defer objects.Close()
		if scan.objects = objects; options.VerifyContents {
			_ = fsutil.DropCache(objects) // After a failure the scan sees what the peer would read.
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return ScanResult{}, err
	}
	scan.scanSlots(extent{0, size}.getOuterPages())
	return scan.result, nil
}

type scanner struct {
	options         ScanOptions
	labels, objects io.ReaderAt
	objectPath      string
	result          ScanResult
}

func (s *scanner) scanSlots(within extent) {
	listing := listSlots(s.labels, s.objects, within)
	for _, found := range listing.valid {
		s.scanCopy(found)
	}
	for _, suspect := range listing.damaged { // A read that overlaps a write may be torn.
		current := listSlots(s.labels, s.objects, suspect)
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
	if slices.Contains(listSlots(s.labels, s.objects, found.getSlotExtent()).valid, found) {
		s.result.Unreadable = append(s.result.Unreadable, scanned)
		s.result.HasReadError = s.result.HasReadError || errors.Is(damage, ErrReadFailed)
	}
}
