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

const (
	// sampledGroupCount groups must list only names of an unconfirmed key. A wrong key that has stored a few documents fails that.
	sampledGroupCount = 16
	// sampleGracePeriod keeps unavailable groups, and the empty ones of a small archive, from delaying a key that has opened a name.
	sampleGracePeriod = 2 * time.Second
)

// ErrWrongProfile is matched by the error for a profile whose sealing key or group count is not that of the archive.
var ErrWrongProfile = protocol.NewError(protocol.CodeInvalid, "the profile is damaged, so use an unchanged copy or ask for a new one")

// errAmbiguousKey is the refusal of a key that no signature confirms, and that opens only some of the archive's names.
var errAmbiguousKey = protocol.NewError(protocol.CodeInvalid, "the archive has names under two sealing keys, and nothing shows that this profile has the right one: "+
	"ask the administrator to run 'custody renew', which signs the archive's key check into the peers' certificates")

// VerifyProfile refuses a profile whose sealing key or group count is not the archive's, because every name would seem absent.
// It needs no request if the profile, or a peer that the session has reached, has a key check. Otherwise the key must open
// the names of a sample of the groups. It clears LacksKeyCheck if it succeeds. ctx must have a deadline.
func (s *Session) VerifyProfile(ctx context.Context, subject *profile.Profile) error {
	if isConfirmed, err := s.compareSignedKeyChecks(subject); isConfirmed || err != nil || !subject.LacksKeyCheck {
		return err
	}
	return s.compareWithNames(ctx, subject, false)
}

// VerifyIssuerProfile is VerifyProfile for the administrator who will sign the key check. An unsigned check is no evidence for that.
// One name that the key opens is, so that a name under another key cannot keep the administrator from settling which key is right.
func (s *Session) VerifyIssuerProfile(ctx context.Context, subject *profile.Profile) error {
	if isConfirmed, err := s.compareSignedKeyChecks(subject); isConfirmed || err != nil {
		return err
	}
	return s.compareWithNames(ctx, subject, true)
}

// compareSignedKeyChecks uses the certificates of the profile, and of the peers that the session has reached.
func (s *Session) compareSignedKeyChecks(subject *profile.Profile) (isConfirmed bool, err error) {
	isConfirmed = subject.HasSignedKeyCheck()
	for scope, expected := range subject.ComputeKeyChecks() {
		for _, signed := range s.identity.ListObservedKeyChecks(scope) {
			if signed != expected {
				return false, fmt.Errorf("%w: sealing_key or archive.group_count does not match the signed key check of the peers", ErrWrongProfile)
			}
			isConfirmed = true
		}
	}
	subject.LacksKeyCheck = subject.LacksKeyCheck && !isConfirmed
	return isConfirmed, nil
}

// compareWithNames succeeds in an archive without names. acceptsOtherKeys makes it ignore the names under other keys, once it has opened one.
func (s *Session) compareWithNames(ctx context.Context, subject *profile.Profile, acceptsOtherKeys bool) error {
	if s.cache.hasVerifiedKeyCheck(subject.ComputeKeyCheck()) {
		subject.LacksKeyCheck = false
		return nil
	}
	keys, err := sealing.NewKeys(subject.SealingKey)
	if err != nil {
		return err
	}
	sample := &nameSample{keys: keys, acceptsOtherKeys: acceptsOtherKeys}
	if err = s.VerifyGroupCount(ctx); err == nil {
		err = s.sampleNames(ctx, sample)
	}
	openedCount, hasOtherKey := sample.openedGroupCount.Load(), sample.hasOtherKey.Load()
	switch {
	case errors.Is(err, ErrWrongProfile):
		return err
	case hasOtherKey && openedCount == 0:
		return fmt.Errorf("%w: sealing_key opens none of the names that the archive has listed", ErrWrongProfile)
	case hasOtherKey && !acceptsOtherKeys:
		return errAmbiguousKey
	case err != nil && openedCount == 0:
		return fmt.Errorf("the profile has no signed key check, which 'custody renew' adds, and could not be compared with the archive: %w", err)
	case openedCount >= sampledGroupCount && !hasOtherKey: // A few names may be the first of a wrong key, so they are compared again.
		s.cache.saveVerifiedKeyCheck(subject.ComputeKeyCheck())
	}
	subject.LacksKeyCheck = false
	return nil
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
	for id := range table.Peers.IterateRing(s.self.ID) {
		if len(peers) < directory.SampleSize && s.host.Reactor.IsConnected(id) {
			peers = append(peers, id)
		}
	}
	return peers
}

// nameSample counts what a sealing key opens of the top-level names of the groups. It is safe for concurrent use.
type nameSample struct {
	keys             *sealing.Keys
	acceptsOtherKeys bool
	openedGroupCount atomic.Int64
	hasOtherKey      atomic.Bool
}

// openNames reports whether the key opens any name of page.
func (n *nameSample) openNames(page *protocol.RecordPage) (hasOpenedName bool) {
	names := slices.Clone(page.Directories)
	for _, record := range page.Records {
		names = append(names, record.Name)
	}
	for _, name := range names {
		if _, err := n.keys.OpenName(name); err == nil {
			hasOpenedName = true
		} else if len(name) > 0 {
			n.hasOtherKey.Store(true)
		}
	}
	return hasOpenedName
}

func (n *nameSample) isDecided() bool {
	count := n.openedGroupCount.Load()
	return count >= sampledGroupCount || count > 0 && (n.acceptsOtherKeys || n.hasOtherKey.Load())
}

// sampleNames lists groups until the sample is decided, or sampleGracePeriod after the first opened name.
func (s *Session) sampleNames(ctx context.Context, sample *nameSample) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, err := searchConcurrently(ctx, s.archive.ListGroupIDs(), func(ctx context.Context, group protocol.GroupID) (bool, error) {
		for start := (protocol.ObjectID{}); ; {
			page, err := CallGroup[*protocol.RecordPage](ctx, s, group, &protocol.ListRecords{Shallow: true, Start: start, Scope: protocol.ArchiveScope})
			switch {
			case err != nil:
				return false, err
			case sample.openNames(page):
				if sample.openedGroupCount.Add(1) == 1 {
					time.AfterFunc(sampleGracePeriod, cancel)
				}
				return sample.isDecided(), nil
			case !page.HasMore && page.IsRecovering():
				return false, protocol.NewError(protocol.CodeUnrecovered, "group %d was rebuilt, and may lack names", group)
			case !page.HasMore:
				return sample.isDecided(), nil
			}
			start = page.Next
		}
	})
	return err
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
