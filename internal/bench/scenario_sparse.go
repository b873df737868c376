package bench

import (
	"context"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/base/emulation"
	"custody/internal/base/usage"
	"custody/internal/core/bandwidth"
)

// stageSparse is the measured part of ScenarioSparse.
const stageSparse = "sparse"

// emulatedEpoch is that of the archive whose batches ScenarioSparse emulates.
const emulatedEpoch = 10 * time.Minute

// transferDialCauses are the first messages of the connections that a handoff itself opens.
var transferDialCauses = []string{"GetPlacementHints", "Offer", "PrepareHandoff", "data", "CheckTransfer", "Commit"}

// getEmulation gives a batch of SizesSmall in ScenarioSparse as many documents as one of SizesLognormal has in emulatedEpoch.
func (n ScenarioName) getEmulation() emulation.Sparse {
	if n != ScenarioSparse {
		return emulation.Sparse{}
	}
	return emulation.Sparse{MaxBatchSize: bandwidth.GetFullBatchSize(emulatedEpoch) * smallDocumentSize / lognormalMean}
}

// runSparse measures the workload for Duration, once the parity of the load has been encoded.
func (s *scenario) runSparse(ctx context.Context) error {
	if err := s.waitUntilProtected(ctx); err != nil {
		return err
	}
	s.resumeWrites()
	// The last parity objects still have to leave their encoders.
	if err := concurrency.SleepFor(ctx, 2*s.SamplingPeriod); err != nil {
		return err
	}
	return s.measureStage(stageSparse, func() error { return concurrency.SleepFor(ctx, s.Duration) })
}

// computeTransferCosts returns no figure unless ranges has the stage of ScenarioSparse.
// It charges the transfers with everything that the peers do, reads and periodic work included, except in own_handshakes_per_transfer.
func computeTransferCosts(ranges []Summary) []Figure {
	for _, stage := range ranges {
		if stage.Name != stageSparse {
			continue
		}
		transferCount := stage.PeerUsage[usage.SentMessages].Causes["StreamHeader"]
		handshakes, ownHandshakeCount := stage.PeerUsage[usage.Handshakes], 0.0
		for _, cause := range transferDialCauses {
			ownHandshakeCount += handshakes.Causes[cause]
		}
		return []Figure{
			{"documents_per_transfer", computeRatio(stage.RawHandoffRate*stage.Seconds, transferCount*stage.PeerCount)},
			{"cpu_milliseconds_per_transfer", computeRatio(10*stage.PeerCorePercent*stage.Seconds, transferCount)},
			{"handshakes_per_transfer", computeRatio(handshakes.Total, transferCount)},
			{"own_handshakes_per_transfer", computeRatio(ownHandshakeCount, transferCount)},
			{"messages_per_transfer", computeRatio(stage.PeerUsage[usage.SentMessages].Total, transferCount)},
			{"fsyncs_per_transfer", computeRatio(stage.PeerUsage[usage.Fsyncs].Total, transferCount)},
		}
	}
	return nil
}
