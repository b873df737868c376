package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/internal/access/sealing"
	"custody/internal/base/concurrency"
	"custody/internal/core/operation"
	"custody/internal/protocol"
)

const (
	// defaultUploadTimeout outlasts an outage of the client's link. A resumable upload gets protocol.MaxUploadTimeout.
	defaultUploadTimeout = time.Hour
	renewalsPerTimeout   = 4
	// endUploadTimeout is short, because it delays an interrupted command. The group ends the upload by itself later.
	endUploadTimeout = 2 * time.Second
	chunkRetryDelay  = 200 * time.Millisecond
)

// ErrNotFinalized is the case of ErrRefused in which the archive cannot store chunks yet.
var ErrNotFinalized = errors.New("the administrator must run 'custody upgrade finalize'")

var errChunksLost = errors.New("store it again, which from a file sends only those chunks")

// chunkedUpload stores the chunks of one version of a large document. Its methods are safe for concurrent use.
type chunkedUpload struct {
	client      *Client
	document    target
	command     protocol.OpenUpload
	stopRenewal context.CancelFunc
	nextIndex   atomic.Int64
	storedCount atomic.Int64

	mutex sync.Mutex
	// generation is that of every chunk, or zero before the first. The group refuses a manifest of earlier ones, so a rotation then ends the upload.
	generation KeyGeneration
	// resumed has the intact chunks of an earlier attempt that this one has not used yet. Each key has Index 0.
	resumed map[sealing.ManifestEntry][]protocol.ChunkIndex
}

// openUpload requires a later call of closeUpload.
func (c *Client) openUpload(ctx context.Context, document target, options *PutOptions) (*chunkedUpload, error) {
	switch settings, err := c.fetchSettings(ctx, document.id); {
	case err != nil:
		return nil, addContextError(ctx, err)
	case !settings.HasParityFormat: // The witnesses may not know the command.
		return nil, newNotFinalizedError()
	}
	u := &chunkedUpload{client: c, document: document}
	u.command = protocol.OpenUpload{Object: document.id, IdleTimeout: cmp.Or(options.UploadTimeout, defaultUploadTimeout)}
	if options.ResumeKey != "" {
		digest := sha256.Sum256(c.keys.SelectByID(document.id).SealName(options.ResumeKey))
		u.command.ResumeKey, u.command.IdleTimeout = protocol.RequestID(digest[:]), cmp.Or(options.UploadTimeout, protocol.MaxUploadTimeout)
	}
	if err := u.requestUpload(ctx); err != nil {
		return nil, addContextError(ctx, err)
	}
	if len(u.resumed) > 0 {
		u.generation = c.keys.SelectByID(document.id).GetGeneration()
	}
	var renewalContext context.Context
	renewalContext, u.stopRenewal = context.WithCancel(c.lifetime)
	go u.renewUpload(renewalContext)
	return u, nil
}

func newNotFinalizedError() error {
	return classifyError(CodeIneligible, ErrNotFinalized, "the archive stores no chunks yet")
}

func (u *chunkedUpload) requestUpload(ctx context.Context) error {
	c := u.client
	for {
		id := protocol.UploadID(rand.Uint32())
		u.command.Upload = protocol.NewChunkID(u.document.id, c.groupCount, id, 0).GetChunkPrefix()
		u.nextIndex.Store(int64(id % protocol.SlotCount)) // The first chunks of all documents must not have the same classes.
		opened, err := callGroup[*protocol.OpenedUpload](ctx, c, u.document.group, new(u.command), c.options.Timeout)
		switch code := GetCode(err); {
		case code == CodeSuperseded: // The ID is in use.
			continue
		case code == CodeIneligible:
			return newNotFinalizedError()
		case err != nil || opened.Upload == u.command.Upload:
			return err
		}
		u.command.Upload = opened.Upload
		if err := u.findResumedChunks(ctx); err != nil || u.nextIndex.Load() <= protocol.MaxChunkCount/2 {
			return err
		}
		if err := u.endUpload(ctx); err != nil { // Too few indexes are left for the largest document.
			return err
		}
		u.resumed = nil
	}
}

