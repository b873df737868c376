package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// clientFixture is the clock and the network of a client that has just compared views.
type clientFixture struct {
	*Router
	lastSent  protocol.Envelope
	overrides map[protocol.PeerID]string
	now       reactor.Instant
	wallTime  protocol.Timestamp

	routeRequestCount, routeByteCount int
}

func (f *clientFixture) GetMonotonicTime() reactor.Instant { return f.now }
func (f *clientFixture) GetWallTime() protocol.Timestamp   { return f.wallTime }

func (f *clientFixture) Send(_ protocol.PeerID, envelope protocol.Envelope) {
	f.lastSent = envelope
	if request, isView := envelope.Body.Message.(*protocol.GetView); isView && len(request.KnownRoutes) > 0 {
		f.routeRequestCount++
		f.routeByteCount += len(testassert.RequireValue(request.MarshalMsg(nil)))
	}
}

func newClientFixture() *clientFixture {
	f := &clientFixture{overrides: map[protocol.PeerID]string{}}
	r := reactor.New(reactor.Config{Self: 100, Clock: f, Network: f, Random: rand.New(rand.NewPCG(1, 2))})
	f.Router = NewClient(r, directory.NewTable(directory.Archive{GroupCount: 1}), ClientConfig{
		OverrideAddress: func(peer protocol.PeerID, address string) { f.overrides[peer] = address },
		SaveContacts:    func([]protocol.PeerRecord) {},
	})
	f.viewer.connectedAt.Monotonic = f.now
	f.viewer.finishComparison(nil)
	return f
}

// exchangeRequest returns the error with which the client takes a witness's response.
func (f *clientFixture) exchangeRequest(witness protocol.PeerID, response *protocol.GroupResponse) (result error) {
	request := protocol.GroupRequest{Timeout: time.Second, Body: protocol.Operation{Message: &protocol.Delete{}}}
	result = protocol.NewError(protocol.CodeInternal, "the call has not ended")
	f.callWitness(witness, request, f.now, func(response *protocol.GroupResponse, err error) {
		if result = err; err == nil {
			result = f.recordResponse(&request, response)
		}
	})
	reply := protocol.Envelope{Call: f.lastSent.Call, IsReply: true, Body: protocol.Payload{Message: response}}
	f.reactor.Deliver(protocol.Caller{ID: witness, Role: protocol.RolePeer}, reply, nil)
	return result
}

func TestClientAcceptsNoAnswerOfAWitnessThatItKnowsAsRevoked(t *testing.T) {
	f := newClientFixture()
	f.viewer.retired[1] = true
	for witness, expected := range map[protocol.PeerID]protocol.Code{1: protocol.CodeNotWitness, 2: protocol.CodeOK} {
		if err := f.exchangeRequest(witness, &protocol.GroupResponse{}); protocol.GetCode(err) != expected {
			t.Errorf("the answer of witness %s has the error %v, expected code %s", witness, err, expected)
		}
	}
}

func TestAddressFromAGroupReplacesTheOneThatAComparisonTries(t *testing.T) {
	const holder = 7
	f := newClientFixture()
	f.viewer.beginDial(Contact{ID: holder, Address: "former:7100"})
	err := f.exchangeRequest(1, &protocol.GroupResponse{Contacts: []protocol.PeerRecord{{ID: holder, Revision: 1, Address: "current:7100"}}})
	if err != nil || f.overrides[holder] != "" {
		t.Errorf("the error is %v, and dials to the holder use %q, expected the table's address", err, f.overrides[holder])
	}
}

