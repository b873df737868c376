package gateway

import (
	"net/http"
)

// A gateway knows nothing of the placeholders that were published before its start. It therefore refuses rclone's
// first delete of a name until it has answered a lookup of that name.

// observedLookupTable has the scopes of which this process has seen the latest lookup by rclone.
// Evicting one only causes a refusal.
type observedLookupTable struct {
	scopes recentSet[lookup]
}

// recordLookup follows each call. ListBucket records its own scope.
func (t *observedLookupTable) recordLookup(current *call, status int) {
	caller, name := current.caller, current.getName()
	if current.operation != headObject && current.operation != getObject || !isAnswerStatus(status) || !caller.isRclone() {
		return
	}
	if status == http.StatusNotFound {
		// rclone starts by checking that its directory is no file, so all its lookups in that directory follow.
		t.scopes.addKey(lookup{caller, name + "/", allNames})
	}
	if !t.hasLookup(caller, name) { // Others would only displace listings.
		t.scopes.addKey(lookup{caller, name, exactName})
	}
}

// recordScope takes a listing, or a refused delete, after which rclone repeats its lookup if it makes one at all.
func (t *observedLookupTable) recordScope(scope lookup) {
	if scope.caller.isRclone() {
		t.scopes.addKey(scope)
	}
}

func (t *observedLookupTable) hasLookup(caller callerID, name string) bool {
	for index := range len(name) {
		if name[index] != '/' {
			continue
		}
		for _, depth := range []scopeDepth{allNames, directoryNames} {
			if scope := (lookup{caller, name[:index+1], depth}); scope.coversName(caller, name) && t.scopes.hasKey(scope) {
				return true
			}
		}
	}
	return t.scopes.hasKey(lookup{caller, name, exactName})
}

func isAnswerStatus(status int) bool {
	return status < http.StatusBadRequest || status == http.StatusNotFound
}
