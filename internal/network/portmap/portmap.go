// Package portmap asks a home router to forward a TCP port, with NAT-PMP or UPnP.
//
// A router's consent does not show that the port can be reached: another NAT may be in front of it.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/jackpal/gateway"
)

// leaseDuration is the requested lifetime of a mapping.
const leaseDuration = time.Hour

// router is a gateway that speaks one of the protocols.
type router interface {
	// addMapping creates or renews a mapping, and returns its external port and lifetime, which may differ from the requested ones.
	addMapping(ctx context.Context, internalPort, externalPort uint16) (uint16, time.Duration, error)
	removeMapping(ctx context.Context, internalPort, externalPort uint16) error
}

// Mapping is a forwarded port.
type Mapping struct {
	ExternalPort uint16
	Lifetime     time.Duration // As the router last granted it.
	renewedAt    time.Time
	internalPort uint16
	router       router
}

// Create sends requests to the default gateway, and discovery packets to the local network.
func Create(ctx context.Context, internalPort, preferredPort uint16) (*Mapping, error) {
	gatewayAddress, err := gateway.DiscoverGateway()
	if err != nil {
		return nil, err
	}
	var failures error
	for _, protocol := range []struct {
		name     string
		discover func(context.Context, net.IP) (router, error)
	}{{"NAT-PMP", findNATPMPRouter}, {"UPnP", discoverUPnPRouter}} {
		found, err := protocol.discover(ctx, gatewayAddress)
		mapping := &Mapping{ExternalPort: preferredPort, internalPort: internalPort, router: found}
		if err == nil {
			err = mapping.Renew(ctx)
		}
		if err == nil {
			return mapping, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", protocol.name, err))
	}
	return nil, failures
}

// Renew extends the lease, or restores a mapping that the router has lost. ExternalPort may change.
func (m *Mapping) Renew(ctx context.Context) error {
	port, lifetime, err := m.router.addMapping(ctx, m.internalPort, m.ExternalPort)
	if err == nil {
		m.ExternalPort, m.Lifetime, m.renewedAt = port, lifetime, time.Now()
	}
	return err
}

// IsRenewalDue reports whether half of Lifetime has passed, as section 3.3 of RFC 6886 recommends.
func (m *Mapping) IsRenewalDue(now time.Time) bool { return now.Sub(m.renewedAt) >= m.Lifetime/2 }

// Remove ends the forwarding.
func (m *Mapping) Remove(ctx context.Context) error {
	return m.router.removeMapping(ctx, m.internalPort, m.ExternalPort)
}