// A whole recovery fits in the pause, so the views that the client received before it may lack the new generation.
func TestComparisonThatSpansAPauseConfirmsNoLaterRequest(t *testing.T) {
	for name, pause := range map[string]struct {
		monotonicDuration, wallDuration time.Duration
		expectsAcceptance               bool
	}{
		"short pause":       {time.Second, time.Second, true},
		"stopped process":   {timing.LeaseExpiryDelay, timing.LeaseExpiryDelay, false},
		"suspended machine": {0, timing.LeaseExpiryDelay, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newClientFixture()
			f.viewer.ProfileContacts = []Contact{{ID: 7, Address: "contact:7100"}}
			f.viewer.compareViews()
			f.now, f.wallTime = pause.monotonicDuration, protocol.NewTimestamp(time.Unix(0, 0).Add(pause.wallDuration))
			isReleased := false
			f.viewer.awaitFreshView(f.viewer.getRequiredStart(0, false, f.now), func(error) { isReleased = true })
			f.viewer.finishComparison(nil)
			err := f.AcceptLocation(0, protocol.Location{}, f.now)
			if isReleased != pause.expectsAcceptance || (err == nil) != pause.expectsAcceptance {
				t.Errorf("isReleased is %t and AcceptLocation returns %v, expected acceptance to be %t", isReleased, err, pause.expectsAcceptance)
			}
		})
	}
}

func (*clientFixture) IsConnected(protocol.PeerID) bool { return true }

func (*clientFixture) RetainConnection(protocol.PeerID) {}

func TestIsolatedLocationFromAnOutdatedRouteIsRefused(t *testing.T) {
	f := newClientFixture()
	f.viewer.recordUse(0)
	f.now += time.Second
	f.viewer.startedAt.Monotonic = f.now
	f.viewer.mergeView(peerView{Contact{ID: 7}, &protocol.View{NewerRoutes: []protocol.GroupPosition{{Position: 20}}}})
	f.viewer.finishComparison(nil)
	for position, expected := range map[protocol.Position]protocol.Code{1: protocol.CodeNotWitness, 20: protocol.CodeOK} {
		if err := f.AcceptLocation(0, protocol.Location{IsIsolated: true, RoutePosition: position}, f.now); protocol.GetCode(err) != expected {
			t.Errorf("the route at %d has the error %v, expected code %s", position, err, expected)
		}
	}
}

func TestResponseFromARouteThatAViewShowsAsOutdatedIsRefused(t *testing.T) {
	f := newClientFixture()
	f.viewer.recordUse(0)
	f.viewer.mergeView(peerView{Contact{ID: 7}, &protocol.View{NewerRoutes: []protocol.GroupPosition{{Position: 20}}}})
	for _, position := range []protocol.Position{1, 20} {
		response := &protocol.GroupResponse{Route: protocol.GroupConfig{Position: position, Members: []protocol.Member{{Peer: 1, Replica: 1}}}, Applied: 30}
		if err := f.exchangeRequest(1, response); (err == nil) != (position == 20) {
			t.Errorf("the route at %d has the error %v, expected only that at 20 to be accepted", position, err)
		}
	}
}

func TestIsolatedOutcomeWaitsForAComparison(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		f, isAccepted := newClientFixture(), false
		f.viewer.ProfileContacts = []Contact{{ID: 7, Address: "contact:7100"}}
		f.now += time.Second
		f.AcceptTransfer(0, 5, isIsolated, func(error) { isAccepted = true })
		if isAccepted == isIsolated {
			t.Errorf("with isIsolated %t, isAccepted is %t before a comparison", isIsolated, isAccepted)
		}
	}
}

func TestLocationFromAnOlderRouteThanTheClientsIsRefused(t *testing.T) {
	f := newClientFixture()
	f.viewer.startedAt.Monotonic = f.now
	f.viewer.finishComparison(nil)
	f.table.Routes.MergeGroupConfig(protocol.GroupConfig{Position: 20, Members: []protocol.Member{{Peer: 7, Replica: 1}}})
	for position, expected := range map[protocol.Position]protocol.Code{1: protocol.CodeNotWitness, 20: protocol.CodeOK} {
		if err := f.AcceptLocation(0, protocol.Location{RoutePosition: position}, f.now); protocol.GetCode(err) != expected {
			t.Errorf("the route at %d has the error %v, expected code %s", position, err, expected)
		}
	}
}

