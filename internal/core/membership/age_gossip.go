package membership

import (
	"math"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// AgeGossip is the alternative to the detector: each peer keeps the age of the latest news of every other,
// and exchanges all ages with one neighbor in each round. It needs no reports, probes or refutations.
type AgeGossip struct {
	peerContext
	heardAt []reactor.Instant // By index in the table.
	timeout time.Duration
}

const ageUnit = 2 * time.Second

// StartAgeGossip takes a peer for absent once its age exceeds timeout.
func StartAgeGossip(r *reactor.Reactor, table *directory.Table, gossip *directory.Gossip, timeout time.Duration) *AgeGossip {
	a := &AgeGossip{peerContext{r, table, gossip}, make([]reactor.Instant, table.GetPeerCount()), timeout}
	reactor.Handle(r, func(request reactor.Request, ages *protocol.PeerAges) {
		a.mergeAges(ages, nil)
		request.Reply(a.getAges())
	})
	r.RunAfter(r.AddJitter(probeInterval), a.runRound)
	return a
}

// IsAbsentAt takes an index in the table.
func (a *AgeGossip) IsAbsentAt(index int) bool {
	return a.reactor.GetNow()-a.heardAt[index] > a.timeout
}

func (a *AgeGossip) runRound() {
	a.reactor.RunAfter(a.reactor.AddJitter(probeInterval), a.runRound)
	if neighbors := a.gossip.ListNeighbors(); len(neighbors) > 0 {
		reactor.Call(a.reactor, neighbors[a.reactor.Random.IntN(len(neighbors))], a.getAges(), pingTimeout, a.mergeAges)
	}
}

func (a *AgeGossip) getAges() *protocol.PeerAges {
	ages := make([]byte, len(a.heardAt))
	for index := range ages {
		if a.table.GetPeerIDAt(index) == a.reactor.Self {
			a.heardAt[index] = a.reactor.GetNow()
		}
		ages[index] = byte(min((a.reactor.GetNow()-a.heardAt[index]+ageUnit-1)/ageUnit, math.MaxUint8))
	}
	return &protocol.PeerAges{Ages: ages}
}

func (a *AgeGossip) mergeAges(message *protocol.PeerAges, err error) {
	if err != nil || len(message.Ages) != len(a.heardAt) {
		return
	}
	for index, age := range message.Ages {
		a.heardAt[index] = max(a.heardAt[index], a.reactor.GetNow()-time.Duration(age)*ageUnit)
	}
}
