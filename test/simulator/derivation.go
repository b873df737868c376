package simulator

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
)

// computeRate is the bytes of sources per second that a simulated encoder processes.
const computeRate = 200 << 20

// The steps of a derivation before those of any transfer. All are at the encoder.
const (
	stepDerivationStarted step = "derivation started"
	stepColumnsRequested  step = "columns requested"
	stepRangesComputed    step = "ranges computed"
)

// getParityDigest returns the digest of a correct parity row. Its ID has the stripe and the slot.
func getParityDigest(id protocol.ObjectID) protocol.Digest { return sha256.Sum256(id[:]) }

// FetchColumns implements holder.Streamer. The bytes of a column are the digest of the copy that was sent.
func (h *host) FetchColumns(fetch *holder.ColumnFetch, done func([]holder.FetchedColumn)) (cancel func()) {
	h.cluster.observeStep(stepColumnsRequested, h)
	return h.cluster.requestColumns(h.process, fetch.Holder, &fetch.Request, func(replies []columnReply) {
		columns := make([]holder.FetchedColumn, len(replies))
		for index, reply := range replies {
			columns[index].Err = reply.err
			if reply.err != nil {
				continue
			}
			columns[index].Holder, columns[index].Bytes = reply.header.Holder, reply.label.Digest[:]
			if reply.header.Holder == fetch.Holder && reply.header.Length != fetch.Lengths[index] {
				h.cluster.failRun("peer %s sends %d bytes of %+v, expected %d", fetch.Holder, reply.header.Length, reply.label, fetch.Lengths[index])
			}
		}
		done(columns)
	})
}

// derivationWriter implements holder.DerivationWriter. A stripe succeeds if enough distinct, intact shards were really served.
type derivationWriter struct {
	*stream // It has no sender, and keeps the space and the verified outputs.
	jobs    []protocol.DerivationJob

	// The state of the stripe that is being computed.
	previous    holder.StripeRange
	wrongSource protocol.ObjectID
}

// CreateDerivationWriter implements holder.Streamer.
func (h *host) CreateDerivationWriter(group protocol.GroupID, transfer protocol.TransferID, jobs []protocol.DerivationJob) holder.DerivationWriter {
	for _, job := range jobs {
		h.cluster.oracle.observeJob(job.Stripe)
	}
	header := protocol.StreamHeader{Group: group, Transfer: transfer, Purpose: protocol.PurposeDerivation}
	return &derivationWriter{stream: &stream{cluster: h.cluster, sender: h.process, receiver: h, target: h.process, header: header}, jobs: jobs}
}

// ReserveSpace implements holder.DerivationWriter.
func (w *derivationWriter) ReserveSpace(done func(error)) {
	for _, job := range w.jobs {
		for _, output := range job.Outputs {
			w.size += output.Size
		}
	}
	w.receiver.disk.incomingStreams = append(w.receiver.disk.incomingStreams, w.stream)
	w.cluster.observeStep(stepDerivationStarted, w.receiver)
	w.target.Post(0, func() { done(nil) })
}

// ComputeRanges implements holder.DerivationWriter.
func (w *derivationWriter) ComputeRanges(ranges []holder.StripeRange, done func([]holder.RangeResult)) {
	var byteCount int64
	results := make([]holder.RangeResult, len(ranges))
	for index, computed := range ranges {
		for _, source := range computed.Sources {
			byteCount += computed.Length * w.jobs[computed.JobIndex].Stripe.GetShardScale(source.Object)
		}
		results[index] = w.computeRange(computed)
	}
	w.cluster.observeStep(stepRangesComputed, w.receiver)
	w.target.Post(time.Duration(byteCount*int64(time.Second)/computeRate), func() { done(results) })
}

