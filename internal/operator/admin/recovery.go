package admin

import (
	"context"
	"fmt"
	"slices"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// RecoverGroups rebuilds those of groups whose majority is gone for good, and resumes those that are recovering.
// groups must be in ascending order. Each has a result, which holds its own error.
func (a *Admin) RecoverGroups(ctx context.Context, groups []protocol.GroupID, options recovery.Options) (results []recovery.Result, err error) {
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	for _, group := range groups {
		if err := a.checkGroupID(group); err != nil {
			return nil, err
		}
	}
	reader, err := client.NewFromSession(a.session, a.profile.SealingKey, client.Options{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	config := recovery.Config{ReplyTimeout: a.replyTimeout}
	config.Reactor, config.Table, config.Router = a.session.GetCore()
	config.ReadHeader = func(object protocol.ObjectID, done func(*protocol.Describe, error)) {
		go func() {
			header, err := reader.ReadHeader(ctx, object)
			command := &protocol.Describe{Object: object, Version: header.Version, Name: header.SealedName, Attributes: header.SealedAttributes}
			a.session.RunEvent(func() { done(command, err) })
		}()
	}
	for chunk := range slices.Chunk(groups, protocol.MaxRecoveryGroupCount) {
		run := recovery.NewRun(config, chunk, options)
		if err := a.runRecoverySteps(ctx, run); err != nil {
			return nil, err
		}
		results = append(results, run.ListResults()...)
	}
	return results, concurrency.VisitItems(ctx, results, groupConcurrency, func(ctx context.Context, index int, result recovery.Result) error {
		if result.Err == nil && result.IsFinished && result.Generation > 0 && !result.IsDryRun {
			results[index].Err = a.trimUploads(ctx, reader, result.Group)
		}
		return nil
	})
}

// runRecoverySteps starts no further step once ctx has ended.
func (a *Admin) runRecoverySteps(ctx context.Context, run *recovery.Run) error {
	for run.GetNextStep() != recovery.StepDone {
		finished := make(chan struct{})
		a.session.RunEvent(func() { run.RunStep(func() { close(finished) }) })
		select {
		case <-finished:
		case <-ctx.Done():
			return fmt.Errorf("the recovery was interrupted, and repeating the command resumes it: %w", ctx.Err())
		case <-a.session.GetStopSignal():
			return protocol.NewError(protocol.CodeUnreachable, "the connection to the archive is closed")
		}
	}
	return nil
}
