package portmap

import (
	"context"
	"net"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natpmpTimeout allows the first three transmissions of RFC 6886.
const natpmpTimeout = time.Second

type natpmpRouter struct{ client *natpmp.Client }

func findNATPMPRouter(_ context.Context, gatewayAddress net.IP) (router, error) {
	return natpmpRouter{natpmp.NewClientWithTimeout(gatewayAddress, natpmpTimeout)}, nil
}

func (r natpmpRouter) addMapping(_ context.Context, internalPort, externalPort uint16) (uint16, time.Duration, error) {
	result, err := r.client.AddPortMapping("tcp", int(internalPort), int(externalPort), int(leaseDuration.Seconds()))
	if err != nil {
		return 0, 0, err
	}
	return result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds) * time.Second, nil
}

// removeMapping sends zero as the external port and as the lifetime, as section 3.4 of RFC 6886 requires.
func (r natpmpRouter) removeMapping(_ context.Context, internalPort, _ uint16) error {
	_, err := r.client.AddPortMapping("tcp", int(internalPort), 0, 0)
	return err
}
