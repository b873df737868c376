package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// awaitedShape has the default epoch, so that no periodic review of the holders replaces an encoder.
var awaitedShape = shape{Parity: true, peerCount: 24, groupCount: 1, witnessCount: 5, objectCount: 8, clientCount: 1, epoch: 10 * time.Minute}

// pollProtection asks for the protection of objects as a waiting client does, until all have it.
func (c *cluster) pollProtection(timeout time.Duration, objects ...protocol.ObjectID) {
	c.waitUntil(timeout, func() error {
		reply := c.awaitProtection(objects...)
		if slices.ContainsFunc(reply.States, func(state protocol.ProtectionState) bool { return state != protocol.ProtectionComplete }) {
			return fmt.Errorf("the protection is %+v, expected that of every document", reply)
		}
		return nil
	})
}

// pollDispersal is pollProtection until the parity of objects depends on no encoder.
func (c *cluster) pollDispersal(timeout time.Duration, objects ...protocol.ObjectID) {
	c.waitForCondition(timeout, "every document is protected by an established stripe", func() bool {
		isPending := func(state protocol.ProtectionState) bool { return state != protocol.ProtectionComplete }
		return !slices.ContainsFunc(c.awaitProtection(objects...).States, isPending) && !slices.ContainsFunc(objects, func(id protocol.ObjectID) bool { return !c.isEstablished(id) })
	})
}

// waitForFirstEncoder stores objects, and returns the peer that has reached a step in their encoding. It holds none of them.
func (c *cluster) waitForFirstEncoder(reached step, objects []protocol.ObjectID) *host {
	c.RunFor(10 * time.Second)
	c.runOperations(1, func(cl *client, _ int, done func()) { cl.importObjects(objects, smallObjectSize, done) })
	c.holdMessages(func(from, to *host, message protocol.Message) bool {
		return isDerivationOffer(from, to, message) && slices.ContainsFunc(objects, func(id protocol.ObjectID) bool { return c.getHolder(id) == to })
	})
	encoder, _ := c.waitForEncoderStep(reached)
	c.passMessages()
	return encoder
}

func TestFailedEncoderIsReplacedWithinSeconds(t *testing.T) {
	t.Parallel()
	killPeer, cutPower := func(h *host) { h.crashPeer(false) }, func(h *host) { h.process.Pause() }
	hangDisk, slowDisk := func(h *host) { h.disk.isHung = true }, func(h *host) { h.disk.extraWriteTime = 25 * time.Second }
	for name, test := range map[string]struct {
		reached     step
		injectFault func(*host)
		timeout     time.Duration
	}{
		"killed before its commit": {stepDerivationStarted, killPeer, 10 * time.Second},
		"silent before its commit": {stepDerivationStarted, cutPower, 10 * time.Second},
		"hung disk":                {stepDerivationStarted, hangDisk, 10 * time.Second},
		"hung disk at its keys":    {stepKeysWriting, hangDisk, 10 * time.Second},
		"slow disk":                {stepDerivationStarted, slowDisk, 10 * time.Second},
		"killed after its commit":  {stepCommitSent, killPeer, 15 * time.Second},
		"silent after its commit":  {stepCommitSent, cutPower, 15 * time.Second},
	} {
		for _, memberCount := range []int{1, protocol.MaxColumnCount} {
			t.Run(fmt.Sprintf("%s, %d members", name, memberCount), func(t *testing.T) {
				t.Parallel()
				runScript(t, awaitedShape, func(c *cluster) {
					members := c.objects[:memberCount]
					encoder := c.waitForFirstEncoder(test.reached, members)
					if test.reached == stepCommitSent {
						c.RunUntil(time.Second, func() bool { return c.listStripes()[0].IsEncoded })
					}
					test.injectFault(encoder)
					c.pollDispersal(test.timeout, members...)
				})
			})
		}
	}
}

func TestEncoderThatCannotDialIsReplacedAfterItsCommit(t *testing.T) {
	t.Parallel()
	runScript(t, awaitedShape, func(c *cluster) {
		encoder := c.waitForFirstEncoder(stepCommitSent, c.objects[:1])
		encoder.blockDialling()
		encoder.dropsStreams = true
		c.pollDispersal(90*time.Second, c.objects[0])
	})
}