// findResumedChunks trusts no chunk that its holder or its stripe does not confirm, nor one under an outdated key.
func (u *chunkedUpload) findResumedChunks(ctx context.Context) error {
	c, keys := u.client, u.client.keys.SelectByID(u.document.id)
	listed, _, err := c.listChunks(ctx, u.command.Upload)
	if err != nil {
		return err
	}
	var records []*Record
	for index := range listed {
		u.nextIndex.Store(int64(listed[index].Label.Object.GetChunkIndex()) + 1)
		if record, err := c.openRecord(u.document.name, &listed[index]); err == nil && protocol.GetKeyGeneration(listed[index].Attributes) == keys.GetGeneration() {
			records = append(records, &record)
		}
	}
	c.NewCopyChecker(ctx).CheckRecords(records)
	u.resumed = map[sealing.ManifestEntry][]protocol.ChunkIndex{}
	for _, record := range records {
		if contents := (sealing.ManifestEntry{Size: record.Size, Fingerprint: record.Fingerprint}); record.Damage == CodeOK {
			u.resumed[contents] = append(u.resumed[contents], record.ObjectID.GetChunkIndex())
		}
	}
	return nil
}

func (u *chunkedUpload) takeResumedChunk(contents sealing.ManifestEntry) (index protocol.ChunkIndex, isFound bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if indexes := u.resumed[contents]; len(indexes) > 0 {
		u.resumed[contents] = indexes[1:]
		return indexes[0], true
	}
	return 0, false
}

// renewUpload keeps the upload open while its body stalls.
func (u *chunkedUpload) renewUpload(ctx context.Context) {
	renewal := u.command
	renewal.IsRenewal = true
	for concurrency.SleepFor(ctx, renewal.IdleTimeout/renewalsPerTimeout) == nil {
		// The next store reports an upload that has ended.
		if _, err := callGroup[*protocol.OpenedUpload](ctx, u.client, u.document.group, new(renewal), u.client.options.Timeout); GetCode(err) == CodeMissing {
			return
		}
	}
}

func (u *chunkedUpload) endUpload(ctx context.Context) error {
	_, err := callGroup[*protocol.Done](ctx, u.client, u.document.group, &protocol.EndUpload{Upload: u.command.Upload}, u.client.options.Timeout)
	return err
}

// closeUpload removes the chunks, unless the manifest may have published them, or a repetition may resume after err.
// The chunks of a document that does not fit would keep the archive full, and no listing shows them.
func (u *chunkedUpload) closeUpload(isPublished bool, err error) {
	u.stopRenewal()
	code := GetCode(err)
	isFull := operation.IsRefusedByAllPeers(err) || errors.Is(err, ErrUnprotectable)
	isFinal := err == nil || isFull || code == CodePreconditionFailed || code == CodeDenied || code == CodeInvalid
	if !isPublished && code != CodeOutcomeUnknown && (isFinal || u.command.ResumeKey == protocol.RequestID{}) {
		ctx, cancel := context.WithTimeout(u.client.lifetime, endUploadTimeout)
		defer cancel()
		_ = u.endUpload(ctx) // The idle timeout has the same effect.
	}
}

// storeChunks reads source to its end, and returns at least one chunk. onSent, unless nil, is that of PutOptions.
func (u *chunkedUpload) storeChunks(ctx context.Context, source io.Reader, onSent func(int64)) ([]sealing.ManifestEntry, error) {
	workers, workerContext := errgroup.WithContext(ctx)
	quota, progress := newBufferQuota(maxSentChunkCount), &uploadProgress{report: onSent}
	source = &contextReader{workerContext, source}
	var entries []*sealing.ManifestEntry
	var readErr error
	for readErr == nil {
		var buffer *chunkBuffer
		if buffer, readErr = quota.acquireBuffer(workerContext); readErr != nil {
			break
		}
		entry := &sealing.ManifestEntry{}
		entry.Size, readErr = fillBuffer(source, buffer.getMemory().GetPlaintext())
		if readErr != nil && (readErr != io.EOF || entry.Size == 0 && len(entries) > 0) { //nolint:errorlint // io.Reader returns io.EOF unwrapped.
			buffer.releaseBuffer(true)
			break
		}
		entries = append(entries, entry)
		workers.Go(func() (err error) {
			defer func() { buffer.releaseBuffer(err == nil) }()
			return u.storeChunk(workerContext, buffer.getMemory(), entry, progress.addChunk(entry.Size))
		})
	}
	if readErr != io.EOF && workerContext.Err() == nil { //nolint:errorlint // As above.
		workers.Go(func() error { return newLocalError(readErr) })
	}
	if err := cmp.Or(workers.Wait(), u.client.checkActive(ctx)); err != nil {
		return nil, addContextError(ctx, err)
	}
	stored := make([]sealing.ManifestEntry, len(entries))
	for index, entry := range entries {
		stored[index] = *entry
	}
	return stored, nil
}

