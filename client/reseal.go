package client

import (
	"cmp"
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"os"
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
)

// KeyGeneration numbers the keys of a collection from 1. It is 0 outside a collection.
type KeyGeneration = protocol.KeyGeneration

// ResealOptions are the optional parameters of ResealCollection. The callbacks run one at a time.
type ResealOptions struct {
	// Directory is the parent of the encrypted copies that outlast an interruption, and by default Options.SpoolDirectory. A repetition needs the same.
	Directory string
	OnStored  func(Info)
	OnFailure func(name string, err error)
}

// ResealResult counts the documents of ResealCollection.
type ResealResult struct {
	StoredCount int64 `json:"stored_count"`
	FailedCount int64 `json:"failed_count"`
}

// ResealCollection stores each document that has a key generation below generation again, with a new content key, its attributes and its evidence.
// It never replaces a version that it has not read. It succeeds only once a complete listing has found no such document,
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
	Record               // Version is the one that the next store replaces.
	saved     *localCopy // Nil until the document has been read.
	isAwaited bool       // The current version has the new key, and the waiter has it.
}

// runPass returns the number of documents that it has found unfinished.
func (r *resealer) runPass(ctx context.Context, prefix string) (unfinishedCount int, listingErr error) {
	var wave []*waveDocument
	var waveSize int64
	for record, err := range r.client.List(ctx, ListOptions{Prefix: prefix, RecordsOnly: true, ContinueOnError: true}) {
		if listingErr = cmp.Or(listingErr, err); err != nil {
			continue
		}
		saved, err := r.copies.findCopy(record.Info)
		if err != nil {
			return unfinishedCount, err
		}
		if saved == nil && record.KeyGeneration >= r.generation {
			continue
		}
		unfinishedCount, wave, waveSize = unfinishedCount+1, append(wave, &waveDocument{Record: record, saved: saved}), waveSize+record.Size
		if len(wave) == maxWaveCount || waveSize >= maxWaveSize {
			if err := r.runWave(ctx, wave); err != nil {
				return unfinishedCount, err
			}
			wave, waveSize = nil, 0
		}
	}
	return unfinishedCount, cmp.Or(r.runWave(ctx, wave), listingErr)
}

// runWave keeps the copy of each document until parity protects its new version, whose only holder may fail before then.
func (r *resealer) runWave(ctx context.Context, wave []*waveDocument) error {
	waiter := r.client.NewProtectionWaiter()
	var waitErr error
	for documents := wave; len(documents) > 0; {
		err := concurrency.VisitItems(ctx, documents, resealConcurrency, func(ctx context.Context, _ int, document *waveDocument) error {
			return r.resealDocument(ctx, document, waiter)
		})
		if err != nil {
			return err
		}
		var stranded map[ObjectID]Version
		stranded, waitErr = waiter.Wait(ctx)
		documents = slices.DeleteFunc(slices.Clone(wave), func(document *waveDocument) bool { return stranded[document.ObjectID] == 0 })
	}
	if waitErr != nil && !errors.Is(waitErr, ErrUnprotectable) {
		return waitErr
	}
	pending, exposedCount := waiter.collectPending(), 0
	for _, document := range wave {
		switch {
		case !document.isAwaited:
		case pending[document.ObjectID] && document.saved.wasProtected() && !errors.Is(waitErr, ErrParityOff):
			exposedCount++
		default:
			if err := os.Remove(document.saved.path); err != nil {
				return err
			}
		}
	}
	if exposedCount > 0 {
		return fmt.Errorf("%d documents have lost their parity, so keep their copies in %s: %w", exposedCount, r.copies.path, waitErr)
	}
	return nil
}

// resealDocument returns only an error that the other documents would meet too. A document that is already awaited is stranded.
func (r *resealer) resealDocument(ctx context.Context, document *waveDocument, waiter *ProtectionWaiter) (err error) {
	isOutdated := document.KeyGeneration < r.generation
	if document.saved == nil {
		err = r.saveDocument(ctx, document)
	}
	if document.saved != nil && (isOutdated || document.isAwaited) {
		err = r.storeDocument(ctx, document)
	}
	document.isAwaited = err == nil && document.saved != nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch code := GetCode(err); {
	case document.isAwaited:
		waiter.Add(document.Info)
		if isOutdated {
			r.StoredCount++
			if r.options.OnStored != nil {
				r.options.OnStored(document.Info)
			}
		}
	case err == nil, code == CodeNotFound, code == CodePreconditionFailed, code == CodeSuperseded: // A writer has come first. The next pass checks its version.
	case code == CodeDenied || ctx.Err() != nil || r.client.CheckLink(err) != nil:
		return err
	default:
		r.FailedCount, r.firstFailure = r.FailedCount+1, cmp.Or(r.firstFailure, err)
		if r.options.OnFailure != nil {
			r.options.OnFailure(document.Name, err)
		}
	}
	return nil
}

// saveDocument saves no copy if the current version needs no new key.
func (r *resealer) saveDocument(ctx context.Context, document *waveDocument) error {
	reader, err := r.client.Get(ctx, document.Name, GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.KeyGeneration < r.generation {
		document.Info = reader.Info
		document.saved, err = r.copies.saveCopy(reader, document.IsProtected)
	}
	return err
}

func (r *resealer) storeDocument(ctx context.Context, document *waveDocument) error {
	file, err := os.Open(document.saved.path)
	if err != nil {
		return err
	}
	defer file.Close()
	options := PutOptions{Precondition: RequireVersion(document.Version), ModifiedAt: document.ModifiedAt, ExpectedSize: document.Size}
	if options.Evidence, err = document.saved.readEvidence(file, document.Info); err != nil {
		return err
	}
	options.Finalize = func(attributes *Attributes) error {
		if attributes.Fingerprint != document.Fingerprint {
			return document.saved.newDamageError()
		}
		link := attributes.Link
		*attributes = document.Attributes
		attributes.Link = link
		return nil
	}
	stored, err := r.client.Put(ctx, document.Name, cipher.StreamReader{S: document.saved.newKeyStream(), R: io.LimitReader(file, document.Size)}, options)
	if err == nil {
		document.Info = stored
	}
	return err
}
