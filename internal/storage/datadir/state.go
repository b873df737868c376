package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// The state and the revision are single values, each in a file of valueFileSize bytes: the format
// version and the value as text, padded with spaces. The file is overwritten in place. That is
// atomic within one sector, and needs no free space, so a peer on a full disk can start and report danger.
const (
	stateFileName    = "state"
	revisionFileName = "revision"
	valueFileSize    = 32
)

// ReadState returns the state that was last recorded.
func (d *Directory) ReadState() (protocol.PeerState, error) {
	text, err := d.readValue(stateFileName)
	if err != nil || text == "" {
		return protocol.PeerActive, err
	}
	for state := range protocol.PeerLeft + 1 {
		if state.String() == text {
			return state, nil
		}
	}
	return 0, fmt.Errorf("%s holds %q, expected active, danger, leaving or left: record a state with 'custody danger' or 'custody danger --clear'",
		d.getFilePath(stateFileName), text)
}

// WriteState durably records a state. A peer that is running applies it at its next check.
func (d *Directory) WriteState(state protocol.PeerState) error {
	return d.writeValue(stateFileName, state.String())
}

// RaiseRevision durably records and returns a revision above that of every earlier start.
// The wall clock raises it too, which covers a disk that was emptied or restored from a backup.
func (l *Locked) RaiseRevision(now protocol.Timestamp) (uint64, error) {
	// An unreadable file counts as an emptied one.
	text, _ := l.readValue(revisionFileName)
	previous, _ := strconv.ParseUint(text, 10, 63)
	revision := max(previous+1, uint64(max(now, 0)))
	return revision, l.writeValue(revisionFileName, strconv.FormatUint(revision, 10))
}

// readValue returns the empty string if no value was ever written completely.
func (d *Directory) readValue(name string) (string, error) {
	contents, err := os.ReadFile(d.getFilePath(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	text := strings.Trim(string(contents), "\x00 \r\n")
	if value, found := strings.CutPrefix(text, strconv.Itoa(formatVersion)+" "); found || text == "" {
		return value, nil
	}
	return "", fmt.Errorf("%s is damaged, or its format version is not %d", d.getFilePath(name), formatVersion)
}

func (d *Directory) writeValue(name, value string) error {
	if err := d.overwriteValue(name, value); err != nil {
		return err
	}
	return fsutil.SyncDirectory(d.Path)
}

// overwriteValue does not make the file's directory entry durable.
func (d *Directory) overwriteValue(name, value string) error {
	file, err := os.OpenFile(d.getFilePath(name), os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-*s\n", valueFileSize-1, fmt.Sprintf("%d %s", formatVersion, value))
	return errors.Join(err, file.Truncate(valueFileSize), fsutil.SyncData(file), file.Close())
}
