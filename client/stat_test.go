package client

import (
	"slices"
	"testing"

	"custody/internal/protocol"
)

func TestHistoryInventsNoEpochBeforeARecovery(t *testing.T) {
	const first = protocol.EpochsPerGeneration + 1
	for current, expected := range map[uint64][]uint64{9: {6, 7, 8, 9}, first: {first}, first + 1: {first, first + 1}} {
		var actual []uint64
		for _, tenure := range listTenures(&protocol.Record{Epoch: current, History: [protocol.HistoryLength]protocol.EpochRecord{{Holder: 1}, {Holder: 2}, {Holder: 3}, {Holder: 4}}}) {
			actual = append(actual, tenure.Epoch)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the epochs are %v, expected %v", actual, expected)
		}
	}
}
