package compat

import (
	"sync"
	"time"

	"custody/client"
)

// rclone deletes an object after a HeadObject if it seems corrupt after a store, or older than the destination of a move.
// A placeholder for the object, or for the source of its copy, falsifies that comparison. The gateway therefore refuses the delete.

const (
	// falseComparisonLifetime is how long a comparison counts even if the caller gets the true values, which may go to another of its threads.
	falseComparisonLifetime = 2 * time.Minute
	// comparisonGenerationSize is the least number of recent entries that a falseComparisonTable retains.
	comparisonGenerationSize = 1 << 15
)

// falseComparisonTable has the objects that rclone has compared, or will compare, by a placeholder. The zero value is ready for use.
type falseComparisonTable struct {
	mutex       sync.Mutex
	comparisons recentMap[comparedObject, falseComparison]
}

type comparedObject struct {
	caller callerID
	name   string
}

type falseComparison struct {
	version     client.Version
	comparedAt  time.Time // Zero between a copy and its HeadObject.
	isCorrected bool      // The caller has got true values since. Until then it may defer its delete for any time.
}

// recordStore takes the result of the call's store.
func (t *falseComparisonTable) recordStore(request *Request, info *client.Info) {
	if !request.caller.isRclone() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	object := comparedObject{request.caller, request.Name}
	if request.hasPlaceholderSource {
		t.comparisons.setValue(object, falseComparison{version: info.Version}, comparisonGenerationSize)
	} else if known, _ := t.comparisons.findValue(object); known.version != info.Version { // A retry has the same version.
		t.comparisons.deleteKey(object)
	}
}

// recordLookup takes the result of a HeadObject by caller.
func (t *falseComparisonTable) recordLookup(caller callerID, record *client.Record) {
	if !caller.isRclone() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	object := comparedObject{caller, record.Name}
	if known, _ := t.comparisons.findValue(object); record.Damage != client.CodeOK || known == (falseComparison{version: record.Version}) {
		t.comparisons.setValue(object, falseComparison{version: record.Version, comparedAt: time.Now()}, comparisonGenerationSize)
	} else {
		t.correctComparison(object)
	}
}

// recordTrueEntry takes a name that caller has listed without a placeholder.
func (t *falseComparisonTable) recordTrueEntry(caller callerID, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.correctComparison(comparedObject{caller, name})
}

func (t *falseComparisonTable) correctComparison(object comparedObject) {
	if known, _ := t.comparisons.findValue(object); !known.comparedAt.IsZero() && !known.isCorrected {
		known.isCorrected = true
		t.comparisons.setValue(object, known, comparisonGenerationSize)
	}
}

// hasComparedPlaceholder reports whether a placeholder may have caused a delete of name by caller.
func (t *falseComparisonTable) hasComparedPlaceholder(caller callerID, name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known, _ := t.comparisons.findValue(comparedObject{caller, name})
	return !known.comparedAt.IsZero() && (!known.isCorrected || time.Since(known.comparedAt) <= falseComparisonLifetime)
}
