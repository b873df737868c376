package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// peerConcurrency bounds the calls, and so the dials, in progress during a sweep over peers.
	// It exceeds 5% of 12,000, so that silent peers cost one timeout in all.
	peerConcurrency = 1024
	// groupConcurrency bounds the calls in progress during a sweep over groups.
	groupConcurrency = 512
)

// visitConcurrently calls visit for each item, at most limit at a time. The first error cancels the other calls.
func visitConcurrently[Item any](
	ctx context.Context, items []Item, limit int, visit func(ctx context.Context, index int, item Item) error,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index, item := range items {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error { return visit(groupContext, index, item) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// runConcurrently runs all tasks at once. The first error cancels the others.
func runConcurrently(ctx context.Context, tasks ...func(context.Context) error) error {
	return visitConcurrently(ctx, tasks, len(tasks), func(ctx context.Context, _ int, task func(context.Context) error) error {
		return task(ctx)
	})
}

// concurrentSet is a grow-only set whose zero value is empty.
type concurrentSet[Element cmp.Ordered] struct {
	mutex    sync.Mutex
	elements map[Element]bool
}

func (s *concurrentSet[Element]) add(element Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.elements == nil {
		s.elements = map[Element]bool{}
	}
	s.elements[element] = true
}

func (s *concurrentSet[Element]) contains(element Element) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.elements[element]
}

func (s *concurrentSet[Element]) listSorted() []Element {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sorted := slices.AppendSeq([]Element{}, maps.Keys(s.elements)) // Not nil, so that JSON shows an empty list.
	slices.Sort(sorted)
	return sorted
}
