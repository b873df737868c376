package operation

import (
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// UnprotectedError is the cause with which a store fails whose version has stayed staged.
type UnprotectedError struct {
	Obstacle protocol.ParityObstacle
}

func (e *UnprotectedError) Error() string {
	return "parity has not protected the new version"
}

// Unwrap gives the error its code.
func (e *UnprotectedError) Unwrap() error {
	return protocol.NewError(protocol.CodeOverloaded, "%v", e)
}

// stagingWatch finds out whether a silent receiver waits for the parity of a store, and why.
type stagingWatch struct {
	store    *store
	monitor  *monitor
	transfer protocol.TransferID
	isAsking bool
}

// askLeader runs while the receiver answers pings and sends no reply.
func (w *stagingWatch) askLeader() {
	if w.isAsking {
		return
	}
	w.isAsking = true
	s, m := w.store, w.monitor
	routing.Call(s.client.router, s.group, &protocol.GetStagedStore{Transfer: w.transfer}, s.getResolutionTimeout(), func(staged *protocol.StagedStore, err error) {
		if w.isAsking = false; err != nil || !m.timer.IsRunning() {
			return
		}
		m.stallErr = &UnprotectedError{staged.Obstacle}
		if staged.Obstacle == protocol.ObstacleNoSpace { // Neither time nor another receiver would help.
			s.retrier.deadline = s.client.reactor.GetNow()
			m.cancelExchange(m.stallErr)
		}
	})
}
