package portmap

import (
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"

	"custody/test/testassert"
)

func TestUPnPUsesOnlyTheDefaultGateway(t *testing.T) {
	var services []upnpService
	for _, host := range []string{"192.0.2.7:5000", "192.0.2.1:5000"} {
		services = append(services, &internetgateway2.WANIPConnection1{ServiceClient: goupnp.ServiceClient{Location: &url.URL{Host: host}}})
	}
	gatewayAddress := net.IPv4(192, 0, 2, 1)
	if selected, err := selectGateway(services, gatewayAddress); selected != (upnpRouter{services[1]}) {
		t.Errorf("selectGateway returned %v and %v, expected the second service", selected, err)
	}
	_, err := selectGateway(services[:1], gatewayAddress)
	testassert.RequireErrorText(t, err, "default gateway")
}

func TestNATPMPRenewalIsDueAfterHalfOfTheGrantedLifetime(t *testing.T) {
	// The protocol fixes the port.
	address := &net.UDPAddr{IP: net.IPv4(127, 0, 53, 51), Port: 5351}
	server := testassert.RequireValue(net.ListenUDP("udp4", address))
	defer server.Close()
	go func() {
		// Section 3.3 of RFC 6886: internal port 80, external port 81 and a lifetime of 120 seconds.
		if _, source, err := server.ReadFrom(make([]byte, 12)); err == nil {
			_, _ = server.WriteTo([]byte{1: 130, 9: 80, 11: 81, 15: 120}, source)
		}
	}()
	mapping := &Mapping{internalPort: 80, router: testassert.RequireValue(findNATPMPRouter(t.Context(), address.IP))}
	startedAt := time.Now()
	testassert.RequireNoError(t, mapping.Renew(t.Context()))
	if mapping.ExternalPort != 81 || mapping.IsRenewalDue(startedAt.Add(59*time.Second)) || !mapping.IsRenewalDue(time.Now().Add(time.Minute)) {
		t.Errorf("the mapping is %+v, expected port 81 and a renewal after 60s", mapping)
	}
}
