package client

import (
	"context"
	"crypto/sha256"

	"custody/internal/core/operation"
	"custody/internal/protocol"
)

// Token makes one Put or one Delete idempotent across the caller's own retries. If a call with
// the token was applied, a later call returns that result, and Put does not read its body.
// If no call was applied, a later call performs the write. Concurrent calls run one after another.
type Token struct {
	key  string        // Empty unless the token is keyed.
	lock chan struct{} // Holds one element during a call. It guards the fields below.

	name     string
	store    *write
	deletion *operation.Deletion
}

// NewToken returns a Token that is valid within this process.
func NewToken() *Token { return NewKeyedToken("") }

// NewKeyedToken returns a Token that also recognizes a write that another process with the same profile
// made with the same key and name, as long as it is among the last 4,096 writes of its witness group.
// key must be unique to the write.
func NewKeyedToken(key string) *Token { return &Token{key: key, lock: make(chan struct{}, 1)} }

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
