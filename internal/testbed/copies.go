package testbed

import (
	"context"
	"fmt"

	"custody/internal/protocol"
	"custody/internal/session"
)

// Copy is one copy of an object on one peer.
type Copy struct {
	Peer     protocol.PeerID
	Group    protocol.GroupID
	Object   protocol.ObjectID
	Transfer protocol.TransferID
}

func (c Copy) String() string {
	return fmt.Sprintf("object %s of group %d from transfer %d on peer %s", c.Object, c.Group, c.Transfer, c.Peer)
}

// CopySet is a set of copies.
type CopySet map[Copy]bool

// Subtract returns the copies of s that are not in other.
func (s CopySet) Subtract(other CopySet) CopySet {
	difference := CopySet{}
	for element := range s {
		if !other[element] {
			difference[element] = true
		}
	}
	return difference
}

// ScanDisks returns the copies in the files of the peers. It does not ask any process.
func ScanDisks(peers ...*Peer) (CopySet, error) {
	copies := CopySet{}
	for _, peer := range peers {
		scanned, err := peer.ListCopies()
		if err != nil {
			return nil, fmt.Errorf("scan the disk of peer %d: %w", peer.Index, err)
		}
		for _, found := range scanned {
			copies[Copy{Peer: peer.ID, Group: found.Group, Object: found.Label.Object, Transfer: found.Label.Transfer}] = true
		}
	}
	return copies, nil
}

// ListGroupIDs returns the ID of every group.
func (a *Archive) ListGroupIDs() (groups []protocol.GroupID) {
	for group := range protocol.GroupID(a.Admin.GetArchive().GroupCount) {
		groups = append(groups, group)
	}
	return groups
}

// ListRecordedCopies returns the current copy of every object of the groups, as the witness majorities record it.
func (a *Archive) ListRecordedCopies(ctx context.Context, groups []protocol.GroupID) (CopySet, error) {
	copies := CopySet{}
	for _, group := range groups {
		for page := (&protocol.RecordPage{HasMore: true}); page.HasMore; {
			var err error
			query := &protocol.ListRecords{Start: page.Next, OmitDetails: true}
			if page, err = session.CallGroup[*protocol.RecordPage](ctx, a.Admin.GetSession(), group, query); err != nil {
				return nil, err
			}
			for _, record := range page.Records {
				copies[Copy{Peer: record.GetHolder(), Group: group, Object: record.Label.Object, Transfer: record.Label.Transfer}] = true
			}
		}
	}
	return copies, nil
}
