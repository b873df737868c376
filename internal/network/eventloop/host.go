package eventloop

import (
	"cmp"
	"log/slog"
	"net/netip"
	"sync"

	"custody/internal/access/identity"
	"custody/internal/core/directory"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// maxCachedRecordCount bounds the peer records that a Host resolves without an event.
const maxCachedRecordCount = 256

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
	wasRevoked               bool // This process, as of the last such check.

	// cachedRecords has results of getRecord. Only events modify it, so it never lags behind the table.
	cachedRecords map[protocol.PeerID]protocol.PeerRecord
	cacheMutex    sync.RWMutex
}

// NewHost returns a running Host.
func NewHost(config HostConfig) *Host {
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	h := &Host{table: config.Table, addressOverrides: map[protocol.PeerID]string{}, cachedRecords: map[protocol.PeerID]protocol.PeerRecord{}}
	h.Endpoint = transport.New(transport.Config{
		Options:          config.Options,
		Identity:         config.Identity,
		Logger:           logger,
		GetRecord:        h.getRecord,
		IsRevoked:        h.isRevoked,
		Deliver:          h.deliverEnvelopes,
		ReportDisconnect: h.reportDisconnect,
	})
	newTimer := newRuntimeTimer
	if config.Identity.Role == protocol.RolePeer {
		newTimer = newKernelTimer
	}
	h.Loop = newLoop(config.Identity.ID, h.Endpoint, logger, newTimer)
	h.wasRevoked = config.Table.Orders.IsRevoked(config.Identity.ID)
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
	h.updateCache(func() { delete(h.cachedRecords, peer) })
	if address == "" {
		delete(h.addressOverrides, peer)
	} else {
		h.addressOverrides[peer] = address
	}
}

// getRecord runs for every stream, so it avoids the loop's mutex if it can.
func (h *Host) getRecord(peer protocol.PeerID) protocol.PeerRecord {
	h.cacheMutex.RLock()
	record, isCached := h.cachedRecords[peer]
	h.cacheMutex.RUnlock()
	if isCached {
		return record
	}
	h.Run(func() {
		record, _ = h.table.Peers.GetPeer(peer)
		if address := h.addressOverrides[peer]; address != "" && address != record.Address {
			record = protocol.PeerRecord{ID: peer, Address: address}
		}
		h.updateCache(func() {
			if len(h.cachedRecords) == maxCachedRecordCount {
				clear(h.cachedRecords)
			}
			h.cachedRecords[peer] = record
		})
	})
	return record
}

func (h *Host) updateCache(update func()) {
	h.cacheMutex.Lock()
	defer h.cacheMutex.Unlock()
	update()
}

func (h *Host) isRevoked(remote protocol.Caller) (isRevoked bool) {
	h.Run(func() { isRevoked = h.table.Orders.IsCallerRevoked(remote) })
	return isRevoked
}

func (h *Host) deliverEnvelopes(remote transport.Remote, envelopes []protocol.Envelope, sendReply func(protocol.Envelope)) {
	h.Run(func() {
		h.remoteAddress = remote.Address
		for _, envelope := range envelopes {
			// A connection may have read the envelope before its revocation closed it.
			if h.table.Orders.IsCallerRevoked(remote.Caller) {
				remote.Standing = protocol.CredentialRevoked
			}
			h.Reactor.Deliver(remote.Caller, envelope, sendReply)
		}
		h.remoteAddress = netip.AddrPort{}
	})
}

func (h *Host) reportDisconnect(peer protocol.PeerID, cause error) {
	h.Run(func() { h.Reactor.ReportDisconnect(peer, cause) })
}

// handleChange invalidates cached records. It closes the connections of revoked IDs, once for all orders of an event.
func (h *Host) handleChange(change directory.Change) {
	switch change.Kind {
	case directory.ChangeRoute:
	case directory.ChangePeer:
		h.updateCache(func() { delete(h.cachedRecords, change.Peer) })
	case directory.ChangeOrder:
		h.updateCache(func() { clear(h.cachedRecords) })
	}
	if change.Kind == directory.ChangeOrder && !h.isRevocationCheckPending {
		h.isRevocationCheckPending = true
		h.Reactor.Defer(func() {
			h.isRevocationCheckPending = false
			h.Endpoint.CloseRevoked(h.table.Orders.IsCallerRevoked)
			isRevoked := h.table.Orders.IsRevoked(h.Reactor.Self)
			if h.wasRevoked && !isRevoked {
				// A peer of an earlier release keeps restricting a connection after the revocation has become void.
				h.Endpoint.DrainConnections()
			}
			h.wasRevoked = isRevoked
		})
	}
}
