package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

const (
	// importWorkerCount is the number of groups that are imported at a time. It exceeds the cores, because each also waits for its lookup.
	importWorkerCount = 32
	// maxStatCount is the number of files in a group up to which single lookups cost less than a listing.
	maxStatCount = 4
)

// ImportOptions are the parameters of Import.
type ImportOptions struct {
	Directory string
	Prefix    string // A bucket, or a bucket and a directory.
	Overwrite bool   // Replace the documents that have other contents.
	SkipLinks bool   // A symbolic link is no failure.
	// Force also stores the files that the archive already has, which replaces copies on unreachable peers. It implies Overwrite.
	Force bool
	// RepairOnly stores only the files whose documents have a record and are lost, so that no deleted document returns.
	// Force then adds only the documents that are unrecovered or on unreachable peers, and does not imply Overwrite.
	RepairOnly bool
	// NoWait returns once the documents are stored, without waiting until parity protects them.
	NoWait bool
	// Metadata, if not nil, takes precedence over the attribute files of the tree.
	Metadata *MetadataTable
	// SkipBagCheck stores each BagIt bag without comparing it with its manifests, or with the documents under its prefix.
	SkipBagCheck bool
}

// Validate checks the options without network access.
func (o ImportOptions) Validate() error {
	if err := client.ValidateName(NormalizePrefix(o.Prefix) + "*"); err != nil {
		return fmt.Errorf("prefix %q is not a valid bucket or bucket/directory: %w", o.Prefix, errors.Unwrap(err))
	}
	status, err := os.Stat(o.Directory)
	if err == nil && !status.IsDir() {
		err = fmt.Errorf("%s is not a directory: store a single file with 'custody put'", o.Directory)
	}
	return err
}

type importer struct {
	ImportOptions
	archive *client.Client
	writer  *client.BulkWriter
	// evidenceWriter takes the overwrites that may keep the evidence of their predecessor. A file cannot restore that,
	// so this writer keeps each one until parity protects it, unless the import does not wait.
	evidenceWriter *client.BulkWriter
	checker        *client.CopyChecker
	tracker        *Tracker
	bags           importedBags
	// storesEveryFile makes the import compare no contents and ask no holder.
	storesEveryFile bool
	// replacesUnreachable makes the import store a file again although the holder of its document may return.
	replacesUnreachable bool
	// isRestoring means that each item's version has lost its holder before parity protected it.
	isRestoring bool
	waiter      *client.ProtectionWaiter // Nil if the import does not wait for protection.
}

// Import stores each regular file below a directory under the prefix and its relative path, and each empty directory as a marker.
// It reports the failure of a file to tracker and continues. An error means that it stopped early.
func Import(ctx context.Context, archive *client.Client, options ImportOptions, tracker *Tracker) error {
	err := options.Validate()
	if err == nil {
		options.Directory, err = resolveDirectory(options.Directory)
	}
	if err != nil {
		return err
	}
	if archive.IsWriteOnly() && options.RepairOnly {
		return protocol.NewError(client.CodeDenied, "the depositor of a collection cannot repair it: use a writer's profile")
	}
	options.Prefix = NormalizePrefix(options.Prefix)
	job := &importer{ImportOptions: options, archive: archive, writer: archive.NewUnconfirmedBulkWriter(ctx), checker: archive.NewCopyChecker(ctx), tracker: tracker}
	job.storesEveryFile = options.Force && !options.RepairOnly
	job.Overwrite, job.replacesUnreachable = options.Overwrite || job.storesEveryFile, options.Force
	if job.evidenceWriter = job.writer; !options.NoWait {
		job.waiter, job.evidenceWriter = archive.NewProtectionWaiter(), archive.NewBulkWriter(ctx)
	}
	job.bags = importedBags{}
	partitions := newPartitionedPaths(archive.GetGroupCount())
	defer partitions.Close()
	if err := job.collectItems(ctx, partitions); err != nil {
		return err
	}
	job.importTagFiles(ctx)
	err = job.importItems(ctx, partitions, job.selectRemainingItem)
	if err == nil && !options.NoWait {
		err = job.awaitProtection(ctx, partitions)
	} else if err == nil && archive.UsesParity() {
		tracker.reportWarning("a new document has only one copy until parity protects it, so keep the originals until an import without --no-wait, or 'custody verify --against', succeeds")
	}
	if err == nil {
		job.detectConcurrentBags(ctx)
	}
	return cmp.Or(err, ctx.Err())
}

