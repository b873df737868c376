package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestLargeParityStreamYieldsToTheDocumentsOfAnEvacuation(t *testing.T) {
	t.Parallel()
	const documentSize, rowSize = 256 << 20, 64 << 20
	size := shape{Parity: true, peerCount: 11, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.loadLargeObjects(documentSize)
		var holder *host
		c.waitForCondition(300*c.epoch, "the document's holder begins to send only parity", func() bool {
			holder = c.getHolder(c.objects[0])
			sent := slices.DeleteFunc(slices.Clone(c.links.flows), func(f *flow) bool { return f.pacer != holder })
			isDocumentLeaving := c.oracle.groups[0].ledger.GetRecords().FindObject(c.objects[0]).Handoff != 0
			return !isDocumentLeaving && len(sent) == 1 && sent[0].remainingBytes > 0.9*rowSize
		})
		holder.setState(protocol.PeerDanger)
		c.waitForCondition((documentSize+rowSize/5)/defaultLinkRate*time.Second+10*time.Second, "the document has left", func() bool { return c.getHolder(c.objects[0]) != holder })
	})
}
