package protocol

import "strings"

// reachabilityRegistrations uses kinds 150 to 169. An expired peer keeps its relays, so that it can be renewed.
var reachabilityRegistrations = []registration{
	register[DialBack](150, allRoles).admitRestricted(CredentialExpired),
	register[DialBackResult](151, noRoles),
	register[AttachRelay](152, RolePeer).admitRestricted(CredentialExpired),
	register[OfferRelayLeg](153, RolePeer).admitRestricted(CredentialExpired),
	register[Splice](154, allRoles),
	register[Introduce](155, RolePeer),
	register[RelayLegDemand](156, noRoles),
	register[Introduction](157, noRoles),
}

// RelayCount is the number of relays that an outbound-only peer keeps.
const RelayCount = 2

// Reachability tells how a peer can be connected to. The zero value means only at PeerRecord.Address.
type Reachability struct {
	// IsOutboundOnly means that no connection to PeerRecord.Address has been shown to work.
	IsOutboundOnly bool
	// KeepsPorts means that an outbound-only peer's router keeps source ports, which simultaneous open needs.
	KeepsPorts bool
	// SecondAddress, if not empty, is a dialable host:port of the other IP family.
	SecondAddress string
	Relays        [RelayCount]PeerID // Those to which an outbound-only peer is attached. Zero is none.
}

// CanBeReached reports whether every caller has a way to connect to the peer.
func (r Reachability) CanBeReached() bool {
	return !r.IsOutboundOnly || r.Relays != [RelayCount]PeerID{}
}

// CanConnectDirectly reports whether two peers can expect a connection that does not pass through a relay.
func CanConnectDirectly(first, second PeerRecord) bool {
	return !first.Reachability.IsOutboundOnly || !second.Reachability.IsOutboundOnly ||
		first.Reachability.SecondAddress != "" && second.Reachability.SecondAddress != "" || CanOpenSimultaneously(first, second)
}

// CanOpenSimultaneously reports whether two outbound-only peers are behind different routers that both keep ports.
func CanOpenSimultaneously(first, second PeerRecord) bool {
	getHost := func(address string) string { return address[:strings.LastIndexByte(address, ':')+1] }
	return first.Reachability.KeepsPorts && second.Reachability.KeepsPorts && getHost(first.Address) != getHost(second.Address)
}

// DialBack asks a peer where the request came from, and to connect to at most one of two addresses. Only a peer may name one.
type DialBack struct {
	// DialPort, if not zero, is a port at the caller's observed IP address.
	DialPort uint16
	// DialAddress, if not empty, is the caller's address in the answering peer's directory, or a public IP address and a port.
	DialAddress string
	// SkipsHandshake makes the check cheap, but lets any program that accepts the connection pass for the caller.
	SkipsHandshake bool
}

// DialBackResult is the reply to DialBack.
type DialBackResult struct {
	Host      string    // The IP address from which the request came.
	DialError string    // Empty if the caller accepted the connection, or if none was requested.
	Time      Timestamp // The answering peer's clock.
	Port      uint16    // The port from which the request came.
}

// AttachRelay makes a peer the caller's relay for as long as the data connection lasts. The reply is Done.
// After it the relay sends RelayLegDemand and Introduction, and echoes the caller's probe frames.
type AttachRelay struct {
	// HasAlternative lets a peer with a slow uplink refuse or end the attachment.
	HasAlternative bool
}

// OfferRelayLeg gives a relay a data connection for one Splice to the caller. The reply, Done, comes when that begins.
type OfferRelayLeg struct{}

// Splice asks a relay to join the data connection to a leg of Target. The reply is Done.
// The bytes after the request and after the reply are a TLS connection between the caller and Target.
// For a client at the host of a dialable Target, the relay opens the leg by sending this request to Target itself.
type Splice struct {
	Target PeerID
}

// RelayLegDemand asks an attached peer for one more OfferRelayLeg.
type RelayLegDemand struct{}

// Introduce asks a relay to pass an Introduction to Target. The reply is Done.
type Introduce struct {
	Target       PeerID
	Introduction Introduction // The relay sets Caller.
}

// Introduction asks an attached peer to connect to Caller, at the address in its own directory.
type Introduction struct {
	Caller PeerID
	// Port is the source and destination port of a simultaneous open. Zero asks for a reversed connection.
	Port uint16
}
