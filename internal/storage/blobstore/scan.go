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
}

// Scan lists the copies in directory from the files alone, and changes nothing.
// A process may have the store open: a copy that it stores or wipes during the
// scan is listed as readable or not at all.
func Scan(directory string, options ScanOptions) (ScanResult, error) {
	result, err := scanDirectory(directory, options)
	if err != nil {
		return ScanResult{}, fmt.Errorf("scan the copies in %s: %w", directory, err)
	}
	for _, copies := range [][]ScannedCopy{result.Copies, result.Unreadable} {
		slices.SortFunc(copies, func(a, b ScannedCopy) int { return compareRefs(a.Label.GetRef(), b.Label.GetRef()) })
	}
	return result, nil
}

func scanDirectory(directory string, options ScanOptions) (ScanResult, error) {
	if err := checkFormatVersion(directory); err != nil {
		return ScanResult{}, err
	}
	scan := scanner{options: options, objectPath: filepath.Join(directory, objectFileName)}
	for path, reader := range map[string]*io.ReaderAt{
		filepath.Join(directory, labelFileName): &scan.labels, scan.objectPath: &scan.decoder.file,
	} {
		switch file, err := os.Open(path); {
		case errors.Is(err, fs.ErrNotExist):
			*reader = bytes.NewReader(nil)
		case err != nil:
			return ScanResult{}, err
		default:
			defer file.Close()
			*reader = file
		}
	}
	defer scan.decoder.releaseBuffer()
	err := scan.scanSlots()
	return scan.result, err
}

type scanner struct {
	options    ScanOptions
	labels     io.ReaderAt
	objectPath string
	decoder    copyDecoder
	result     ScanResult
}

func (s *scanner) scanSlots() error {
	slots, damaged, err := readSlots(s.labels, extent{0, maxFileSize})
	if err != nil {
		return err
	}
	for i := range slots {
		if err := s.scanCopy(&slots[i]); err != nil {
			return err
		}
	}
	for _, suspect := range damaged { // A read that overlaps a write may be torn.
		_, stillDamaged, err := readSlots(s.labels, suspect)
		if err != nil {
			return err
		}
		s.result.DamagedLabelCount += len(stillDamaged)
	}
	return nil
}

func (s *scanner) scanCopy(found *slot) error {
	damage := s.checkCopy(&found.storedCopy)
	scanned := ScannedCopy{ListedCopy: found.describeCopy(found.batch, damage), Path: s.objectPath}
	if damage == nil {
		s.result.Copies = append(s.result.Copies, scanned)
		return nil
	}
	// The damage is real only if the copy was not wiped meanwhile.
	current, _, err := readSlots(s.labels, found.getSlotExtent())
	if len(current) == 1 && current[0] == *found {
		s.result.Unreadable = append(s.result.Unreadable, scanned)
	}
	return err
}

func (s *scanner) checkCopy(stored *storedCopy) error {
	if !s.options.VerifyContents {
		return checkPresence(s.decoder.file, stored)
	}
	s.decoder.unread = nil
	err := s.decoder.cipher.setKey(&stored.key)
	for index := int64(0); err == nil && index*chunkSize < int64(stored.size); index++ {
		_, err = s.decoder.readChunk(stored, index, stored.getExtent().end)
	}
	return err
}
