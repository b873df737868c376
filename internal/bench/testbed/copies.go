package testbed

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"custody/internal/network/session"
	"custody/internal/protocol"
)

const listingConcurrency = 64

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

// collectCopies returns the union of what listCopies returns for each source, which it calls concurrently.
func collectCopies[Source any](sources []Source, listCopies func(Source) ([]Copy, error)) (CopySet, error) {
	lists := make([][]Copy, len(sources))
	var tasks errgroup.Group
	tasks.SetLimit(listingConcurrency)
	for index, source := range sources {
		tasks.Go(func() (err error) {
			lists[index], err = listCopies(source)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	copies := CopySet{}
	for _, element := range slices.Concat(lists...) {
		copies[element] = true
	}
	return copies, nil
}

// ScanDisks returns the copies in the files of the peers. It does not ask any process.
func ScanDisks(peers ...*Peer) (CopySet, error) {
	return collectCopies(peers, func(peer *Peer) (copies []Copy, err error) {
		scanned, err := peer.ListCopies()
		for _, found := range scanned {
			copies = append(copies, Copy{Peer: peer.ID, Group: found.Group, Object: found.Label.Object, Transfer: found.Label.Transfer})
		}
		return copies, err
	})
}

// ListRecordedCopies returns the current copy of every document and parity object of the groups, as the witness majorities record it.
func (a *Archive) ListRecordedCopies(ctx context.Context, groups []protocol.GroupID) (CopySet, error) {
	return collectCopies(groups, func(group protocol.GroupID) (copies []Copy, err error) {
		for page := (&protocol.RecordPage{HasMore: true}); page.HasMore; {
			query := &protocol.ListRecords{Start: page.Next, OmitDetails: true, IncludesParity: true}
			if page, err = session.CallGroup[*protocol.RecordPage](ctx, a.Admin.GetSession(), group, query); err != nil {
				return nil, err
			}
			for _, record := range page.Records {
				copies = append(copies, Copy{Peer: record.GetHolder(), Group: group, Object: record.Label.Object, Transfer: record.Label.Transfer})
			}
		}
		return copies, nil
	})
}
