package compat

import (
	"context"
	"hash/maphash"
	"strings"
	"sync"
	"time"

	"github.com/rclone/gofakes3"
)

// failedHeadTable has the objects whose HeadObject by rclone has failed. rclone then takes the current time for that of a listed
// object, so its next read or delete may rest on a false comparison, even after a further HeadObject. So may its delete of
// the other side of that comparison, which has the same base name. The zero value is ready for use.
type failedHeadTable struct {
	mutex    sync.Mutex
	failures recentMap[comparedObject, failedHead] // By each result of listFailureKeys.
}

type failedHead struct {
	name   string // Empty if several objects with one base name have failed.
	idHash uint64 // Of the invocation ID of the first failed call.
	// A refusal may not reach rclone. It ends the failure only with the next lookup of refusedName, or after refusalRetryWindow.
	refusedName string
	refusedAt   time.Time
}

// listFailureKeys returns the key of name, and that of all objects with its base name.
func listFailureKeys(caller callerID, name string) []comparedObject {
	if !caller.isRclone() {
		return nil
	}
	return []comparedObject{{caller, name}, {caller, name[strings.LastIndexByte(name, '/'):]}}
}

// recordLookup follows each call. A cancelled one counts, because the caller may have timed out and continued.
func (t *failedHeadTable) recordLookup(request *Request, status int) {
	if request.Operation != HeadObject {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name, idHash := request.Name, maphash.String(setSeed, request.invocationID)
	for _, key := range listFailureKeys(request.caller, name) {
		switch failure, exists := t.failures.findValue(key); {
		case isAnswerStatus(status):
			if failure.name == name && failure.idHash == idHash || failure.refusedName == name {
				t.failures.deleteKey(key)
			}
		case !exists || failure.refusedName != "":
			t.failures.setValue(key, failedHead{name: name, idHash: idHash}, 2*comparisonGenerationSize)
		case failure.name != name:
			t.failures.setValue(key, failedHead{}, 2*comparisonGenerationSize)
		}
	}
}

// removeFailure follows a listing of name, after which caller compares it again.
func (t *failedHeadTable) removeFailure(caller callerID, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range listFailureKeys(caller, name) {
		if failure, _ := t.failures.findValue(key); failure.name == name || failure.refusedName == name {
			t.failures.deleteKey(key)
		}
	}
}

// takeRefusal returns an error for a read or delete that may rest on a failure. rclone then repeats its comparison.
func (t *failedHeadTable) takeRefusal(ctx context.Context, request *Request, name string) (err error) {
	if err := ctx.Err(); err != nil { // The caller would miss the refusal, and repeat the call.
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range listFailureKeys(request.caller, name) {
		switch failure, exists := t.failures.findValue(key); {
		case !exists, key.name != name && (request.Operation != DeleteObject || failure.name == name):
			continue
		case failure.refusedName == "":
			failure.refusedName, failure.refusedAt = name, time.Now()
			t.failures.setValue(key, failure, 2*comparisonGenerationSize)
		case time.Since(failure.refusedAt) > refusalRetryWindow:
			t.failures.deleteKey(key)
			continue
		}
		err = gofakes3.ErrorMessagef(ErrOperationAborted,
			"a HeadObject by this client of the object, or of one with its base name, has failed: repeat the command, or wait for %s", refusalRetryWindow)
	}
	return err
}
