package bench

import (
	"fmt"
	"strconv"
	"strings"
)

// Shard is one of Count equal shares of the objects, peers and groups.
type Shard struct {
	Index int
	Count int
}

// WholeArchive is the only shard of a run on one machine.
var WholeArchive = Shard{Index: 0, Count: 1}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// MarshalText implements encoding.TextMarshaler.
func (s Shard) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText parses "I/N".
func (s *Shard) UnmarshalText(text []byte) error {
	indexText, countText, _ := strings.Cut(string(text), "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return fmt.Errorf("invalid shard %q: expected I/N with 0 <= I < N", text)
	}
	*s = Shard{Index: index, Count: count}
	return nil
}

// owns reports whether an object index, peer ID or group ID belongs to the shard.
func (s Shard) owns(number uint64) bool { return number%uint64(s.Count) == uint64(s.Index) }

// countShare returns how many of the numbers below total belong to the shard.
func (s Shard) countShare(total int) int { return (total + s.Count - 1 - s.Index) / s.Count }

// getIndex returns the shard's rank-th number, from 0.
func (s Shard) getIndex(rank int) int { return rank*s.Count + s.Index }
