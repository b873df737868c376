package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"custody/internal/access/profile"
	"custody/internal/base/health"
	"custody/internal/protocol"
)

func TestOnlyUndecodableDocumentsAreFindings(t *testing.T) {
	for name, test := range map[string]struct {
		holder                                   Peer
		load                                     holderLoad
		expectedCode                             health.Code
		lostCount, strandedCount, decodableCount int64
	}{
		"away":                   {Peer{State: StateAbsent}, holderLoad{objectCount: 5, decodableCount: 5}, "healthy", 0, 0, 5},
		"gone":                   {Peer{State: StateRevoked}, holderLoad{objectCount: 5, decodableCount: 5, rebuiltCount: 2}, "healthy", 0, 0, 5},
		"damaged":                {Peer{IsReachable: true}, holderLoad{objectCount: 5, decodableCount: 5, damagedCount: 2, decodableDamagedCount: 2}, "healthy", 0, 0, 2},
		"away and undecodable":   {Peer{State: StateAbsent}, holderLoad{objectCount: 5, decodableCount: 3}, "documents_stranded", 0, 2, 3},
		"gone and undecodable":   {Peer{State: StateRevoked}, holderLoad{objectCount: 5, decodableCount: 3}, "documents_lost", 2, 0, 3},
		"in danger, and rebuilt": {Peer{State: StateDanger}, holderLoad{rebuiltCount: 2}, "evacuation_blocked", 0, 0, 0},
	} {
		test.holder.ID = 1
		survey := Survey{
			Peers:  []Peer{test.holder},
			Status: Status{ObjectCount: 5, ToleratedLossCount: 3, FormatVersion: protocol.FormatVersioned, Settings: Settings{Parity: ParityOn}},
		}
		survey.addHolderLoads(map[protocol.PeerID]holderLoad{1: test.load})
		status, verdict := survey.Status, survey.deriveVerdict()
		if status.LostCount != test.lostCount || status.StrandedCount != test.strandedCount || status.DecodableCount != test.decodableCount {
			t.Errorf("%s: %d documents are lost, %d stranded and %d decodable, expected %d, %d and %d",
				name, status.LostCount, status.StrandedCount, status.DecodableCount, test.lostCount, test.strandedCount, test.decodableCount)
		}
		if verdict.Code != test.expectedCode || (verdict.Level == health.LevelFailed) == (test.expectedCode == "healthy") {
			t.Errorf("%s: the verdict is %+v, expected %s", name, verdict, test.expectedCode)
		}
	}
}

func TestUpgradeSaysWhyParityDoesNotFit(t *testing.T) {
	const byteCount = 1e9
	for name, test := range map[string]struct {
		parity                     Parity
		availableBytes, uplinkBits int64
		expectedText               string
	}{
		"fits":         {ParityOn, 3 * byteCount, 30e6, ""},
		"small disk":   {ParityOn, 2 * byteCount, 30e6, "two thirds of the peers' storage"},
		"slow uplink":  {ParityOn, 3 * byteCount, 17e6, "the uplinks need an epoch of"},
		"switched off": {ParityOff, 0, 1e6, ""},
	} {
		survey := Survey{
			Status: Status{Settings: Settings{Epoch: profile.Duration(10 * time.Minute), ParityEpoch: profile.Duration(time.Hour), Parity: test.parity}},
			Peers: []Peer{{
				IsReachable: true, IsAccepting: true, ByteCount: byteCount, availableByteCount: test.availableBytes,
				UplinkBitsPerSecond: test.uplinkBits, isUplinkMeasured: true,
			}},
		}
		shortages := survey.listParityShortages()
		if len(shortages) != countIf(test.expectedText != "") || !strings.Contains(strings.Join(shortages, ""), test.expectedText) {
			t.Errorf("%s: the shortages are %q, expected %q", name, shortages, test.expectedText)
		}
	}
}

func TestUpgradeCountsThePartialStripeOfEachGroup(t *testing.T) {
	for groupCount, expectedCount := range map[int]int{1: 0, 50: 1} {
		survey := Survey{
			Status: Status{Settings: Settings{Parity: ParityOn}},
			Peers:  []Peer{{IsAccepting: true, ByteCount: 24e6, availableByteCount: 76e6}},
			Groups: slices.Repeat([]Group{{ObjectCount: int64(100 / groupCount)}}, groupCount),
		}
		if shortages := survey.listParityShortages(); len(shortages) != expectedCount {
			t.Errorf("100 documents in %d groups have the shortages %q, expected %d", groupCount, shortages, expectedCount)
		}
	}
}
