package holder

import (
	"math/rand/v2"
	"testing"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func TestDerivationMayBeInterruptedBeforeItStarts(t *testing.T) {
	peer := &localPeer{reactor: reactor.New(reactor.Config{Random: rand.New(rand.NewPCG(1, 1))})}
	interrupted := newDerivation(peer, nil, &protocol.StartDerivation{Transfer: 1}, nil)
	interrupted.Interrupt()
	expectEqual(t, "isInterrupted", interrupted.isInterrupted, true)
}
