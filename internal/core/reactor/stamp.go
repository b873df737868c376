package reactor

import (
	"time"

	"custody/internal/protocol"
)

// Stamp is one moment on both clocks of a process. The monotonic clock may stop while the machine is suspended, and the wall clock does not.
type Stamp struct {
	Monotonic Instant
	Wall      protocol.Timestamp
}

// NewStamp returns the present moment.
func NewStamp(r *Reactor) Stamp { return Stamp{r.GetNow(), r.Clock.GetWallTime()} }

// GetAge returns the time since the stamp, by the clock that shows more. A step of the wall clock can therefore only make a stamp expire early.
func (s Stamp) GetAge(r *Reactor) time.Duration {
	return max(r.GetNow()-s.Monotonic, r.Clock.GetWallTime().Sub(s.Wall))
}
