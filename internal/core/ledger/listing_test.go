package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"custody/internal/protocol"
)

func newDirectoryName(directory int) protocol.SealedName {
	return sealName("the sealed bucket").AppendSegment(fmt.Appendf(nil, "the sealed directory %d", directory))
}

func insertNamedRecord(l *Ledger, random *rand.Rand, directory int) protocol.ObjectID {
	id := protocol.ObjectID{1: byte(random.Uint32()), 2: byte(random.Uint32()), 3: byte(random.Uint32()), 4: byte(random.Uint32()), 5: byte(random.Uint32())}
	l.records.InsertObject(protocol.Record{Label: protocol.Label{Object: id}, Name: newDirectoryName(directory).AppendSegment(id[:]), Attributes: make([]byte, 49)})
	return id
}

// Directory 0 exceeds maxIndexedCount, and the removals compact the blocks that the index describes.
func TestIndexedListingsAgreeWithAMapOfNames(t *testing.T) {
	l, random, directories := New(protocol.GroupConfig{Position: 1}), rand.New(rand.NewPCG(1, 2)), map[protocol.ObjectID]int{}
	var ids []protocol.ObjectID
	for step := range 30_000 {
		if index := random.IntN(len(ids) + 1); step%3 == 2 && index < len(ids) {
			l.records.RemoveObject(l.records.FindObject(ids[index]))
			delete(directories, ids[index])
			ids = slices.Delete(ids, index, index+1)
		} else {
			directory := max(random.IntN(400)-100, 0)
			id := insertNamedRecord(l, random, directory)
			ids, directories[id] = append(ids, id), directory
		}
	}
	slices.SortFunc(ids, func(left, right protocol.ObjectID) int { return bytes.Compare(left[:], right[:]) })
	expectListing := func(query protocol.ListRecords, selected ...int) {
		t.Helper()
		var listed []protocol.ObjectID
		for page := (&protocol.RecordPage{HasMore: true}); page.HasMore; query.Start = page.Next {
			if page = l.ListRecords(&query); len(page.Records) > query.MaxRecordCount {
				t.Fatalf("a page has %d records, expected at most %d", len(page.Records), query.MaxRecordCount)
			}
			for _, record := range page.Records {
				listed = append(listed, record.Label.Object)
			}
		}
		if expected := slices.DeleteFunc(slices.Clone(ids), func(id protocol.ObjectID) bool { return !slices.Contains(selected, directories[id]) }); !slices.Equal(listed, expected) {
			t.Fatalf("directories %v have %d listed records, expected %d in ID order", selected, len(listed), len(expected))
		}
	}
	for directory := range 301 {
		expectListing(protocol.ListRecords{Prefix: newDirectoryName(directory), MaxRecordCount: 20}, directory)
	}
	for _, selected := range [][]int{{3, 4, 299}, {0, 7}} {
		query := protocol.ListRecords{Prefix: sealName("the sealed bucket"), MaxRecordCount: 50}
		for _, directory := range selected {
			query.Subdirectories = append(query.Subdirectories, newDirectoryName(directory).HashLastSegment())
		}
		slices.Sort(query.Subdirectories)
		expectListing(query, selected...)
	}
	page, counts, expectedCounts := l.ListRecords(&protocol.ListRecords{Prefix: sealName("the sealed bucket"), Shallow: true}), map[string]int{}, map[string]int{}
	for index, directory := range page.Directories {
		counts[string(directory)] = page.DocumentCounts[index]
	}
	for _, directory := range directories {
		expectedCounts[string(newDirectoryName(directory))]++
	}
	if !maps.Equal(counts, expectedCounts) {
		t.Errorf("the counts of the directories are %v, expected %v", counts, expectedCounts)
	}
}

func BenchmarkListOneDirectory(b *testing.B) {
	l, random := New(protocol.GroupConfig{Position: 1}), rand.New(rand.NewPCG(1, 2))
	for directory := range fullScaleRecordCount {
		insertNamedRecord(l, random, directory)
	}
	for b.Loop() {
		if page := l.ListRecords(&protocol.ListRecords{Prefix: newDirectoryName(random.IntN(fullScaleRecordCount))}); len(page.Records) != 1 {
			b.Fatalf("the page has %d records, expected 1", len(page.Records))
		}
	}
}
