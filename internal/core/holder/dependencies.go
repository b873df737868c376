package holder

import (
	"custody/internal/core/bandwidth"
	"custody/internal/core/membership"
	"custody/internal/core/writemeter"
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
	// GetWriteLoad returns how fast the disk makes the bytes of transfers durable, and how long they now wait for that.
	GetWriteLoad() writemeter.Load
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

// Streamer sends copies to other peers, and derives copies from their shards.
type Streamer interface {
	membership.DialProber
	bandwidth.Shaper
	// Send streams the copies named by Sources and waits for the receiver's final reply.
	// It fails if the stream stalls. It skips a copy that is unreadable or was wiped.
	Send(stream OutgoingStream, done func(SendResult)) bandwidth.Stream
	// FetchColumns reads shards into memory, also from this peer itself, and passes one result for each column to done.
	// It fails if the stream stalls. cancel makes it end soon, and may be called at any time.
	FetchColumns(fetch *ColumnFetch, done func([]FetchedColumn)) (cancel func())
	// CreateDerivationWriter returns the writer of the outputs of jobs.
	CreateDerivationWriter(group protocol.GroupID, transfer protocol.TransferID, jobs []protocol.DerivationJob) DerivationWriter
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
	// ReportProgress restarts the timeouts of a sender that awaits the reply. It may follow WriteKeys.
	ReportProgress(done func())
	// Finish sends the final reply, an Outcome or an Error. It discards the bytes unless WriteKeys was called.
	Finish(reply protocol.Message)
}

// ColumnFetch is one request to the holder of some shards.
type ColumnFetch struct {
	Holder  protocol.PeerID
	Request protocol.ColumnRequest
	Lengths []int64 // Of each column's range. An answer with another length is an error.
}

// FetchedColumn is the answer for one column: an error, another holder than the one that was asked, or the bytes.
type FetchedColumn struct {
	Err    error
	Holder protocol.PeerID
	Bytes  []byte
}

// DerivationWriter computes the outputs of one derivation, and stores them like the objects of an IncomingStream.
// The holder calls ReserveSpace, ComputeRanges any number of times, SyncBytes and WriteKeys, each after the callback of the
// previous call. It may stop after any of them, and then calls Close exactly once.
type DerivationWriter interface {
	// ReserveSpace makes the size of all outputs count as used.
	ReserveSpace(done func(error))
	// ComputeRanges passes one result for each range to done. A range at offset 0 drops the outputs of any unfinished stripe.
	// Any other range continues the previous one, with the same sources. The last range of a stripe checks every digest.
	ComputeRanges(ranges []StripeRange, done func([]RangeResult))
	// SyncBytes makes the outputs of the finished stripes durable, under keys that are still only in memory, and passes their labels to done.
	SyncBytes(done func(verified []protocol.Label, err error))
	// WriteKeys is IncomingStream.WriteKeys.
	WriteKeys(history protocol.TimelineID, done func(error))
	// Close discards the bytes unless WriteKeys was called.
	Close()
}

// StripeRange has the same range of as many shards as decoding their stripe needs.
type StripeRange struct {
	JobIndex       int
	Offset, Length int64
	Sources        []ShardBytes
}

// ShardBytes is a range of the shard that Object supplies.
type ShardBytes struct {
	Object protocol.ObjectID
	Bytes  []byte
}

// RangeResult is the result of a StripeRange. An Err that neither other field explains ends the derivation.
type RangeResult struct {
	Err           error
	WrongSource   protocol.ObjectID // Its bytes differ from its digest.
	IsStripeWrong bool              // All sources match their digests, but a shard that was computed from them does not.
}