// importItems returns when every selected item has an outcome.
func (j *importer) importItems(ctx context.Context, partitions *partitionedPaths, isSelected func(importItem) bool) error {
	var workers errgroup.Group
	workers.SetLimit(importWorkerCount)
	for group := range j.archive.GetGroupCount() {
		workers.Go(func() error {
			items, err := j.readItems(partitions, group)
			j.importGroup(ctx, client.GroupID(group), slices.DeleteFunc(items, func(item importItem) bool { return !isSelected(item) }))
			return err
		})
	}
	err := workers.Wait()
	j.flushWriters()
	return cmp.Or(errors.Join(err, ctx.Err()), j.tracker.checkOutcomes(ctx))
}

func (j *importer) flushWriters() {
	j.writer.Flush()
	j.evidenceWriter.Flush()
}

func (j *importer) importGroup(ctx context.Context, group client.GroupID, items []importItem) {
	if len(items) == 0 || ctx.Err() != nil {
		return
	}
	stored, lookupErr := j.findStored(ctx, group, items)
	for _, batch := range j.planBatches(items) {
		j.importBatch(ctx, group, batch, stored, lookupErr)
	}
	j.evidenceWriter.FlushGroup(group) // Its stripes need the batches of all classes.
}

func (j *importer) importBatch(ctx context.Context, group client.GroupID, items []importItem, stored storedDocuments, lookupErr error) {
	for _, item := range items {
		record, err := stored.records[item.Name], lookupErr
		if item.IsImplied {
			if err == nil && (record == nil || record.Damage == client.CodeOK) {
				continue
			}
			j.tracker.foundCount.Add(1)
		}
		switch {
		case err != nil || ctx.Err() != nil:
		case j.isRestoring && j.archive.IsWriteOnly(): // It has no records, so it cannot tell a lost document from a deleted one.
			err = protocol.NewError(client.CodeHolderUnreachable, "a depositor cannot store it again: keep the file, and run the command again when the holder is back, or a writer has removed the document")
		case j.RepairOnly && record == nil && stored.isRecovering:
			err = protocol.NewError(client.CodeUnrecovered, "group %d was rebuilt, and cannot tell whether the document was deleted or lost", group)
		case j.RepairOnly && record == nil:
			j.tracker.recordSuccess(OutcomeSkipped, 0)
		case isDirectoryName(item.Path):
			j.importDirectory(ctx, item, record)
		default:
			err = j.importFile(ctx, item, record)
		}
		if err != nil {
			j.recordFailure(ctx, OutcomeFailed, item, err)
		}
	}
	j.writer.FlushGroup(group)
}

// storedDocuments is what one group records about the items of an import.
type storedDocuments struct {
	records      map[string]*client.Record // By name. Nil for an item without a record.
	isRecovering bool                      // The group can confirm no absence.
}

func (j *importer) findStored(ctx context.Context, group client.GroupID, items []importItem) (stored storedDocuments, err error) {
	if j.archive.IsWriteOnly() { // Each store then compares its file with any document of that name.
		return stored, nil
	}
	stored.records = make(map[string]*client.Record, len(items))
	var prefixes []string
	for _, item := range items {
		stored.records[item.Name] = nil
		if prefix, _ := splitName(item.Name, j.Prefix); !slices.Contains(prefixes, prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	addRecord := func(record client.Record) {
		if _, isImported := stored.records[record.Name]; isImported {
			stored.records[record.Name] = new(record)
		}
	}
	if len(items) <= maxStatCount {
		stored.isRecovering, err = visitRecords(j.statItems(ctx, items), addRecord)
	}
	// Only a listing has the fingerprints of unrecovered records.
	if len(items) > maxStatCount || stored.isRecovering {
		stored.isRecovering, err = visitRecords(j.listGroup(ctx, group, prefixes), addRecord)
	}
	if err == nil && !j.storesEveryFile {
		j.checker.CheckRecords(slices.DeleteFunc(slices.Collect(maps.Values(stored.records)), func(record *client.Record) bool { return record == nil }))
	}
	return stored, err
}

func (j *importer) statItems(ctx context.Context, items []importItem) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		for _, item := range items {
			if !yield(j.archive.StatRecord(ctx, item.Name)) {
				return
			}
		}
	}
}

func (j *importer) listGroup(ctx context.Context, group client.GroupID, prefixes []string) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		for _, prefix := range prefixes {
			for record, err := range j.archive.ListGroup(ctx, group, client.ListOptions{Prefix: prefix, RecordsOnly: true}) {
				if !yield(record, err) {
					return
				}
			}
		}
	}
}

// visitRecords passes the records of one group to visit. isRecovering means that the group may lack some.
func visitRecords(records iter.Seq2[client.Record, error], visit func(client.Record)) (isRecovering bool, err error) {
	for record, err := range records {
		switch client.GetCode(err) {
		case client.CodeOK:
			visit(record)
		case client.CodeNotFound:
		case client.CodeUnrecovered:
			isRecovering = true
		default:
			return false, err
		}
	}
	return isRecovering, nil
}

