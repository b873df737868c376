package eventloop

import (
	"cmp"
	"log/slog"
	"net/netip"

	"custody/internal/access/identity"
	"custody/internal/core/directory"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// HostConfig holds the dependencies of a Host.
type HostConfig struct {
	Identity *identity.Identity
	// Table supplies addresses and revocations. After NewHost it may be accessed only inside Run.
	Table   *directory.Table
	Options transport.Options
	Logger  *slog.Logger // Nil discards the log.
}

// Host is a Loop that is connected to a transport.Endpoint. A peer registers its
// handlers inside Run, and then calls Endpoint.Serve.
type Host struct {
	*Loop
	// Endpoint resolves addresses inside Run, so an event must not call its OpenStream or Probe.
	Endpoint *transport.Endpoint

	table                    *directory.Table
	addressOverrides         map[protocol.PeerID]string
	remoteAddress            netip.AddrPort
	isRevocationCheckPending bool
}

// NewHost returns a running Host.
func NewHost(config HostConfig) *Host {
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	h := &Host{table: config.Table, addressOverrides: map[protocol.PeerID]string{}}
	h.Endpoint = transport.New(transport.Config{
		Options:          config.Options,
		Identity:         config.Identity,
		Logger:           logger,
		GetRecord:        h.getRecord,
		IsRevoked:        h.isRevoked,
		Deliver:          h.deliverEnvelopes,
		ReportDisconnect: h.reportDisconnect,
	})
	h.Loop = New(config.Identity.ID, h.Endpoint, logger)
	config.Table.Observe(h.handleChange)
	return h
}

// Close stops the loop, closes every connection, and waits for the stream handlers.
// A handler that waits for a reactor callback must also wait for GetStopSignal.
func (h *Host) Close() {
	h.Stop()
	h.Endpoint.Close()
}

// GetRemoteAddress returns the source address of the request whose handler is running.
// It is invalid outside a handler, and for a request that the process sent to itself.
func (h *Host) GetRemoteAddress() netip.AddrPort { return h.remoteAddress }

// OverrideAddress makes dials to a peer use address instead of the table's; the empty string ends that.
// It must be called inside Run.
func (h *Host) OverrideAddress(peer protocol.PeerID, address string) {
	if address == "" {
		delete(h.addressOverrides, peer)
	} else {
		h.addressOverrides[peer] = address
	}
}

func (h *Host) getRecord(peer protocol.PeerID) (record protocol.PeerRecord) {
	h.Run(func() {
		record, _ = h.table.GetPeer(peer)
		if address := h.addressOverrides[peer]; address != "" && address != record.Address {
			record = protocol.PeerRecord{ID: peer, Address: address}
		}
	})
	return record
}

func (h *Host) isRevoked(remote protocol.Caller) (isRevoked bool) {
	h.Run(func() { isRevoked = h.table.IsCallerRevoked(remote) })
	return isRevoked
}

func (h *Host) deliverEnvelopes(remote transport.Remote, envelopes []protocol.Envelope, sendReply func(protocol.Envelope)) {
	h.Run(func() {
		h.remoteAddress = remote.Address
		for _, envelope := range envelopes {
			// A connection may have read the envelope before its revocation closed it.
			if h.table.IsCallerRevoked(remote.Caller) {
				remote.Standing = protocol.StandingRevoked
			}
			h.Reactor.Deliver(remote.Caller, envelope, sendReply)
		}
		h.remoteAddress = netip.AddrPort{}
	})
}

func (h *Host) reportDisconnect(peer protocol.PeerID, cause error) {
	h.Run(func() { h.Reactor.ReportDisconnect(peer, cause) })
}

// handleChange closes the connections of revoked IDs, once for all orders of an event.
func (h *Host) handleChange(change directory.Change) {
	if change.Kind == directory.ChangeOrder && !h.isRevocationCheckPending {
		h.isRevocationCheckPending = true
		h.Reactor.Defer(func() {
			h.isRevocationCheckPending = false
			h.Endpoint.CloseRevoked(h.table.IsCallerRevoked)
		})
	}
}
