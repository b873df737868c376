package filetree

import (
	"math/big"
	"regexp"
	"time"

	"custody/client"
	"custody/internal/access/sealing"
)

// modificationTimeKey is the metadata key under which rclone, too, stores a file's modification time, in Unix seconds.
// Attributes.ModifiedAt stays the time of the store, because S3's conditions on dates need it to grow with each version.
const modificationTimeKey = sealing.ModificationTimeKey

var (
	decimalSecondsPattern = regexp.MustCompile(`^[-+]?\d{1,18}(\.\d*)?$`)
	nanosecondsPerSecond  = big.NewInt(int64(time.Second))
)

// encodeModificationTime uses no time.Duration, which ends at 292 years.
func encodeModificationTime(modifiedAt time.Time) map[string]string {
	seconds := big.NewRat(int64(modifiedAt.Nanosecond()), int64(time.Second))
	return map[string]string{modificationTimeKey: seconds.Add(seconds, big.NewRat(modifiedAt.Unix(), 1)).FloatString(9)}
}

// getModificationTime returns the time of the store if the document has no other.
func getModificationTime(info client.Info) time.Time {
	if modifiedAt, isPresent := parseModificationTime(info.Metadata); isPresent {
		return modifiedAt
	}
	return info.ModifiedAt
}

func parseModificationTime(metadata map[string]string) (modifiedAt time.Time, isPresent bool) {
	text := metadata[modificationTimeKey]
	if !decimalSecondsPattern.MatchString(text) {
		return time.Time{}, false
	}
	exact, _ := new(big.Rat).SetString(text)
	total := new(big.Int).Mul(exact.Num(), nanosecondsPerSecond)
	seconds, nanoseconds := total.Div(total, exact.Denom()).DivMod(total, nanosecondsPerSecond, new(big.Int))
	return time.Unix(seconds.Int64(), nanoseconds.Int64()), true
}
