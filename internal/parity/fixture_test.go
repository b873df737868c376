package parity

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// fixture is a stripe with all its shards.
type fixture struct {
	Stripe
	sealed  map[protocol.Slot][]byte
	shards  map[Shard][]byte
	random  *rand.Rand
	deriver *Deriver // Each derivation gets the memory that the previous one has left, also after a failure.
}

// newFixture encodes members of the given sizes in random slots, with fillers if they are too few.
func newFixture(t testing.TB, seed byte, sizes ...int) *fixture {
	t.Helper()
	return encodeFixture(t, seed, false, sizes)
}

// newCutFixture cuts the members instead of adding fillers.
func newCutFixture(t testing.TB, seed byte, sizes ...int) *fixture {
	t.Helper()
	return encodeFixture(t, seed, true, sizes)
}

func encodeFixture(t testing.TB, seed byte, isCut bool, sizes []int) *fixture {
	t.Helper()
	generator := rand.NewChaCha8([32]byte{seed})
	f := &fixture{sealed: map[protocol.Slot][]byte{}, shards: map[Shard][]byte{}, random: rand.New(generator), deriver: &Deriver{}}
	slotCount, pieceCount := max(protocol.MinColumnCount, len(sizes)), 1
	if isCut {
		slotCount, pieceCount = len(sizes), protocol.CountPieces(len(sizes))
	}
	f.Length, f.IsCut, f.ParityDigests = int64((slices.Max(sizes)+pieceCount-1)/pieceCount), isCut, map[protocol.Slot]protocol.Digest{}
	var members []Shard
	for index, slot := range f.random.Perm(protocol.SlotCount)[:slotCount] {
		column := NewFiller(protocol.Slot(slot), new(protocol.MemberKey))
		_, _ = generator.Read(column.Key[:])
		if index < len(sizes) {
			sealed := make([]byte, sizes[index])
			_, _ = generator.Read(sealed)
			f.sealed[column.Slot], column.Size, column.Digest = sealed, int64(len(sealed)), sha256.Sum256(sealed)
			members = append(members, Shard{Slot: column.Slot})
			f.shards[Shard{Slot: column.Slot}] = testassert.RequireValue(computeColumn(column.Key, sealed, 0, f.Length*int64(pieceCount)))
		}
		f.Columns = append(f.Columns, column)
	}
	slices.SortFunc(f.Columns, func(left, right Column) int { return int(left.Slot) - int(right.Slot) })
	rows, err := f.deriveShards(members, listParityRows())
	testassert.RequireNoError(t, err)
	for slot, row := range rows {
		f.shards[Shard{protocol.Slot(slot), true}], f.ParityDigests[protocol.Slot(slot)] = row, sha256.Sum256(row)
	}
	for index, column := range f.Columns {
		if column.isKnownFiller() {
			f.Columns[index].Key = nil
		}
	}
	return f
}

// computeColumn takes the sealed bytes from offset on.
func computeColumn(key *protocol.MemberKey, sealed []byte, offset, length int64) ([]byte, error) {
	var column bytes.Buffer
	err := WriteColumn(&column, key, offset, length, func(destination io.Writer) error {
		_, err := destination.Write(sealed)
		return err
	})
	return column.Bytes(), err
}

// deriveOutputs takes two steps, of which the first ends inside a block.
func (f *fixture) deriveOutputs(sources []Source, outputs []Output) ([]protocol.Digest, error) {
	stripe, deriver := &f.Stripe, f.deriver
	err := deriver.BeginStripe(stripe, sources, outputs)
	for _, byteCount := range []int64{stripe.Length / 3, stripe.Length - stripe.Length/3} {
		if err == nil {
			err = deriver.Advance(byteCount)
		}
	}
	if err != nil {
		return nil, err
	}
	return deriver.Finish()
}

func listParityRows() (rows []Shard) {
	for slot := range protocol.Slot(protocol.SlotCount) {
		rows = append(rows, Shard{slot, true})
	}
	return rows
}

// listShards returns the columns that have a key, and then every parity row.
func (f *fixture) listShards() (shards []Shard) {
	for _, column := range f.Columns {
		if column.Key != nil {
			shards = append(shards, Shard{Slot: column.Slot})
		}
	}
	return append(shards, listParityRows()...)
}

// chooseSources returns as many random shards as the stripe has columns, and all the others.
func (f *fixture) chooseSources() (sources, others []Shard) {
	shards := f.listShards()
	f.random.Shuffle(len(shards), func(left, right int) { shards[left], shards[right] = shards[right], shards[left] })
	return shards[:f.countColumns()], shards[f.countColumns():]
}

func (f *fixture) openSources(shards []Shard, offset int64) (sources []Source) {
	for _, shard := range shards {
		sources = append(sources, Source{shard, bytes.NewReader(f.shards[shard][min(offset*int64(f.countPieces(shard)), int64(len(f.shards[shard]))):])})
	}
	return sources
}

// getContents returns what an Output of shard must receive.
func (f *fixture) getContents(shard Shard) []byte {
	if shard.IsParity {
		return f.shards[shard]
	}
	return f.sealed[shard.Slot]
}

// deriveShards also panics if the Deriver returns a digest that is not that of its output.
func (f *fixture) deriveShards(sources, targets []Shard) (contents [][]byte, err error) {
	buffers := make([]bytes.Buffer, len(targets))
	var outputs []Output
	for index, target := range targets {
		outputs = append(outputs, Output{target, &buffers[index]})
	}
	digests, err := f.deriveOutputs(f.openSources(sources, 0), outputs)
	for index, digest := range digests {
		contents = append(contents, buffers[index].Bytes())
		if digest != sha256.Sum256(contents[index]) {
			panic("the returned digest of " + targets[index].String() + " differs from that of its bytes")
		}
	}
	return contents, err
}

func (f *fixture) expectDerivation(t *testing.T, sources, targets []Shard) {
	t.Helper()
	contents, err := f.deriveShards(sources, targets)
	testassert.RequireNoError(t, err)
	for index, target := range targets {
		if !bytes.Equal(contents[index], f.getContents(target)) {
			t.Fatalf("%s from sources %v differs from the original", target, sources)
		}
	}
}

// readMember decodes a range with no key but that of the member in slot.
func (f *fixture) readMember(slot protocol.Slot, sources []Shard, offset, length int64) ([]byte, error) {
	stripe := Stripe{Length: f.Length, IsCut: f.IsCut}
	for _, column := range f.Columns {
		if column.Slot != slot {
			column = Column{Slot: column.Slot}
		}
		stripe.Columns = append(stripe.Columns, column)
	}
	reader, err := NewMemberReader(&stripe, slot, f.openSources(sources, offset/int64(f.getPieceCount())), offset, length)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
