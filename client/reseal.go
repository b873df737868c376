package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"custody/internal/access/sealing"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

const (
	// A wave ends at either limit. Parity does not protect its documents until the wave ends, and this machine's disk has them meanwhile.
	maxWaveCount = 4096
	maxWaveSize  = 1 << 30

	resealConcurrency = 32
	// maxWaveRoundCount bounds the stores of one document whose holders keep failing.
	maxWaveRoundCount = 8
)

// KeyGeneration numbers the keys of a collection from 1. It is 0 outside a collection.
type KeyGeneration = protocol.KeyGeneration

// ResealOptions are the optional parameters of ResealCollection. The callbacks run one at a time.
type ResealOptions struct {
	// Directory is the parent of the encrypted copies that outlast an interruption, and by default Options.SpoolDirectory. A repetition needs the same.
	Directory string
	// RestoresAbsent stores the copies of the documents that a rebuilt group no longer records, although they may have been deleted.
	RestoresAbsent bool
	OnStored       func(Info)
	OnFailure      func(name string, err error)
}

// ResealResult counts the documents of ResealCollection.
type ResealResult struct {
	StoredCount int64 `json:"stored_count"`
	FailedCount int64 `json:"failed_count"`
}

// ResealCollection stores each document that has a key generation below generation again, with a new content key, its attributes and its evidence.
// It never replaces a version that it has not read. It succeeds only once a complete listing has found no such document, each new version is readable,
// and each one that parity protected is protected again. A repetition repairs the new versions that have lost their holders before then.
func (c *Client) ResealCollection(ctx context.Context, collection string, generation KeyGeneration, options ResealOptions) (ResealResult, error) {
	if own := c.keys.SelectByName(collection).GetGeneration(); own < generation {
		return ResealResult{}, protocol.NewError(CodeDenied, "the profile has key generation %d of collection %q, expected %d: run 'custody renew PROFILE'", own, collection, generation)
	}
	prefix := collection + sealing.Separator
	copies, err := c.openCopyDirectory(options.Directory, prefix)
	if err != nil {
		return ResealResult{}, wrapError("reseal", collection, err)
	}
	r := &resealer{client: c, options: options, generation: generation, copies: copies}
	for {
		unfinishedCount, err := r.runPass(ctx, prefix)
		if err == nil && r.FailedCount > 0 {
			err = classifyError(GetCode(r.firstFailure), r.firstFailure, "%d documents keep their earlier key, or await a repair", r.FailedCount)
		}
		if err != nil || unfinishedCount == 0 {
			return r.ResealResult, wrapError("reseal", collection, cmp.Or(err, copies.closeDirectory(err == nil)))
		}
	}
}

// resealer removes a local copy in two places, each of which has proof: settleDocument that the new
// version is safe, and settleUnlistedCopy that a client has deleted or overwritten the document.
type resealer struct {
	client     *Client
	options    ResealOptions
	generation KeyGeneration
	copies     *copyDirectory

	mutex sync.Mutex
	ResealResult
	firstFailure error
}

// waveDocument has an earlier key, or a copy that an earlier run has left.
type waveDocument struct {
	Record                // Version is the one that the next store replaces.
	saved      *localCopy // Nil until the document has been read.
	isOutdated bool
	isDamaged  bool // The current version has the new key, and may be lost.
	isSettled  bool // This pass does nothing more with it.
}

// runPass returns the number of documents that it has found unfinished.
func (r *resealer) runPass(ctx context.Context, prefix string) (unfinishedCount int, listingErr error) {
	unlisted, err := r.copies.listPaths()
	if err != nil {
		return 0, err
	}
	var wave []*waveDocument
	var waveSize int64
	for record, err := range r.client.List(ctx, ListOptions{Prefix: prefix, RecordsOnly: true, ContinueOnError: true}) {
		document := &waveDocument{Record: record}
		if err == nil {
			document.isOutdated, err = r.hasOutdatedPart(ctx, record.Info)
		}
		if listingErr = cmp.Or(listingErr, err); err != nil {
			continue
		}
		if document.saved, err = r.copies.findCopy(record.Info); err != nil {
			return unfinishedCount, err
		}
		id := record.ObjectID.String()
		unlisted[id] = slices.DeleteFunc(unlisted[id], func(path string) bool { return document.saved != nil && path == document.saved.path })
		// A recovery may have brought back an earlier version than another copy has. A store would make that look like an overwrite.
		if len(unlisted[id]) > 0 {
			continue
		}
		if delete(unlisted, id); document.saved == nil && !document.isOutdated {
			continue
		}
		unfinishedCount, wave, waveSize = unfinishedCount+1, append(wave, document), waveSize+record.Size
		if len(wave) == maxWaveCount || waveSize >= maxWaveSize {
			if err := r.runWave(ctx, wave); err != nil {
				return unfinishedCount, err
			}
			wave, waveSize = nil, 0
		}
	}
	if err := cmp.Or(r.runWave(ctx, wave), listingErr); err != nil {
		return unfinishedCount, err
	}
	paths := slices.Concat(slices.Collect(maps.Values(unlisted))...)
	return unfinishedCount + len(paths), concurrency.VisitItems(ctx, paths, resealConcurrency, func(ctx context.Context, _ int, path string) error {
		name, err := r.settleUnlistedCopy(ctx, path)
		return r.recordResult(ctx, name, err)
	})
}

