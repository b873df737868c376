package peers

import (
	"context"
	"fmt"
	"testing"
	"time"

	"custody/internal/bench/testbed"
	"custody/internal/protocol"
	"custody/test/testcluster"
)

// The stalls are shorter than the election timeout, and a round trip on loopback fits between two of them.
func TestLeaderWithOnePercentOfAProcessorHandsOver(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	stalled := cluster.GetLeader(0)
	defer cluster.RepeatInBackground(1, 10*time.Millisecond, func(context.Context, int) {
		if err := stalled.SendSignal(testbed.PauseSignal); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
		if err := stalled.SendSignal(testbed.ResumeSignal); err != nil {
			t.Error(err)
		}
	})()
	cluster.WaitUntil("another voter leads", func(ctx context.Context) error {
		group, _, err := cluster.Admin.GetGroupStatus(ctx, 0, protocol.GetGroupStatus{})
		if err == nil && *group.Leader == stalled.ID {
			err = fmt.Errorf("peer %s still leads", stalled.ID)
		}
		return err
	})
}
