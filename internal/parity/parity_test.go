package parity

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// unevenSizes end before, at and after the boundaries of a cipher block and of a streamed block.
var unevenSizes = []int{2*blockSize + 17, 1, 15, 16, blockSize - 1, blockSize, blockSize + 1, 2 * blockSize}

func TestAnySourcesDeriveEveryOtherShard(t *testing.T) {
	for memberCount := 1; memberCount <= protocol.MaxColumnCount; memberCount++ {
		f := newFixture(t, byte(memberCount), unevenSizes[:memberCount]...)
		for range 30 {
			sources, others := f.chooseSources()
			f.expectDerivation(t, sources, others)
		}
	}
}

func TestEveryLossOfEightSlotsIsDecodable(t *testing.T) {
	f := newFixture(t, 1, 70, 69, 68, 67, 66, 65, 64, 63)
	for survivors := range uint(1) << protocol.SlotCount {
		if bits.OnesCount(survivors) != protocol.MaxColumnCount {
			continue
		}
		var sources, lost []Shard
		for slot := range protocol.Slot(protocol.SlotCount) {
			if shard := (Shard{slot, f.sealed[slot] == nil}); survivors>>slot&1 == 1 {
				sources = append(sources, shard)
			} else {
				lost = append(lost, shard)
			}
		}
		f.expectDerivation(t, sources, lost)
	}
}

func TestOneDeriverServesStripesOfAnyShape(t *testing.T) {
	var deriver Deriver
	for seed, sizes := range [][]int{{100}, unevenSizes, {5, 5, 5, 5}, {5, 5, 5, 5, 6}, {blockSize + 1, 7}, {200}} {
		f := newFixture(t, byte(seed), sizes...)
		f.deriver = &deriver
		for range 5 {
			sources, others := f.chooseSources()
			f.expectDerivation(t, sources, others[:1+f.random.IntN(len(others))])
		}
	}
}

func TestColumnIsPaddedWithZerosFromAnyOffset(t *testing.T) {
	key, sealed := &protocol.MemberKey{1}, []byte("sealed")
	expected := append(slices.Clone(sealed), make([]byte, 94)...)
	newKeystream(key, 0).XORKeyStream(expected, expected)
	for offset := range int64(len(expected)) {
		actual, err := computeColumn(key, sealed[min(offset, 6):], offset, 100-offset)
		if err != nil || !bytes.Equal(actual, expected[offset:]) {
			t.Fatalf("the column from offset %d is %x with error %v, expected %x", offset, actual, err, expected[offset:])
		}
	}
	filler := bytes.Repeat([]byte{0xff}, 94)
	testassert.RequireValue(fillerReader{newKeystream(key, 6)}.Read(filler))
	if !bytes.Equal(filler, expected[6:]) {
		t.Errorf("a filler that is read into a used buffer is %x, expected %x", filler, expected[6:])
	}
}

func TestFailedCopyIsNotPadded(t *testing.T) {
	var column bytes.Buffer
	err := WriteColumn(&column, &protocol.MemberKey{}, 0, 20, func(destination io.Writer) error {
		testassert.RequireValue(destination.Write(make([]byte, 9)))
		return io.ErrUnexpectedEOF
	})
	testassert.RequireErrorIs(t, err, io.ErrUnexpectedEOF)
	if column.Len() != 9 {
		t.Errorf("the column has %d bytes, expected the 9 before the failure", column.Len())
	}
}

func TestMemberReaderDecodesAnyRangeWithOneKey(t *testing.T) {
	for _, memberCount := range []int{1, 5, protocol.MaxColumnCount} {
		f := newFixture(t, 2, unevenSizes[:memberCount]...)
		for _, shard := range f.listShards()[:memberCount] {
			sealed := f.sealed[shard.Slot]
			for attempt := range 20 {
				start, end := 0, len(sealed)
				if attempt > 0 {
					start = f.random.IntN(len(sealed) + 1)
					end = start + f.random.IntN(len(sealed)-start+1)
				}
				sources, _ := f.chooseSources()
				actual, err := f.readMember(shard.Slot, sources, int64(start), int64(end-start))
				if err != nil || !bytes.Equal(actual, sealed[start:end]) {
					t.Fatalf("bytes %d to %d of %s from %v differ from the original; error %v", start, end, shard, sources, err)
				}
			}
		}
	}
}

