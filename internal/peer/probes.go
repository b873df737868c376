package peer

import (
	"context"

	"custody/internal/core/membership"
	"custody/internal/protocol"
)

func (s copyStore) ProbeDisk(done func(error)) { s.peer.runInBackground(s.peer.disk.probeWrites, done) }

func (s streamer) ProbeDial(target protocol.PeerRecord, done func(error)) {
	addresses := []string{target.Address}
	if second := target.Reachability.SecondAddress; second != "" {
		addresses = append(addresses, second)
	}
	s.peer.runInBackground(func() (err error) {
		ctx, cancel := context.WithTimeout(s.peer.lifetime, membership.DialProbeTimeout)
		defer cancel()
		results := make(chan error, len(addresses))
		for _, address := range addresses {
			go func() { results <- s.peer.host.Endpoint.ProbePort(ctx, address) }()
		}
		for range addresses {
			if err = <-results; err == nil {
				break
			}
		}
		return err
	}, done)
}