func TestComparisonSendsTheKnownRoutesToEveryContact(t *testing.T) {
	for _, isAdministrator := range []bool{false, true} {
		f := newClientFixture()
		f.viewer.IsAdministrator = isAdministrator
		for id := range protocol.PeerID(comparedPeerCount) {
			f.viewer.ProfileContacts = append(f.viewer.ProfileContacts, Contact{ID: id + 1, Address: "contact:7100"})
		}
		testassert.RequireNoError(t, f.exchangeRequest(1, &protocol.GroupResponse{}))
		if f.viewer.compareViews(); f.routeRequestCount != comparedPeerCount {
			t.Errorf("with isAdministrator %t, %d requests have routes, expected %d", isAdministrator, f.routeRequestCount, comparedPeerCount)
		}
	}
}

func TestSweepAddsRoutesToAComparisonOnlyAfterAnIsolatedAnswer(t *testing.T) {
	f, isAccepted := newClientFixture(), false
	f.viewer.IsAdministrator, f.viewer.ProfileContacts = true, []Contact{{ID: 7, Address: "contact:7100"}}
	f.callWitness(1, protocol.GroupRequest{Timeout: time.Hour, Body: protocol.Operation{Message: &protocol.GetGroupStatus{}}}, f.now, func(*protocol.GroupResponse, error) {})
	f.now += time.Second
	if f.viewer.compareViews(); f.routeRequestCount != 0 {
		t.Errorf("%d requests have routes, expected 0", f.routeRequestCount)
	}
	f.now += time.Second
	f.viewer.awaitFreshView(f.viewer.getRequiredStart(0, true, 0), func(error) { isAccepted = true })
	if f.viewer.finishComparison(nil); isAccepted {
		t.Fatal("a comparison without routes has confirmed an isolated answer")
	}
	f.viewer.compareViews()
	if f.viewer.finishComparison(nil); !isAccepted || f.routeRequestCount != 1 {
		t.Errorf("isAccepted is %t after %d requests with routes, expected true and 1", isAccepted, f.routeRequestCount)
	}
}

// The comparison is queued behind the calls of a listing or a sweep, so no reply arrives within their timeout.
func TestComparisonOfManyRoutesFitsASlowUplink(t *testing.T) {
	const groupCount, contactCount, uplinkRate, replyTimeout = 1024, 12, 100_000 / 8, 6 * time.Second
	f := newClientFixture()
	f.viewer.table = directory.NewTable(directory.Archive{GroupCount: groupCount})
	for id := range protocol.PeerID(contactCount) {
		f.viewer.ProfileContacts = append(f.viewer.ProfileContacts, Contact{ID: id + 1, Address: "contact:7100"})
	}
	for group := range protocol.GroupID(groupCount) {
		f.viewer.recordUse(group)
	}
	f.viewer.awaitFreshView(f.viewer.getRequiredStart(0, true, f.now), func(error) {})
	for ; f.now < replyTimeout; f.now += pollHedgeDelay {
		f.reactor.Flush()
	}
	if duration := time.Duration(f.routeByteCount) * time.Second / uplinkRate; duration > replyTimeout || f.routeRequestCount < contactCount {
		t.Errorf("%d requests of one comparison occupy the uplink for %s, expected %d within %s", f.routeRequestCount, duration, contactCount, replyTimeout)
	}
}

func TestOutdatedViewDoesNotReplaceTheSettings(t *testing.T) {
	f := newClientFixture()
	for _, step := range []struct {
		description string
		view        protocol.View
		usesParity  bool
	}{
		{"a peer that is late for the upgrade", protocol.View{IsConnected: true}, false},
		{"an upgraded peer without a lease", protocol.View{HasParityFormat: true}, true},
		{"the late peer again", protocol.View{IsConnected: true}, true},
		{"a connected peer", protocol.View{IsConnected: true, HasParityFormat: true}, true},
		{"a cut-off peer that has missed parity=on", protocol.View{HasParityFormat: true, IsParityOff: true}, true},
		{"a connected peer after parity=off", protocol.View{IsConnected: true, HasParityFormat: true, IsParityOff: true}, false},
	} {
		f.viewer.mergeView(peerView{Contact{ID: 1}, &step.view})
		if actual := f.table.Orders.GetSettings().UsesParity(); actual != step.usesParity {
			t.Errorf("after the view of %s, UsesParity is %t, expected %t", step.description, actual, step.usesParity)
		}
	}
}
