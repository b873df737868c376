package simulator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// The encoder bypasses its own check of the rows, and no other peer decodes them before the store commits.
func TestKnownIssueModifiedEncoderCommitsWrongParity(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, encodingShape, func(c *cluster) {
		if c.injectWrongRow(); c.listWrongSlots() != 0 && c.isProtected(c.objects[0]) {
			violation = errors.New("a stripe with a wrong row counts as protection")
		}
		c.waitForRebuiltCopy(time.Minute, c.startRebuild())
		c.waitForCorrectParity(10 * time.Minute)
	})
	testassert.ExpectKnownIssue(t, violation)
}

// Each row fits on every peer, but all 11 together fit on none.
func TestKnownIssueParityOfALoneDocumentMustFitOnOnePeer(t *testing.T) {
	t.Parallel()
	const documentSize = 4 << 20
	size := awaitedShape
	size.objectCount = 1
	var violation error
	runScript(t, size, func(c *cluster) {
		for _, h := range c.hosts {
			h.disk.quota = 2 * documentSize
		}
		c.RunFor(10 * time.Second)
		c.loadObjects(documentSize)
		violation = catchViolation("expected that of every document", func() { c.pollProtection(2*time.Minute, c.objects...) })
	})
	testassert.ExpectKnownIssue(t, violation)
}

// The first rebuild spends the group's share of the budget, although every other group and every uplink is idle.
func TestKnownIssueSecondRebuildOfAGroupWaitsForAnEpoch(t *testing.T) {
	t.Parallel()
	size := awaitedShape
	size.unusedGroupCount = 1000
	var violation error
	runScript(t, size, func(c *cluster) {
		c.RunFor(10 * time.Second)
		c.loadObjects(1 << 20)
		c.pollDispersal(time.Hour, c.objects...)
		c.RunFor(size.epoch)
		for range 2 {
			lost, revokedAt := c.getHolder(c.objects[0]), c.GetNow()
			lost.destroyHost()
			c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{lost.record.ID}})
			c.waitForCondition(time.Hour, "the documents are rebuilt", func() bool { return c.countDocumentsOn(lost) == 0 })
			if delay := c.GetNow() - revokedAt; delay > 100*time.Second {
				violation = fmt.Errorf("a rebuild ended %s after the revocation", delay)
			}
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
