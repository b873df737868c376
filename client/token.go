package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"

	"custody/internal/core/operation"
	"custody/internal/protocol"
)

// Token makes one Put or one Delete idempotent across the caller's own retries, on any Client with the same profile.
// If a call with the token was applied, a later call returns that result once parity protects it, and Put reads its body only to replace a lost copy.
// If no call was applied, a later call performs the write. Concurrent calls run one after another.
// After 256 deletes that the witnesses have rejected, Delete refuses the token with CodeInvalid.
type Token struct {
	key  string        // Empty for the token of a single call.
	lock chan struct{} // Holds one element during a call. It guards the fields below.

	name     string
	store    *write
	deletion *operation.Deletion
}

// NewToken returns a Token that is valid within this process.
func NewToken() *Token { return NewKeyedToken(rand.Text()) }

// NewKeyedToken returns a Token that also recognizes a write that another process with the same profile
// made with the same key and name, for 4,096 writes of its witness group after the one that was applied.
// key must be unique to the write.
//
// A Put that finds such a write has read its body, and returns the Info of that write, not of the body.
// The group retains only the version, so Info.Attributes is zero if that has been replaced since.
func NewKeyedToken(key string) *Token { return &Token{key: key, lock: make(chan struct{}, 1)} }

// lockToken returns token, or else one for a single call. The caller must call releaseLock on it.
func lockToken(ctx context.Context, token *Token, name string) (*Token, error) {
	if token == nil {
		token = NewKeyedToken("")
	}
	return token, token.acquireLock(ctx, name)
}

func (t *Token) acquireLock(ctx context.Context, name string) error {
	select {
	case t.lock <- struct{}{}:
	default:
		select {
		case t.lock <- struct{}{}:
		case <-ctx.Done():
			return operation.NewUnknownOutcomeError(ctx.Err())
		}
	}
	if t.name != "" && t.name != name {
		t.releaseLock()
		return protocol.NewError(CodeInvalid, "the token belongs to a write of another name")
	}
	t.name = name
	return nil
}

func (t *Token) releaseLock() { <-t.lock }

// idDomain separates the IDs that a store and a delete derive from one key.
type idDomain byte

const (
	storeDomain idDomain = iota
	deletionDomain
)

// deriveKey returns an ID that every process derives alike, or zero if the token is not keyed.
func (t *Token) deriveKey(object ObjectID, domain idDomain) protocol.RequestID {
	if t.key == "" {
		return protocol.RequestID{}
	}
	digest := sha256.Sum256(append(append(object[:], byte(domain)), t.key...))
	return protocol.RequestID(digest[:len(protocol.RequestID{})])
}

// ResolvePut reports whether a Put of name with token was applied, and then returns what a repetition of it would, which may be ErrUnconfirmed.
// Otherwise, and without an error, no call that has ended will be applied. The error is ErrOutcomeUnknown if the group cannot tell.
func (c *Client) ResolvePut(ctx context.Context, name string, token *Token) (info Info, isApplied bool, err error) {
	if err = c.checkAccess(name); err == nil {
		token, err = lockToken(ctx, token, name)
	}
	if err != nil {
		return Info{}, false, wrapError("resolve the put of", name, err)
	}
	defer token.releaseLock()
	if info, isApplied, err = c.resolveStore(ctx, token); !isApplied && err == nil {
		info, isApplied, err = c.findKey(ctx, token, nil)
	}
	if isApplied {
		info, err = c.confirmStore(ctx, token.store, true, nil)
	}
	return info, isApplied, wrapError("resolve the put of", name, err)
}

// resolveStore finds out whether the token's latest store in this process was applied.
// If it returns neither isApplied nor an error, that store can never be applied.
func (c *Client) resolveStore(ctx context.Context, token *Token) (info Info, isApplied bool, err error) {
	w := token.store
	switch {
	case w == nil:
		return Info{}, false, nil
	case GetCode(w.err) != CodeOutcomeUnknown:
	case w.client == c:
		err = w.resolveOutcome(ctx)
	default: // The Client of the store may be closed.
		if info, isApplied, err = c.findKey(ctx, token, w.since); err == nil && !isApplied {
			token.store = nil
		}
		return info, isApplied, err
	}
	if err != nil || w.err != nil {
		return Info{}, false, err
	}
	return w.info, true, nil
}

// findKey asks the group for the write that applied the key of token.
func (c *Client) findKey(ctx context.Context, token *Token, since *protocol.Position) (info Info, isApplied bool, err error) {
	object := c.resolveName(token.name)
	keys := c.keys.SelectByName(object.name)
	item := protocol.StoreItem{Object: object.id, Name: keys.SealName(object.name), Key: token.deriveKey(object.id, storeDomain)}
	if item.Attributes, err = keys.SealAttributes(object.id, &Attributes{}); err != nil { // A collection checks their key generation before the precondition.
		return Info{}, false, operation.NewUnknownOutcomeError(err)
	}
	results, cancel := make(chan writeResult, 1), func() {}
	c.session.RunEvent(func() {
		cancel = c.operations.FindKey(item, since, func(version Version, err error) { results <- writeResult{version: version, err: err} })
	})
	result, err := awaitValue(ctx, c, results)
	if err != nil {
		c.session.RunEvent(cancel)
		result.err = operation.NewUnknownOutcomeError(err)
	}
	if result.version == 0 {
		return Info{}, false, addContextError(ctx, result.err)
	}
	token.store = &write{client: c, info: c.describeVersion(ctx, object.name, result.version)}
	return token.store.info, true, nil
}

// describeVersion returns an Info without Attributes unless the group confirms that version is current.
func (c *Client) describeVersion(ctx context.Context, name string, version Version) Info {
	object := c.resolveName(name)
	if record, err := c.statTarget(ctx, object); err == nil && record.Version == version {
		return record.Info
	}
	return Info{Name: name, ObjectID: object.id, Version: version}
}
