package homenet

import (
	"math/rand/v2"
	"time"
)

// Megabit is one Mbit/s, in the bytes per second of a Link.
const Megabit = 1_000_000 / 8

// ethernetHeaderSize counts against a rate, in addition to the IP packet.
const ethernetHeaderSize = 14

// Link describes the line between a router and the Internet. The zero value limits nothing.
type Link struct {
	UplinkRate, DownlinkRate int64 // Bytes per second. Zero is unlimited.
	// MaxQueueDelay is the size of the drop-tail queue in each direction. Zero selects 250 ms.
	MaxQueueDelay time.Duration
	// RoundTrip is to the core of the Internet: the round trip between two homes is the sum of theirs, and that between their regions.
	RoundTrip time.Duration
	Region    Region
	LossShare float64 // Of the packets in each direction, 0 to 1.
}

// Region is an index of regionRoundTrips.
type Region uint8

var regionRoundTrips = [3][3]time.Duration{
	{0, 40 * time.Millisecond, 90 * time.Millisecond},
	{40 * time.Millisecond, 0, 150 * time.Millisecond},
	{90 * time.Millisecond, 150 * time.Millisecond, 0},
}

// GetRoundTripTo returns the round trip to the home with another link, without queues.
func (l Link) GetRoundTripTo(other Link) time.Duration {
	return l.RoundTrip + other.RoundTrip + regionRoundTrips[l.Region][other.Region]
}

const defaultMaxQueueDelay = 250 * time.Millisecond

// queue models one direction of a Link. Times are durations since the creation of the Network.
type queue struct{ idleAt time.Duration }

// admitPacket returns the time at which a packet has been transmitted, or false if it is dropped.
func (q *queue) admitPacket(arrival time.Duration, size int, rate int64, link *Link) (time.Duration, bool) {
	if rate > 0 {
		if q.idleAt-arrival > link.MaxQueueDelay {
			return 0, false
		}
		q.idleAt = max(q.idleAt, arrival) + time.Duration(int64(size)*int64(time.Second)/rate)
		arrival = q.idleAt
	}
	return arrival, link.LossShare == 0 || rand.Float64() >= link.LossShare
}
