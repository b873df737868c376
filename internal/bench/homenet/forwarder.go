package homenet

import (
	"container/heap"
	"sync"
	"time"
)

const (
	// homesPerForwarder keeps a forwarder below one core when all its uplinks carry 20 Mbit/s.
	homesPerForwarder = 8
	// tick is the period at which a forwarder reads and delivers. Waking for every packet would cost more than carrying it.
	tick        = time.Millisecond
	maxLateness = 10 * time.Millisecond
	// unshapedPollTimeout bounds how long an idle forwarder overlooks SetShaping and Close.
	unshapedPollTimeout = 20 * time.Millisecond

	// tunnelQueueLength is the number of packets that wait in the kernel for a forwarder that is late.
	tunnelQueueLength = 8192
	// maxReadCount bounds the packets that one home contributes to one tick.
	maxReadCount = 256
	// offloadHeaderSize is the size of the virtio_net_hdr before each packet. It passes unchanged, so no checksum is computed.
	offloadHeaderSize = 10
	maxFrameSize      = offloadHeaderSize + 1<<16
	mtu               = 1500
)

// packet is in flight to a home.
type packet struct {
	frame       []byte // The offload header and the IP packet.
	destination *Home
	dueAt       time.Duration
	sequence    uint64 // Keeps the order of packets with equal dueAt.
	// hasPassedDownlink is false while dueAt is the arrival at the destination's queue.
	hasPassedDownlink bool
}

var packetPool = sync.Pool{New: func() any { return &packet{frame: make([]byte, 0, offloadHeaderSize+mtu)} }}

func getWireSize(frame []byte) int { return len(frame) - offloadHeaderSize + ethernetHeaderSize }

// forwarder reads what its homes send, and writes what they receive.
type forwarder struct {
	network *Network
	poller  *poller

	mutex        sync.Mutex
	inFlight     packetHeap
	nextSequence uint64
}

func (f *forwarder) forwardPackets() {
	defer f.poller.close()
	dedicateThread()
	n, buffer := f.network, make([]byte, maxFrameSize)
	for !n.isClosed.Load() {
		start, isShaped, timeout := time.Now(), n.isShaped.Load(), unshapedPollTimeout
		if isShaped {
			timeout = 0
		}
		f.poller.visitReadable(timeout, func(index int) {
			if home := n.homes[index].Load(); home != nil {
				f.readPackets(home, buffer)
			}
		})
		f.deliverDuePackets()
		if isShaped {
			sleepThread(tick - time.Since(start))
		}
	}
}

func (f *forwarder) readPackets(source *Home, buffer []byte) {
	n := f.network
	now, isShaped, isBlocked, link := time.Since(n.createdAt), n.isShaped.Load(), *n.isBlocked.Load(), source.link.Load()
	for range maxReadCount {
		frame, err := source.tunnel.readFrame(buffer)
		if len(frame) < offloadHeaderSize {
			n.recordFailure(err)
			return
		}
		destination := n.findDestination(frame[offloadHeaderSize:])
		if destination == nil || isBlocked(source, destination) {
			continue
		}
		if !isShaped {
			n.recordFailure(destination.tunnel.writeFrame(frame))
			continue
		}
		sentAt, isAdmitted := source.uplink.admitPacket(now, getWireSize(frame), link.UplinkRate, link)
		if !isAdmitted {
			source.droppedPacketCount.Add(1)
			continue
		}
		source.sentByteCount.Add(uint64(getWireSize(frame)))
		// On average a packet waits half a tick to be read, and half a tick to be written.
		delay := max(link.GetRoundTripTo(*destination.link.Load())/2-tick, 0)
		queued := packetPool.Get().(*packet)
		*queued = packet{frame: append(queued.frame[:0], frame...), destination: destination, dueAt: sentAt + delay}
		destination.forwarder.pushPacket(queued)
	}
}

func (f *forwarder) deliverDuePackets() {
	now := time.Since(f.network.createdAt)
	for due := f.popDuePacket(now); due != nil; due = f.popDuePacket(now) {
		home := due.destination
		if !due.hasPassedDownlink {
			link := home.link.Load()
			due.dueAt, due.hasPassedDownlink = home.downlink.admitPacket(due.dueAt, getWireSize(due.frame), link.DownlinkRate, link)
			if !due.hasPassedDownlink {
				home.droppedPacketCount.Add(1)
				packetPool.Put(due)
			} else {
				f.pushPacket(due)
			}
			continue
		}
		home.deliveredPacketCount.Add(1)
		home.receivedByteCount.Add(uint64(getWireSize(due.frame)))
		if now-due.dueAt > maxLateness {
			home.latePacketCount.Add(1)
		}
		f.network.recordFailure(home.tunnel.writeFrame(due.frame))
		packetPool.Put(due)
	}
}

func (f *forwarder) pushPacket(queued *packet) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	queued.sequence = f.nextSequence
	f.nextSequence++
	heap.Push(&f.inFlight, queued)
}

// popDuePacket returns nil if no packet is due.
func (f *forwarder) popDuePacket(now time.Duration) *packet {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.inFlight) == 0 || f.inFlight[0].dueAt > now {
		return nil
	}
	return heap.Pop(&f.inFlight).(*packet)
}

// packetHeap implements heap.Interface, with the earliest packet first.
type packetHeap []*packet

func (h packetHeap) Len() int             { return len(h) }
func (h packetHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }
func (h *packetHeap) Push(element any)    { *h = append(*h, element.(*packet)) }

func (h packetHeap) Less(left, right int) bool {
	return h[left].dueAt < h[right].dueAt || h[left].dueAt == h[right].dueAt && h[left].sequence < h[right].sequence
}

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
