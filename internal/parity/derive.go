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
// other member that has a key, and checks each output that has a recorded digest. Those checks end with the last block,
// so the caller must not commit an output unless Finish returns no error.
//
// A source that fails is reported as a SourceError. After any error the Deriver is unusable.
type Deriver struct {
	transform      *transform
	sinks          []*shardSink
	outputCount    int
	remainingCount int64
}

// NewDeriver needs as many sources, together with the fillers that still have their keys, as the stripe has columns.
func NewDeriver(stripe *Stripe, sources []Source, outputs []Output) (*Deriver, error) {
	if err := stripe.validateLayout(); err != nil {
		return nil, err
	}
	sources = appendFillers(stripe, slices.Clip(sources))
	sinks, err := createSinks(stripe, sources, outputs)
	if err != nil {
		return nil, err
	}
	var targets []Shard
	for _, sink := range sinks[len(sources):] {
		targets = append(targets, sink.shard)
	}
	transform, err := newTransform(stripe, sources, targets, stripe.Length)
	if err != nil {
		return nil, err
	}
	return &Deriver{transform: transform, sinks: sinks, outputCount: len(outputs), remainingCount: stripe.Length}, nil
}

// Advance reads the next byteCount bytes of each source, and writes that range of each output.
func (d *Deriver) Advance(byteCount int64) error {
	if byteCount > d.remainingCount {
		return newInvalidError("byteCount is %d, expected at most the remaining %d", byteCount, d.remainingCount)
	}
	d.remainingCount -= byteCount
	for ; byteCount > 0; byteCount -= blockSize {
		if err := d.transform.computeBlock(byteCount); err != nil {
			return err
		}
		for index, sink := range d.sinks {
			if err := sink.consumeBlock(d.transform.blocks[index]); err != nil {
				return fmt.Errorf("write %s: %w", sink.shard, err)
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
	// The sources come first, because a wrong source also makes the computed shards wrong.
	sourceCount := len(d.transform.sources)
	for index, sink := range d.sinks {
		if err := sink.verifyContents(); err != nil && index < sourceCount {
			return nil, &SourceError{sink.shard, err}
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w: %w", sink.shard, ErrWrongParity, err)
		}
	}
	digests := make([]protocol.Digest, d.outputCount)
	for index := range digests {
		digests[index] = d.sinks[sourceCount+index].getDigest()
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

// createSinks returns a sink for each source, then for each output, and then for each other member with a key.
func createSinks(stripe *Stripe, sources []Source, outputs []Output) ([]*shardSink, error) {
	var all []Output
	for _, source := range sources {
		if _, isRecorded := stripe.ParityDigests[source.Shard.Slot]; source.Shard.IsParity && !isRecorded {
			return nil, newInvalidError("source %s has no recorded digest", source.Shard)
		}
		all = append(all, Output{source.Shard, io.Discard})
	}
	all = append(all, outputs...)
	for _, column := range stripe.Columns {
		shard := Shard{Slot: column.Slot}
		if column.Key != nil && !slices.ContainsFunc(all, func(output Output) bool { return output.Shard == shard }) {
			all = append(all, Output{shard, io.Discard})
		}
	}
	sinks := make([]*shardSink, len(all))
	for index, output := range all {
		sink := &shardSink{shard: output.Shard, writer: output.Writer, hash: sha256.New(), contentCount: stripe.Length}
		if output.Shard.IsParity {
			sink.expected, sink.isRecorded = stripe.ParityDigests[output.Shard.Slot]
		} else {
			column, err := stripe.findKeyedColumn(output.Shard.Slot)
			if err != nil {
				return nil, err
			}
			sink.keystream, sink.contentCount = newKeystream(column.Key, 0), column.Size
			sink.expected, sink.isRecorded = column.Digest, true
		}
		sinks[index] = sink
	}
	return sinks, nil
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
	// hasWrongPadding matters because no digest covers the padding, but the parity does, and so do the longer members that decode from it.
	hasWrongPadding bool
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

func (s *shardSink) getDigest() protocol.Digest { return protocol.Digest(s.hash.Sum(nil)) }

func (s *shardSink) verifyContents() error {
	if actual := s.getDigest(); s.isRecorded && actual != s.expected {
		return protocol.NewError(protocol.CodeCorrupt, "its digest is %x, expected %x", actual[:], s.expected[:])
	}
	if s.hasWrongPadding {
		return protocol.NewError(protocol.CodeCorrupt, "its padding has a byte other than zero")
	}
	return nil
}
