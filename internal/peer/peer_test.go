package peer

import (
	"net"
	"testing"

	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

func TestChooseAddress(t *testing.T) {
	table := directory.NewTable(directory.Archive{GroupCount: 1})
	table.Peers.MergePeer(protocol.PeerRecord{ID: 1, Address: "peer.example:7100"})
	for expected, settings := range map[string]datadir.Config{
		"router.example:9":  {Listen: ":0", Advertise: "router.example:9"},
		"192.0.2.1:7200":    {Listen: "192.0.2.1:0"},
		"peer.example:7200": {Listen: "0.0.0.0:0"},
	} {
		host, _, _ := net.SplitHostPort(settings.Listen)
		if actual := chooseAddress(settings, &net.TCPAddr{IP: net.ParseIP(host), Port: 7200}, table, 1); actual != expected {
			t.Errorf("address for %+v is %s, expected %s", settings, actual, expected)
		}
	}
}

func TestHeapTunerBridgesPeriodsWithoutATransfer(t *testing.T) {
	const liveBytes, transferBytes, idleBytes = 6 << 20, 3 << 20, 100 << 10
	const minGCPercent = 100 * minGrowthBytes / liveBytes
	var tuner heapTuner
	for period := range 20 {
		tuner.chooseGCPercent(transferBytes, liveBytes)
		if percent := tuner.chooseGCPercent(idleBytes, liveBytes); period > 2 && percent <= minGCPercent {
			t.Errorf("percent is %d one period after a transfer, expected more than %d", percent, minGCPercent)
		}
	}
	if percent, limit := tuner.chooseGCPercent(100*liveBytes, liveBytes), 100*maxAveragedBytes/liveBytes; percent > limit {
		t.Errorf("percent is %d after a single burst, expected at most %d", percent, limit)
	}
	if percent := tuner.chooseGCPercent(100*liveBytes, liveBytes); percent != maxGCPercent {
		t.Errorf("percent is %d under load, expected %d", percent, maxGCPercent)
	}
	for range 2 * averagedPeriodCount {
		tuner.chooseGCPercent(idleBytes, liveBytes)
	}
	if percent := tuner.chooseGCPercent(idleBytes, liveBytes); percent != minGCPercent {
		t.Errorf("percent is %d after the load has ended, expected %d", percent, minGCPercent)
	}
}

func TestHeapTunerReleasesMemoryOnceAfterABurst(t *testing.T) {
	var tuner heapTuner
	for period, megabyteCount := range []uint64{0, 3, 0, 0, 20, 20, 0, 0, 0, 0, 3, 0} {
		tuner.chooseGCPercent(megabyteCount<<20, 6<<20)
		if hasEnded, expected := tuner.takeBurstEnd(), period == 8; hasEnded != expected {
			t.Errorf("takeBurstEnd is %t in period %d, expected %t", hasEnded, period, expected)
		}
	}
}
