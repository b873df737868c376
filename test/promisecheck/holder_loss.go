package main

import (
	"context"
	"fmt"
	"time"

	"custody/client"
)

const (
	holderLossRoundCount = 4
	// holderLossNameCount names are written concurrently in each round, so that they can share stripes.
	holderLossNameCount = 16
)

// runHolderLosses takes a holder away directly after confirmed writes, and in every second round after deletes of half of those names.
// The holder stays down until the other names are read, which the archive cannot tell from its destruction. Its disk returns for the later phases.
func (e *experiment) runHolderLosses(ctx context.Context) error {
	for round := range holderLossRoundCount {
		names := e.names.cold[round*holderLossNameCount:][:holderLossNameCount]
		if err := e.confirmWrites(ctx, kindPut, names); err != nil {
			return err
		}
		if round%2 == 1 {
			if err := e.confirmWrites(ctx, kindDelete, names[len(names)/2:]); err != nil {
				return err
			}
			names = names[:len(names)/2]
		}
		if err := e.readWithoutHolder(ctx, names); err != nil {
			return err
		}
	}
	e.printProgress("%d confirmed documents were read without a holder", len(e.history.ReadsAfterHolderLoss))
	return nil
}

// confirmWrites repeats a write of each name until it is confirmed.
func (e *experiment) confirmWrites(ctx context.Context, kind operationKind, names []string) error {
	return visitNames(e.sweepWorkers, names, func(w *worker, name string) error {
		for ; ctx.Err() == nil; sleepFor(ctx, probePause) {
			call := w.performOperation(ctx, operation{Kind: kind, Name: name})
			if call.Outcome == outcomeNotFound || call.Outcome == outcomeOK && call.Code != codeUnconfirmed {
				return nil
			}
		}
		return fmt.Errorf("%s %s: %w", kind, name, ctx.Err())
	})
}

// readWithoutHolder kills the holder of names[0], and records the last read of each name.
func (e *experiment) readWithoutHolder(ctx context.Context, names []string) error {
	holder := e.archive.FindPeer(e.waitForRecord(ctx, names[0], func(client.Record) bool { return true }).Holder)
	if holder == nil {
		return fmt.Errorf("the holder of %s is unknown after %s", names[0], rotationGracePeriod)
	}
	e.expectRunning(holder)
	holder.Kill()
	deadline := time.Now().Add(rotationGracePeriod)
	_ = visitNames(e.sweepWorkers, names, func(w *worker, name string) error {
		appendTo(e.history, &e.history.ReadsAfterHolderLoss, w.repeatRead(ctx, name, deadline))
		return nil
	})
	return holder.Start(ctx)
}

// repeatRead returns the first successful read of name, or the last one before deadline.
func (w *worker) repeatRead(ctx context.Context, name string, deadline time.Time) operation {
	for ; ; sleepFor(ctx, probePause) {
		if call := w.performOperation(ctx, operation{Kind: kindGet, Name: name}); call.Outcome == outcomeOK || time.Now().After(deadline) || ctx.Err() != nil {
			return call
		}
	}
}

func checkReadsAfterHolderLoss(history *record) []string {
	var violations violationList
	for _, call := range history.ReadsAfterHolderLoss {
		violations.addIf(call.Outcome != outcomeOK, "%s; its write was confirmed, and only one peer was down", call.describeCall())
	}
	return violations
}
