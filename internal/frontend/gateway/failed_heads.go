package gateway

import (
	"context"
	"hash/maphash"
	"sync"

	"github.com/rclone/gofakes3"
)

// failedHeadTable has the objects whose HeadObject by rclone has failed. rclone then takes the current time for that of a listed
// object, so its next read or delete may rest on a false comparison, even after a further HeadObject. The zero value is ready for use.
type failedHeadTable struct {
	mutex         sync.Mutex
	invocationIDs recentMap[comparedObject, uint64] // The hash of that of the first failed call.
}

// recordLookup follows each call. A cancelled one counts, because the caller may have timed out and continued.
func (t *failedHeadTable) recordLookup(current *call, status int) {
	if current.operation != headObject || !current.caller.isRclone() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	object, id := comparedObject{current.caller, current.getName()}, maphash.String(setSeed, current.invocationID)
	switch failedID, exists := t.invocationIDs.findValue(object); {
	case !isAnswerStatus(status) && !exists:
		t.invocationIDs.setValue(object, id, comparisonGenerationSize)
	case isAnswerStatus(status) && id == failedID:
		t.invocationIDs.deleteKey(object)
	}
}

// removeFailure follows a listing of name, after which caller compares it again.
func (t *failedHeadTable) removeFailure(caller callerID, name string) (exists bool) {
	if !caller.isRclone() {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, exists = t.invocationIDs.findValue(comparedObject{caller, name})
	t.invocationIDs.deleteKey(comparedObject{caller, name})
	return exists
}

// takeRefusal returns an error for the first read or delete after a failure. rclone then repeats its comparison.
func (t *failedHeadTable) takeRefusal(ctx context.Context, name string) error {
	if err := ctx.Err(); err != nil { // The caller would miss the refusal, and repeat the call.
		return err
	}
	if t.removeFailure(getCall(ctx).caller, name) {
		return gofakes3.ErrorMessage(errOperationAborted, "a HeadObject of the object by this client has failed: repeat the command")
	}
	return nil
}