func TestFailedRebuildSpendsLittleOfTheBudget(t *testing.T) {
	t.Parallel()
	size := encodingShape
	size.unusedGroupCount, size.epoch = 1000, 10*time.Minute
	runScript(t, size, func(c *cluster) {
		c.loadLargeObjects(1 << 20)
		c.waitForEncodedDocuments(10 * time.Minute)
		damaged := c.startRebuild()
		encoder, _ := c.waitForEncoderStep(stepDerivationStarted)
		encoder.restartPeer()
		c.waitForRebuiltCopy(30*time.Second, damaged)
	})
}

func TestReadDecodesBesideAHolderWhoseHungReadsFillItsSlots(t *testing.T) {
	t.Parallel()
	runEncodedScript(t, smallObjectSize, func(c *cluster) {
		hung, isRefused := c.getHolder(c.objects[0]), false
		hung.disk.isHung = true
		for !isRefused {
			hung.process.Run(func() {
				hung.node.Reads.ServeRead(&protocol.ReadRequest{Object: c.objects[0]}, func(answer holder.ReadAnswer, _ func(holder.ReadDelivery)) { isRefused = answer.Refusal != nil })
			})
		}
		c.waitForCondition(time.Minute, "the holder announces its fault", func() bool { return hung.node.Holder.GetRefusalReason() == protocol.RefusalHungDisk })
		c.assertResult(c.readFirstObject(), resultOK)
		hung.disk.isHung = false
		hung.restartPeer()
	})
}

func TestEncoderTimeoutGrowsWhereEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	runScript(t, awaitedShape, func(c *cluster) {
		c.RunFor(10 * time.Second)
		c.loadObjects(smallObjectSize)
		for _, h := range c.listHolders() {
			h.disk.extraWriteTime = 5 * time.Second
		}
		derivationCount := c.countDerivations()
		c.waitForCondition(time.Minute, "a stripe is encoded", func() bool { return len(c.listStripes()) > 0 && c.listStripes()[0].IsEncoded })
		c.assertTrue(*derivationCount <= 3, "the stripe took %d derivations, expected at most 3", *derivationCount)
	})
}

// The encoder cannot hand off its parity, and is the first to answer each recruitment.
func TestPeerThatCanDecodeAStripeBecomesNoWitness(t *testing.T) {
	t.Parallel()
	size := awaitedShape
	size.peerCount, size.witnessCount = 11, 3
	runScript(t, size, func(c *cluster) {
		encoder := c.waitForFirstEncoder(stepDerivationStarted, c.objects[:1])
		c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			if _, isAnswer := envelope.Body.Message.(*protocol.ReplicaCount); isAnswer && from != encoder.record.ID {
				c.Schedule(time.Second, deliver)
				return true
			}
			return from == encoder.record.ID && isGroupRequest[*protocol.PrepareHandoff](nil, nil, envelope.Body.Message)
		}
		for range 8 {
			_, followers := c.getRoles()
			replaced := followers[0]
			replaced.setState(protocol.PeerDanger)
			c.waitForCondition(time.Minute, "the witness is replaced", func() bool {
				c.assertTrue(!c.isWitness(encoder, 0), "encoder %s is a witness, and has %d shards", encoder, len(encoder.disk.copies))
				return !c.isWitness(replaced, 0) && c.oracle.groups[0].route.CountVoters() == size.witnessCount
			})
			replaced.setState(protocol.PeerActive)
		}
		c.assertTrue(len(encoder.disk.copies) >= protocol.MinColumnCount, "the encoder has %d shards, so the test shows nothing", len(encoder.disk.copies))
	})
}