func (w *derivationWriter) computeRange(computed holder.StripeRange) holder.RangeResult {
	job := &w.jobs[computed.JobIndex]
	w.checkRange(computed)
	w.previous = computed
	if computed.Offset == 0 {
		w.wrongSource = protocol.ObjectID{}
	}
	hasWrongRow := false
	for _, source := range computed.Sources {
		index := slices.IndexFunc(job.Stripe.Shards, func(shard protocol.ShardLocation) bool { return shard.Label.Object == source.Object })
		recorded := job.Stripe.Shards[index].Label.Digest
		if protocol.Digest(source.Bytes) != recorded {
			w.wrongSource = source.Object
		}
		hasWrongRow = hasWrongRow || source.Object.IsParity() && recorded != getParityDigest(source.Object)
	}
	switch {
	case computed.Offset+computed.Length < job.Stripe.Length:
		return holder.RangeResult{}
	case w.wrongSource != protocol.ObjectID{}:
		return holder.RangeResult{Err: fmt.Errorf("source %s differs from its digest", w.wrongSource), WrongSource: w.wrongSource}
	default:
		return w.finishStripe(job, computed.Sources, hasWrongRow)
	}
}

// checkRange fails the run unless the range has enough distinct sources, and begins a stripe or continues the previous range.
func (w *derivationWriter) checkRange(computed holder.StripeRange) {
	stripe, objects := &w.jobs[computed.JobIndex].Stripe, map[protocol.ObjectID]bool{}
	var members protocol.SlotSet
	for _, source := range computed.Sources {
		objects[source.Object] = true
		if !source.Object.IsParity() {
			members.AddSlot(source.Object.GetSlot())
		}
	}
	hasAllPieces := stripe.CutSlots != 0 && members == stripe.CutSlots
	if len(objects) != len(computed.Sources) || len(objects)+len(stripe.Fillers) != stripe.ColumnSlots.CountSlots() && !hasAllPieces {
		w.cluster.failRun("peer %s computes stripe %+v from %+v", w.receiver, stripe, computed)
	}
	hasSameSources := slices.EqualFunc(computed.Sources, w.previous.Sources, func(left, right holder.ShardBytes) bool { return left.Object == right.Object })
	if computed.Offset > 0 && (computed.JobIndex != w.previous.JobIndex || computed.Offset != w.previous.Offset+w.previous.Length || !hasSameSources) {
		w.cluster.failRun("peer %s computes range %+v after %+v", w.receiver, computed, w.previous)
	}
}

// finishStripe makes every computed shard wrong if a source is a wrong row. That shows only in a shard with a known digest.
func (w *derivationWriter) finishStripe(job *protocol.DerivationJob, sources []holder.ShardBytes, hasWrongRow bool) holder.RangeResult {
	isDecodedMember := func(shard protocol.ShardLocation) bool {
		isSource := slices.ContainsFunc(sources, func(source holder.ShardBytes) bool { return source.Object == shard.Label.Object })
		return shard.Key != protocol.MemberKey{} && !isSource
	}
	isWrong := hasWrongRow && slices.ContainsFunc(job.Stripe.Shards, isDecodedMember)
	outputs := slices.Clone(job.Outputs)
	for index, output := range outputs {
		if !output.Object.IsParity() {
			continue
		}
		outputs[index].Digest = getParityDigest(output.Object)
		if hasWrongRow || w.receiver.disk.miscomputedSlots.HasSlot(output.Object.GetSlot()) {
			outputs[index].Digest[0] ^= 1
		}
		isWrong = isWrong || output.Digest != protocol.Digest{} && output.Digest != outputs[index].Digest
	}
	if isWrong {
		return holder.RangeResult{Err: fmt.Errorf("stripe %s decodes to a wrong digest", job.Stripe.ID), IsStripeWrong: true}
	}
	w.verified = append(w.verified, outputs...)
	return holder.RangeResult{}
}

// SyncBytes implements holder.DerivationWriter.
func (w *derivationWriter) SyncBytes(done func([]protocol.Label, error)) {
	w.reportBytes = done
	endSync := w.receiver.disk.beginDerivationSync()
	w.receiver.disk.awaitDevice(func() {
		endSync()
		w.storeBytes(nil)
	})
}

// WriteKeys implements holder.DerivationWriter.
func (w *derivationWriter) WriteKeys(history protocol.TimelineID, done func(error)) {
	endSync := w.receiver.disk.beginDerivationSync()
	w.stream.WriteKeys(history, func(err error) {
		endSync()
		done(err)
	})
}

// Close implements holder.DerivationWriter.
func (w *derivationWriter) Close() {
	if w.isFinished {
		w.cluster.failRun("peer %s closes the writer of derivation %d twice", w.receiver, w.header.Transfer)
	}
	w.isFinished = true
	w.releaseSpace()
}
