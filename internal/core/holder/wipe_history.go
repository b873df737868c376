package holder

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// A notification may name a copy that has left since the leader's scan. Only the group could tell that it is not lost,
// and may be unreachable. The holder therefore remembers its obsolete copies for one to two periods, or up to twice the count.
const (
	wipeHistoryPeriod   = time.Minute
	maxWipeHistoryCount = 4096
)

// obsoleteCopy includes the generation, because a copy status is final only within it.
type obsoleteCopy struct {
	ref        protocol.CopyRef
	generation protocol.Generation
}

type wipeHistory struct {
	current, previous map[obsoleteCopy]bool
	rotatedAt         reactor.Instant
}

func (w *wipeHistory) expireCopies(now reactor.Instant) {
	if age := now - w.rotatedAt; age >= 2*wipeHistoryPeriod {
		*w = wipeHistory{rotatedAt: now}
	} else if age >= wipeHistoryPeriod || len(w.current) >= maxWipeHistoryCount {
		*w = wipeHistory{previous: w.current, rotatedAt: now}
	}
}

func (w *wipeHistory) addCopy(added obsoleteCopy, now reactor.Instant) {
	w.expireCopies(now)
	if w.current == nil {
		w.current = map[obsoleteCopy]bool{}
	}
	w.current[added] = true
}

func (w *wipeHistory) hasCopy(expected obsoleteCopy, now reactor.Instant) bool {
	w.expireCopies(now)
	return w.current[expected] || w.previous[expected]
}
