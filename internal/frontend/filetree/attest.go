package filetree

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"custody/client"
	"custody/internal/frontend/fixity"
)

// CollectEvidence reads every document below a prefix in full. It reports each problem to tracker and continues.
// The result is nil unless the listing is complete, and every document in it is intact and matches any evidence that it has.
func CollectEvidence(ctx context.Context, archive *client.Client, prefix string, tracker *Tracker) (*fixity.AttestationBuilder, error) {
	ctx, stopJob := context.WithCancelCause(ctx)
	defer stopJob(nil)
	var mutex sync.Mutex
	var listingErr error
	builder, bulk := &fixity.AttestationBuilder{}, newBulkDownloader(ctx, archive, stopJob)
	for record, err := range archive.List(ctx, client.ListOptions{Prefix: prefix, ContinueOnError: true, RecordsOnly: true}) {
		if listingErr = err; err != nil {
			bulk.stopIfLinkIsDead(err)
			break
		}
		tracker.foundCount.Add(1)
		var digest client.Digest
		var deposit *client.Deposit
		bulk.queueRead(ctx, record, func(reader *client.Reader) (err error) {
			digest, deposit, err = reader.VerifyContents(io.Discard)
			return err
		}, func(ctx context.Context, info client.Info, err error) {
			if client.GetCode(err) == client.CodeNotFound { // It was deleted since the listing, which could have omitted it too.
				tracker.foundCount.Add(-1)
				return
			}
			if err != nil {
				tracker.recordFailure(ctx, classifyReadError(err), info.Name, err)
				return
			}
			if deposit == nil {
				deposit = &client.Deposit{}
				deposit.Name, deposit.Size, deposit.SHA256 = info.Name, info.Size, digest
			}
			mutex.Lock()
			defer mutex.Unlock()
			builder.AddDocument(&deposit.Evidence, deposit.Depositor.ID)
			tracker.recordSuccess(OutcomeUnchanged, info.Size)
		})
	}
	bulk.finishReads(ctx)
	err := cmp.Or(context.Cause(ctx), listingErr)
	tracker.isPartial.Store(err != nil)
	if summary := tracker.GetSummary(); err != nil || summary.FoundCount == 0 || summary.Counts[OutcomeUnchanged] != summary.FoundCount {
		return nil, err
	}
	return builder, nil
}

// AttestedPaths has the form NFC of each path of an attestation, and of each directory above one, which ends in a slash.
type AttestedPaths map[string]bool

// ListAttestedPaths returns the entries for which an export of manifest can write a line.
func ListAttestedPaths(manifest *fixity.Manifest) AttestedPaths {
	paths := AttestedPaths{}
	for _, entry := range manifest.Entries {
		for relative := norm.NFC.String(entry.Path); !paths[relative]; relative = relative[:strings.LastIndex(strings.TrimSuffix(relative, "/"), "/")+1] {
			paths[relative] = true
		}
	}
	return paths
}

// CheckAttributeFile fails unless the file at relative, a path with slashes below directory, has only lines for attested paths.
func (p AttestedPaths) CheckAttributeFile(directory, relative string) error {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return err
	}
	entries, err := readAttributeFile(filepath.Join(directory, filepath.FromSlash(relative)))
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if !p[norm.NFC.String(strings.TrimSuffix(relative, AttributeFileName)+strings.TrimPrefix(name, rootEntryName))] {
			return fmt.Errorf("it has a line for %q, which is not attested", name)
		}
	}
	return err
}