// fillBuffer is io.ReadFull, except that it does not confuse the end of source with an io.ErrUnexpectedEOF of source.
func fillBuffer(source io.Reader, buffer []byte) (size int64, err error) {
	for size < int64(len(buffer)) && err == nil {
		var count int
		count, err = source.Read(buffer[size:min(size+hashReadSize, int64(len(buffer)))])
		size += int64(count)
	}
	return size, err
}

// hashReadSize lets the hashes of one read run beside the next.
const hashReadSize = 1 << 20

// storeChunk completes entry. After a failure it tries again under another index, for as long as other chunks make progress.
// The commit of the manifest removes a chunk whose outcome has stayed unknown.
func (u *chunkedUpload) storeChunk(ctx context.Context, buffer *sealing.ChunkBuffer, entry *sealing.ManifestEntry, onSent func(int64)) error {
	c, keys := u.client, u.client.keys.SelectByID(u.document.id)
	entry.Fingerprint = keys.ComputeBufferFingerprint(buffer.GetPlaintext()[:entry.Size])
	if index, isFound := u.takeResumedChunk(*entry); isFound {
		entry.Index = index
		onSent(entry.Size)
		return nil
	}
	writer, body := keys.EncryptChunk(buffer, entry.Size)
	for {
		index, storedCount := u.nextIndex.Add(1)-1, u.storedCount.Load()
		if index >= protocol.MaxChunkCount {
			return classifyError(CodeInvalid, ErrTooLarge, "the upload has used all its %d chunks, including repeated ones", protocol.MaxChunkCount)
		}
		entry.Index = protocol.ChunkIndex(index)
		chunk := &sealedObject{target: u.document.getChunk(u.command.Upload, entry.Index), body: spool{memory: body}}
		var err error
		wasStarved := false
		if chunk.header, err = writer.SealHeader(chunk.id, chunk.name, &Attributes{Size: entry.Size, Fingerprint: entry.Fingerprint}); err == nil {
			wasStarved, err = c.storeChunkInTurn(ctx, chunk, onSent)
		}
		switch code := GetCode(err); {
		case errors.Is(err, operation.ErrKeyRotated), err == nil && !u.pinGeneration(chunk.header.Attributes.KeyGeneration):
			if err != nil {
				keys.AwaitGeneration(chunk.header.Attributes.KeyGeneration + 1) // A repetition then has the new key.
			}
			return operation.ErrKeyRotated
		case err == nil:
			u.storedCount.Add(1)
			return nil
		case code == CodePreconditionFailed: // An earlier attempt of the upload has committed that index late.
		case ctx.Err() != nil:
			return newCancellationError(ctx.Err())
		case wasStarved:
		case u.storedCount.Load() > storedCount && !errors.Is(err, operation.ErrUploadEnded) && (code == CodeOutcomeUnknown || errors.Is(getErrorClass(err), ErrRefused)):
		case code == CodeOutcomeUnknown: // That of the document is known.
			return protocol.NewError(CodeUnreachable, "the group has not confirmed a chunk within %s, so the document is unchanged", c.options.Timeout)
		default:
			return err
		}
	}
}

// pinGeneration reports whether a stored chunk has the generation of all others.
func (u *chunkedUpload) pinGeneration(generation KeyGeneration) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.generation = cmp.Or(u.generation, generation)
	return u.generation == generation
}

// storeChunkInTurn is storeChunkObject within the client's chunkWindow. wasStarved means that the other chunks may have caused err.
func (c *Client) storeChunkInTurn(ctx context.Context, chunk *sealedObject, onSent func(int64)) (wasStarved bool, err error) {
	window := c.sentChunks
	if err := window.acquireSlot(ctx); err != nil {
		return false, newCancellationError(err)
	}
	startedAt := time.Now()
	err = c.storeChunkObject(ctx, chunk, func(byteCount int64) {
		window.uplink.recordProgress()
		onSent(byteCount)
	})
	switch code := GetCode(err); {
	case err == nil:
		window.releaseStoredChunk()
	case ctx.Err() == nil && (code == CodeUnreachable || code == CodeOutcomeUnknown || code == CodeNoReceiver && !operation.IsRefusedByAllPeers(err)):
		wasStarved = window.releaseStalledChunk(startedAt, c.options.Timeout/2)
	default:
		window.releaseIdleSlot()
	}
	return wasStarved, err
}

func (c *Client) storeChunkObject(ctx context.Context, chunk *sealedObject, onSent func(int64)) error {
	if err := chunk.buildItem(ctx, Precondition{}); err != nil {
		return newCancellationError(err)
	}
	chunk.item.Name = nil
	started := c.submitWrite(ctx, chunk, &PutOptions{OnSent: onSent})
	started.acceptsIdentical = false
	_, err := started.waitForResult(ctx)
	return err
}