// importDirectory queues the marker of a directory, or records why it is not stored. record is nil if there is none.
func (j *importer) importDirectory(ctx context.Context, item importItem, record *client.Record) {
	if j.decideStore(ctx, item, record, record != nil && record.Size == 0) {
		j.queueStore(ctx, item, record, strings.NewReader(""), map[string]string{}, func() error { return nil })
	}
}

// importFile queues a file, or records why it is not stored. record is nil if there is none.
func (j *importer) importFile(ctx context.Context, item importItem, record *client.Record) error {
	file, err := openWalkedFile(j.getLocalPath(item))
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err = cmp.Or(err, j.checkBagFile(item, file)); err != nil {
		return err
	}
	hasEqualContents := false
	if record != nil && record.Size == status.Size() && !j.storesEveryFile {
		hasEqualContents, err = j.archive.MatchContents(record.Info, io.NewSectionReader(file, 0, record.Size+1))
		if err = cmp.Or(err, fsutil.CheckUnmodified(file, status)); err != nil {
			return err
		}
	}
	if !j.decideStore(ctx, item, record, hasEqualContents) {
		return nil
	}
	if err := client.ValidateSize(item.Name, status.Size()); err != nil {
		return err
	}
	source := fsutil.NewSnapshotReader(file, status)
	j.queueStore(ctx, item, record, source, encodeModificationTime(status.ModTime()), source.CheckSnapshot)
	return nil
}

// decideStore reports whether item must be stored, and otherwise records its outcome.
func (j *importer) decideStore(ctx context.Context, item importItem, record *client.Record, hasEqualContents bool) (mustStore bool) {
	if record == nil || j.storesEveryFile {
		return true
	}
	// A repair keeps the attributes of the record, which may be newer than those of the tree.
	isEqual := hasEqualContents && (j.RepairOnly || j.hasAttributes(item, record))
	switch {
	case record.Damage == client.CodeOK && isEqual:
		j.recordUnchanged(record)
	case record.Damage == client.CodeOK && j.RepairOnly:
		j.tracker.recordSuccess(OutcomeSkipped, 0)
		if j.isRestoring { // The holder may have returned, and the file may have changed.
			j.addAwaitedVersion(record.Info)
		}
	case record.Damage == client.CodeHolderUnreachable && !j.replacesUnreachable && (isEqual || j.RepairOnly):
		j.recordFailure(ctx, OutcomeUnreadable, item, fmt.Errorf("%w: keep the file, and retry later or, as a writer, pass --force", record.CheckDamage()))
	case record.Damage == client.CodeUnrecovered && j.RepairOnly && !j.Force: // A surviving witness that missed a delete leaves such a record.
		j.recordFailure(ctx, OutcomeUnreadable, item,
			fmt.Errorf("%w, so the document was deleted or lost: remove the deleted ones with 'custody rm', and then pass --force", record.CheckDamage()))
	case !isEqual && !j.Overwrite:
		j.recordConflict(ctx, item, record, hasEqualContents)
	default:
		return true
	}
	return false
}

func (j *importer) hasAttributes(item importItem, record *client.Record) bool {
	return item.Attributes.isContainedIn(record.Attributes) && !j.isOfOtherBag(item, record)
}

// queueStore gives the document the attributes of the one that it replaces, and then those of the tree. fileMetadata comes from the file itself.
func (j *importer) queueStore(ctx context.Context, item importItem, record *client.Record, source io.Reader, fileMetadata map[string]string, checkSource func() error) {
	options := client.PutOptions{Precondition: j.getPrecondition(record), Metadata: fileMetadata}
	if file, isFile := source.(*fsutil.SnapshotReader); isFile {
		options.ExpectedSize, options.ResumeKey = file.Size(), file.DescribeSource()
	}
	options.KeepsEvidence = record != nil && record.Damage == client.CodeOK && record.Size == options.ExpectedSize
	options.Finalize = func(attributes *client.Attributes) error {
		isRepair := false
		if record != nil {
			isRepair = inheritAttributes(attributes, record, j.storesEveryFile)
		}
		if !isRepair || !j.RepairOnly {
			item.Attributes.copyToAttributes(attributes)
			attributes.BagDigest = j.getBagDigest(item)
		}
		if record != nil && record.Fingerprint == attributes.Fingerprint && j.isOfOtherBag(item, record) && record.Metadata[modificationTimeKey] != "" {
			attributes.Metadata[modificationTimeKey] = record.Metadata[modificationTimeKey] // As for any unchanged file.
		}
		return checkSource()
	}
	writer := j.writer
	if options.KeepsEvidence && record.HasEvidence {
		writer = j.evidenceWriter
	}
	writer.Put(item.Name, source, options, func(info client.Info, err error) { j.recordStore(ctx, item, info, err) })
}

