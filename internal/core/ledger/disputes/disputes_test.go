package disputes

import (
	"slices"
	"testing"

	"custody/internal/protocol"
)

func TestFirstHolderOfAnObjectStaysUntilItsDisputesEnd(t *testing.T) {
	var list List
	list.AddDisputes(&protocol.AddDisputes{Holder: 9, Objects: []protocol.ObjectID{{3}, {1}, {3}}})
	list.AddDisputes(&protocol.AddDisputes{Holder: 7, Objects: []protocol.ObjectID{{2}, {3}}})
	if expected := (List{{Object: protocol.ObjectID{1}, Holder: 9}, {Object: protocol.ObjectID{2}, Holder: 7}, {Object: protocol.ObjectID{3}, Holder: 9}}); !slices.Equal(list, expected) {
		t.Fatalf("the list is %v, expected %v", list, expected)
	}
	if holders := list.ListHolders(); !slices.Equal(holders, []protocol.PeerID{7, 9}) {
		t.Errorf("the holders are %v, expected 7 and 9", holders)
	}
	list.EndDisputes(&protocol.EndDisputes{Holder: 9})
	if list.FindHolder(protocol.ObjectID{2}) != 7 || !list.AcceptsObject(protocol.ObjectID{3}) {
		t.Errorf("the list is %v, expected only the dispute of peer 7", list)
	}
}

func TestListIsBounded(t *testing.T) {
	command := &protocol.AddDisputes{Holder: 1}
	for number := range maxCount + 1 {
		command.Objects = append(command.Objects, protocol.ObjectID{byte(number >> 8), byte(number)})
	}
	var list List
	list.AddDisputes(command)
	if len(list) != maxCount || list.AcceptsObject(protocol.ObjectID{0xff}) {
		t.Errorf("the list has %d elements or accepts another, expected a full one of %d", len(list), maxCount)
	}
}
