package datadir

import (
	"cmp"
	"fmt"
	"os"
)

// RuntimeDirectoryVariable is the environment variable that overrides the result of GetRuntimePath.
const RuntimeDirectoryVariable = "CUSTODY_RUNTIME_DIR"

// GetRuntimePath returns the directory in memory for what no backup of a data directory may contain.
// It ignores XDG_RUNTIME_DIR, which differs between the ways to start a peer, because a second location would keep outdated files.
func GetRuntimePath() string {
	return cmp.Or(os.Getenv(RuntimeDirectoryVariable), fmt.Sprintf("/dev/shm/custody-%d", os.Getuid()))
}
