package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// maxSaveAttemptCount bounds the handoffs that SaveKeptCopy follows.
const maxSaveAttemptCount = 8

// RecordedCopy describes a current or a kept copy.
type RecordedCopy struct {
	ID         string          `json:"id"`   // The object ID, a dot and the version.
	Name       string          `json:"name"` // Empty if no record has a readable name that belongs to the object.
	Holder     protocol.PeerID `json:"holder"`
	SealedSize int64           `json:"sealed_size" table:"size"`
	// Damage is empty or the name of a protocol.Code: that of CodeUnrecovered if a recovery found only the record or the label of the copy.
	Damage string `json:"damage,omitempty"`
	// IsChunk means that the copy is only one part of a large document.
	IsChunk bool `json:"is_chunk,omitempty" table:"-"`

	ref         protocol.CopyRef
	isDecodable bool
}

// DescribeRecords decrypts the names of records.
func (a *Admin) DescribeRecords(records []protocol.Record) ([]RecordedCopy, error) {
	copies := make([]RecordedCopy, len(records))
	for index := range records {
		record, label := &records[index], records[index].Label
		copies[index] = RecordedCopy{
			ID: fmt.Sprintf("%s.%d", label.Object, label.Version), Holder: record.GetHolder(), SealedSize: label.Size, ref: label.GetRef(), isDecodable: record.IsDecodable,
			IsChunk: label.Object.IsChunk(),
		}
		if record.Damage != protocol.CodeOK {
			copies[index].Damage = record.Damage.String()
		}
		keys := a.keys.SelectByID(label.Object)
		if name, err := keys.OpenName(record.Name); err == nil && keys.GetObjectID(name) == label.Object {
			copies[index].Name = name
		}
	}
	return copies, nil
}

func (a *Admin) listRecordedCopies(ctx context.Context, group protocol.GroupID, query protocol.ListRecords, isSelected func(holder protocol.PeerID) bool) ([]RecordedCopy, error) {
	var records []protocol.Record
	for {
		page, err := callGroup[*protocol.RecordPage](ctx, a, group, new(query))
		if err != nil {
			return nil, err
		}
		records = append(records, slices.DeleteFunc(page.Records, func(record protocol.Record) bool { return !isSelected(record.GetHolder()) })...)
		query.Start = page.Next
		if !page.HasMore {
			return a.DescribeRecords(records)
		}
	}
}

// ListKeptCopies returns the copies that the recoveries of a group have kept without judging them.
func (a *Admin) ListKeptCopies(ctx context.Context, group protocol.GroupID) ([]RecordedCopy, error) {
	if err := cmp.Or(a.checkAdministrator(), a.checkGroupID(group)); err != nil {
		return nil, err
	}
	if _, status, err := a.GetGroupStatus(ctx, group, protocol.GetGroupStatus{}); err != nil || !status.KeepsVersions {
		return nil, err
	}
	return a.listRecordedCopies(ctx, group, protocol.ListRecords{ListsKept: true}, func(protocol.PeerID) bool { return true })
}

// SaveKeptCopy writes the document in a kept copy to path, with mode 0600, and returns its name. After an error path is unchanged.
func (a *Admin) SaveKeptCopy(ctx context.Context, kept RecordedCopy, path string) (name string, err error) {
	reader, err := client.NewFromSession(a.session, a.profile.SealingKey, client.Options{})
	if err != nil {
		return "", err
	}
	defer reader.Close()
	for attemptCount := 1; ; attemptCount++ {
		err = fsutil.ReplaceFile(path, 0o600, func(file io.Writer) (err error) {
			name, err = reader.CopyKeptVersion(ctx, kept.ref.Object, kept.ref.Version, kept.Holder, file)
			return err
		})
		if err == nil || attemptCount == maxSaveAttemptCount {
			return name, err
		}
		query := &protocol.ConfirmRead{Object: kept.ref.Object, KeptVersion: kept.ref.Version}
		location, locationErr := callGroup[*protocol.Location](ctx, a, kept.ref.Object.GetGroup(a.GetArchive().GroupCount), query)
		if locationErr != nil || location.Copy == kept.ref {
			return "", err
		}
		kept.Holder, kept.ref = location.Holder, location.Copy
	}
}

// DiscardKeptCopies makes kept copies of a group obsolete, so that their holders wipe them.
func (a *Admin) DiscardKeptCopies(ctx context.Context, group protocol.GroupID, copies []RecordedCopy) error {
	for batch := range slices.Chunk(copies, protocol.MaxBatchCount) {
		command := &protocol.DiscardVersions{}
		for _, kept := range batch {
			command.Versions = append(command.Versions, kept.ref)
		}
		if _, err := callGroup[*protocol.Outcome](ctx, a, group, command); err != nil {
			return err
		}
	}
	return nil
}
