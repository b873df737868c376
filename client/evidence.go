package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"custody/internal/access/evidence"
	"custody/internal/access/identity"
	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// Digest is a SHA-256.
type Digest = evidence.Digest

// ErrInvalidEvidence is the case of ErrPreconditionFailed in which a version is intact, but its signature or its signed SHA-256 does not match it.
var ErrInvalidEvidence = errors.New("the evidence is invalid")

// Deposit is a statement whose signature has been verified. It has the fields Name, Size, SHA256 and DepositedAt.
type Deposit struct {
	evidence.Evidence
	// Depositor has the ID and Role of the credential that has signed. That may since have expired, or be revoked.
	Depositor protocol.Caller
}

// StoredEvidence is the unverified evidence of a version, for PutOptions.Evidence.
type StoredEvidence struct {
	name        string
	fingerprint sealing.Fingerprint
	encoded     []byte // Nil if the version has none.
}

// GetIdentity returns the credential of the profile. It serves the commands of this module.
func (c *Client) GetIdentity() *identity.Identity { return c.session.GetIdentity() }

// signObjects completes the objects, which must belong to one collection or to none.
func (c *Client) signObjects(objects ...*sealedObject) {
	var unsigned []*evidence.Evidence
	objects = slices.DeleteFunc(objects, func(object *sealedObject) bool { return object.partialDigest == nil })
	for _, object := range objects {
		statement := evidence.Statement{Name: object.name, Size: object.header.Attributes.Size, SHA256: object.contentDigest}
		unsigned = append(unsigned, &evidence.Evidence{Statement: statement})
	}
	c.evidence.SignStatements(c.GetIdentity(), unsigned)
	for index, object := range objects {
		object.evidence = c.evidence.EncodeEvidence(unsigned[index])
		object.completeItem()
	}
}

// findEqualDeposit returns the evidence of the current version if it is valid for the contents of object, and otherwise nil.
// The store of a document that cannot be read is a repair, and so a new deposit.
func (c *Client) findEqualDeposit(ctx context.Context, object *sealedObject, fingerprint sealing.Fingerprint) (stored *StoredEvidence, err error) {
	if c.session.GetSelf().Role == protocol.RoleDepositor { // It replaces no version.
		return nil, nil
	}
	record, err := c.statTarget(ctx, object.target)
	if err == nil && record.Fingerprint == fingerprint && record.HasEvidence && record.Damage == CodeOK {
		options := GetOptions{Offset: MaxDocumentSize, NoWait: true}
		if stored, err = c.readDeposit(ctx, object, options); GetCode(err) == CodeOverloaded || GetCode(err) == CodeHolderUnreachable && record.IsProtected {
			options.NoWait = false
			stored, err = c.readDeposit(ctx, object, options)
		}
	}
	if code := GetCode(err); IsLoss(code) || slices.Contains([]Code{CodeNotFound, CodeSuperseded, CodeHolderUnreachable, CodeUnrecovered}, code) || errors.Is(err, ErrInvalidEvidence) {
		return nil, nil
	}
	return stored, addContextError(ctx, err)
}

