package bench

import "custody/internal/operator/admin"

// Shard is one of Count equal shares of the objects, peers and groups.
type Shard admin.Shard

// WholeArchive is the only shard of a run on one machine.
var WholeArchive = Shard{Index: 0, Count: 1}

func (s Shard) String() string { return admin.Shard(s).String() }

// MarshalText implements encoding.TextMarshaler.
func (s Shard) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText parses "INDEX/COUNT".
func (s *Shard) UnmarshalText(text []byte) error { return (*admin.Shard)(s).Set(string(text)) }

// containsNumber reports whether an object index, peer ID or group ID belongs to the shard.
func (s Shard) containsNumber(number uint64) bool { return admin.Shard(s).ContainsNumber(number) }

// countShare returns how many of the numbers below total belong to the shard.
func (s Shard) countShare(total int) int { return (total + s.Count - 1 - s.Index) / s.Count }

// getIndex returns the shard's rank-th number, from 0.
func (s Shard) getIndex(rank int) int { return rank*s.Count + s.Index }
