package compat

import (
	"net/http"
	"strconv"
	"time"
)

// A gateway knows nothing of the lookups that failed, or returned a placeholder, before its start. It therefore assumes
// that each one did: a write that may rest on such a lookup destroys no object until this process has answered a later one.

// observedLookupTable has the scopes of which this process has seen the latest lookup by rclone.
// Evicting one only causes a refusal.
type observedLookupTable struct {
	startedAt time.Time
	scopes    recentSet[lookup]
	refusals  recentSet[writeKind] // Before rclone repeats a refused write, it repeats its lookup, if it makes one at all.
}

// writeKind tells copies apart, because rclone follows a refused copy by an upload without a further lookup.
type writeKind struct {
	caller callerID
	name   string
	isCopy bool
}

func (t *observedLookupTable) recordRefusal(request *Request) {
	t.refusals.addKey(writeKind{request.caller, request.Name, request.IsCopy})
}

// recordLookup follows each call. RecordListing records its own scope.
func (t *observedLookupTable) recordLookup(request *Request, status int) {
	caller, name := request.caller, request.Name
	if request.Operation != HeadObject && request.Operation != GetObject || !isAnswerStatus(status) || !caller.isRclone() {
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

// recordScope takes a listing.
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

// isUnverifiedWrite reports whether a lookup before the start of this process may have caused the call, a store with metadata or a delete.
func (t *observedLookupTable) isUnverifiedWrite(request *Request, metadata map[string]string) bool {
	// "rclone rcat" makes no lookup and no second attempt, but dates its object to its own start.
	return request.caller.isRclone() && !t.isModifiedSinceStart(metadata, request.SignedAt) &&
		!t.hasLookup(request.caller, request.Name) && !t.refusals.hasKey(writeKind{request.caller, request.Name, request.IsCopy})
}

// isModifiedSinceStart compares the age of the contents on the client's clock with the age of this process on its own.
func (t *observedLookupTable) isModifiedSinceStart(metadata map[string]string, signedAt time.Time) bool {
	seconds, err := strconv.ParseFloat(metadata[modificationTimeKey], 64)
	age := float64(signedAt.Unix()) - seconds
	return err == nil && age > -1 && age < time.Since(t.startedAt).Seconds() // signedAt is rounded down to a second.
}

func isAnswerStatus(status int) bool {
	return status < http.StatusBadRequest || status == http.StatusNotFound
}
