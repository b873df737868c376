package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// clientFixture is the clock and the network of a client that has just compared views.
type clientFixture struct {
	*Router
	lastSent  protocol.Envelope
	overrides map[protocol.PeerID]string
}

func (*clientFixture) GetMonotonicTime() reactor.Instant                    { return 0 }
func (*clientFixture) GetWallTime() protocol.Timestamp                      { return 0 }
func (f *clientFixture) Send(_ protocol.PeerID, envelope protocol.Envelope) { f.lastSent = envelope }

func newClientFixture() *clientFixture {
	f := &clientFixture{overrides: map[protocol.PeerID]string{}}
	r := reactor.New(reactor.Config{Self: 100, Clock: f, Network: f, Random: rand.New(rand.NewPCG(1, 2))})
	f.Router = NewClient(r, directory.NewTable(directory.Archive{GroupCount: 1}), ClientConfig{
		OverrideAddress: func(peer protocol.PeerID, address string) { f.overrides[peer] = address },
		SaveContacts:    func([]protocol.PeerRecord) {},
	})
	f.viewer.finishComparison(nil)
	return f
}

// exchangeRequest returns the error with which the client takes a witness's response.
func (f *clientFixture) exchangeRequest(witness protocol.PeerID, response *protocol.GroupResponse) (result error) {
	request := protocol.GroupRequest{Timeout: time.Second, Body: protocol.Operation{Message: &protocol.Delete{}}}
	result = protocol.NewError(protocol.CodeInternal, "the call has not ended")
	f.callWitness(witness, request, 0, func(response *protocol.GroupResponse, err error) {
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
