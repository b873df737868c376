package testbed

import (
	"fmt"

	"custody/internal/operator/localarchive"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/internal/storage/datadir"
)

// Peer is one peer of an Archive.
type Peer struct {
	*localarchive.Peer
	ID    protocol.PeerID
	Index int // In Archive.GetPeers.
	Host  Host
}

// MoveTo sets the addresses that the peer uses from its next start.
func (p *Peer) MoveTo(host Host) error {
	directory, err := datadir.Open(p.DataDirectory)
	if err != nil {
		return err
	}
	config, err := directory.ReadConfig()
	if err != nil {
		return err
	}
	p.Host, config.Listen, config.Advertise = host, host.Listen.String(), host.Advertise.String()
	if host.Home != nil {
		p.CommandPrefix, config.Listen = host.Home.GetCommandPrefix(), fmt.Sprint(":", host.Listen.Port())
		if !host.Home.GetSpec().ForwardsPort {
			config.Advertise = ""
		}
	}
	return directory.WriteConfig(config)
}

// ListCopies returns the copies whose keys are in the peer's files, whether or not the peer is running.
func (p *Peer) ListCopies() ([]blobstore.ScannedCopy, error) {
	directory, err := datadir.Open(p.DataDirectory)
	if err != nil {
		return nil, err
	}
	scan, err := directory.ScanCopies(false)
	return append(scan.Copies, scan.Unreadable...), err
}
