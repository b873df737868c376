package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// A generation file is the magic, a version byte, an encoded protocol.SavedGenerations, and the CRC-32 of all that.
// No other peer can restore its contents, so there are two equal files. The first is always written first.
const (
	generationsMagic   = "CGEN"
	generationsVersion = 1
)

var generationsFileNames = []string{"generations", "generations.copy"}

// ErrGenerationsVersion is matched by the error of LoadGenerations for an intact file of another format version.
var ErrGenerationsVersion = errors.New("unsupported format version")

// LoadGenerations returns the contents of the first intact generation file, and rewrites both unless they are equal.
// If both are damaged, the result has HasLostClaims. It is valid beside any error but ErrGenerationsVersion.
func (l *Locked) LoadGenerations() (saved protocol.SavedGenerations, err error) {
	var bodies [][]byte
	for _, name := range generationsFileNames {
		body, readErr := readGenerationsFile(l.getFilePath(name))
		if readErr == nil {
			bodies = append(bodies, body)
		} else if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	switch {
	case errors.Is(err, ErrGenerationsVersion) || len(bodies) == 0 && err == nil:
		return saved, err
	case len(bodies) == 0 || protocol.Decode(bodies[0], &saved) != nil:
		saved = protocol.SavedGenerations{HasLostClaims: true}
	case len(bodies) == 2 && bytes.Equal(bodies[0], bodies[1]):
		return saved, nil
	}
	return saved, errors.Join(err, l.SaveGenerations(&saved))
}

func readGenerationsFile(path string) (body []byte, err error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	end := len(contents) - crc32.Size
	if end <= len(generationsMagic) || !bytes.HasPrefix(contents, []byte(generationsMagic)) ||
		crc32.ChecksumIEEE(contents[:end]) != binary.BigEndian.Uint32(contents[end:]) {
		return nil, fmt.Errorf("%s has an invalid header or checksum", path)
	}
	if version := contents[len(generationsMagic)]; version != generationsVersion {
		return nil, fmt.Errorf("%s: %w %d, expected %d: upgrade custody", path, ErrGenerationsVersion, version, generationsVersion)
	}
	return contents[len(generationsMagic)+1 : end], nil
}

// SaveGenerations durably replaces both generation files. After a failure each has its old or its new contents.
func (l *Locked) SaveGenerations(saved *protocol.SavedGenerations) error {
	if err := l.CheckPresent(); err != nil {
		return err
	}
	contents := append(append([]byte(generationsMagic), generationsVersion), protocol.Encode(saved)...)
	contents = binary.BigEndian.AppendUint32(contents, crc32.ChecksumIEEE(contents))
	for _, name := range generationsFileNames {
		path := l.getFilePath(name)
		if err := errors.Join(fsutil.RemoveTemporaryFiles(path), fsutil.WriteFileErasingPrevious(path, contents, fileMode)); err != nil {
			return err
		}
	}
	return nil
}
