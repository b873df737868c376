package parity

import (
	"bytes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"custody/internal/protocol"
)

// Output receives a parity row, or the sealed bytes of the member whose column Shard names.
type Output struct {
	Shard  Shard
	Writer io.Writer
}

// ErrWrongParity matches the error for intact sources that decode to a wrong digest. The recorded parity then belongs to other columns.
var ErrWrongParity = errors.New("it was computed from intact sources")

// Deriver computes outputs from sources in one pass, which the caller may take in several steps.
// It serves the first encoding of a stripe, a later fill, the rebuild of a member, and an audit.
//
// It checks every source against its recorded digest, and so accepts none without one. It also decodes and checks every
// other member that has a key, and checks each output against its recorded digest or with a productCheck. Those checks end with the last block,
// so the caller must not commit an output unless Finish returns no error.
//
// A source that fails is reported as a SourceError. After any error, only BeginStripe may follow. The zero value is ready for that.
type Deriver struct {
	transform      transform
	check          productCheck
	sinks          []shardSink
	hashes         []hash.Hash // For the sinks of any stripe.
	outputCount    int
	remainingCount int64
}

// BeginStripe abandons any previous stripe. It needs as many sources, together with the fillers that still have their keys, as the stripe has columns.
// Cut members make up for fewer sources with their further pieces.
func (d *Deriver) BeginStripe(stripe *Stripe, sources []Source, outputs []Output) error {
	if err := stripe.validateLayout(); err != nil {
		return err
	}
	sources = appendFillers(stripe, slices.Clip(sources))
	if err := d.createSinks(stripe, sources, outputs); err != nil {
		return err
	}
	targets := make([]Shard, 0, protocol.MaxColumnCount+protocol.SlotCount)
	for index := range d.sinks[len(sources):] {
		targets = append(targets, d.sinks[len(sources)+index].shard)
	}
	d.outputCount, d.remainingCount = len(outputs), stripe.Length
	if err := d.transform.beginStripe(stripe, sources, targets, stripe.Length); err != nil {
		return err
	}
	d.check.beginStripe(&d.transform)
	return nil
}

// Advance reads the next byteCount bytes of each source, or of each of its pieces, and writes that range of each output.
func (d *Deriver) Advance(byteCount int64) error {
	if byteCount > d.remainingCount {
		return newInvalidError("byteCount is %d, expected at most the remaining %d", byteCount, d.remainingCount)
	}
	d.remainingCount -= byteCount
	for ; byteCount > 0; byteCount -= d.transform.blockLength {
		if err := d.transform.computeBlock(byteCount); err != nil {
			return err
		}
		for index := range d.sinks {
			// The order leaves no instant at which a block could change unnoticed: a column's digest is recorded, and a new row's is not.
			sink, block := &d.sinks[index], d.transform.blocks[index]
			if sink.isRecorded {
				d.check.addBlock(index, block)
			}
			if err := sink.consumeBlock(block); err != nil {
				return fmt.Errorf("write %s: %w", sink.shard, err)
			}
			if !sink.isRecorded {
				d.check.addBlock(index, block)
			}
		}
	}
	return nil
}

// Finish checks the whole shards, and returns the digest of each output.
func (d *Deriver) Finish() ([]protocol.Digest, error) {
	if d.remainingCount > 0 {
		return nil, newInvalidError("%d bytes of the stripe remain", d.remainingCount)
	}
	// It comes first, because a wrong computation is no evidence about the stripe.
	if err := d.check.verifyTargets(&d.transform); err != nil {
		return nil, err
	}
	// The sources come next, because a wrong source also makes the computed shards wrong.
	sourceCount := len(d.transform.sources)
	for index := range d.sinks {
		sink := &d.sinks[index]
		if err := sink.verifyContents(); err != nil && index < sourceCount {
			return nil, &SourceError{sink.shard, err}
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w: %w", sink.shard, ErrWrongParity, err)
		}
	}
	digests := make([]protocol.Digest, d.outputCount)
	for index := range digests {
		digests[index] = d.sinks[sourceCount+index].actual
	}
	return digests, nil
}

