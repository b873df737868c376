package holder

import (
	"custody/internal/core/bandwidth"
	"custody/internal/core/membership"
	"custody/internal/protocol"
)

// The interfaces in this file are the holder's only access to disks and data
// connections. No method may block. Each callback runs exactly once, as its own
// reactor event, never before the method returns.

// Store holds the copies on the local disk.
type Store interface {
	membership.DiskProber
	// GetAvailableBytes returns how many more object bytes fit within the quota and the file system.
	// The whole size of a stream counts as used from the start of its ReceiveBytes.
	GetAvailableBytes() int64
	// GetRetainedBytes returns the disk space that GetAvailableBytes excludes because of RetainUnlabelledSpace.
	GetRetainedBytes() int64
	// Wipe durably destroys the keys of the copies and frees their bytes. It ignores absent copies.
	Wipe(group protocol.GroupID, copies []protocol.CopyRef, done func(error))
	// FindReadable reads every byte of the copies from the device, and passes those that match their digest to done.
	FindReadable(copies []protocol.CopyRef, done func(readable []protocol.CopyRef))
	// GetDamagedLabelCount returns the number of labels that are set aside, with the space that they may refer to.
	GetDamagedLabelCount() int
	// ReloadLabels reads the labels again, and passes the copies that it had not found before to done.
	ReloadLabels(done func(found []StoredBatch))
	// HasUnlabelledBytes reports whether the store still has space that had no label when the peer started.
	HasUnlabelledBytes() bool
	// MayLackLabels reports whether the store has such space, and no proof that it has read every label that it wrote.
	MayLackLabels() bool
	// MayLackGroupLabels is MayLackLabels for one group. It is false if the store's durable index shows that it had no label of that group.
	MayLackGroupLabels(group protocol.GroupID) bool
	// HasUnverifiedSlots reports whether a slot is neither valid nor marked as free, or the labels differ from those of a clean stop.
	HasUnverifiedSlots() bool
	// HasZeroedLabels reports whether such a slot cannot be a free one of an earlier release, and the volunteer has not cleared it.
	HasZeroedLabels() bool
	// RetainUnlabelledSpace prevents or permits the release of that space. Unless MayLackLabels holds, a transfer that needs it still gets it.
	RetainUnlabelledSpace(isRetained bool)
	// ReleaseUnlabelledSpace frees that space, unless it is retained or has a label now.
	ReleaseUnlabelledSpace()
	// LoadDamageRecord returns the record that was durable when the peer started.
	LoadDamageRecord() DamageRecord
	// SaveDamageRecord replaces the record in the background. A failing disk may lose it.
	SaveDamageRecord(record DamageRecord)
}

// StoredBatch is what the disk holds of one transfer when the peer starts.
type StoredBatch struct {
	Group    protocol.GroupID
	Transfer protocol.TransferID
	StoredAt protocol.Timestamp
	Labels   []protocol.Label
	History  protocol.TimelineID // Of the command that prepared Transfer.
}

// Streamer sends copies to other peers.
type Streamer interface {
	membership.DialProber
	bandwidth.Shaper
	// Send streams the copies named by Sources and waits for the receiver's final reply.
	// It fails if the stream stalls. It skips a copy that is unreadable or was wiped.
	Send(stream OutgoingStream, done func(SendResult)) bandwidth.Stream
}

// OutgoingStream describes one handoff stream.
type OutgoingStream struct {
	Receiver protocol.PeerID
	Header   protocol.StreamHeader
	Sources  []protocol.CopyRef // The local copy for each label of Header.
	// OnLastByte runs as its own event when the last byte is sent, unless the stream has ended.
	OnLastByte func()
}

// SendResult reports how a stream ended. It says nothing about custody.
type SendResult struct {
	Err     error
	Missing []protocol.CopyRef // Sources whose bytes are absent from the disk.
	Corrupt []protocol.CopyRef // Sources that failed authentication or the receiver's digest check.
}

// IncomingStream is a transfer whose header has arrived.
// The holder calls ReceiveBytes and WriteKeys at most once each, in that order, and then Finish exactly once.
type IncomingStream interface {
	// ReceiveBytes stores the objects, encrypted under keys that are still only in memory.
	// verified holds the labels whose bytes match their digest; the rest are discarded.
	// If the stream breaks or stalls, err tells so, and verified holds the objects that had arrived.
	ReceiveBytes(done func(verified []protocol.Label, err error))
	// Interrupt makes a running ReceiveBytes fail soon. It may be called at any time.
	Interrupt()
	// WriteKeys makes the bytes and keys of the verified objects durable and readable.
	// After a failure some copies may be readable, so the holder treats all of them as present.
	WriteKeys(history protocol.TimelineID, done func(error))
	// Finish sends the final reply, an Outcome or an Error. It discards the bytes unless WriteKeys was called.
	Finish(reply protocol.Message)
}
