package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// A search has few requests in flight, because their replies delay the caller's own on a slow link, also after a cancellation.
const (
	initialSearchWindow = 2
	maxSearchWindow     = 32
	// searchHedgeDelay is the time without a result after which the window doubles, because groups without a majority may have filled it.
	searchHedgeDelay = 2 * time.Second
)

// ErrWrongProfile is matched by the error for a profile whose sealing key or group count is not that of the archive.
var ErrWrongProfile = protocol.NewError(protocol.CodeInvalid, "the profile is damaged, so use an unchanged copy or ask for a new one")

// VerifyProfile compares a profile that has no sealing_key_check with the archive, and then clears its LacksKeyCheck.
// With a wrong sealing key or group count, every name would seem absent. ctx must have a deadline.
func (s *Session) VerifyProfile(ctx context.Context, subject *profile.Profile) error {
	if !subject.LacksKeyCheck || s.cache.hasVerifiedKeyCheck(subject.ComputeKeyCheck()) {
		subject.LacksKeyCheck = false
		return nil
	}
	keys, err := sealing.NewKeys(subject.SealingKey)
	if err != nil {
		return err
	}
	var hasOpenedName bool
	if err = s.VerifyGroupCount(ctx); err == nil {
		hasOpenedName, err = s.verifySealingKey(ctx, keys)
	}
	if hasOpenedName {
		s.cache.saveVerifiedKeyCheck(subject.ComputeKeyCheck())
	}
	if subject.LacksKeyCheck = err != nil; err != nil && !errors.Is(err, ErrWrongProfile) {
		return fmt.Errorf("the profile has no sealing_key_check, which 'custody renew' adds, and could not be compared with the archive: %w", err)
	}
	return err
}

// VerifyGroupCount is the part of VerifyProfile that needs no group. It uses routes, which the peers of every release send. A peer that has just joined may lack some.
func (s *Session) VerifyGroupCount(ctx context.Context) error {
	var peers []protocol.PeerID
	s.AccessTable(func(table *directory.Table) {
		peers = s.listConnectedPeers(table)
		peers = append(peers, slices.DeleteFunc(table.SamplePeers(s.self.ID), s.host.Reactor.IsConnected)...)
	})
	count := protocol.GroupID(s.archive.GroupCount)
	request := &protocol.GetView{Groups: []protocol.GroupID{0, count - 1, count}, OmitsContacts: true}
	var hasOtherCount atomic.Bool
	isConfirmed, err := searchConcurrently(ctx, peers, func(ctx context.Context, peer protocol.PeerID) (bool, error) {
		view, err := Call[*protocol.View](ctx, s, peer, request)
		if err != nil || len(view.Routes) != len(request.Groups) || len(view.Routes[0].Members) == 0 {
			return false, err
		}
		isEqual := len(view.Routes[1].Members) > 0 && len(view.Routes[2].Members) == 0
		hasOtherCount.Store(!isEqual)
		return isEqual, nil
	})
	switch {
	case isConfirmed:
		return nil
	case hasOtherCount.Load():
		return fmt.Errorf("%w: archive.group_count is %d, but the peers have another number of groups", ErrWrongProfile, count)
	}
	return cmp.Or[error](err, newDirectoryTimeoutError())
}

func (s *Session) listConnectedPeers(table *directory.Table) (peers []protocol.PeerID) {
	for id := range table.IterateRing(s.self.ID) {
		if len(peers) < directory.SampleSize && s.host.Reactor.IsConnected(id) {
			peers = append(peers, id)
		}
	}
	return peers
}

// verifySealingKey succeeds if the key opens any name, or if the archive has none. So a name under another key excludes no intact profile.
func (s *Session) verifySealingKey(ctx context.Context, keys *sealing.Keys) (hasOpenedName bool, err error) {
	var hasOtherKey atomic.Bool
	canOpenName := func(name protocol.SealedName) bool {
		_, err := keys.OpenName(name)
		if err != nil && len(name) > 0 {
			hasOtherKey.Store(true)
		}
		return err == nil
	}
	isConfirmed, err := searchConcurrently(ctx, s.archive.ListGroupIDs(), func(ctx context.Context, group protocol.GroupID) (bool, error) {
		for start := (protocol.ObjectID{}); ; {
			page, err := CallGroup[*protocol.RecordPage](ctx, s, group, &protocol.ListRecords{Shallow: true, Start: start})
			switch {
			case err != nil:
				return false, err
			case slices.ContainsFunc(page.Directories, canOpenName), slices.ContainsFunc(page.Records, func(record protocol.Record) bool { return canOpenName(record.Name) }):
				return true, nil
			case !page.HasMore && page.IsRecovering():
				return false, protocol.NewError(protocol.CodeUnrecovered, "group %d was rebuilt, and may lack names", group)
			case !page.HasMore:
				return false, nil
			}
			start = page.Next
		}
	})
	if !isConfirmed && hasOtherKey.Load() {
		return false, fmt.Errorf("%w: sealing_key opens none of the names that the archive has listed", ErrWrongProfile)
	}
	return isConfirmed, err
}

// searchConcurrently returns as soon as isMatch reports true for an item. Otherwise it returns the first error.
func searchConcurrently[Item any](ctx context.Context, items []Item, isMatch func(context.Context, Item) (bool, error)) (isFound bool, err error) {
	type result struct {
		isFound bool
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(items))
	for window, pendingCount := initialSearchWindow, 0; len(items)+pendingCount > 0; {
		for ; len(items) > 0 && pendingCount < window; items, pendingCount = items[1:], pendingCount+1 {
			go func(item Item) {
				isFound, err := isMatch(ctx, item)
				results <- result{isFound, err}
			}(items[0])
		}
		select {
		case next := <-results:
			if next.isFound {
				return true, nil
			}
			if err, pendingCount = cmp.Or(err, next.err), pendingCount-1; window < maxSearchWindow {
				window++
			}
		case <-time.After(searchHedgeDelay):
			window = min(2*window, pendingCount+len(items))
		}
	}
	return false, err
}