// hasOutdatedPart includes the chunks, because an upload that has begun under one generation can be completed under the next.
func (r *resealer) hasOutdatedPart(ctx context.Context, info Info) (bool, error) {
	if info.KeyGeneration < r.generation || !info.Link.IsManifest() {
		return info.KeyGeneration < r.generation, nil
	}
	chunks, _, err := r.client.listChunks(ctx, info.Link.Upload)
	// A chunk that a recovery has adopted without its attributes has generation 0.
	return slices.ContainsFunc(chunks, func(chunk protocol.Record) bool { return protocol.GetKeyGeneration(chunk.Attributes) < r.generation }), err
}

// runWave keeps the copy of each document until parity protects its new version, whose only holder may fail before then.
func (r *resealer) runWave(ctx context.Context, wave []*waveDocument) error {
	visitWave := func(visit func(context.Context, *waveDocument) error) error {
		err := concurrency.VisitItems(ctx, wave, resealConcurrency, func(ctx context.Context, _ int, document *waveDocument) error {
			err := visit(ctx, document)
			document.isSettled = document.isSettled || err != nil
			return r.recordResult(ctx, document.Name, err)
		})
		wave = slices.DeleteFunc(wave, func(document *waveDocument) bool { return document.isSettled })
		return err
	}
	for roundCount := 1; len(wave) > 0; roundCount++ {
		if err := visitWave(r.resealDocument); err != nil {
			return err
		}
		waiter := r.client.NewProtectionWaiter()
		for _, document := range wave {
			waiter.Add(document.Info)
		}
		stranded, waitErr := waiter.Wait(ctx)
		if err := cmp.Or(r.client.checkActive(ctx), r.client.CheckLink(waitErr)); err != nil {
			return addContextError(ctx, err)
		}
		if err := visitWave(r.refreshRecord); err != nil {
			return err
		}
		r.checkHolders(ctx, wave, stranded)
		pending := waiter.collectPending()
		if err := visitWave(func(_ context.Context, document *waveDocument) error {
			return document.settleDocument(pending[document.ObjectID], waitErr)
		}); err != nil {
			return err
		}
		switch isDamaged := func(document *waveDocument) bool { return document.isDamaged }; {
		case len(wave) > 0 && !slices.ContainsFunc(wave, isDamaged):
			return fmt.Errorf("%d documents have lost their parity, so keep their copies in %s: %w", len(wave), r.copies.path, waitErr)
		case len(wave) > 0 && roundCount == maxWaveRoundCount:
			return protocol.NewError(CodeHolderUnreachable, "the holders of new versions have failed %d times, so keep the %d copies in %s", roundCount, len(wave), r.copies.path)
		}
	}
	return nil
}

// refreshRecord leaves a document to the next pass if its version is no longer the awaited one.
func (r *resealer) refreshRecord(ctx context.Context, document *waveDocument) error {
	switch record, err := r.client.StatRecord(ctx, document.Name); {
	case GetCode(err) == CodeUnrecovered:
		document.Damage = CodeUnrecovered
	case err != nil:
		return err
	case record.Version != document.Version:
		document.isSettled = true
	default:
		document.Record = record
	}
	return nil
}

func (r *resealer) checkHolders(ctx context.Context, wave []*waveDocument, stranded map[ObjectID]Version) {
	var records []*Record
	for _, document := range wave {
		if document.Damage != CodeUnrecovered {
			records = append(records, &document.Record)
		}
	}
	r.client.NewCopyChecker(ctx).CheckRecords(records)
	for _, document := range wave {
		document.isDamaged = document.Damage != CodeOK || stranded[document.ObjectID] != 0
	}
}

// settleDocument removes the copy of a readable version that is protected, or can be no safer than the one that it has replaced.
func (d *waveDocument) settleDocument(isPending bool, waitErr error) error {
	needsParity := !errors.Is(waitErr, ErrParityOff) && (d.saved.wasProtected() || !errors.Is(waitErr, ErrUnprotectable))
	if d.isDamaged || isPending && needsParity {
		return nil
	}
	d.isSettled = true
	return os.Remove(d.saved.path)
}

