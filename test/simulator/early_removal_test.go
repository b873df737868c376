package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestWitnessInDangerWaitsForASnapshotOnlyIfItsGroupNeedsIt(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		witnessCount, endangeredCount, leavingCount, crashedCount, expectedEmptyCount int
	}{
		"one of five":         {5, 1, 0, 0, 1},
		"three of five":       {5, 3, 0, 0, 2},
		"one of three":        {3, 1, 0, 0, 0},
		"another has crashed": {5, 1, 0, 1, 0},
		"only one stays":      {5, 1, 3, 0, 0},
		"only leaving":        {5, 0, 1, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, shape{peerCount: 14, groupCount: 1, witnessCount: testCase.witnessCount, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
				leader, followers := c.getRoles()
				evacuating, crashed := followers[:testCase.leavingCount+testCase.endangeredCount], followers[len(followers)-testCase.crashedCount:]
				for _, h := range crashed {
					h.crashPeer(true)
				}
				c.dropMessages(func(_, _ *host, message protocol.Message) bool {
					_, isChunk := message.(*protocol.SnapshotChunk)
					return isChunk
				})
				for _, h := range evacuating[:testCase.leavingCount] {
					h.setState(protocol.PeerLeaving)
				}
				c.RunFor(3 * time.Second)
				for _, h := range evacuating[testCase.leavingCount:] {
					h.setState(protocol.PeerDanger)
				}
				countEmpty := func() (count int) {
					for _, h := range evacuating {
						if h.node.Witness.IsEmpty() {
							count++
						}
					}
					return count
				}
				c.RunFor(8 * time.Second)
				c.assertTrue(countEmpty() == testCase.expectedEmptyCount, "%d witnesses are empty, expected %d", countEmpty(), testCase.expectedEmptyCount)
				c.passMessages()
				for _, h := range crashed {
					h.startPeer()
				}
				c.waitForCondition(time.Minute, "the witnesses are replaced", func() bool {
					return countEmpty() == len(evacuating) && leader.node.Witness.GetLedger(0).GetGroupConfig().CountVoters() == testCase.witnessCount
				})
			})
		})
	}
}