// protectChunks precedes the manifest, so that a failure leaves the previous version, and a depositor can repeat the store.
// It follows the last chunk, because a stripe of one chunk costs 2.75 times its size.
func (u *chunkedUpload) protectChunks(ctx context.Context, indexes []protocol.ChunkIndex) error {
	c := u.client
	listed, _, err := c.listChunks(ctx, u.command.Upload)
	if err != nil {
		return addContextError(ctx, err)
	}
	var chunks []*committedVersion
	for index := range listed {
		if label := listed[index].Label; containsChunk(indexes, label.Object) {
			chunks = append(chunks, &committedVersion{info: Info{ObjectID: label.Object, Version: label.Version, Attributes: Attributes{Size: label.Size}}})
		}
	}
	c.protectVersions(ctx, chunks)
	for _, chunk := range chunks {
		switch {
		case errors.Is(chunk.err, errStranded):
			return classifyError(CodeHolderUnreachable, errChunksLost, "the holder of a new chunk has failed before parity protected it, so the document is unchanged")
		case chunk.err != nil:
			return fmt.Errorf("the new chunks are unprotected, so the document is unchanged: %w", chunk.err)
		}
	}
	return nil
}

// containsChunk requires sorted indexes.
func containsChunk(indexes []protocol.ChunkIndex, chunk ObjectID) bool {
	_, isFound := slices.BinarySearch(indexes, chunk.GetChunkIndex())
	return isFound
}

// confirmChunks fails unless parity protects each of the sorted indexes, or its holder confirms it within Options.Timeout.
// An upload may outlast its first holders, and its commit ends the previous version. The group itself refuses a chunk without a record.
func (u *chunkedUpload) confirmChunks(ctx context.Context, indexes []protocol.ChunkIndex) error {
	c := u.client
	for deadline := time.Now().Add(c.options.Timeout); ; {
		listed, _, err := c.listChunks(ctx, u.command.Upload)
		if err != nil {
			return addContextError(ctx, err)
		}
		var chunks []*Record
		for index := range listed {
			if containsChunk(indexes, listed[index].Label.Object) && !listed[index].IsProtected {
				chunks = append(chunks, new(c.describeCustody(u.document.name, &listed[index])))
			}
		}
		c.NewCopyChecker(ctx).CheckRecords(chunks)
		chunks = slices.DeleteFunc(chunks, func(chunk *Record) bool { return chunk.Damage == CodeOK })
		if err := c.checkActive(ctx); err != nil || len(chunks) == 0 {
			return addContextError(ctx, err)
		}
		if time.Now().After(deadline) || slices.ContainsFunc(chunks, func(chunk *Record) bool { return IsLoss(chunk.Damage) }) {
			return classifyError(CodeHolderUnreachable, errChunksLost,
				"the holders of %d new chunks, such as %s, have failed during the upload, so the document is unchanged", len(chunks), chunks[0].Holder)
		}
		indexes = nil
		for _, chunk := range chunks {
			indexes = append(indexes, chunk.ObjectID.GetChunkIndex())
		}
		_ = concurrency.SleepFor(ctx, chunkRetryDelay) // The next call reports the end of ctx.
	}
}

// sealManifest gives object the body of a manifest, and attributes its link. The result seals the header.
func (u *chunkedUpload) sealManifest(ctx context.Context, object *sealedObject, entries []sealing.ManifestEntry, attributes *Attributes) (*sealing.Writer, error) {
	attributes.Link = protocol.ManifestLink{Upload: u.command.Upload, ChunkCount: len(entries)}
	for _, entry := range entries {
		object.item.Chunks = append(object.item.Chunks, entry.Index)
	}
	slices.Sort(object.item.Chunks)
	if err := u.protectChunks(ctx, object.item.Chunks); err != nil {
		return nil, err
	}
	if err := u.confirmChunks(ctx, object.item.Chunks); err != nil {
		return nil, err
	}
	return u.client.keys.SelectByID(object.id).WriteManifest(&object.body, entries)
}

// uploadProgress adds up the latest attempts of all chunks.
type uploadProgress struct {
	report    func(byteCount int64) // Optional.
	mutex     sync.Mutex
	byteCount int64
}

// addChunk returns the PutOptions.OnSent of a chunk.
func (p *uploadProgress) addChunk(size int64) func(int64) {
	var countedSize int64
	return func(sentSize int64) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		sentSize = min(sentSize, size)
		p.byteCount, countedSize = p.byteCount+sentSize-countedSize, sentSize
		if p.report != nil {
			p.report(p.byteCount)
		}
	}
}
