package filetree

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"custody/client"
	"custody/internal/frontend/fixity"
	"custody/internal/protocol"
)

// compareWithManifest reads only the documents that the manifest lists.
func (j *verifier) compareWithManifest(ctx context.Context, bulk *bulkDownloader) error {
	var records []client.Record
	var paths []string
	var changedCount atomic.Int64
	defer func() {
		if bulk.finishReads(ctx); changedCount.Load() > 0 {
			j.tracker.reportWarning("%d documents have the attested contents, but other evidence, because they were stored again or under another name", changedCount.Load())
		}
	}()
	if attestation := j.Manifest.Attestation; attestation != nil {
		if err := attestation.CheckArchive(j.archive.GetIdentity().GetArchiveFingerprint()); err != nil {
			return fmt.Errorf("%w: check it with 'custody check-attestation --against', on an export", err)
		}
	}
	for record, err := range j.listRecords(ctx) {
		if err != nil {
			bulk.stopIfLinkIsDead(err)
			return err
		}
		records, paths = append(records, record), append(paths, strings.TrimPrefix(record.Name, j.Prefix))
	}
	matched, absent := j.Manifest.MatchPaths(paths)
	j.tracker.foundCount.Add(int64(len(matched) + len(absent)))
	for _, entry := range absent {
		j.tracker.recordFailure(ctx, OutcomeAbsent, j.Prefix+entry.Path, protocol.NewError(client.CodeNotFound, "%s lists it, but the document does not exist", j.Manifest.Path))
	}
	for index, record := range records {
		entries := matched[paths[index]]
		if len(entries) == 0 {
			j.tracker.foundCount.Add(1)
			j.tracker.recordSuccess(OutcomeExtra, 0)
			continue
		}
		j.addAwaitedVersion(record)
		var checker *fixity.Checker
		var deposit *client.Deposit
		bulk.queueRead(ctx, record, func(reader *client.Reader) (err error) {
			checker = fixity.NewChecker(entries)
			_, deposit, err = reader.VerifyContents(checker)
			return err
		}, func(ctx context.Context, info client.Info, err error) {
			if err != nil {
				j.tracker.recordFailure(ctx, classifyReadError(err), info.Name, err)
			} else if err := checker.CheckDigests(); err != nil {
				j.tracker.recordFailure(ctx, OutcomeDifferent, info.Name, err)
			} else if j.tracker.recordSuccess(OutcomeUnchanged, info.Size); hasOtherEvidence(entries[0].Attested, deposit) {
				changedCount.Add(1)
			}
		})
	}
	return nil
}

func hasOtherEvidence(attested *fixity.AttestedDocument, deposit *client.Deposit) bool {
	return attested != nil && attested.Deposit != nil &&
		(deposit == nil || deposit.Depositor.ID != attested.Deposit.Depositor || !deposit.DepositedAt.Equal(attested.Deposit.DepositedAt))
}

// classifyReadError takes an error of Reader.VerifyContents.
func classifyReadError(err error) Outcome {
	if errors.Is(err, client.ErrInvalidEvidence) {
		return OutcomeDifferent
	}
	return OutcomeUnreadable
}
