package simulator

import (
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

const (
	administratorTimeout = 5 * time.Second
	maxStepDuration      = 10 * time.Minute
)

// recoveryRun is an administrator's process that runs the shipped driver, one step at a time.
type recoveryRun struct {
	*recovery.Run
	*client
	isRunningStep bool
}

// startRecovery starts an administrator that has revoked the destroyed hosts, and has tried to pull the directory from contact.
// It accepts lost writes, unlike startRecoveryOn.
func (c *cluster) startRecovery(contact *host, options recovery.Options) *recoveryRun {
	options.AcceptsLostWrites = true
	return c.startRecoveryOn(c.startClient(protocol.RoleAdministrator), contact, options)
}

func (c *cluster) startRecoveryOn(administrator *client, contact *host, options recovery.Options) *recoveryRun {
	r := &recoveryRun{client: administrator, isRunningStep: true}
	r.table.Peers.MergePeer(contact.record)
	r.process.Run(func() {
		directory.Synchronize(r.process.Reactor, r.table, contact.record.ID, func(error) { r.isRunningStep = false })
	})
	r.waitForStepEnd()
	revocation := protocol.Order{Kind: protocol.OrderRevoke}
	for _, h := range c.listHosts(func(h *host) bool { return h.isDestroyed && !r.table.Orders.IsRevoked(h.record.ID) }) {
		revocation.Peers = append(revocation.Peers, h.record.ID)
	}
	if len(revocation.Peers) > 0 {
		_, err := r.table.MergeOrder(c.signOrder(revocation))
		c.assertNoError(err)
	}
	r.Run = recovery.NewRun(recovery.Config{
		Reactor: r.process.Reactor, Table: r.table, Router: r.router, ReplyTimeout: administratorTimeout, ReadHeader: r.readHeader,
	}, c.archive.ListGroupIDs()[:c.groupCount], options)
	return r
}

// readHeader stands for the decryption of a header, which simulated objects lack.
func (r *recoveryRun) readHeader(object protocol.ObjectID, done func(*protocol.Describe, error)) {
	label := r.cluster.oracle.objects[object].record.Label
	r.process.Post(0, func() {
		done(&protocol.Describe{Object: object, Version: label.Version, Name: protocol.SealedName{}.AppendSegment(object[:]), Attributes: r.cluster.getManifest(label).getAttributes()}, nil)
	})
}

func (r *recoveryRun) startStep() {
	r.isRunningStep = true
	r.process.Run(func() { r.RunStep(func() { r.isRunningStep = false }) })
}

func (r *recoveryRun) waitForStepEnd() {
	r.cluster.assertTrue(r.cluster.RunUntil(maxStepDuration, func() bool { return !r.isRunningStep }), "a step of the recovery never ended")
}

// runThrough runs the steps up to and including last, and reports whether the run has not failed for group 0.
func (r *recoveryRun) runThrough(last recovery.Step) bool {
	for r.GetNextStep() <= last {
		checkSuccessor := func() {}
		if survivors := r.getResult().Survivors; r.GetNextStep() == recovery.StepBootstrap && len(survivors) > 0 {
			checkSuccessor = r.cluster.oracle.watchSurvivor(r.cluster.hostsByID[survivors[0]])
		}
		r.startStep()
		r.waitForStepEnd()
		checkSuccessor()
	}
	return r.getResult().Err == nil
}

// finishRun runs the remaining steps, and reports whether the recovery of group 0 has finished.
func (r *recoveryRun) finishRun() bool {
	return r.runThrough(recovery.StepFinish) && r.getResult().IsFinished
}

func (r *recoveryRun) getResult() recovery.Result { return r.ListResults()[0] }

func (r *recoveryRun) requireThrough(last recovery.Step) *recoveryRun {
	isSuccess := r.runThrough(last)
	r.cluster.assertTrue(isSuccess, "the recovery failed by step %d: %+v", last, r.getResult())
	return r
}

func (r *recoveryRun) requireFinish() {
	isFinished := r.finishRun()
	r.cluster.assertTrue(isFinished, "the recovery did not finish: %+v", r.getResult())
}

// requirePlan returns a run that has polled the peers, and may start a generation.
func (c *cluster) requirePlan() *recoveryRun {
	return c.startRecovery(c.findRunningHost(), recovery.Options{AcceptsLoss: true}).requireThrough(recovery.StepPlan)
}

// listCandidates returns a run that has listed the copies of the recovering group.
func (c *cluster) listCandidates(contact *host) *recoveryRun {
	return c.startRecovery(contact, recovery.Options{AcceptsLoss: true}).requireThrough(recovery.StepList)
}

func (c *cluster) resumeRecovery(contact *host) { c.listCandidates(contact).requireFinish() }

// discardKeptVersions gives up the versions that a run lists, after which the disks must have only the recorded ones.
func (c *cluster) discardKeptVersions() {
	run := c.startRecovery(c.findRunningHost(), recovery.Options{})
	run.runThrough(recovery.StepReport)
	clear(c.oracle.unlistedCopies)
	for _, kept := range run.getResult().KeptRecords {
		c.counts["kept version"]++
		c.oracle.recordDiscard(kept.Label)
		_, err := requestGroup[*protocol.Outcome](c, run.client, &protocol.DiscardVersions{Versions: []protocol.CopyRef{kept.Label.GetRef()}})
		c.assertNoError(err)
	}
	c.assertTrue(len(c.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()) == 0, "the run did not list every kept version: %+v", run.getResult())
	c.waitUntil(quiescenceTimeout, c.checkQuiescence)
}
