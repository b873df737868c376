package client

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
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
)

// KeyGeneration numbers the keys of a collection from 1. It is 0 outside a collection.
type KeyGeneration = protocol.KeyGeneration

// ResealOptions are the optional parameters of ResealCollection. The callbacks run one at a time.
type ResealOptions struct {
	OnStored  func(Info)
	OnFailure func(name string, err error)
}

// ResealResult counts the documents of ResealCollection.
type ResealResult struct {
	StoredCount int64 `json:"stored_count"`
	FailedCount int64 `json:"failed_count"`
}

// ResealCollection stores each document that has a key generation below generation again, with a new content key, its attributes and its evidence.
// It never replaces a version that it has not read. It succeeds only once a complete listing has found no such document.
func (c *Client) ResealCollection(ctx context.Context, collection string, generation KeyGeneration, options ResealOptions) (ResealResult, error) {
	if own := c.keys.SelectByName(collection).GetGeneration(); own < generation {
		return ResealResult{}, protocol.NewError(CodeDenied, "the profile has key generation %d of collection %q, expected %d: run 'custody renew PROFILE'", own, collection, generation)
	}
	r := &resealer{client: c, options: options, generation: generation}
	for {
		outdatedCount, err := r.runPass(ctx, collection+sealing.Separator)
		if err == nil && r.FailedCount > 0 {
			err = classifyError(GetCode(r.firstFailure), r.firstFailure, "%d documents keep their earlier key", r.FailedCount)
		}
		if err != nil || outdatedCount == 0 {
			return r.ResealResult, wrapError("reseal", collection, err)
		}
	}
}

type resealer struct {
	client     *Client
	options    ResealOptions
	generation KeyGeneration

	mutex sync.Mutex
	ResealResult
	firstFailure error
}

// savedDocument is a local copy of a version, under a key that only this process has.
type savedDocument struct {
	Info     // Version is the one that the next store replaces.
	path     string
	block    cipher.Block
	evidence *StoredEvidence
}

func (d *savedDocument) newKeyStream() cipher.Stream {
	return cipher.NewCTR(d.block, make([]byte, aes.BlockSize))
}

func (r *resealer) runPass(ctx context.Context, prefix string) (outdatedCount int, listingErr error) {
	var wave []Record
	var waveSize int64
	for record, err := range r.client.List(ctx, ListOptions{Prefix: prefix, RecordsOnly: true, ContinueOnError: true}) {
		if listingErr = cmp.Or(listingErr, err); err != nil || record.KeyGeneration >= r.generation {
			continue
		}
		outdatedCount, wave, waveSize = outdatedCount+1, append(wave, record), waveSize+record.Size
		if len(wave) == maxWaveCount || waveSize >= maxWaveSize {
			if err := r.runWave(ctx, wave); err != nil {
				return outdatedCount, err
			}
			wave, waveSize = nil, 0
		}
	}
	return outdatedCount, cmp.Or(r.runWave(ctx, wave), listingErr)
}

// runWave keeps each document on the local disk until parity protects its new version, whose only holder may fail before then.
func (r *resealer) runWave(ctx context.Context, wave []Record) error {
	directory, err := os.MkdirTemp(r.client.options.SpoolDirectory, "custody-reseal-")
	if err != nil {
		return newLocalError(err)
	}
	defer os.RemoveAll(directory)
	documents := make([]*savedDocument, len(wave))
	for index, record := range wave {
		documents[index] = &savedDocument{Info: record.Info, path: filepath.Join(directory, record.ObjectID.String())}
	}
	for len(documents) > 0 {
		waiter := r.client.NewProtectionWaiter()
		err := concurrency.VisitItems(ctx, documents, resealConcurrency, func(ctx context.Context, _ int, document *savedDocument) error {
			return r.resealDocument(ctx, document, waiter)
		})
		if err != nil {
			return err
		}
		stranded, err := waiter.Wait(ctx)
		if err != nil && !errors.Is(err, ErrUnprotectable) && len(stranded) == 0 {
			return err
		}
		documents = slices.DeleteFunc(documents, func(document *savedDocument) bool { return stranded[document.ObjectID] == 0 })
	}
	return nil
}

// resealDocument returns only an error that the other documents would meet too.
func (r *resealer) resealDocument(ctx context.Context, document *savedDocument, waiter *ProtectionWaiter) (err error) {
	isFirst := document.block == nil
	if isFirst {
		err = r.saveDocument(ctx, document)
	}
	if err == nil && document.block != nil {
		err = r.storeDocument(ctx, document)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch code := GetCode(err); {
	case err == nil && document.block != nil:
		waiter.Add(document.Info)
		if isFirst {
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

// saveDocument leaves document without a key if the current version needs no new one.
func (r *resealer) saveDocument(ctx context.Context, document *savedDocument) error {
	reader, err := r.client.Get(ctx, document.Name, GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.KeyGeneration >= r.generation {
		return nil
	}
	key := make([]byte, sealing.KeySize)
	rand.Read(key)
	if document.block, err = aes.NewCipher(key); err != nil {
		return err
	}
	file, err := os.OpenFile(document.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return newLocalError(err)
	}
	document.Info = reader.Info
	_, err = reader.WriteTo(cipher.StreamWriter{S: document.newKeyStream(), W: file})
	if err == nil {
		document.evidence, err = reader.ReadStoredEvidence()
	}
	return cmp.Or(err, newLocalError(file.Close()))
}

func (r *resealer) storeDocument(ctx context.Context, document *savedDocument) error {
	file, err := os.Open(document.path)
	if err != nil {
		return newLocalError(err)
	}
	defer file.Close()
	options := PutOptions{Precondition: RequireVersion(document.Version), ModifiedAt: document.ModifiedAt, ExpectedSize: document.Size, Evidence: document.evidence}
	options.Finalize = func(attributes *Attributes) error {
		if attributes.Fingerprint != document.Fingerprint {
			return errors.New("the temporary file has changed")
		}
		link := attributes.Link
		*attributes = document.Attributes
		attributes.Link = link
		return nil
	}
	stored, err := r.client.Put(ctx, document.Name, cipher.StreamReader{S: document.newKeyStream(), R: file}, options)
	if err == nil {
		document.Info = stored
	}
	return err
}