func TestDeletedMemberStillPermitsFillsAndRebuilds(t *testing.T) {
	f := newFixture(t, 3, unevenSizes...)
	f.Columns[0].Key, f.Columns[5].Key = nil, nil
	for range 30 {
		sources, others := f.chooseSources()
		f.expectDerivation(t, sources, others)
	}
	_, err := f.deriveShards(listParityRows()[:protocol.MaxColumnCount], []Shard{{Slot: f.Columns[0].Slot}})
	testassert.RequireErrorText(t, err, "has no key")
}

// Without member keys, a parity row would be a multiple of the longest member wherever the others are padding.
func TestNoShardIsAMultipleOfAMember(t *testing.T) {
	for _, sizes := range [][]int{{4096}, {4096, 1, 1, 1, 1, 1, 1, 1}} {
		f := newFixture(t, 4, sizes...)
		longest := f.Columns[slices.IndexFunc(f.Columns, func(column Column) bool { return column.Size == 4096 })].Slot
		for shard, contents := range f.shards {
			secrets := [][]byte{f.sealed[longest]}
			if shard.IsParity {
				secrets = append(secrets, f.shards[Shard{Slot: longest}])
			}
			for _, secret := range secrets {
				for factor := range 256 {
					matchCount := 0
					for index, value := range secret {
						if multiplyElements(byte(factor), value) == contents[index] {
							matchCount++
						}
					}
					if matchCount > 64 { // Independent bytes match 16 times on average.
						t.Fatalf("%d of the 4,096 bytes of %s are %d times those of the longest member", matchCount, shard, factor)
					}
				}
			}
		}
	}
}

func expectSourceError(t *testing.T, err error, expected Shard) {
	t.Helper()
	if failure, isSourceError := errors.AsType[*SourceError](err); !isSourceError || failure.Shard != expected {
		t.Fatalf("error is %v, expected a SourceError of %s", err, expected)
	}
}

func TestDeriveNamesTheWrongSource(t *testing.T) {
	f := newFixture(t, 5, unevenSizes...)
	for range 10 {
		sources, others := f.chooseSources()
		for _, source := range sources {
			original := f.shards[source]
			// The last byte is padding in all columns but one.
			for _, index := range []int{0, len(original) - 1} {
				original[index] ^= 1
				_, err := f.deriveShards(sources, others)
				expectSourceError(t, err, source)
				testassert.RequireCode(t, err, protocol.CodeCorrupt)
				original[index] ^= 1
			}
			for _, replacement := range [][]byte{nil, original[:blockSize], original[:len(original)-1], f.shards[others[0]]} {
				f.shards[source] = replacement
				_, err := f.deriveShards(sources, others)
				expectSourceError(t, err, source)
			}
			f.shards[source] = original
		}
	}
}

// A parity object of another encoding has a valid digest of its own.
func TestDeriveFindsRecordedParityOfOtherColumns(t *testing.T) {
	f, other := newFixture(t, 6, unevenSizes...), newFixture(t, 7, unevenSizes...)
	stale, columns := Shard{3, true}, f.listShards()[:protocol.MaxColumnCount]
	f.shards[stale], f.ParityDigests[stale.Slot] = other.shards[stale], other.ParityDigests[stale.Slot]
	for name, shards := range map[string][2][]Shard{
		"as a source without outputs": {append(slices.Clone(columns[1:]), stale), nil},
		"as an output":                {columns, {stale}},
	} {
		_, err := f.deriveShards(shards[0], shards[1])
		if _, isSourceError := errors.AsType[*SourceError](err); isSourceError || !errors.Is(err, ErrWrongParity) || protocol.GetCode(err) != protocol.CodeCorrupt {
			t.Errorf("%s: error is %v, expected code corrupt for a computed shard", name, err)
		}
	}
}

