package protocol

import "time"

const (
	// MaxLargeDocumentSize is the largest plaintext of a manifest's chunks, in bytes.
	MaxLargeDocumentSize = 64 << 30
	// MaxChunkSize is the largest plaintext of one chunk, in bytes.
	MaxChunkSize = 4 << 20
	// MaxDocumentSize is the largest plaintext document in one object, in bytes.
	MaxDocumentSize = 256 << 20
	// MaxObjectSize is the largest sealed object, in bytes: a document plus sealing overhead.
	MaxObjectSize = MaxDocumentSize + 1<<20
	// MaxSealedNameSize is the largest SealedName, in bytes.
	MaxSealedNameSize = 24 << 10
	// MaxAttributesSize is the largest sealed attribute block, in bytes.
	MaxAttributesSize = 8 << 10
	// MaxBatchCount is the largest number of objects in one transfer.
	MaxBatchCount = 1024
	// MaxBatchSize is the largest transfer of more than one object, in bytes.
	MaxBatchSize = 16 << 20
	// MaxPaddingSize is the largest StreamHeader.PaddingSize.
	MaxPaddingSize = 12 << 20
	// MaxReadBatchCount is the largest number of objects in one ReadBatchRequest.
	MaxReadBatchCount = 128
	// MaxCopyRefCount is the largest number of copies that one message may name.
	MaxCopyRefCount = 4096
	// MaxAskedPeerCount is the largest number of peers in one RecordProgress.
	MaxAskedPeerCount = 65536
	// MaxMessageSize is the largest encoded message, in bytes.
	MaxMessageSize = 4 << 20
	// MaxCommandSize is the largest encoded log command, in bytes.
	MaxCommandSize = 1 << 20
	// MaxGroupCount is the largest number of witness groups in an archive.
	MaxGroupCount = 16384
	// MinVoterCount is the smallest number of voters with which a group accepts commands.
	MinVoterCount = 3
	// GracePeriod is the time past its epoch after which an object is overdue.
	GracePeriod = 60 * time.Second
)
