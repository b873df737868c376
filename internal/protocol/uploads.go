package protocol

import (
	"encoding/binary"
	"time"
)

// A large document is a manifest, which is the object of its name, and chunks in the same group.
// A client opens an upload, stores the chunks, and then stores the manifest, whose commit publishes them.

// uploadRegistrations uses kinds 221 to 229.
var uploadRegistrations = []registration{
	register[OpenUpload](221, storeRoles).since(FormatVersioned),
	register[OpenedUpload](222, noRoles).since(FormatVersioned),
	register[EndUpload](223, storeRoles).since(FormatVersioned),
	register[CollectUploads](224, noRoles).since(FormatVersioned),
	register[DiscardOrphanedChunks](225, RoleAdministrator).since(FormatVersioned),
	register[ListChunks](226, readerRoles).since(FormatVersioned),
	register[TrimUpload](227, RoleAdministrator).since(FormatTolerance),
}

const (
	// MaxChunkCount is the number of values of ChunkIndex.
	MaxChunkCount = 1 << 16
	// MinUploadTimeout is the lowest OpenUpload.IdleTimeout.
	MinUploadTimeout = time.Second
	// MaxUploadTimeout is the highest.
	MaxUploadTimeout = 24 * time.Hour
)

// ChunkPrefix is what the IDs of the chunks of one upload have in common. It identifies that upload in the archive.
type ChunkPrefix [14]byte

// GetChunkPrefix returns the upload of a chunk.
func (id ObjectID) GetChunkPrefix() ChunkPrefix { return ChunkPrefix(id[:]) }

// GetChunkID returns the ID of one chunk of the upload.
func (p ChunkPrefix) GetChunkID(index ChunkIndex) (id ObjectID) {
	binary.BigEndian.PutUint16(id[copy(id[:], p[:]):], uint16(index))
	return id
}

// ManifestLink precedes the sealed attributes of a manifest, in its record and in its header. It is not encrypted,
// so that witnesses find the chunks, and a recovery restores it with the attributes. The zero value stands for an ordinary document.
type ManifestLink struct {
	Upload     ChunkPrefix
	ChunkCount int
}

const (
	// manifestMarker differs from every format version of package sealing, with which other attributes start.
	manifestMarker = 0xff
	// ManifestLinkSize is the length of an encoded ManifestLink, in bytes.
	ManifestLinkSize = 1 + len(ChunkPrefix{}) + 2
)

// IsManifest reports whether the link names an upload.
func (l ManifestLink) IsManifest() bool { return l.ChunkCount > 0 }

// AppendTo appends nothing for the zero value.
func (l ManifestLink) AppendTo(buffer []byte) []byte {
	if !l.IsManifest() {
		return buffer
	}
	return binary.BigEndian.AppendUint16(append(append(buffer, manifestMarker), l.Upload[:]...), uint16(l.ChunkCount-1))
}

// CutManifestLink splits the sealed attributes of any object.
func CutManifestLink(attributes []byte) (link ManifestLink, rest []byte) {
	if len(attributes) < ManifestLinkSize || attributes[0] != manifestMarker {
		return ManifestLink{}, attributes
	}
	return ManifestLink{ChunkPrefix(attributes[1:]), 1 + int(binary.BigEndian.Uint16(attributes[ManifestLinkSize-2:]))}, attributes[ManifestLinkSize:]
}

// OpenUpload lets the caller store the chunks of Upload, and then a manifest of them as Object.
// A repetition restarts the idle timeout. The reply is OpenedUpload.
type OpenUpload struct {
	Upload ChunkPrefix
	Object ObjectID
	// IdleTimeout is the time without a chunk or a repetition after which the group removes the chunks.
	IdleTimeout time.Duration
	// ResumeKey, if not zero, selects the caller's open upload of Object with that key instead, if there is one.
	ResumeKey RequestID
	// IsRenewal makes the reply CodeMissing unless Upload is still open.
	IsRenewal bool
}

// OpenedUpload is the reply to OpenUpload.
type OpenedUpload struct {
	Upload ChunkPrefix
}

// EndUpload removes an open upload of the caller with its chunks. It competes with the commit of the manifest, and the first in the log wins. The reply is Done.
type EndUpload struct {
	Upload ChunkPrefix
}

// CollectUploads ends the uploads whose idle timeout has passed, and removes the released chunks that their stripes no longer need.
// Only the leader proposes it. The reply is Done.
type CollectUploads struct {
	Elapsed time.Duration // Since this leader's previous command, on its own clock.
}

// DiscardOrphanedChunks removes the chunks that a recovery has left without an upload and without a manifest. The reply is Done.
type DiscardOrphanedChunks struct{}

// TrimUpload removes the chunks that a recovery has adopted although the manifest of their upload does not list them. The reply is Done.
// It has no effect unless Version is the recorded one.
type TrimUpload struct {
	Object  ObjectID
	Version Version
	Chunks  []ChunkIndex // Those of the manifest, in ascending order.
}

// ListChunks returns a RecordPage with the chunks of one upload in the order of their indexes, after a ReadIndex round.
type ListChunks struct {
	Upload ChunkPrefix
	Start  ChunkIndex
}

// ChunkStatus summarizes the chunks of one group. Every other count of a GroupStatus takes each chunk for a document.
type ChunkStatus struct {
	Count int64
	// UnprotectedCount is the part of ParityStatus.UnprotectedCount that is chunks, and UnprotectedManifestCount counts the protected manifests that have such a chunk.
	UnprotectedCount         int64
	UnprotectedManifestCount int64
	// The following fields are zero unless the group was rebuilt, and confirms absences.
	OrphanedCount   int64     // Of the chunks that no upload and no manifest names.
	IncompleteCount int64     // Of the manifests that lack the record of a chunk.
	Incomplete      []CopyRef // At most MaxBatchCount of those.
	// OpenUploads and Unlisted describe the chunks that no document lists, whose loss is that of no document.
	OpenUploads []ChunkPrefix
	Unlisted    []UnlistedChunkLoad
}

// UnlistedChunkLoad counts the chunks of one holder that are released or in an open upload, and that could not be decoded without it.
type UnlistedChunkLoad struct {
	Holder       PeerID
	Count        int64
	DamagedCount int64 // The part of Count that is damaged, and cannot be decoded now.
}

// StoredUpload is the replicated state of an open upload.
type StoredUpload struct {
	Upload      ChunkPrefix
	Object      ObjectID
	Client      PeerID
	ResumeKey   RequestID
	IdleTimeout time.Duration
	// IdleDuration is a lower bound. It omits the Elapsed of the first CollectUploads after the last activity, which WasActive marks.
	IdleDuration time.Duration
	WasActive    bool
}

func (*OpenUpload) markCommand()            {}
func (*EndUpload) markCommand()             {}
func (*CollectUploads) markCommand()        {}
func (*DiscardOrphanedChunks) markCommand() {}
func (*TrimUpload) markCommand()            {}
