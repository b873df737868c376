package transport

import (
	"time"

	"custody/internal/protocol"
)

// A relay acknowledges megabytes before it has forwarded them, and so does a kernel before an upload limit lets its process read them.
// Only the receiver of such an upload knows its progress.
const (
	// The interval between reports starts at minReportInterval, and grows by reportIntervalStep with each.
	minReportInterval  = 500 * time.Millisecond
	reportIntervalStep = 10 * time.Millisecond
	// maxReportCount reports fit into the socket buffers, where they stay until the sender has written its last byte.
	maxReportCount = 2048
)

// EnableProgressReports makes Read send a frameProgress at intervals while bytes arrive, if a relay carries the stream or an upload limit applies.
// The remote side must expect a message next.
func (s *Stream) EnableProgressReports() {
	if s.connection.isRelayed() || s.endpoint.config.Shaper.isLimited() {
		s.nextReportAt = time.Now().Add(minReportInterval)
	}
}

func (s *Stream) reportProgress() {
	if !s.nextReportAt.IsZero() && !time.Now().Before(s.nextReportAt) {
		s.nextReportAt = time.Now().Add(minReportInterval + time.Duration(s.sentReportCount+1)*reportIntervalStep)
		s.SendProgressReport()
	}
}

// SendProgressReport sends a frameProgress now, unless the stream has sent maxReportCount. The remote side must expect a message next.
func (s *Stream) SendProgressReport() {
	if s.sentReportCount == maxReportCount || s.writeFailure != nil {
		return
	}
	s.sentReportCount++
	if err := s.connection.transmitBytes(appendSignal(nil, frameProgress), maxRecordSize); err != nil {
		s.nextReportAt, s.writeFailure = time.Time{}, s.describeError(err)
	}
}

// readMessageFrame counts and skips the progress reports that precede the message. Only a stream with a Pacer accepts any.
func (s *Stream) readMessageFrame(payload *protocol.Payload) error {
	for {
		kind, err := readFrame(s.connection.tls, payload)
		if err != nil || kind == frameMessage {
			return err
		}
		if kind != frameProgress || s.pacer == nil || s.pacer.reportCount.Add(1) > maxReportCount {
			return newUnexpectedFrameError(kind)
		}
	}
}

// GetActivityCount returns a number that changes whenever output is acknowledged or a progress report arrives.
func (p *Pacer) GetActivityCount() int64 {
	count := p.GetDelivery().ByteCount + p.reportCount.Load()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.socket != nil {
		count += p.socket.getReceivedByteCount() // No report is read while a write blocks.
	}
	return count
}
