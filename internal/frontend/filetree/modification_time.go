package filetree

import (
	"fmt"
	"time"

	"custody/client"
)

// modificationTimeKey is the metadata key under which rclone, too, stores a file's modification time, in Unix seconds.
// Attributes.ModifiedAt stays the time of the store, because S3's conditions on dates need it to grow with each version.
const modificationTimeKey = "mtime"

func encodeModificationTime(modifiedAt time.Time) map[string]string {
	sign, elapsed := "", modifiedAt.Sub(time.Unix(0, 0))
	if elapsed < 0 {
		sign, elapsed = "-", elapsed.Abs()
	}
	return map[string]string{modificationTimeKey: fmt.Sprintf("%s%d.%09d", sign, elapsed/time.Second, elapsed%time.Second)}
}

// getModificationTime returns the time of the store if the document has no other.
func getModificationTime(info client.Info) time.Time {
	if elapsed, err := time.ParseDuration(info.Metadata[modificationTimeKey] + "s"); err == nil {
		return time.Unix(0, 0).Add(elapsed)
	}
	return info.ModifiedAt
}
