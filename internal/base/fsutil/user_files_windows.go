package fsutil

import (
	"fmt"
	"os"
	"time"
)

// OpenInheritedDescriptor returns nil on this platform, on which no path names a descriptor.
func OpenInheritedDescriptor(string) (*os.File, error) { return nil, nil }

// SetModificationTime fails for the times outside the years 1678 to 2262, which os.Chtimes cannot express.
func SetModificationTime(path string, modifiedAt time.Time) error {
	if !time.Unix(0, modifiedAt.UnixNano()).Equal(modifiedAt) {
		return fmt.Errorf("the modification time %s of %s is outside the years 1678 to 2262", modifiedAt, path)
	}
	return os.Chtimes(path, time.Time{}, modifiedAt)
}
