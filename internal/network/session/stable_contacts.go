package session

import (
	"context"
	"errors"
	"fmt"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/routing"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

const (
	// stableContactDelay exceeds an ordinary connection, so that the stable contacts see only the clients that need them.
	stableContactDelay = 2 * time.Second
	// stableContactInterval is the pause between the lookups of a session that reaches no peer.
	stableContactInterval = 10 * time.Second
)

// startFirstComparison delivers its result to firstComparison. If no contact answers, it repeats once with the peers at stableContacts.
func (s *Session) startFirstComparison(stableContacts []string) {
	compareViews := func(done func(error)) { s.host.Run(func() { s.router.RefreshNow(done) }) }
	deliverResult := func(err error) { s.firstComparison <- err }
	if len(stableContacts) == 0 {
		compareViews(deliverResult)
		return
	}
	compareViews(func(err error) {
		if protocol.GetCode(err) != protocol.CodeUnreachable {
			deliverResult(err)
			return
		}
		go func() {
			s.addStableContacts(stableContacts)
			compareViews(deliverResult)
		}()
	})
	go s.watchConnection(stableContacts)
}

// watchConnection turns to the stable contacts while a comparison waits for silent addresses, and whenever the session has lost the archive.
func (s *Session) watchConnection(stableContacts []string) {
	for delay := stableContactDelay; concurrency.SleepFor(s.lifetime, delay) == nil; delay = stableContactInterval {
		isConnected := true
		s.host.Run(func() { isConnected = s.router.HasRecentView() })
		if !isConnected {
			s.addStableContacts(stableContacts)
		}
	}
}

func (s *Session) addStableContacts(stableContacts []string) {
	transport.IdentifyStableContacts(s.lifetime, s.identity, stableContacts, func(address string, id protocol.PeerID, err error) {
		if err == nil {
			s.host.Run(func() { s.router.AddContact(routing.Contact{ID: id, Address: address}) })
		}
	})
}

// explainConnectionError adds the way out for a profile whose contacts have all left, which a client cannot tell from an outage.
func (s *Session) explainConnectionError(err error) error {
	switch {
	case protocol.GetCode(err) != protocol.CodeUnreachable || errors.Is(err, errClosed) || errors.Is(err, context.Canceled):
		return err
	case s.self.Role == protocol.RoleAdministrator:
		return fmt.Errorf("%w. If all its contacts have left, run 'custody renew --contact HOST:PORT' with the address of a running peer", err)
	}
	return fmt.Errorf("%w. If all its contacts have left, ask the administrator to run 'custody renew FILE' on this profile", err)
}
