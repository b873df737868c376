package directory

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"custody/internal/protocol"
)

// A directory file is the magic, a version byte, the CRC-32 of the body, and the body: a DirectorySnapshot.
// The checksum keeps a damaged revision or position from spreading through gossip.
const (
	fileMagic      = "CDIR"
	fileVersion    = 1
	versionOffset  = len(fileMagic)
	checksumOffset = versionOffset + 1
	fileHeaderSize = checksumOffset + crc32.Size
)

// Encode returns every entry in the directory file format.
func (t *Table) Encode() []byte {
	records := slices.AppendSeq(make([]protocol.PeerRecord, 0, t.Peers.GetUnexpiredCount()), t.Peers.store.iterateUnexpired)
	snapshot := t.createSnapshot(records)
	snapshot.ExpiredPeers = t.Peers.encodeExpiredPeers()
	return encodeFile(snapshot)
}

func (t *Table) createSnapshot(peers []protocol.PeerRecord) *protocol.DirectorySnapshot {
	entries := protocol.DirectoryEntries{Peers: peers, Routes: slices.Collect(t.Routes.iterateKnown), Orders: t.Orders.listSignedOrders(0)}
	return &protocol.DirectorySnapshot{
		OrderKey: t.archive.OrderKey, Entries: entries, Claims: t.claims,
		LateAbsences: t.Peers.lateAbsences.listEntries(), AbsencesKnownSince: t.Peers.lateAbsences.knownSince,
	}
}

// EncodeOrders is like Encode for only the orders that arrived after the first skippedCount.
func (t *Table) EncodeOrders(skippedCount int) []byte {
	entries := protocol.DirectoryEntries{Orders: t.Orders.listSignedOrders(skippedCount)}
	return encodeFile(&protocol.DirectorySnapshot{OrderKey: t.archive.OrderKey, Entries: entries})
}

func encodeFile(snapshot *protocol.DirectorySnapshot) []byte {
	file, _ := snapshot.MarshalMsg(make([]byte, fileHeaderSize, fileHeaderSize+snapshot.Msgsize())) // It fails only for a Payload.
	return fillFileHeader(file)
}

func fillFileHeader(file []byte) []byte {
	copy(file, fileMagic)
	file[versionOffset] = fileVersion
	binary.BigEndian.PutUint32(file[checksumOffset:], crc32.ChecksumIEEE(file[fileHeaderSize:]))
	return file
}

// MergeEncoded merges the result of Encode. A file that is damaged, or belongs to another archive, changes nothing.
func (t *Table) MergeEncoded(encoded []byte) error {
	if len(encoded) < fileHeaderSize || !bytes.HasPrefix(encoded, []byte(fileMagic)) {
		return protocol.NewError(protocol.CodeCorrupt, "directory file of %d bytes does not start with a %q header", len(encoded), fileMagic)
	}
	if version := encoded[versionOffset]; version != fileVersion {
		return protocol.NewError(protocol.CodeInvalid, "directory file has format version %d, expected %d: upgrade custody", version, fileVersion)
	}
	body := encoded[fileHeaderSize:]
	if actual, expected := crc32.ChecksumIEEE(body), binary.BigEndian.Uint32(encoded[checksumOffset:]); actual != expected {
		return protocol.NewError(protocol.CodeCorrupt, "directory file has checksum %08x, expected %08x", actual, expected)
	}
	var snapshot protocol.DirectorySnapshot
	if err := protocol.Decode(body, &snapshot); err != nil {
		return err
	}
	if !bytes.Equal(snapshot.OrderKey, t.archive.OrderKey) {
		return protocol.NewError(protocol.CodeInvalid, "directory file belongs to another archive: its order key is %x", snapshot.OrderKey)
	}
	t.claims = snapshot.Claims
	t.Peers.lateAbsences.mergeSnapshot(&snapshot)
	t.Peers.mergeExpiredPeers(snapshot.ExpiredPeers)
	return t.mergeEntries(&snapshot.Entries)
}

// GetLegacyClaims returns the generation claims that the directory file had before they got files of their own.
// The table carries them unchanged, so a crash during their migration loses none.
func (t *Table) GetLegacyClaims() []protocol.GenerationClaim { return t.claims }
