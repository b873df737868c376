package admin

import (
	"fmt"
)

// Shard is one of Count disjoint parts of an audit: the records of every Count-th group, and the disks
// of every Count-th peer ID. The counts of all shards add up to those of a full audit, except that
// several shards may report one incomplete group. The zero Shard is the whole.
type Shard struct {
	Index, Count int
}

// Set parses "INDEX/COUNT". It implements pflag.Value.
func (s *Shard) Set(text string) error {
	_, err := fmt.Sscanf(text+"\n", "%d/%d\n", &s.Index, &s.Count)
	if err != nil || s.Index < 0 || s.Index >= s.Count {
		return fmt.Errorf("invalid shard %q: expected INDEX/COUNT with INDEX from 0 to COUNT-1", text)
	}
	return nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// Type implements pflag.Value.
func (*Shard) Type() string { return "index/count" }

// ContainsNumber reports whether a group ID, a peer ID or an index belongs to the shard.
func (s Shard) ContainsNumber(number uint64) bool {
	return number%uint64(max(s.Count, 1)) == uint64(s.Index)
}
