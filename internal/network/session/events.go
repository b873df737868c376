package session

import (
	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
)

// GetCore returns the deterministic parts of the session, which may be used only inside RunEvent.
func (s *Session) GetCore() (*reactor.Reactor, *directory.Table, *routing.Router) {
	return s.host.Reactor, s.table, s.router
}

// RunEvent runs event inside the event loop. event must not block or call the Session. After Close it returns false instead.
func (s *Session) RunEvent(event func()) bool { return s.host.Run(event) }

// GetStopSignal returns a channel that Close closes. No event runs after that.
func (s *Session) GetStopSignal() <-chan struct{} { return s.host.GetStopSignal() }
