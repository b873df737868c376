package bench

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"custody/internal/base/fsutil"
)

// fileFormatVersion is the version of result and state files, which are gzip-compressed JSON.
const fileFormatVersion = 1

type fileKind string

const (
	resultFile fileKind = "bench result"
	stateFile  fileKind = "bench state"
)

// fileHeader is the first of the two JSON values in a file.
type fileHeader struct {
	Kind    fileKind `json:"kind"`
	Version int      `json:"version"`
}

func writeVersionedFile[Contents any](path string, kind fileKind, contents *Contents) error {
	return fsutil.ReplaceFile(path, 0o644, func(file io.Writer) error {
		compressor := gzip.NewWriter(file)
		encoder := json.NewEncoder(compressor)
		if err := encoder.Encode(fileHeader{Kind: kind, Version: fileFormatVersion}); err != nil {
			return err
		}
		if err := encoder.Encode(contents); err != nil {
			return err
		}
		return compressor.Close()
	})
}

func readVersionedFile[Contents any](path string, kind fileKind, contents *Contents) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("%s is not a %s file: %w", path, kind, err)
	}
	decoder := json.NewDecoder(decompressor)
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return fmt.Errorf("%s is not a %s file: %w", path, kind, err)
	}
	if header != (fileHeader{Kind: kind, Version: fileFormatVersion}) {
		return fmt.Errorf("%s has format %q version %d, expected %q version %d", path, header.Kind, header.Version, kind, fileFormatVersion)
	}
	if err := decoder.Decode(contents); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
