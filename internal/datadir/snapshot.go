package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"custody/internal/directory"
	"custody/internal/fsutil"
	"custody/internal/protocol"
)

// ReadTable returns the table that was last saved, plus the contacts of the invitation.
// If the file is unreadable, it returns the error and a table of the contacts alone.
func (d *Directory) ReadTable() (*directory.Table, error) {
	table := directory.NewTable(d.Invitation.GetArchive())
	path := d.getFilePath(snapshotFileName)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = table.MergeEncoded(encoded)
	}
	for _, contact := range d.Invitation.Contacts {
		if _, isKnown := table.GetPeer(contact.ID); !isKnown {
			// Revision 0 yields to any record that the peer itself has published.
			table.MergePeer(protocol.PeerRecord{ID: contact.ID, Address: contact.Address})
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return table, fmt.Errorf("%s: %w", path, err)
	}
	return table, nil
}

// SaveTable durably saves the result of Table.Encode. It replaces the file, which other directories may share.
func (l *Locked) SaveTable(encoded []byte) error {
	if err := l.CheckPresent(); err != nil {
		return err
	}
	return fsutil.WriteFile(l.getFilePath(snapshotFileName), encoded, fileMode)
}