// No other peer creates a replica, and the encoder cannot hand off its parity.
func TestKnownIssueOnlyCandidateBecomesAWitnessAlthoughItCanDecode(t *testing.T) {
	t.Parallel()
	size := awaitedShape
	size.peerCount, size.witnessCount, size.objectCount = 11, 3, 1
	var violation error
	runScript(t, size, func(c *cluster) {
		encoder := c.waitForFirstEncoder(stepDerivationStarted, c.objects)
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			_, isRecruitment := message.(*protocol.CreateReplica)
			return isRecruitment && to != encoder || from == encoder && isGroupRequest[*protocol.PrepareHandoff](from, to, message)
		})
		_, followers := c.getRoles()
		followers[0].destroyHost()
		if c.RunUntil(5*time.Minute, func() bool { return c.isWitness(encoder, 0) }) && len(encoder.disk.copies) >= protocol.MinColumnCount {
			violation = fmt.Errorf("witness %s has %d shards of a stripe of its group", encoder, len(encoder.disk.copies))
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

// The write does not wait for that encoder, but its tolerance stays at 1.
func TestKnownIssueEncoderWhoseUplinkSlowsDownKeepsItsParity(t *testing.T) {
	t.Parallel()
	size := awaitedShape
	size.objectCount = 1
	var violation error
	runScript(t, size, func(c *cluster) {
		c.RunFor(10 * time.Second)
		c.loadObjects(1 << 20)
		encoder, _ := c.waitForEncoderStep(stepKeysWriting)
		encoder.uplink.rate = 8 << 10
		c.pollProtection(5*time.Second, c.objects...)
		c.assertSurvivesAnyDisk(c.objects...)
		violation = catchViolation("an established stripe", func() { c.pollDispersal(2*time.Minute, c.objects...) })
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestSmallDocumentsDoNotWaitForALargeOneWhoseParityFitsNowhere(t *testing.T) {
	t.Parallel()
	runScript(t, awaitedShape, func(c *cluster) {
		for _, h := range c.hosts {
			h.disk.quota = 20 << 20
		}
		c.RunFor(10 * time.Second)
		deliverOffers := c.holdMessages(isDerivationOffer)
		c.runOperations(len(c.objects), func(cl *client, index int, done func()) {
			size := int64(smallObjectSize)
			if index == 0 {
				size = 12 << 20 // Its parity, of 2.75 times that, exceeds every quota.
			}
			cl.importObjects(c.objects[index:index+1], size, done)
		})
		c.awaitProtection(c.objects...)
		c.passMessages()
		deliverOffers()
		c.pollProtection(10*time.Second, c.objects[1:]...)
		c.assertTrue(!c.isProtected(c.objects[0]), "the large document is protected, so the test shows nothing")
	})
}

// Each encoding that includes the first document meets a replacement of it.
func TestFrequentlyOverwrittenDocumentStarvesNoOther(t *testing.T) {
	t.Parallel()
	runScript(t, awaitedShape, func(c *cluster) {
		c.RunFor(10 * time.Second)
		deliverCommits := c.holdMessages(c.isDerivationCommit)
		c.loadObjects(smallObjectSize)
		startedAt := c.GetNow()
		for slices.ContainsFunc(c.objects[1:], func(id protocol.ObjectID) bool { return !c.isProtected(id) }) {
			c.assertTrue(c.GetNow()-startedAt < 15*time.Second, "the other documents are unprotected after %s", c.GetNow()-startedAt)
			c.awaitProtection(c.objects...)
			c.RunFor(300 * time.Millisecond)
			if c.oracle.groups[0].ledger.GetRecords().FindObject(c.objects[0]).Stripe != 0 {
				c.reimportFirstObject()
				deliverCommits()
			}
		}
	})
}

func (c *cluster) isDerivationCommit(from, to *host, message protocol.Message) bool {
	if !isGroupRequest[*protocol.Commit](from, to, message) {
		return false
	}
	commit := message.(*protocol.GroupRequest).Body.Message.(*protocol.Commit)
	return len(c.oracle.groups[0].prepared[commit.Transfer].Stripes) > 0 && !c.isWitness(from, 0)
}

func TestClientHasOneReportedStripeReplacedInAnEpoch(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.epoch = 10 * time.Minute
	runScript(t, size, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		report := &protocol.ReportSources{}
		for _, stripe := range c.listStripes() {
			report.WrongStripes = append(report.WrongStripes, stripe.ID)
		}
		for range 10 {
			_, err := requestGroup[*protocol.Done](c, c.clients[0], report)
			c.assertNoError(err)
			c.RunFor(10 * time.Second)
		}
		replaced := slices.DeleteFunc(slices.Clone(report.WrongStripes), func(id protocol.StripeID) bool { return c.getStripeTable().FindStripe(id) != nil })
		c.assertTrue(len(replaced) == 1, "%d of %d reported stripes are replaced, expected 1", len(replaced), len(report.WrongStripes))
	})
}
