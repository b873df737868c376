package bench

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

func readDocument(t testing.TB, dataset Dataset, index, writeNumber int) []byte {
	contents, err := io.ReadAll(dataset.OpenDocument(index, writeNumber))
	if err != nil {
		t.Fatal(err)
	}
	return contents
}

func TestIdentifyWriteRecognizesEveryDocument(t *testing.T) {
	dataset := Dataset{Seed: 7, ObjectCount: 200, Sizes: SizesLognormal}
	for index := range dataset.ObjectCount {
		var contents io.Reader = dataset.OpenDocument(index, index%5)
		if index == 0 {
			contents = iotest.OneByteReader(contents)
		}
		if writeNumber, err := dataset.IdentifyWrite(index, contents); err != nil || writeNumber != index%5 {
			t.Fatalf("object %d: write number %d, error %v; expected %d", index, writeNumber, err, index%5)
		}
	}
}

func TestIdentifyWriteRejectsOtherContents(t *testing.T) {
	dataset := Dataset{Seed: 7, ObjectCount: 10, Sizes: SizesSmall}
	contents := readDocument(t, dataset, 3, 1)
	flipped := slices.Clone(contents)
	flipped[len(flipped)-1] ^= 1
	for name, other := range map[string][]byte{
		"empty":         nil,
		"truncated":     contents[:len(contents)-1],
		"extended":      append(slices.Clone(contents), 0),
		"flipped bit":   flipped,
		"other object":  readDocument(t, dataset, 4, 1),
		"other seed":    readDocument(t, Dataset{Seed: 8, Sizes: SizesSmall}, 3, 1),
		"mixed version": slices.Concat(contents[:2000], readDocument(t, dataset, 3, 2)[2000:]),
	} {
		if _, err := dataset.IdentifyWrite(3, bytes.NewReader(other)); !errors.Is(err, errUnknownContents) {
			t.Errorf("%s: error is %v, expected errUnknownContents", name, err)
		}
	}
}

func TestLognormalSizesHaveTheStatedMeanAndTail(t *testing.T) {
	dataset := Dataset{Seed: 1, ObjectCount: 500_000, Sizes: SizesLognormal}
	var total, largest int64
	for index := range dataset.ObjectCount {
		total, largest = total+dataset.GetSize(index), max(largest, dataset.GetSize(index))
	}
	if mean := total / int64(dataset.ObjectCount); mean < 196_000 || mean > 204_000 || largest < 24e6 {
		t.Fatalf("mean is %d and maximum is %d, expected about 200,000 and over 24,000,000", mean, largest)
	}
}

func TestShardsPartitionTheIndexes(t *testing.T) {
	const total = 10
	for _, count := range []int{1, 3, 10, 12} {
		var indexes []int
		for shardIndex := range count {
			shard := Shard{Index: shardIndex, Count: count}
			for rank := range shard.countShare(total) {
				if index := shard.getIndex(rank); shard.containsNumber(uint64(index)) {
					indexes = append(indexes, index)
				}
			}
		}
		if slices.Sort(indexes); !slices.Equal(indexes, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}) {
			t.Errorf("%d shards own %v, expected 0 to 9 once each", count, indexes)
		}
	}
}
