package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// keySource is an unordered set of keys that counts how often it is gathered, and how many keys it has passed.
type keySource struct {
	keys                     []string
	gatherCount, passedCount int
}

func (s *keySource) newPager(maxEntryCount int) *Pager {
	return NewPager(Config{
		MaxEntryCount: maxEntryCount, MaxGatherCount: 1, MaxCachedCount: 2, MaxCachedEntryCount: 2 * maxEntryCount, IdleTimeout: time.Minute, Gather: s.gatherKeys,
	})
}

func (s *keySource) gatherKeys(_ context.Context, selection Selection, builder *Builder) (err error) {
	s.gatherCount++
	documentCounts := map[string]int{}
	for _, key := range s.keys {
		rest, isSelected := strings.CutPrefix(key, selection.Prefix)
		directory := ""
		if end := strings.Index(rest, "/"); isSelected && end >= 0 {
			directory = key[:len(selection.Prefix)+end+1]
		}
		if len(selection.Subdirectories) > 0 {
			_, isSelected = slices.BinarySearch(selection.Subdirectories, directory)
		} else if directory != "" {
			documentCounts[directory]++
			continue
		}
		if isSelected {
			s.passedCount++
			err = cmp.Or(err, builder.Add(Entry{Key: key, ETag: "etag"}))
		}
	}
	for directory, count := range documentCounts {
		err = cmp.Or(err, builder.Add(Entry{Key: directory, DocumentCount: count}))
	}
	return err
}

// getKeys returns the keys of a page, and the request for the next one, or nil.
func getKeys(t *testing.T, pager *Pager, request Request) (keys []string, next *Request) {
	t.Helper()
	page, err := pager.GetPage(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	if !page.IsTruncated {
		return keys, nil
	}
	request.Marker, request.CursorID = keys[len(keys)-1], page.CursorID
	return keys, &request
}

func listAllPages(t *testing.T, pager *Pager, request Request) (allKeys []string) {
	t.Helper()
	for next := &request; next != nil; {
		var keys []string
		keys, next = getKeys(t, pager, *next)
		allKeys = append(allKeys, keys...)
	}
	return allKeys
}

func requireKeys(t *testing.T, keys []string, expected ...string) {
	t.Helper()
	if !slices.Equal(keys, expected) {
		t.Fatalf("keys are %q, expected %q", keys, expected)
	}
}

func TestPagesFollowByteOrderAndReadEachKeyOnce(t *testing.T) {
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
		if source.gatherCount > 2 || source.passedCount > len(source.keys) || len(pager.cache) != 0 {
			t.Errorf("%+v: %d gathers of %d keys and %d cached cursors, expected one for each level, no key twice and no cursor",
				query, source.gatherCount, source.passedCount, len(pager.cache))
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

func TestOlderCursorNeverServesANewerListing(t *testing.T) {
	source := &keySource{keys: []string{"a", "c"}}
	pager := source.newPager(10)
	_, older := getKeys(t, pager, Request{MaxCount: 1})
	source.keys = append(source.keys, "b")
	_, newer := getKeys(t, pager, Request{MaxCount: 1})
	requireKeys(t, listAllPages(t, pager, *newer), "b", "c")
	requireKeys(t, listAllPages(t, pager, *newer), "b", "c") // A repeated request finds no cursor at its marker.
	requireKeys(t, listAllPages(t, pager, *older), "c")
}

func TestListingContinuesAfterItsCursorExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &keySource{keys: []string{"a", "b", "c"}}
		pager := source.newPager(10)
		_, next := getKeys(t, pager, Request{MaxCount: 1})
		time.Sleep(time.Hour) // Advances the simulated clock.
		requireKeys(t, listAllPages(t, pager, *next), "b", "c")
		if source.gatherCount != 2 {
			t.Errorf("%d gathers, expected 2", source.gatherCount)
		}
	})
}

// The alphabet has characters on both sides of the slash, and the top directories exceed a batch.
func TestRandomTreesAgreeWithASortedList(t *testing.T) {
	random, isStored := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	drawKey := func(maxLength int) string {
		key := make([]byte, random.IntN(maxLength+1))
		for index := range key {
			key[index] = "//-a0"[random.IntN(5)]
		}
		return string(key)
	}
	for len(isStored) < 20_000 {
		isStored["a"[:random.IntN(2)]+"/"+drawKey(12)] = true
	}
	source := &keySource{keys: slices.Collect(maps.Keys(isStored))}
	for range 60 {
		request := Request{Query: Query{Prefix: drawKey(2), Delimiter: []string{"", "", "/", "-", "/a"}[random.IntN(5)]}, Marker: drawKey(5), MaxCount: 1 + random.IntN(1000)}
		var expected []string
		for _, key := range source.keys {
			rest, hasPrefix := strings.CutPrefix(key, request.Prefix)
			if before, _, isCut := strings.Cut(rest, request.Delimiter); isCut && request.Delimiter != "" {
				key = request.Prefix + before + request.Delimiter
			}
			if hasPrefix && key > request.Marker {
				expected = append(expected, key)
			}
		}
		slices.Sort(expected)
		if keys := listAllPages(t, source.newPager(len(source.keys)), request); !slices.Equal(keys, slices.Compact(expected)) {
			t.Fatalf("%+v has %d keys that differ from the sorted list", request, len(keys))
		}
	}
}

func TestFirstPageOfALargeTreeReadsOneBatch(t *testing.T) {
	source := &keySource{}
	for index := range 100_000 {
		source.keys = append(source.keys, fmt.Sprintf("%d/%d", index/100, index))
	}
	pager := source.newPager(len(source.keys) / 2)
	keys, next := getKeys(t, pager, Request{MaxCount: 1000})
	if source.gatherCount != 2 || source.passedCount > initialBatchSize {
		t.Errorf("the first page took %d gathers of %d keys, expected 2 of at most %d", source.gatherCount, source.passedCount, initialBatchSize)
	}
	if keys = append(keys, listAllPages(t, pager, *next)...); !slices.Equal(keys, slices.Sorted(slices.Values(source.keys))) || source.passedCount != len(keys) {
		t.Errorf("the pages have %d keys and took %d, expected each of %d once and in order", len(keys), source.passedCount, len(source.keys))
	}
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
