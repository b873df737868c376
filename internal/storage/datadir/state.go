package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// The state and the revision are single values, each in a file of valueFileSize bytes: the format
// version and the value as text, padded with spaces. The file is overwritten in place. That is
// atomic within one sector, and needs no free space, so a peer on a full disk can start and report danger.
//
// A full copy-on-write file system refuses even that. The state file is then replaced by a hole, which needs
// no block, and whose length is the state's number times stateHoleUnit.
const (
	stateFileName    = "state"
	revisionFileName = "revision"
	valueFileSize    = 32
	stateHoleUnit    = fsutil.PageSize
)

// ReadState returns the state that was last recorded.
func (d *Directory) ReadState() (protocol.PeerState, error) {
	text, size, err := d.readValue(stateFileName)
	if err != nil {
		return protocol.PeerActive, err
	}
	if text == "" && size%stateHoleUnit != 0 { // A power failure has destroyed the sector.
		return 0, fmt.Errorf("%s is damaged: record a state with 'custody danger' or 'custody danger --clear'", d.getFilePath(stateFileName))
	}
	if text == "" {
		text = protocol.PeerState(size / stateHoleUnit).String()
	}
	for state := range protocol.PeerLeft + 1 {
		if state.String() == text {
			return state, nil
		}
	}
	return 0, fmt.Errorf("%s holds %q, expected active, danger, leaving or left: record a state with 'custody danger' or 'custody danger --clear'",
		d.getFilePath(stateFileName), text)
}

// GetStateTime returns the time at which the state was last recorded, or zero if it is unknown.
func (d *Directory) GetStateTime() protocol.Timestamp {
	status, err := os.Stat(d.getFilePath(stateFileName))
	if err != nil {
		return 0
	}
	return protocol.NewTimestamp(status.ModTime())
}

// UpdateState records the state that choose returns for the previous one, and no other UpdateState runs in between.
// An unreadable state counts as danger. Nothing follows protocol.PeerLeft.
func (d *Directory) UpdateState(choose func(previous protocol.PeerState) protocol.PeerState) error {
	defer fsutil.SerializeDirectoryAccess(d.Path)()
	previous, err := d.ReadState()
	if err != nil {
		previous = protocol.PeerDanger
	}
	if previous == protocol.PeerLeft {
		return nil
	}
	return d.WriteState(choose(previous))
}

// WriteState durably records a state. A peer that is running applies it at its next check.
func (d *Directory) WriteState(state protocol.PeerState) error {
	defer fsutil.InheritDirectoryOwner(d.getFilePath(stateFileName))
	if err := d.writeValue(stateFileName, state.String()); !fsutil.IsNoSpace(err) {
		return err
	}
	return fsutil.WriteHole(d.getFilePath(stateFileName), int64(state)*stateHoleUnit, fileMode)
}

// RaiseRevision durably records and returns a revision above that of every earlier start.
// The wall clock raises it too, which covers a disk that was emptied or restored from a backup.
// It returns the revision also if it cannot record it.
func (l *Locked) RaiseRevision(now protocol.Timestamp) (uint64, error) {
	// An unreadable file counts as an emptied one.
	text, _, _ := l.readValue(revisionFileName)
	previous, _ := strconv.ParseUint(text, 10, 63)
	// To other peers a step of 1 is no restart. The random part separates two starts from one backup whose clocks are behind.
	const minStep, randomStepCount = 2, 512
	revision := max(previous+minStep+rand.Uint64N(randomStepCount), uint64(max(now, 0)))
	return revision, l.writeValue(revisionFileName, strconv.FormatUint(revision, 10))
}

// readValue returns the empty string if no value was ever written completely.
func (d *Directory) readValue(name string) (value string, fileSize int, err error) {
	contents, err := os.ReadFile(d.getFilePath(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", 0, err
	}
	text := strings.Trim(string(contents), "\x00 \r\n")
	if value, found := strings.CutPrefix(text, strconv.Itoa(formatVersion)+" "); found || text == "" {
		return value, len(contents), nil
	}
	return "", 0, fmt.Errorf("%s is damaged, or its format version is not %d", d.getFilePath(name), formatVersion)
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
	if _, err := fmt.Fprintf(file, "%-*s\n", valueFileSize-1, fmt.Sprintf("%d %s", formatVersion, value)); err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(file.Truncate(valueFileSize), fsutil.SyncData(file), file.Close())
}
