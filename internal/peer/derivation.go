package peer

import (
	"bytes"
	"errors"
	"fmt"

	"custody/internal/core/holder"
	"custody/internal/parity"
	"custody/internal/protocol"
)

// derivationWriter implements holder.DerivationWriter.
type derivationWriter struct {
	batchSteps
	group    protocol.GroupID
	transfer protocol.TransferID
	jobs     []protocol.DerivationJob
	// firstIndexes has, for each job, the index of its first output among the labels of the batch.
	firstIndexes []int

	// The state of the stripe that is being computed.
	deriver parity.Deriver
	inputs  [protocol.MaxColumnCount]bytes.Reader
}

func (s streamer) CreateDerivationWriter(group protocol.GroupID, transfer protocol.TransferID, jobs []protocol.DerivationJob) holder.DerivationWriter {
	w := &derivationWriter{batchSteps: s.peer.newBatchSteps(), group: group, transfer: transfer, jobs: jobs}
	s.peer.tasks.Go(w.runSteps)
	return w
}

func (w *derivationWriter) ReserveSpace(done func(error)) {
	w.steps <- func() {
		var labels []protocol.Label
		var runIndexes []int
		// A stripe has one output for each shard at most. The objects of one class also leave together, so they should be adjacent.
		runs := map[parity.Shard]int{}
		for _, job := range w.jobs {
			w.firstIndexes = append(w.firstIndexes, len(labels))
			for _, output := range job.Outputs {
				shard := parity.GetShard(output.Object)
				if _, hasRun := runs[shard]; !hasRun {
					runs[shard] = len(runs)
				}
				labels, runIndexes = append(labels, output), append(runIndexes, runs[shard])
			}
		}
		var err error
		w.writer, err = w.peer.disk.store.CreateInterleavedBatch(w.group, w.transfer, labels, runIndexes)
		w.peer.host.Run(func() { done(w.peer.handleWriteResult(err)) })
	}
}

func (w *derivationWriter) ComputeRanges(ranges []holder.StripeRange, done func([]holder.RangeResult)) {
	w.steps <- func() {
		results := make([]holder.RangeResult, len(ranges))
		for index, computed := range ranges {
			results[index] = classifyRangeError(computed, w.computeRange(computed))
		}
		w.peer.host.Run(func() { done(results) })
	}
}

func classifyRangeError(computed holder.StripeRange, err error) holder.RangeResult {
	result := holder.RangeResult{Err: err, IsStripeWrong: errors.Is(err, parity.ErrWrongParity)}
	failure, isSourceError := errors.AsType[*parity.SourceError](err)
	for _, source := range computed.Sources {
		if isSourceError && parity.GetShard(source.Object) == failure.Shard {
			result.WrongSource = source.Object
		}
	}
	return result
}

func (w *derivationWriter) computeRange(computed holder.StripeRange) error {
	job := &w.jobs[computed.JobIndex]
	if len(computed.Sources) > len(w.inputs) {
		return fmt.Errorf("stripe %s has %d sources, expected at most %d", job.Stripe.ID, len(computed.Sources), len(w.inputs))
	}
	for index, source := range computed.Sources {
		w.inputs[index].Reset(source.Bytes)
	}
	if computed.Offset == 0 {
		if err := w.beginStripe(computed); err != nil {
			return err
		}
	}
	if err := w.deriver.Advance(computed.Length); err != nil || computed.Offset+computed.Length < job.Stripe.Length {
		return err
	}
	digests, err := w.deriver.Finish()
	for index := 0; index < len(digests) && err == nil; index++ {
		err = w.writer.FinishObject(w.firstIndexes[computed.JobIndex]+index, digests[index])
	}
	return err
}

func (w *derivationWriter) beginStripe(computed holder.StripeRange) (err error) {
	job := &w.jobs[computed.JobIndex]
	sources, outputs := make([]parity.Source, len(computed.Sources)), make([]parity.Output, len(job.Outputs))
	for index, source := range computed.Sources {
		sources[index] = parity.Source{Shard: parity.GetShard(source.Object), Reader: &w.inputs[index]}
	}
	for index, label := range job.Outputs {
		outputs[index] = parity.Output{Shard: parity.GetShard(label.Object)}
		if outputs[index].Writer, err = w.writer.BeginObject(w.firstIndexes[computed.JobIndex] + index); err != nil {
			return err
		}
	}
	return w.deriver.BeginStripe(parity.NewJobStripe(job), sources, outputs)
}

func (w *derivationWriter) SyncBytes(done func([]protocol.Label, error)) {
	w.steps <- func() {
		verified, err := w.writer.SyncBytes()
		w.peer.host.Run(func() { done(verified, w.peer.handleWriteResult(err)) })
	}
}

func (w *derivationWriter) Close() { w.steps <- func() { w.isFinished = true } }