// recordResult returns only an error that the other documents would meet too.
func (r *resealer) recordResult(ctx context.Context, name string, err error) error {
	switch code := GetCode(err); {
	case err == nil, code == CodeNotFound, code == CodePreconditionFailed, code == CodeSuperseded: // A writer has come first. The next pass checks its version.
	case code == CodeDenied || ctx.Err() != nil || r.client.CheckLink(err) != nil:
		return err
	default:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.FailedCount, r.firstFailure = r.FailedCount+1, cmp.Or(r.firstFailure, err)
		if r.options.OnFailure != nil {
			r.options.OnFailure(name, err)
		}
	}
	return nil
}

func (r *resealer) resealDocument(ctx context.Context, document *waveDocument) (err error) {
	if document.saved == nil {
		if document.saved, err = r.saveDocument(ctx, document.Record); err != nil {
			return err
		}
	}
	if !document.isOutdated && !document.isDamaged {
		return nil
	}
	if document.Info, err = r.storeCopy(ctx, document.saved, document.Info); err != nil {
		return err
	}
	if document.isOutdated {
		r.countStore(document.Info)
	}
	document.isOutdated, document.isDamaged = false, false
	return nil
}

func (r *resealer) countStore(stored Info) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.StoredCount++
	if r.options.OnStored != nil {
		r.options.OnStored(stored)
	}
}

func (r *resealer) saveDocument(ctx context.Context, listed Record) (*localCopy, error) {
	reader, err := r.client.Get(ctx, listed.Name, GetOptions{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if reader.Version != listed.Version {
		return nil, protocol.NewError(CodeSuperseded, "version %d was overwritten after the listing", listed.Version)
	}
	return r.copies.saveCopy(reader, listed.IsProtected)
}

// storeCopy replaces the version that replaced describes, and keeps its attributes. After an error it returns replaced.
func (r *resealer) storeCopy(ctx context.Context, saved *localCopy, replaced Info) (Info, error) {
	file, err := os.Open(saved.path)
	if err != nil {
		return replaced, err
	}
	defer file.Close()
	options := PutOptions{Precondition: RequireRecordedVersion(replaced.Version), ModifiedAt: replaced.ModifiedAt, ExpectedSize: replaced.Size}
	options.skipsProtection = true // The wave waits for its documents together.
	if options.Evidence, err = saved.readEvidence(file, replaced); err != nil {
		return replaced, err
	}
	options.Finalize = func(attributes *Attributes) error {
		if attributes.Fingerprint != replaced.Fingerprint {
			return saved.newDamageError()
		}
		link := attributes.Link
		*attributes = replaced.Attributes
		attributes.Link = link
		return nil
	}
	stored, err := r.client.Put(ctx, replaced.Name, saved.newReader(file, replaced.Size), options)
	if err != nil {
		return replaced, err
	}
	return stored, nil
}

// settleUnlistedCopy takes a copy that a complete listing has matched with no document. Only within one generation of its group does that prove a delete or an overwrite.
func (r *resealer) settleUnlistedCopy(ctx context.Context, path string) (name string, err error) {
	c := r.client
	saved, source, err := r.copies.openCopy(path)
	if err != nil {
		return path, err
	}
	name, group := cmp.Or(source.Name, source.ObjectID.String()), source.ObjectID.GetGroup(c.groupCount)
	var current Record
	sealed, err := callGroup[*protocol.Record](ctx, c, group, &protocol.GetRecord{Object: source.ObjectID}, c.options.Timeout)
	if err == nil {
		current, err = c.openRecord(name, sealed)
	}
	if err != nil && GetCode(err) != CodeNotFound {
		return name, wrapError("stat", name, err)
	}
	generation := c.session.GetApplied(group).GetGeneration()
	switch {
	case r.copies.getPath(current.Info, filepath.Ext(path)) == path: // The next pass lists it.
		return name, nil
	case generation == source.GroupGeneration, current.Version > cmp.Or(source.Version, Version(protocol.NewPosition(generation, 0))):
		return name, os.Remove(path)
	case source.Name == "":
		return name, protocol.NewError(CodeUnrecovered, "group %d was rebuilt without object %s, whose name its local copy lacks: "+
			"store the document from its original, or remove %s to give it up", group, name, path)
	case !r.options.RestoresAbsent:
		return name, protocol.NewError(CodeUnrecovered, "group %d was rebuilt without the latest version of %q, so it was lost or deleted: "+
			"remove %s if it was deleted, and pass --restore-absent to store the other local copies", group, name, path)
	}
	source.Version = current.Version
	stored, err := r.storeCopy(ctx, saved, source.Info)
	if err == nil {
		r.countStore(stored)
	}
	return name, err
}
