package datadir

import (
	"os"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestStateSectorOfZerosIsUnreadable(t *testing.T) {
	directory := &Directory{Path: t.TempDir()}
	testassert.RequireNoError(t, os.WriteFile(directory.getFilePath(stateFileName), make([]byte, valueFileSize), fileMode))
	_, err := directory.ReadState()
	testassert.RequireErrorText(t, err, "damaged")
}

func TestStateChangesDoNotInterleave(t *testing.T) {
	directory := &Directory{Path: t.TempDir()}
	testassert.RequireNoError(t, directory.WriteState(protocol.PeerLeaving))
	observed := make(chan protocol.PeerState, 1)
	err := directory.UpdateState(func(protocol.PeerState) protocol.PeerState {
		go func() {
			_ = directory.UpdateState(func(previous protocol.PeerState) protocol.PeerState { observed <- previous; return previous })
			close(observed)
		}()
		time.Sleep(100 * time.Millisecond)
		return protocol.PeerDanger
	})
	testassert.RequireNoError(t, err)
	for state := range observed {
		if state != protocol.PeerDanger {
			t.Errorf("the second change began with the state %s, expected danger", state)
		}
	}
}
