package multiraft

import (
	"testing"

	"custody/internal/protocol"
)

func TestOverlappingBootsProveARollback(t *testing.T) {
	newMark := func(boot uint32, bootSequence, sequence uint64) protocol.Watermark {
		return protocol.Watermark{Replica: 1, Boot: boot, BootSequence: bootSequence, Sequence: sequence}
	}
	for name, test := range map[string]struct {
		left, right protocol.Watermark
		expected    uint64
	}{
		"one boot":                             {newMark(1, 5, 8), newMark(1, 5, 9), 9},
		"consecutive boots":                    {newMark(1, 5, 8), newMark(2, 8, 9), 9},
		"later boot without a write":           {newMark(1, 5, 8), newMark(2, 8, 8), 8},
		"unknown boot":                         {newMark(0, 0, 8), newMark(2, 5, 9), 9},
		"one backup started twice":             {newMark(1, 5, 8), newMark(2, 5, 9), rolledBackSequence},
		"rollback past a boot without a write": {newMark(1, 8, 8), newMark(2, 5, 9), rolledBackSequence},
		"recorded proof":                       {newMark(0, 0, rolledBackSequence), newMark(3, 9, 20), rolledBackSequence},
	} {
		forward, backward := joinWatermarks(test.left, test.right), joinWatermarks(test.right, test.left)
		if forward.Sequence != test.expected || backward.Sequence != test.expected {
			t.Errorf("%s: the joins are %+v and %+v, expected sequence %d", name, forward, backward, test.expected)
		}
	}
}
