package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

// recoveryConcurrency bounds the commands in progress at the one group that is being rebuilt.
const recoveryConcurrency = 64

// commitCommand waits without a reply timeout, because a rebuilt group accepts commands only once it has recruited voters.
func commitCommand[Reply protocol.Message](ctx context.Context, r *recoveryRun, command protocol.Command) (Reply, error) {
	for {
		reply, err := session.CallGroup[Reply](ctx, r.admin.session, r.report.Group, command)
		if protocol.GetCode(err) != protocol.CodeNoMajority {
			return reply, err
		}
		if ctx.Err() != nil {
			return reply, fmt.Errorf("generation %d exists but needs %d voters that run this release, and repeating the command resumes it: %w",
				r.report.Generation, protocol.MinVoterCount, err)
		}
	}
}

// adoptCandidates offers each object's copies one at a time, the newest first.
// The ledger refuses a copy that it knows to be obsolete, such as that of an aborted transfer.
func (r *recoveryRun) adoptCandidates(ctx context.Context, candidates map[protocol.ObjectID][]candidate) error {
	for len(candidates) > 0 {
		commands := createAdoptCommands(r.report.Generation, candidates)
		outcomes := make([]*protocol.Outcome, len(commands))
		err := concurrency.VisitItems(ctx, commands, recoveryConcurrency, func(ctx context.Context, index int, command *protocol.Adopt) (err error) {
			outcomes[index], err = commitCommand[*protocol.Outcome](ctx, r, command)
			return err
		})
		if err != nil {
			return err
		}
		for commandIndex, command := range commands {
			for index, label := range command.Labels {
				isAdopted := outcomes[commandIndex].Codes[index] == protocol.CodeOK
				r.report.AdoptedCount += countIf(isAdopted && !command.LacksBytes)
				if candidates[label.Object] = candidates[label.Object][1:]; isAdopted || len(candidates[label.Object]) == 0 {
					delete(candidates, label.Object)
				}
			}
		}
	}
	return nil
}

// createAdoptCommands offers the first candidate of each object.
func createAdoptCommands(generation protocol.Generation, candidates map[protocol.ObjectID][]candidate) (commands []*protocol.Adopt) {
	labelsBySource := map[candidateSource][]protocol.Label{}
	for copies := range maps.Values(candidates) {
		first := copies[0]
		labelsBySource[first.candidateSource] = append(labelsBySource[first.candidateSource], first.label)
	}
	for source, labels := range labelsBySource {
		for chunk := range slices.Chunk(labels, protocol.MaxBatchCount) {
			commands = append(commands, &protocol.Adopt{Holder: source.holder, Labels: chunk, Generation: generation, LacksBytes: source.lacksBytes})
		}
	}
	return commands
}

// recordProgress tells the group which peers this run has asked, and opens it once all runs together have asked every peer.
func (r *recoveryRun) recordProgress(ctx context.Context) error {
	progress := &protocol.RecoveryProgress{}
	commitProgress := func(command protocol.RecordProgress) (err error) {
		command.Generation = r.report.Generation
		progress, err = commitCommand[*protocol.RecoveryProgress](ctx, r, &command)
		return err
	}
	for peers := range slices.Chunk(r.listedPeers.listSorted(), protocol.MaxAskedPeerCount) {
		if err := commitProgress(protocol.RecordProgress{AskedPeers: peers}); err != nil {
			return err
		}
	}
	r.report.UnreachablePeers = []protocol.PeerID{}
	for _, peer := range r.admin.listShuffledPeers() {
		if _, isAsked := slices.BinarySearch(progress.AskedPeers, peer.ID); !isAsked && !progress.IsFinished {
			r.report.UnreachablePeers = append(r.report.UnreachablePeers, peer.ID)
		}
	}
	slices.Sort(r.report.UnreachablePeers)
	if isComplete := len(r.report.UnreachablePeers) == 0; isComplete || !progress.IsOpen && r.options.AcceptsStale {
		if err := commitProgress(protocol.RecordProgress{OpensGroup: true, IsComplete: isComplete}); err != nil {
			return err
		}
	}
	r.report.IsOpen, r.report.UnrecoveredCount = progress.IsOpen, progress.UnrecoveredCount
	return nil
}

// describeRecords restores the names of adopted objects from their headers.
// isRetryable reports that a later run could read a header that this one could not.
func (r *recoveryRun) describeRecords(ctx context.Context) (isRetryable bool, err error) {
	reader, err := client.NewFromSession(r.admin.session, r.admin.profile.SealingKey, client.Options{})
	if err != nil {
		return false, err
	}
	defer reader.Close()
	isRetired := map[protocol.PeerID]bool{}
	for _, peer := range r.admin.ListKnownPeers() {
		isRetired[peer.ID] = peer.State.IsRetired()
	}
	var namelessCount atomic.Int64
	var hasTransientFailure atomic.Bool
	for page, err := range r.admin.listRecords(ctx, r.report.Group, protocol.ListRecords{}) {
		if err != nil {
			return false, err
		}
		var nameless []protocol.ObjectID
		for index := range page.Records {
			switch record := &page.Records[index]; {
			case record.Damage == protocol.CodeUnrecovered || len(record.Name) > 0:
			case isRetired[record.GetHolder()]:
				namelessCount.Add(1)
			default:
				nameless = append(nameless, record.Label.Object)
			}
		}
		err = concurrency.VisitItems(ctx, nameless, recoveryConcurrency, func(ctx context.Context, _ int, object protocol.ObjectID) error {
			switch protocol.GetCode(r.describeObject(ctx, reader, object)) {
			case protocol.CodeOK, protocol.CodeNotFound:
			case protocol.CodeCorrupt, protocol.CodeMissing:
				namelessCount.Add(1)
			default:
				namelessCount.Add(1)
				hasTransientFailure.Store(true)
			}
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	r.report.NamelessCount = namelessCount.Load()
	return hasTransientFailure.Load(), nil
}

func (r *recoveryRun) describeObject(ctx context.Context, reader *client.Client, object protocol.ObjectID) error {
	header, err := reader.ReadHeader(ctx, object)
	if err != nil {
		return err
	}
	_, err = commitCommand[*protocol.Done](ctx, r, &protocol.Describe{
		Object: object, Version: header.Version, Name: header.SealedName, Attributes: header.SealedAttributes,
	})
	return err
}
