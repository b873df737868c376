package testbed

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"custody/internal/bench/faultproxy"
	"custody/internal/bench/homenet"
	"custody/internal/operator/admin"
)

// allocateHome creates the home with an index.
func (a *Archive) allocateHome(index int) (Host, error) {
	return a.AllocateHome(a.config.Homes.GetSpec(index, a.config.PeerCount))
}

// AllocateHome is AllocateHost for a home that Config.Homes does not describe.
func (a *Archive) AllocateHome(spec homenet.Spec) (Host, error) {
	home, err := a.Homes.AddHome(spec)
	if err != nil {
		return Host{}, err
	}
	port := a.addresses.port
	return Host{Listen: netip.AddrPortFrom(home.PrivateAddress, port), Advertise: netip.AddrPortFrom(home.PublicAddress, port), Home: home}, nil
}

// countBootstrapMembers returns the number of peers before the first whose router forwards no port.
func (c *Config) countBootstrapMembers() int {
	for index := range c.PeerCount {
		if c.Homes != nil && !c.Homes.GetSpec(index, c.PeerCount).ForwardsPort {
			return index
		}
	}
	return c.PeerCount
}

// waitForListedPeers waits until the directory lists each of peers.
func (a *Archive) waitForListedPeers(ctx context.Context, peers []*Peer) error {
	for _, peer := range peers {
		err := WaitUntil(ctx, func() error {
			if slices.ContainsFunc(a.Admin.ListKnownPeers(), func(known admin.Peer) bool { return known.ID == peer.ID }) {
				return nil
			}
			if err := a.Admin.RefreshDirectory(ctx); err != nil {
				return err
			}
			return fmt.Errorf("peer %d has not joined", peer.Index)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) blockHomes(isBlocked faultproxy.Rule) {
	clientHome := a.Homes.GetClientHome()
	getHost := func(home *homenet.Home) netip.Addr {
		if home == clientHome {
			return clientHost
		}
		return home.PrivateAddress
	}
	a.Homes.Block(func(source, destination *homenet.Home) bool { return isBlocked(getHost(source), getHost(destination)) })
}
