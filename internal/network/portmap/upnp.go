package portmap

import (
	"context"
	"errors"
	"sync"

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
func discoverUPnPRouter(ctx context.Context) (router, error) {
	var services [3]upnpService
	var searches sync.WaitGroup
	searches.Go(func() { services[0] = getFirstService(internetgateway2.NewWANIPConnection2ClientsCtx(ctx)) })
	searches.Go(func() { services[1] = getFirstService(internetgateway2.NewWANIPConnection1ClientsCtx(ctx)) })
	searches.Go(func() { services[2] = getFirstService(internetgateway2.NewWANPPPConnection1ClientsCtx(ctx)) })
	searches.Wait()
	for _, service := range services {
		if service != nil {
			return upnpRouter{service}, nil
		}
	}
	return nil, errors.New("no router answered")
}

func getFirstService[Service upnpService](services []Service, _ []error, _ error) upnpService {
	if len(services) == 0 {
		return nil
	}
	return services[0]
}

// addMapping sends an empty description, because the router shows it to anyone who looks.
func (r upnpRouter) addMapping(ctx context.Context, internalPort, externalPort uint16) (uint16, error) {
	host := r.service.GetServiceClient().LocalAddr().String()
	err := r.service.AddPortMappingCtx(ctx, "", externalPort, "TCP", internalPort, host, true, "", uint32(leaseDuration.Seconds()))
	if fault, isFault := errors.AsType[*soap.SOAPFaultError](err); isFault && fault.Detail.UPnPError.Errorcode == onlyPermanentLeasesSupported {
		err = r.service.AddPortMappingCtx(ctx, "", externalPort, "TCP", internalPort, host, true, "", 0)
	}
	return externalPort, err
}

func (r upnpRouter) removeMapping(ctx context.Context, _, externalPort uint16) error {
	return r.service.DeletePortMappingCtx(ctx, "", externalPort, "TCP")
}
