package multiraft

import "custody/internal/core/timing"

// Each conversion fails to compile if its operand is negative, which asserts the relation above it.
const (
	// A member can finish its restart check, and take part in an election, before it is replaced.
	_ = uint64(unreachableTimeout - 3*(pollTimeout+2*pollInterval) - 2*timing.ElectionTimeout)
	// A new replica outlasts the timeout of a snapshot chunk.
	_ = uint64(emptyReplicaTimeout - snapshotChunkTimeout)
	// The retry of an early campaign precedes the regular election timeout.
	_ = uint64(timing.ElectionTimeout - maxCampaignDelay - 2*electionRetryDelay)
)
