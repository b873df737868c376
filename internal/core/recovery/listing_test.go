package recovery

import (
	"encoding/binary"
	"testing"

	"custody/internal/protocol"
)

func TestGroupStartIsTheFirstIDOfItsGroup(t *testing.T) {
	for _, groupCount := range []int{3, 1000, 1024} {
		for group := protocol.GroupID(1); int(group) < groupCount; group++ {
			first := getGroupStart(group, groupCount).Object
			previous := first
			binary.BigEndian.PutUint32(previous[:], binary.BigEndian.Uint32(first[:])-1)
			if first.GetGroup(groupCount) != group || previous.GetGroup(groupCount) != group-1 {
				t.Fatalf("%s is not the first ID of group %d of %d", first, group, groupCount)
			}
		}
	}
}
