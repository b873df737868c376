package portmap

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
)

// onlyPermanentLeasesSupported is an error code of the WANIPConnection service.
const onlyPermanentLeasesSupported = 725

// upnpService is what the three versions of the connection service have in common.
type upnpService interface {
	GetServiceClient() *goupnp.ServiceClient
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string,
		internalPort uint16, internalClient string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
}

type upnpRouter struct{ service upnpService }

// discoverUPnPRouter runs its searches concurrently, because each waits two seconds for answers.
func discoverUPnPRouter(ctx context.Context, gatewayAddress net.IP) (router, error) {
	var services [3][]upnpService
	var searches sync.WaitGroup
	searches.Go(func() { services[0] = convertServices(internetgateway2.NewWANIPConnection2ClientsCtx(ctx)) })
	searches.Go(func() { services[1] = convertServices(internetgateway2.NewWANIPConnection1ClientsCtx(ctx)) })
	searches.Go(func() { services[2] = convertServices(internetgateway2.NewWANPPPConnection1ClientsCtx(ctx)) })
	searches.Wait()
	return selectGateway(slices.Concat(services[:]...), gatewayAddress)
}

// selectGateway ignores other routers on the LAN, because this machine's traffic does not pass through them.
func selectGateway(services []upnpService, gatewayAddress net.IP) (router, error) {
	for _, service := range services {
		if gatewayAddress.Equal(net.ParseIP(service.GetServiceClient().Location.Hostname())) {
			return upnpRouter{service}, nil
		}
	}
	return nil, errors.New("the default gateway did not answer")
}

func convertServices[Service upnpService](services []Service, _ []error, _ error) (converted []upnpService) {
	for _, service := range services {
		converted = append(converted, service)
	}
	return converted
}

// addMapping sends an empty description, because the router shows it to anyone who looks.
func (r upnpRouter) addMapping(ctx context.Context, internalPort, externalPort uint16) (uint16, time.Duration, error) {
	host := r.service.GetServiceClient().LocalAddr().String()
	err := r.service.AddPortMappingCtx(ctx, "", externalPort, "TCP", internalPort, host, true, "", uint32(leaseDuration.Seconds()))
	if fault, isFault := errors.AsType[*soap.SOAPFaultError](err); isFault && fault.Detail.UPnPError.Errorcode == onlyPermanentLeasesSupported {
		err = r.service.AddPortMappingCtx(ctx, "", externalPort, "TCP", internalPort, host, true, "", 0)
	}
	return externalPort, leaseDuration, err
}

func (r upnpRouter) removeMapping(ctx context.Context, _, externalPort uint16) error {
	return r.service.DeletePortMappingCtx(ctx, "", externalPort, "TCP")
}
