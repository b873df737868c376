package transport

// Statistics describes an Endpoint. All counts but the first two are cumulative.
type Statistics struct {
	InboundCount      int    // Open accepted connections.
	OutboundCount     int    // Open dialled connections.
	DialCount         uint64 // Completed outbound handshakes.
	FailedDialCount   uint64
	RefusedCount      uint64 // Inbound connections refused for a limit or a failed handshake.
	DroppedCount      uint64 // Envelopes that exceeded the size limit or met a full queue.
	SentByteCount     uint64 // TCP payload, including TLS overhead.
	ReceivedByteCount uint64
	// WireSentByteCount and WireReceivedByteCount add an estimate of the headers and acknowledgements that the network interface counts.
	WireSentByteCount, WireReceivedByteCount uint64
	RelayedByteCount                         uint64 // Forwarded for other peers.
	ServedByteCount                          uint64 // Sent by streams without a Pacer.
}

// GetStatistics returns the current counters.
func (e *Endpoint) GetStatistics() Statistics {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	statistics := e.statistics
	statistics.SentByteCount = e.traffic.sentByteCount.Load()
	statistics.ReceivedByteCount = e.traffic.receivedByteCount.Load()
	statistics.WireSentByteCount = e.traffic.wireSentByteCount.Load()
	statistics.WireReceivedByteCount = e.traffic.wireReceivedByteCount.Load()
	statistics.RelayedByteCount = e.traffic.relayedByteCount.Load()
	statistics.ServedByteCount = e.traffic.servedByteCount.Load()
	return statistics
}
