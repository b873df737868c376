package simulator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// journal/bugs/revoked-witnesses-answer.md, bugs/recovery-guesses-by-default.md and bugs/generation-granted-twice.md show why these cases remain.

func TestKnownIssueAcceptedRecoveryUndoesADelete(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, getRecoveryShape(), func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		holder := c.deleteBesideStoppedHolder()
		c.destroyWitnesses()
		holder.startPeer()
		c.requirePlan().requireFinish()
		if c.readFirstObject().result == resultOK && c.deleteFirstObject().result == resultOK {
			violation = errors.New("a deleted document is served, and a second delete succeeds")
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueRevokedWitnessesAnswerAClientOnTheirSide(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t) // It needs every seed of its script.
	var violation error
	runBeforeRecovery(t, func(c *cluster, claimRecovery func() *recoveryRun) {
		isolated := c.clients[0].process.Caller.ID
		run := claimRecovery()
		c.addCut(func(from, to protocol.PeerID) bool {
			isInformed := func(peer protocol.PeerID) bool { return c.hostsByID[peer] != nil && !c.hostsByID[peer].isGivenUp }
			return from == isolated && isInformed(to) || to == isolated && isInformed(from)
		})
		run.requireFinish()
		writer, isStored := c.startClient(protocol.RoleWriter), false
		var stored *operation
		writer.process.Run(func() { stored = writer.storeObjects(c.objects, smallObjectSize, false, func() { isStored = true })[0] })
		c.waitForCondition(time.Minute, "the store ends", func() bool { return isStored })
		c.assertResult(stored, resultOK)
		if read := c.readFirstObject(); read.result == resultOK && read.value != stored.value {
			violation = fmt.Errorf("the client read value %d after the acknowledged store of value %d", read.value, stored.value)
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

// This is the check of salvageHosts without its exception, isReplacedAmongRevokedPeers.
func TestKnownIssueRevokedWitnessesWipeTheRecordedVersion(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, leaseShape, func(c *cluster) {
		s, salvageable, removeCut := c.commitAmongRevokedPeers()
		c.RunFor(time.Minute)
		removeCut()
		s.salvageHosts(salvageable)
		ref := salvageable[0]
		if record := c.oracle.objects[ref.Object].record; s.isRecordedVersion(ref) && s.isAbsent(c.hostsByID[record.GetHolder()]) {
			violation = fmt.Errorf("copy %+v is not salvaged", ref)
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssuePeerOnAnOldDiskGrantsAGenerationTwice(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, getRecoveryShape(), func(c *cluster) {
		c.RunFor(5 * time.Second)
		c.destroyWitnesses()
		peers := c.listRunningHosts()
		half := len(peers) / 2
		shared, backup := peers[0], peers[0].disk.takeImage()
		claimWithout := func(stopped []*host) recovery.Result {
			removeCut := c.isolateHosts(stopped...)
			defer removeCut()
			run := c.startRecovery(shared, recovery.Options{})
			run.runThrough(recovery.StepClaim)
			return run.getResult()
		}
		first := claimWithout(peers[1 : 1+half])
		shared.crashPeer(false)
		shared.generations = protocol.SavedGenerations{}
		shared.restartOnImage(backup)
		if second := claimWithout(peers[1+half:]); first.Err == nil && second.Err == nil && first.Generation == second.Generation {
			violation = fmt.Errorf("two runs were granted generation %d", first.Generation)
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueRecoveryWithoutAnAbsentHolderAnswersNotFound(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.getHolder(c.objects[0]).crashPeer(false)
		c.destroyWitnesses()
		c.oracle.acceptsStale = true
		c.startRecovery(c.findRunningHost(), recovery.Options{AcceptsStale: true, AcceptsLoss: true}).requireThrough(recovery.StepFinish)
		if c.readFirstObject().result == resultNotFound {
			violation = errors.New("an acknowledged document on a stopped holder is not found")
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
