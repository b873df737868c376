package multiraft

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// ErasureDelay is how long a secret that a state machine has erased stays in the log of a running peer.
	// Only a checkpoint removes it, which rewrites every replica, so the deletes of a whole hour share one.
	ErasureDelay = time.Hour
	// RestartErasureDelay replaces ErasureDelay after a start, because a peer may never run for that long.
	RestartErasureDelay = time.Minute
)

// erasureState tells whether the log may have a secret that the replica's state machine has erased.
type erasureState struct {
	checkpointed protocol.Position // The machine's last erasure when this process last began a checkpoint of it.
	deadline     reactor.Instant   // Of the next checkpoint, or zero.
}

// purgeErasedSecrets starts a checkpoint that is due, also in a group that writes nothing.
func (r *Replica) purgeErasedSecrets() {
	switch now := r.host.reactor.GetNow(); {
	case r.machine.GetLastErasure() == r.erasure.checkpointed:
		r.erasure.deadline = 0
	case r.erasure.deadline == 0:
		r.erasure.deadline = now + ErasureDelay
	case now >= r.erasure.deadline:
		r.host.writer.scheduleCheckpoint(true)
	}
}
