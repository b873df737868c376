package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"custody/client"
)

// A put whose holder fails before its parity stores its contents again, under the precondition of its own version, and announces that
// in a warning. The record has one operation for each such store, so a put that announces none may still have only one effect.

// codeUnconfirmed marks a put that has reported a visible version without parity. Every check treats that version as acknowledged.
const codeUnconfirmed = "unprotected"

var (
	restorePattern     = regexp.MustCompile(`storing version (\d+) of object (\w+ \(\d+ bytes\)) again`)
	unconfirmedPattern = regexp.MustCompile(`version (\d+) is stored, but unprotected`)
)

// findVersions returns the first group of each match.
func findVersions(pattern *regexp.Regexp, text string) (versions []client.Version) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		version, _ := strconv.ParseUint(match[1], 10, 64) // Zero fails the check of linearizability.
		versions = append(versions, client.Version(version))
	}
	return versions
}

// restoreLog assigns the warnings of shared connections to their puts. The zero value is ready for use.
type restoreLog struct {
	puts sync.Map // From the object and size in a warning to a *restoredPut.
}

type restoredPut struct {
	mutex    sync.Mutex // Held during a put, because its warnings could not be told from those of an equal one.
	versions []client.Version
}

func (l *restoreLog) getPut(key string) *restoredPut {
	put, _ := l.puts.LoadOrStore(key, &restoredPut{})
	return put.(*restoredPut)
}

func (l *restoreLog) recordWarning(message string) {
	if match := restorePattern.FindStringSubmatch(message); match != nil {
		put := l.getPut(match[2])
		put.versions = append(put.versions, findVersions(restorePattern, message)...)
	}
}

// watchPut returns the stranded versions that runPut has announced.
func (l *restoreLog) watchPut(object client.ObjectID, size int, runPut func()) []client.Version {
	put := l.getPut(fmt.Sprintf("%s (%d bytes)", object, size))
	put.mutex.Lock()
	defer put.mutex.Unlock()
	put.versions = nil
	runPut()
	return put.versions
}

// splitStores returns the stores of a put, oldest first. Any other call is its only result.
func splitStores(call operation) (stores []operation) {
	if len(call.strandedVersions) == 0 {
		return []operation{call}
	}
	versions, store := slices.Compact(append(call.strandedVersions, call.Version)), call
	for _, version := range slices.DeleteFunc(versions, func(version client.Version) bool { return version == 0 }) {
		store.Outcome, store.Version = outcomeOK, version
		stores = append(stores, store)
		store.IfVersion = &version
	}
	if slices.Contains(call.strandedVersions, *store.IfVersion) { // The put has reported no result of its last store.
		store.Outcome, store.Version = outcomeUnknown, 0
		stores = append(stores, store)
	}
	return stores
}