func (c *Client) readDeposit(ctx context.Context, object *sealedObject, options GetOptions) (*StoredEvidence, error) {
	reader, err := c.openDocument(ctx, object.target, options, prefetchResult{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	stored, err := reader.ReadStoredEvidence()
	if err != nil {
		return nil, err
	}
	if deposit, err := reader.verifyClaim(stored); deposit == nil || deposit.SHA256 != object.contentDigest {
		return nil, err
	}
	return stored, nil
}

// ReadStoredEvidence returns the evidence as it is stored. It needs no further request after the last Read, or for a small document.
func (r *Reader) ReadStoredEvidence() (*StoredEvidence, error) {
	stored := &StoredEvidence{name: r.Name, fingerprint: r.Fingerprint}
	if !r.HasEvidence {
		return stored, nil
	}
	var err error
	if stored.encoded, err = r.header.OpenTrailer(r.trailer); err != nil {
		stored.encoded, err = r.fetchEvidence()
	}
	return stored, wrapError("get", r.Name, err)
}

func (r *Reader) fetchEvidence() (encoded []byte, err error) {
	body, offset := r.source, r.header.GetTrailerOffset()
	source := &sealedReader{client: body.client, ctx: body.ctx, object: body.object, viaPeer: body.viaPeer, noWait: body.noWait, version: body.version}
	defer source.closeBody()
	for {
		var trailer []byte
		if err = source.selectRange(offset, offset+sealing.MaxTrailerSize); err == nil {
			trailer, err = io.ReadAll(source)
		}
		if err == nil {
			encoded, err = r.header.OpenTrailer(trailer)
		}
		if !source.rejectBytes(err) {
			return encoded, err
		}
	}
}

// receiveTrailer ends a request that covers the trailer, so that its connection is reused. ReadStoredEvidence repairs a failure.
func (r *Reader) receiveTrailer() {
	if r.source.body != nil {
		rest, _ := io.ReadAll(io.LimitReader(r.source, sealing.MaxTrailerSize))
		r.trailer = slices.Concat(r.trailer, rest)
	}
}

// ReadClaim verifies the signature of the version, and returns nil if it has no evidence. It does not read
// the contents, so SHA256 is only what the depositor has claimed. VerifyContents compares it.
func (r *Reader) ReadClaim() (*Deposit, error) {
	stored, err := r.ReadStoredEvidence()
	if err != nil {
		return nil, err
	}
	return r.verifyClaim(stored)
}

func (r *Reader) verifyClaim(stored *StoredEvidence) (*Deposit, error) {
	if !r.HasEvidence {
		return nil, nil
	}
	archive := r.source.client.evidence
	var depositor protocol.Caller
	decoded, err := archive.DecodeEvidence(r.Name, r.Size, stored.encoded)
	if err == nil {
		depositor, err = archive.VerifyEvidence(decoded)
	}
	if err != nil {
		return nil, r.newEvidenceError("%v", err)
	}
	return &Deposit{*decoded, depositor}, nil
}

func (r *Reader) newEvidenceError(format string, arguments ...any) error {
	return wrapError("verify", r.Name, classifyError(CodePreconditionFailed, ErrInvalidEvidence, format, arguments...))
}

// VerifyContents copies the whole document to destination instead of Read, and returns its SHA-256 and its evidence, which is nil
// if it has none. The error is ErrInvalidEvidence unless they match. A RangeError names all the chunks that fail.
func (r *Reader) VerifyContents(destination io.Writer) (digest Digest, deposit *Deposit, err error) {
	hash := sha256.New()
	size, err := r.copyAllChunks(io.MultiWriter(hash, destination))
	if err == nil && size != r.Size {
		err = wrapError("verify", r.Name, protocol.NewError(CodeInvalid, "the Reader had %d unread bytes, expected all %d", size, r.Size))
	}
	if err == nil {
		deposit, err = r.ReadClaim()
	}
	if hash.Sum(digest[:0]); deposit != nil && deposit.SHA256 != digest {
		err = r.newEvidenceError("the contents have SHA-256 %s, but %s has signed %s", digest, deposit.Depositor.ID, deposit.SHA256)
	}
	if err != nil {
		return Digest{}, nil, err
	}
	return digest, deposit, nil
}

// copyAllChunks is WriteTo, except that after the failure of a chunk it tries all the others, whose absent holders cost one more timeout together.
func (r *Reader) copyAllChunks(destination io.Writer) (int64, error) {
	if r.chunks == nil || r.plaintext == nil {
		return r.WriteTo(destination)
	}
	size, err := r.WriteTo(destination)
	if _, isRangeError := errors.AsType[*RangeError](err); !isRangeError {
		return size, err
	}
	_ = r.chunks.Close()
	source, spans := r.chunks.chunkSource, slices.Clone(r.chunks.spans)
	spans[0].ByteRange = ByteRange{spans[0].chunkStart, spans[0].Size} // A damaged chunk counts whole.
	checker := newChunkReader(r.source.ctx, source, spans)
	defer checker.Close()
	if err := checker.verifySpans(); err != nil {
		return size, wrapError("get", r.Name, err)
	}
	r.chunks = newChunkReader(r.source.ctx, source, r.chunks.spans)
	restSize, err := r.WriteTo(destination)
	return size + restSize, err
}
