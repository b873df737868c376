package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

// An earlier release of recover-group sends no RecordProgress, and restores no name while the group is closed.
func TestClosedGroupRefusesToFinishItsRecovery(t *testing.T) {
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		administrator := c.recoverGroup(c.findRunningHost(c.getHolder(c.objects[0])))
		c.adoptCopies(administrator)
		_, err := requestGroup[*protocol.Done](c, administrator, &protocol.FinishRecovery{Generation: 1})
		c.assertTrue(protocol.GetCode(err) == protocol.CodeInvalid, "FinishRecovery returned %v, expected invalid", err)
		c.finishRecovery(administrator)
	})
}

// removeBoots makes the watermarks that a host sends look like those of a release without boots.
func (c *cluster) removeBoots(sender *host) {
	c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, _ func()) (isReplaced bool) {
		batch, isBatch := envelope.Body.Message.(*protocol.RaftBatch)
		if !isBatch || from != sender.record.ID {
			return false
		}
		for _, packet := range batch.Packets {
			for index, mark := range packet.Watermarks {
				isReplaced = isReplaced || mark.Boot != 0
				packet.Watermarks[index] = protocol.Watermark{Replica: mark.Replica, Sequence: mark.Sequence}
			}
		}
		if isReplaced {
			sender.process.Send(to, envelope)
		}
		return isReplaced
	}
}

func TestLeaderProposesNoRecoveryCommandThatAWitnessCannotApply(t *testing.T) {
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		holder := c.getHolder(c.objects[0])
		administrator := c.recoverGroup(c.findRunningHost(holder))
		c.RunFor(10 * time.Second)
		_, followers := c.getRoles()
		c.removeBoots(followers[0])
		c.adoptCopies(administrator)
		c.RunFor(time.Second)
		for _, command := range []protocol.Command{
			&protocol.RecordProgress{Generation: 1},
			&protocol.Adopt{Holder: holder.record.ID, Labels: holder.disk.listBatches()[0].Labels, Generation: 1, LacksBytes: true},
		} {
			_, err := requestGroup[protocol.Message](c, administrator, command)
			c.assertTrue(protocol.GetCode(err) == protocol.CodeIneligible, "%+v returned %v, expected ineligible", command, err)
		}
		// The upgraded witness reports its boot without a further write.
		c.passMessages()
		c.RunFor(time.Second)
		_, err := requestGroup[*protocol.RecoveryProgress](c, administrator, &protocol.RecordProgress{Generation: 1})
		c.assertNoError(err)
		c.finishRecovery(administrator)
	})
}