func appendFillers(stripe *Stripe, sources []Source) []Source {
	for _, column := range stripe.Columns {
		if column.isKnownFiller() {
			sources = append(sources, Source{Shard{Slot: column.Slot}, fillerReader{newKeystream(column.Key, 0)}})
		}
	}
	return sources
}

// createSinks makes a sink for each source, then for each output, and then for each other member with a key.
func (d *Deriver) createSinks(stripe *Stripe, sources []Source, outputs []Output) error {
	d.sinks = d.sinks[:0]
	for _, source := range sources {
		if _, isRecorded := stripe.ParityDigests[source.Shard.Slot]; source.Shard.IsParity && !isRecorded {
			return newInvalidError("source %s has no recorded digest", source.Shard)
		}
		d.sinks = append(d.sinks, shardSink{shard: source.Shard, writer: io.Discard})
	}
	for _, output := range outputs {
		d.sinks = append(d.sinks, shardSink{shard: output.Shard, writer: output.Writer})
	}
	for _, column := range stripe.Columns {
		shard := Shard{Slot: column.Slot}
		if column.Key != nil && !slices.ContainsFunc(d.sinks, func(sink shardSink) bool { return sink.shard == shard }) {
			d.sinks = append(d.sinks, shardSink{shard: shard, writer: io.Discard})
		}
	}
	for index := range d.sinks {
		if index == len(d.hashes) {
			d.hashes = append(d.hashes, sha256.New())
		}
		if err := d.sinks[index].beginShard(stripe, d.hashes[index]); err != nil {
			return err
		}
	}
	return nil
}

// shardSink hashes and writes the contents of one shard: a parity row, or a column's sealed bytes.
type shardSink struct {
	shard        Shard
	writer       io.Writer
	keystream    cipher.Stream // nil for a parity row.
	hash         hash.Hash
	contentCount int64 // The bytes that precede the padding.
	expected     protocol.Digest
	isRecorded   bool
	actual       protocol.Digest // Set by verifyContents.
	// hasWrongPadding matters because no digest covers the padding, but the parity does, and so do the longer members that decode from it.
	hasWrongPadding bool
}

func (s *shardSink) beginShard(stripe *Stripe, unused hash.Hash) error {
	s.hash, s.contentCount = unused, stripe.Length
	s.hash.Reset()
	if s.shard.IsParity {
		s.expected, s.isRecorded = stripe.ParityDigests[s.shard.Slot]
		return nil
	}
	column, err := stripe.findKeyedColumn(s.shard.Slot)
	if err != nil {
		return err
	}
	s.keystream, s.contentCount, s.expected, s.isRecorded = newKeystream(column.Key, 0), column.Size, column.Digest, true
	return nil
}

var zeroBlock [blockSize]byte

// consumeBlock overwrites block.
func (s *shardSink) consumeBlock(block []byte) error {
	if s.keystream != nil {
		s.keystream.XORKeyStream(block, block)
	}
	contentCount := min(int64(len(block)), s.contentCount)
	contents, padding := block[:contentCount], block[contentCount:]
	s.contentCount -= contentCount
	s.hasWrongPadding = s.hasWrongPadding || !bytes.Equal(padding, zeroBlock[:len(padding)])
	if len(contents) == 0 {
		return nil
	}
	s.hash.Write(contents)
	_, err := s.writer.Write(contents)
	return err
}

func (s *shardSink) verifyContents() error {
	s.hash.Sum(s.actual[:0])
	if s.isRecorded && s.actual != s.expected {
		return protocol.NewError(protocol.CodeCorrupt, "its digest is %x, expected %x", s.actual[:], s.expected[:])
	}
	if s.hasWrongPadding {
		return protocol.NewError(protocol.CodeCorrupt, "its padding has a byte other than zero")
	}
	return nil
}
