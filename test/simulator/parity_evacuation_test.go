package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// The document's holder is its only possible encoder, and so sends one row after another while the paused document stays.
func TestLargeParityStreamYieldsToTheDocumentsOfAnEvacuation(t *testing.T) {
	t.Parallel()
	const documentSize, rowSize = 256 << 20, 64 << 20
	size := shape{Parity: true, peerCount: 11, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.dropMessages(func(from, to *host, message protocol.Message) bool {
			return isDerivationOffer(from, to, message) && to != c.getHolder(c.objects[0])
		})
		c.loadLargeObjects(documentSize)
		holder := c.getHolder(c.objects[0])
		c.waitForCondition(3*c.epoch, "the document's holder begins to send only parity, over a link that it has measured", func() bool {
			sent := slices.DeleteFunc(slices.Clone(c.links.flows), func(f *flow) bool { return f.pacer != holder })
			isDocumentLeaving := c.oracle.groups[0].ledger.GetRecords().FindObject(c.objects[0]).Handoff != 0
			hasSentRow := countKind(protocol.KindParity, c.hosts...) > countKind(protocol.KindParity, holder)
			return hasSentRow && !isDocumentLeaving && len(sent) == 1 && sent[0].remainingBytes > 0.9*rowSize
		})
		holder.setState(protocol.PeerDanger)
		c.waitForCondition((documentSize+rowSize/5)/defaultLinkRate*time.Second+10*time.Second, "the document has left", func() bool { return c.getHolder(c.objects[0]) != holder })
	})
}
