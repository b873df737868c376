package portmap

import (
	"context"
	"time"

	"github.com/jackpal/gateway"
	natpmp "github.com/jackpal/go-nat-pmp"
)

// natpmpTimeout allows the first three transmissions of RFC 6886.
const natpmpTimeout = time.Second

type natpmpRouter struct{ client *natpmp.Client }

func findNATPMPRouter(context.Context) (router, error) {
	address, err := gateway.DiscoverGateway()
	return natpmpRouter{natpmp.NewClientWithTimeout(address, natpmpTimeout)}, err
}

func (r natpmpRouter) addMapping(_ context.Context, internalPort, externalPort uint16) (uint16, error) {
	result, err := r.client.AddPortMapping("tcp", int(internalPort), int(externalPort), int(leaseDuration.Seconds()))
	if err != nil {
		return 0, err
	}
	return result.MappedExternalPort, nil
}

// removeMapping sends zero as the external port and as the lifetime, as section 3.4 of RFC 6886 requires.
func (r natpmpRouter) removeMapping(_ context.Context, internalPort, _ uint16) error {
	_, err := r.client.AddPortMapping("tcp", int(internalPort), 0, 0)
	return err
}
