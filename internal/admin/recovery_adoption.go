package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"custody/client"
	"custody/internal/concurrency"
	"custody/internal/protocol"
	"custody/internal/session"
)

// recoveryConcurrency bounds the commands in progress at the one group that is being rebuilt.
const recoveryConcurrency = 64

// commitCommand waits without a reply timeout, because a rebuilt group accepts commands only once it has recruited voters.
func commitCommand[Reply protocol.Message](ctx context.Context, r *recovery, command protocol.Command) (Reply, error) {
	for {
		reply, err := session.CallGroup[Reply](ctx, r.admin.session, r.report.Group, command)
		if protocol.GetCode(err) != protocol.CodeNoMajority {
			return reply, err
		}
		if ctx.Err() != nil {
			return reply, fmt.Errorf("generation %d exists but needs %d voters, and repeating the command resumes it: %w",
				r.report.Generation, protocol.MinVoterCount, err)
		}
	}
}

// adoptCandidates offers each object's copies one at a time, the newest first, so that an older version is never served
// in between. The ledger refuses a copy that it knows to be obsolete, such as that of an aborted transfer.
func (r *recovery) adoptCandidates(ctx context.Context, candidates map[protocol.ObjectID][]candidate) error {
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
				r.report.AdoptedCount += countIf(isAdopted)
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
	labelsByHolder := map[protocol.PeerID][]protocol.Label{}
	for copies := range maps.Values(candidates) {
		labelsByHolder[copies[0].holder] = append(labelsByHolder[copies[0].holder], copies[0].label)
	}
	for holder, labels := range labelsByHolder {
		for chunk := range slices.Chunk(labels, protocol.MaxBatchCount) {
			commands = append(commands, &protocol.Adopt{Holder: holder, Labels: chunk, Generation: generation})
		}
	}
	return commands
}

// describeRecords restores the names of adopted objects from their headers, and counts the records that have no copy.
// isRetryable reports that a later run could read a header that this one could not.
func (r *recovery) describeRecords(ctx context.Context) (isRetryable bool, err error) {
	reader, err := client.NewFromSession(r.admin.session, r.admin.profile.SealingKey, client.Options{})
	if err != nil {
		return false, err
	}
	defer reader.Close()
	var namelessCount atomic.Int64
	var hasTransientFailure atomic.Bool
	for page, err := range r.admin.listRecords(ctx, r.report.Group, protocol.ListRecords{}) {
		if err != nil {
			return false, err
		}
		var nameless []protocol.ObjectID
		for index := range page.Records {
			if record := &page.Records[index]; record.Damage == protocol.CodeUnrecovered {
				r.report.UnrecoveredCount++
			} else if len(record.Name) == 0 {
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

func (r *recovery) describeObject(ctx context.Context, reader *client.Client, object protocol.ObjectID) error {
	header, err := reader.ReadHeader(ctx, object)
	if err != nil {
		return err
	}
	_, err = commitCommand[*protocol.Done](ctx, r, &protocol.Describe{
		Object: object, Version: header.Version, Name: header.SealedName, Attributes: header.SealedAttributes,
	})
	return err
}
