package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"custody/internal/access/profile"
	"custody/internal/base/fsutil"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// ReadTable returns the table that was last saved, plus the contacts of the invitation.
// If a file is unreadable, it returns the error and a table without that file's entries.
func (d *Directory) ReadTable() (*directory.Table, error) {
	table := directory.NewTable(d.Invitation.GetArchive())
	err := errors.Join(mergeTableFile(table, d.getFilePath(tableFileName)), mergeTableFile(table, d.getFilePath(orderFileName)))
	for _, contact := range d.Invitation.Contacts {
		if _, isKnown := table.Peers.GetPeer(contact.ID); !isKnown {
			// Revision 0 yields to any record that the peer itself has published.
			record := protocol.PeerRecord{ID: contact.ID, Address: contact.Address}
			if index := slices.IndexFunc(d.Invitation.Contacts, func(other profile.Contact) bool { return other.ID == contact.ID && other != contact }); index >= 0 {
				record.Reachability.SecondAddress = d.Invitation.Contacts[index].Address
			}
			table.Peers.MergePeer(record)
		}
	}
	return table, err
}

func mergeTableFile(table *directory.Table, path string) error {
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = table.MergeEncoded(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// HasOrderFile reports whether ReadTable may return orders that the directory file lacks.
func (d *Directory) HasOrderFile() bool {
	_, err := os.Stat(d.getFilePath(orderFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// SaveOrders durably replaces the order file by a result of directory.Table.EncodeOrders.
func (l *Locked) SaveOrders(encoded []byte) error {
	if err := l.CheckPresent(); err != nil {
		return err
	}
	return fsutil.WriteFile(l.getFilePath(orderFileName), encoded, fileMode)
}

// retainedContactCount is the number of other peers in the directory file under RetainContacts.
const retainedContactCount = 8

// Retention tells which addresses of other peers a data directory keeps. Whoever seizes the disk can read them.
type Retention int

// The retentions.
const (
	RetainAll      Retention = iota
	RetainContacts           // A few, and those of the invitation. They suffice to rejoin.
	RetainNone
)

// GetEmptyRetention returns the Retention of an evacuating peer whose disk has no copy and no custody log.
func GetEmptyRetention(state protocol.PeerState) Retention {
	if state == protocol.PeerLeft {
		return RetainNone
	}
	return RetainContacts
}

// EncodedTable is the contents of a directory file. Later changes of the table do not affect it.
type EncodedTable struct {
	encoded   []byte
	retention Retention
}

// EncodeTable encodes the orders and routes of table, and the peers that retention permits. Under RetainNone it encodes nothing.
func (d *Directory) EncodeTable(table *directory.Table, retention Retention) EncodedTable {
	switch retention {
	case RetainContacts:
		return EncodedTable{table.EncodeWithContacts(d.Identity.ID, retainedContactCount), retention}
	case RetainNone:
		// The peer never starts again, and an alert on a default domain names the host of another peer.
		return EncodedTable{directory.NewTable(table.GetArchive()).Encode(), retention}
	}
	return EncodedTable{table.Encode(), retention}
}

// SaveTable durably replaces the directory file, which other directories may share. It always erases
// the replaced one, because free blocks would otherwise keep the addresses that a later Retention removes.
func (l *Locked) SaveTable(table EncodedTable) error {
	if err := l.CheckPresent(); err != nil {
		return err
	}
	err := fsutil.WriteFileErasingPrevious(l.getFilePath(tableFileName), table.encoded, fileMode)
	if fsutil.IsNoSpace(err) && table.retention != RetainAll {
		// After a crash the file may be unreadable, and gossip then restores it.
		err = fsutil.OverwriteFile(l.getFilePath(tableFileName), table.encoded, fileMode)
	}
	if err == nil && table.retention == RetainNone && l.HasOrderFile() {
		_ = fsutil.OverwriteFile(l.getFilePath(orderFileName), table.encoded, fileMode) // Its removal alone would leave the bytes in free blocks.
	}
	if err == nil {
		_ = os.Remove(l.getFilePath(orderFileName)) // If it remains, it only repeats orders of the directory file.
	}
	if table.retention == RetainNone {
		err = errors.Join(err, l.eraseContacts())
	}
	return err
}

// ReduceAddresses applies GetEmptyRetention to the files of a peer that is not running.
// It does nothing while a process that is starting or stopping has the lock, because that one does the same.
func (d *Directory) ReduceAddresses(state protocol.PeerState) error {
	locked, err := d.Lock()
	if errors.Is(err, fsutil.ErrLocked) {
		return nil
	}
	if err != nil {
		return err
	}
	table, _ := d.ReadTable() // An unreadable file is replaced, as the peer would replace it.
	return errors.Join(locked.SaveTable(d.EncodeTable(table, GetEmptyRetention(state))), locked.Close())
}
