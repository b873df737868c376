package parity

import (
	"bytes"
	"crypto/cipher"
	"crypto/sha256"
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

// Derive computes outputs from sources in one pass, and returns the digest of each output.
// It serves the first encoding of a stripe, a later fill, the rebuild of a member, and an audit.
//
// The sources and the fillers that still have their keys must be as many as the stripe's columns.
// Derive checks every source against its recorded digest, and so accepts none without one. It also decodes and checks every
// other member that has a key, and checks each output that has a recorded digest. Those checks end with the last block,
// so the caller must not commit an output unless Derive returns no error.
//
// A source that fails is reported as a SourceError. If all sources are intact but a computed shard has the wrong digest,
// the recorded parity does not belong to these columns, and the error has CodeCorrupt.
func Derive(stripe *Stripe, sources []Source, outputs []Output) ([]protocol.Digest, error) {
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
	for remainingCount := stripe.Length; remainingCount > 0; remainingCount -= blockSize {
		if err := transform.computeBlock(remainingCount); err != nil {
			return nil, err
		}
		for index, sink := range sinks {
			if err := sink.consumeBlock(transform.blocks[index]); err != nil {
				return nil, fmt.Errorf("write %s: %w", sink.shard, err)
			}
		}
	}
	// The sources come first, because a wrong source also makes the computed shards wrong.
	for index, sink := range sinks {
		if err := sink.verifyContents(); err != nil && index < len(sources) {
			return nil, &SourceError{sink.shard, err}
		} else if err != nil {
			return nil, fmt.Errorf("%s was computed from intact sources: %w", sink.shard, err)
		}
	}
	digests := make([]protocol.Digest, len(outputs))
	for index := range outputs {
		digests[index] = sinks[len(sources)+index].getDigest()
	}
	return digests, nil
}

func appendFillers(stripe *Stripe, sources []Source) []Source {
	for _, column := range stripe.Columns {
		if column.isKnownFiller() {
			sources = append(sources, Source{Shard{Slot: column.Slot}, NewColumnReader(column.Key, nil, 0, 0, stripe.Length)})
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
