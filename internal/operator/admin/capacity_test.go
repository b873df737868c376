package admin

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestVerdictWarnsOfNearlyFullStorage(t *testing.T) {
	for availableByteCount, expected := range map[int64]bool{2: true, 66: true, 67: false} {
		survey := Survey{Peers: []Peer{
			{IsReachable: true, Reason: protocol.RefusalNoSpace, ByteCount: 50},
			{IsReachable: true, IsAccepting: true, ByteCount: 50, availableByteCount: availableByteCount},
			{IsReachable: true, Reason: protocol.RefusalEvacuating, availableByteCount: 1000},
		}}
		survey.AddVerdict()
		if actual := slices.Contains(listFindingCodes(survey.Status.Verdict), "storage_nearly_full"); actual != expected {
			t.Errorf("with %d bytes available the warning is %t, expected %t", availableByteCount, actual, expected)
		}
	}
}

func TestParityCountsTowardsNearlyFullStorageUnlessItIsOff(t *testing.T) {
	for _, isOn := range []bool{false, true} {
		survey := Survey{Peers: []Peer{{IsReachable: true, IsAccepting: true, ByteCount: 32, ParityByteCount: 32, availableByteCount: 36}}}
		survey.Status.FormatVersion, survey.Status.Parity = protocol.FormatVersioned, ParityOff
		if isOn {
			survey.Status.Parity = ParityOn
		}
		if actual := findFullStorage(&survey).Code != ""; actual != isOn {
			t.Errorf("with parity %s the warning is %t, expected %t", survey.Status.Parity, actual, isOn)
		}
	}
}

func TestShortestEpochNeedsAMeasuredMajority(t *testing.T) {
	unmeasured := Peer{IsReachable: true, IsAccepting: true, ByteCount: 8400}
	measured := unmeasured
	measured.UplinkBitsPerSecond, measured.isUplinkMeasured = 8000, true
	for expected, peers := range map[time.Duration][]Peer{0: {measured, unmeasured}, 10 * time.Second: {measured, measured, unmeasured}} {
		if actual := (&Survey{Peers: peers}).getShortestEpoch(0); actual != expected {
			t.Errorf("the shortest epoch of %d peers is %s, expected %s", len(peers), actual, expected)
		}
	}
}

func TestVerdictWarnsOfFewDialablePeers(t *testing.T) {
	for dialableCount, expected := range map[int]bool{6: true, 7: false} {
		survey := Survey{witnessCount: 5, Peers: slices.Repeat([]Peer{{IsReachable: true, IsAccepting: true}}, 20)}
		for index := range dialableCount {
			survey.Peers[index].IsDialable = true
		}
		survey.AddVerdict()
		if actual := slices.Contains(listFindingCodes(survey.Status.Verdict), "few_dialable_peers"); actual != expected {
			t.Errorf("with %d dialable peers the warning is %t, expected %t", dialableCount, actual, expected)
		}
	}
}
