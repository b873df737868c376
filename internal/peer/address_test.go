package peer

import (
	"crypto/ed25519"
	"testing"

	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestAlertedPeerKeepsItsDefaultDomain(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testassert.RequireNoError(t, err)
	table := directory.NewTable(directory.Archive{OrderKey: publicKey})
	table.Peers.MergePeer(protocol.PeerRecord{ID: 1, Address: "198.51.100.2:7100", Domain: "192.168.1.10"})
	before := chooseDefaultDomain("198.51.100.2:7100", table, 1)
	testassert.RequireValue(table.MergeOrder(directory.SignOrder(privateKey, protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: "192.168.1.10"})))
	if after := chooseDefaultDomain("198.51.100.2:7100", table, 1); before != "198.51.100.2" || after != "192.168.1.10" {
		t.Errorf("the domain is %q before the alert and %q after it, expected the new host and then the alerted domain", before, after)
	}
}
