package listing

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// keySource is an unordered set of keys that counts how often it is gathered.
type keySource struct {
	keys        []string
	gatherCount int
}

func (s *keySource) newPager(maxEntryCount int) *Pager {
	return NewPager(Config{
		MaxEntryCount: maxEntryCount, MaxGatherCount: 1, MaxCachedCount: 1, MaxCachedEntryCount: maxEntryCount, IdleTimeout: time.Minute,
		Gather: func(_ context.Context, _ Query, builder *Builder) error {
			s.gatherCount++
			for _, key := range s.keys {
				if err := builder.Add(Entry{Key: key, ETag: "etag"}); err != nil {
					return err
				}
			}
			return nil
		},
	})
}

func getKeys(t *testing.T, pager *Pager, request Request) (keys []string, isTruncated bool) {
	t.Helper()
	page, err := pager.GetPage(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	return keys, page.IsTruncated
}

func listAllPages(t *testing.T, pager *Pager, request Request) []string {
	t.Helper()
	var allKeys []string
	for {
		keys, isTruncated := getKeys(t, pager, request)
		if allKeys = append(allKeys, keys...); !isTruncated {
			return allKeys
		}
		request.Marker, request.IsContinuation = keys[len(keys)-1], true
	}
}

func requireKeys(t *testing.T, keys []string, expected ...string) {
	t.Helper()
	if !slices.Equal(keys, expected) {
		t.Fatalf("keys are %q, expected %q", keys, expected)
	}
}

func TestPagesFollowByteOrderAndGatherOnce(t *testing.T) {
	for query, expected := range map[Query][]string{
		{}:                             {"012345", "012350", "a-a/1", "a.txt", "a/1", "a/2"},
		{Prefix: "0123"}:               {"012345", "012350"},
		{Delimiter: "/"}:               {"012345", "012350", "a-a/", "a.txt", "a/"},
		{Prefix: "a/", Delimiter: "/"}: {"a/1", "a/2"},
		{Prefix: "0", Delimiter: "23"}: {"0123"},
	} {
		source := &keySource{keys: []string{"012350", "012345", "a/2", "a/1", "a.txt", "a-a/1"}}
		pager := source.newPager(10)
		requireKeys(t, listAllPages(t, pager, Request{Query: query, MaxCount: 1}), expected...)
		if source.gatherCount != 1 || len(pager.cache) != 0 {
			t.Errorf("%+v: %d gathers and %d cached snapshots, expected 1 and 0", query, source.gatherCount, len(pager.cache))
		}
	}
}

func TestNewListingSeesNewKeysWhileAnotherIsOpen(t *testing.T) {
	source := &keySource{keys: []string{"a", "d"}}
	pager := source.newPager(10)
	getKeys(t, pager, Request{MaxCount: 1})
	source.keys = append(source.keys, "b")
	requireKeys(t, listAllPages(t, pager, Request{MaxCount: 1}), "a", "b", "d")
	source.keys = append(source.keys, "c")
	requireKeys(t, listAllPages(t, pager, Request{Marker: "a", MaxCount: 1}), "b", "c", "d")
}

func TestSlowOlderGatherNeverServesANewerListing(t *testing.T) {
	source := &keySource{keys: []string{"a", "b", "c"}}
	pager := source.newPager(10)
	olderSequence := pager.allocateSequence()
	getKeys(t, pager, Request{MaxCount: 1})
	getKeys(t, pager, Request{Query: Query{Bucket: "evicts the first snapshot"}, MaxCount: 1})
	pager.startListing(Request{MaxCount: 1}, Snapshot{{Key: "a"}, {Key: "c"}}, olderSequence)
	requireKeys(t, listAllPages(t, pager, Request{Marker: "a", MaxCount: 1, IsContinuation: true}), "b", "c")
}

func TestListingContinuesAfterItsSnapshotExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &keySource{keys: []string{"a", "b", "c"}}
		pager := source.newPager(10)
		getKeys(t, pager, Request{MaxCount: 1})
		time.Sleep(time.Hour) // Advances the simulated clock.
		requireKeys(t, listAllPages(t, pager, Request{Marker: "a", MaxCount: 1, IsContinuation: true}), "b", "c")
		if source.gatherCount != 2 {
			t.Errorf("%d gathers, expected 2", source.gatherCount)
		}
	})
}

func TestEntryLimitIsExact(t *testing.T) {
	const entryCount = 1_000_000
	source := &keySource{}
	for index := range entryCount {
		source.keys = append(source.keys, strconv.Itoa(index))
	}
	keys := listAllPages(t, source.newPager(entryCount), Request{MaxCount: 1000})
	if len(keys) != entryCount || !slices.IsSorted(keys) || source.gatherCount != 1 {
		t.Errorf("%d keys from %d gathers, expected %d sorted keys from 1", len(keys), source.gatherCount, entryCount)
	}
	if _, err := source.newPager(entryCount-1).GetPage(t.Context(), Request{MaxCount: 1}); !errors.Is(err, ErrTooLarge) {
		t.Errorf("error is %v, expected ErrTooLarge", err)
	}
}