func TestMemberReaderWithholdsTheEndOfAWrongMember(t *testing.T) {
	f := newFixture(t, 8, unevenSizes[0])
	slot, sources := f.listShards()[0].Slot, listParityRows()[:protocol.MinColumnCount]
	f.shards[sources[2]][0] ^= 1
	decoded, err := f.readMember(slot, sources, 0, f.Length)
	testassert.RequireCode(t, err, protocol.CodeCorrupt)
	if int64(len(decoded)) >= f.Length {
		t.Errorf("the reader returned all %d bytes, so io.ReadFull would not report the error", len(decoded))
	}
	f.shards[sources[1]] = f.shards[sources[1]][:blockSize]
	_, err = f.readMember(slot, sources, 0, f.Length)
	expectSourceError(t, err, sources[1])
	testassert.RequireErrorIs(t, err, io.ErrUnexpectedEOF)
}

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func TestDeriveReportsAFailedOutput(t *testing.T) {
	f := newFixture(t, 9, 100)
	sources, others := f.chooseSources()
	_, err := f.deriveOutputs(f.openSources(sources, 0), []Output{{others[0], failingWriter{}}})
	testassert.RequireErrorIs(t, err, io.ErrClosedPipe)
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	for expected, alter := range map[string]func(f *fixture, sources, targets []Shard) []Shard{
		"has 3 columns":   func(f *fixture, sources, _ []Shard) []Shard { f.Columns = f.Columns[:3]; return sources },
		"has length 0":    func(f *fixture, sources, _ []Shard) []Shard { f.Length = 0; return sources },
		"ascending slots": func(f *fixture, sources, _ []Shard) []Shard { slices.Reverse(f.Columns); return sources },
		"has size 101":    func(f *fixture, sources, _ []Shard) []Shard { f.Columns[0].Size = 101; return sources },
		"are 3 sources":   func(_ *fixture, sources, _ []Shard) []Shard { return sources[:3] },
		"a source twice":  func(_ *fixture, sources, _ []Shard) []Shard { sources[1] = sources[0]; return sources },
		"no recorded":     func(f *fixture, sources, _ []Shard) []Shard { delete(f.ParityDigests, 0); return sources },
		"no parity row 16": func(_ *fixture, sources, targets []Shard) []Shard {
			targets[0].Slot = protocol.SlotCount
			return sources
		},
		"has no column 200": func(_ *fixture, sources, targets []Shard) []Shard { targets[0] = Shard{Slot: 200}; return sources },
	} {
		f, targets := newFixture(t, 10, 100, 100, 100, 100), []Shard{{9, true}}
		_, err := f.deriveShards(alter(f, listParityRows()[:protocol.MinColumnCount], targets), targets)
		testassert.RequireErrorText(t, err, expected)
		testassert.RequireCode(t, err, protocol.CodeInvalid)
	}
	f := newFixture(t, 10, 100)
	for _, bounds := range [][2]int64{{0, 101}, {100, 1}, {101, 0}, {1, -1}} {
		_, err := f.readMember(f.listShards()[0].Slot, listParityRows()[:protocol.MinColumnCount], bounds[0], bounds[1])
		testassert.RequireCode(t, err, protocol.CodeInvalid)
	}
}

// BenchmarkEncode reports the rate of document bytes for the first encoding of a full stripe, with all digests.
func BenchmarkEncode(b *testing.B) {
	runForSizes(b, func(b *testing.B, f *fixture) {
		var outputs []Output
		for _, row := range listParityRows()[:protocol.SlotCount-protocol.MaxColumnCount] {
			outputs = append(outputs, Output{row, io.Discard})
		}
		b.SetBytes(f.Length * protocol.MaxColumnCount)
		for columns := f.listShards()[:protocol.MaxColumnCount]; b.Loop(); {
			testassert.RequireValue(f.deriveOutputs(f.openSources(columns, 0), outputs))
		}
	})
}

func BenchmarkDecodeMember(b *testing.B) {
	runForSizes(b, func(b *testing.B, f *fixture) {
		b.SetBytes(f.Length)
		for sources := f.listShards()[1 : 1+protocol.MaxColumnCount]; b.Loop(); {
			reader := testassert.RequireValue(NewMemberReader(&f.Stripe, f.Columns[0].Slot, f.openSources(sources, 0), 0, f.Length))
			testassert.RequireValue(io.Copy(io.Discard, reader))
		}
	})
}

func runForSizes(b *testing.B, run func(*testing.B, *fixture)) {
	for _, size := range []int{4 << 10, 200_000, 4 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { run(b, newFixture(b, 1, slices.Repeat([]int{size}, protocol.MaxColumnCount)...)) })
	}
}
