package gateway

import (
	"crypto/sha256"
	"sync"

	"custody/client"
)

// tokenGenerationSize is the least number of recent writes whose tokens a tokenTable retains.
const tokenGenerationSize = 16384

// tokenTable gives all attempts of one SDK call the same write token. The witness group
// recognizes the keyed token even after the table has dropped it or the gateway has restarted.
// The zero value is ready for use.
type tokenTable struct {
	mutex    sync.Mutex
	current  map[tokenKey]*client.Token
	previous map[tokenKey]*client.Token
}

// tokenKey has a fixed size, whatever the lengths of the invocation ID and the name.
type tokenKey [sha256.Size]byte

// getToken returns nil if invocationID is empty.
func (t *tokenTable) getToken(invocationID, name string) *client.Token {
	if invocationID == "" {
		return nil
	}
	key := tokenKey(sha256.Sum256([]byte(invocationID + "\n" + name)))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if token, found := t.current[key]; found {
		return token
	}
	token, found := t.previous[key]
	if !found {
		token = client.NewKeyedToken(invocationID)
	}
	if t.current == nil || len(t.current) >= tokenGenerationSize {
		t.previous, t.current = t.current, map[tokenKey]*client.Token{}
	}
	t.current[key] = token
	return token
}
