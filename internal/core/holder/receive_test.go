package holder

import (
	"testing"

	"custody/internal/protocol"
)

func TestListRefusedObjects(t *testing.T) {
	first, second := protocol.ObjectID{15: 1}, protocol.ObjectID{15: 2}
	// The preparation has refused the item at index 0, so the stream has no label for it.
	outcome := &protocol.Outcome{Codes: []protocol.Code{protocol.CodePreconditionFailed, protocol.CodeOK, protocol.CodeSuperseded}}
	for _, test := range []struct {
		name        string
		codeIndexes []int
		expected    []protocol.ObjectID
	}{
		{"indexes that skip an item", []int{1, 2}, []protocol.ObjectID{second}},
		{"no indexes", nil, nil},
		{"indexes out of range", []int{-1, 3}, nil},
		{"more indexes than labels", []int{1, 1, 2}, nil},
	} {
		incoming := incomingTransfer{storeLabels: []protocol.Label{{Object: first}, {Object: second}}, codeIndexes: test.codeIndexes}
		expectEqual(t, "the result for "+test.name, incoming.listRefusedObjects(outcome), test.expected)
	}
}