// inheritAttributes copies to target what stays true of the attributes of the replaced document.
// A repair, which stores the same contents again, retains all. Any other store has the time of its file.
func inheritAttributes(target *client.Attributes, replaced *client.Record, isForced bool) (isRepair bool) {
	inherited := newAttributeEntry(replaced.Attributes)
	if target.Fingerprint == replaced.Fingerprint {
		target.CustomETag, target.Checksums, target.BagDigest = replaced.CustomETag, replaced.Checksums, replaced.BagDigest
		isRepair = replaced.Damage != client.CodeOK && !isForced
	}
	if !isRepair {
		delete(inherited.Metadata, modificationTimeKey)
	} else if len(inherited.Metadata) > 0 {
		clear(target.Metadata)
	}
	inherited.copyToAttributes(target)
	return isRepair
}

// getPrecondition protects what another client stores or deletes after the lookup. record is nil if there was none.
func (j *importer) getPrecondition(record *client.Record) client.Precondition {
	switch {
	case j.Overwrite && !j.RepairOnly, j.archive.IsWriteOnly():
		return client.Precondition{}
	case record == nil:
		return client.RequireAbsence()
	}
	return client.RequireRecordedVersion(record.Version)
}

func (j *importer) recordStore(ctx context.Context, item importItem, info client.Info, err error) {
	switch {
	case err == nil:
		j.tracker.recordSuccess(OutcomeCopied, info.Size)
		j.addAwaitedVersion(info)
	case errors.Is(err, client.ErrPreconditionFailed) && j.RepairOnly: // The lost version is no longer the current one.
		j.tracker.recordSuccess(OutcomeSkipped, 0)
	case errors.Is(err, client.ErrPreconditionFailed):
		j.compareWithConcurrentStore(ctx, item)
	case client.GetCode(err) == client.CodeUnrecovered && !j.Overwrite && !j.RepairOnly:
		j.recordFailure(ctx, OutcomeFailed, item, fmt.Errorf("%w: retry after the recovery, or as a writer pass --overwrite to replace any document of that name", err))
	default:
		j.recordFailure(ctx, OutcomeFailed, item, err)
	}
}

func (j *importer) compareWithConcurrentStore(ctx context.Context, item importItem) {
	record, err := j.archive.Stat(ctx, item.Name)
	hasEqualContents := record.Size == 0
	if err == nil && !isDirectoryName(item.Path) {
		hasEqualContents, err = matchFile(j.archive, record.Info, openWalkedFile, j.getLocalPath(item))
	}
	switch {
	case err != nil:
		j.recordFailure(ctx, OutcomeFailed, item, err)
	case !hasEqualContents || !j.hasAttributes(item, &record):
		j.recordConflict(ctx, item, &record, hasEqualContents)
	case record.Damage != client.CodeOK:
		j.recordFailure(ctx, OutcomeUnreadable, item, record.CheckDamage())
	default:
		j.recordUnchanged(&record)
	}
}

// recordUnchanged also awaits the protection of a document that an interrupted import has stored.
func (j *importer) recordUnchanged(record *client.Record) {
	j.tracker.recordSuccess(OutcomeUnchanged, 0)
	if !record.IsProtected {
		j.addAwaitedVersion(record.Info)
	}
}

func (j *importer) recordConflict(ctx context.Context, item importItem, record *client.Record, hasEqualContents bool) {
	difference, advice := "other contents", "choose another prefix, or as a writer pass --overwrite to replace its only copy"
	if j.isOfOtherBag(item, record) {
		difference = "the manifests of another bag"
	} else if hasEqualContents {
		difference = "another content type or other metadata than " + AttributeFileName + " lists"
		if j.Metadata != nil {
			difference = "another content type or other metadata than the tree and " + j.Metadata.path + " list"
		}
	}
	if item.Name != j.Prefix+item.Path {
		difference += fmt.Sprintf(", under the name %+q, which differs only in Unicode normalization (NFC or NFD)", item.Name)
	}
	if j.RepairOnly {
		advice = "it cannot be read, and this file is not its original: pass --overwrite to store the file in its place"
	}
	j.recordFailure(ctx, OutcomeDifferent, item, protocol.NewError(client.CodePreconditionFailed, "the document exists with %s: %s", difference, advice))
}

func (j *importer) recordFailure(ctx context.Context, outcome Outcome, item importItem, err error) {
	j.noteBagFailure(item, outcome)
	j.tracker.recordFailure(ctx, outcome, j.getLocalPath(item), err)
}

func (j *importer) getLocalPath(item importItem) string {
	return filepath.Join(j.Directory, filepath.FromSlash(item.Path))
}
