package witness

import (
	"testing"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func TestForwarderBoundsTheBytesThatWait(t *testing.T) {
	const requestSize = protocol.MaxCommandSize
	f := newForwarder(&reactor.Reactor{})
	var refusal protocol.Message
	addRequest := func() func() bool {
		return f.addRequest(nil, requestSize, func(reply protocol.Message) { refusal = reply })
	}
	removeFirst := addRequest()
	for waitingSize := requestSize; addRequest() != nil; waitingSize += requestSize {
		if waitingSize > protocol.MaxMessageSize {
			t.Fatalf("a request was accepted while %d bytes wait", waitingSize)
		}
	}
	if code := refusal.(*protocol.Error).Code; code != protocol.CodeOverloaded {
		t.Errorf("the refusal has code %s, expected %s", code, protocol.CodeOverloaded)
	}
	if removeFirst(); addRequest() == nil {
		t.Error("a request was refused after another had ended")
	}
}
