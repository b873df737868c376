package blobstore

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/internal/storage/crc"
)

// After a power failure no checksum proves that every label was read. The file groupFileName then still bounds the groups
// whose labels may be unread, because it includes the group of every label at all times: a group is added durably before its
// first label is written. Its removal needs no sync, because an outdated file only has more groups.
//
// The file is the CRC-32C of a groupSet, and that set. The first sector has the checksum and the groups of a usual archive,
// so an interrupted write rarely tears it. A file that is absent or invalid stands for all groups.
const (
	groupFileName     = "groups"
	groupChecksumSize = 4
)

// groupSet has one bit for each group.
type groupSet [protocol.MaxGroupCount / 8]byte

func getAllGroups() (all groupSet) {
	for index := range all {
		all[index] = 0xff
	}
	return all
}

func (s *groupSet) addGroup(id protocol.GroupID) { s[id%protocol.MaxGroupCount/8] |= 1 << (id % 8) }

func (s *groupSet) hasGroup(id protocol.GroupID) bool {
	return s[id%protocol.MaxGroupCount/8]&(1<<(id%8)) != 0
}

// groupIndex maintains groupFileName.
type groupIndex struct {
	path    string
	atStart groupSet // Constant after Open.

	mutex   sync.Mutex
	file    *os.File
	written groupSet // What the file stands for.
	durable groupSet // The groups that the file has after any power failure.
	// isRemovalPending is set while the directory may durably have a former file. Open syncs the directory.
	isRemovalPending bool
}

// loadFile takes the valid labels of the start. A file that lacks one of their groups is outdated, as after a run of an earlier release.
func (g *groupIndex) loadFile(directory string, labels []slot) {
	g.path = filepath.Join(directory, groupFileName)
	g.atStart = readGroupFile(g.path)
	if g.atStart != readGroupFile(g.path) { // Nothing is erased on one read.
		g.atStart = getAllGroups()
	}
	for index := range labels {
		if !g.atStart.hasGroup(labels[index].batch.group) {
			g.atStart = getAllGroups()
		}
	}
	g.written = g.atStart
}

func readGroupFile(path string) groupSet {
	device, err := fsutil.OpenDeviceReader(path)
	if err != nil {
		return getAllGroups()
	}
	defer device.Close()
	contents := make([]byte, groupChecksumSize+len(groupSet{}))
	if _, err := device.ReadAt(contents, 0); err != nil || binary.LittleEndian.Uint32(contents) != crc.ComputeChecksum(contents[groupChecksumSize:]) {
		return getAllGroups()
	}
	return groupSet(contents[groupChecksumSize:])
}

// MayLackGroupLabels reports whether a label that the store has not read may belong to a group. It makes no system call.
func (s *Store) MayLackGroupLabels(id protocol.GroupID) bool {
	return s.MayLackLabels() && s.groups.atStart.hasGroup(id)
}

// listLabelledGroups includes the batches that are being written, and the labels that may be unread.
func (s *Store) listLabelledGroups() (groups groupSet) {
	if s.MayLackLabels() {
		groups = s.groups.atStart
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id := range s.batches {
		groups.addGroup(id.group)
	}
	return groups
}

// indexGroup makes the file durably include the group of a registered batch, or else removes the file.
func (s *Store) indexGroup(id protocol.GroupID) error {
	g := &s.groups
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.durable.hasGroup(id) {
		return nil
	}
	if err := s.CheckFiles(); err != nil { // The path may now be that of another store.
		return err
	}
	groups := s.listLabelledGroups()
	if g.writeFile(groups) == nil && g.syncFile() == nil {
		g.durable = groups
		return nil
	}
	return errors.Join(g.removeFile(), g.syncDirectory())
}

// pruneGroupIndex removes the groups without a label from the file, and the file from a store without bytes.
// After an error the file has those groups still, or is invalid.
func (s *Store) pruneGroupIndex() {
	g := &s.groups
	g.mutex.Lock()
	defer g.mutex.Unlock()
	groups := s.listLabelledGroups()
	isEmpty := groups == groupSet{} && !s.allocator.hasUnlabelledBytes.Load()
	switch {
	case !isEmpty && groups == g.written, g.file == nil && s.CheckFiles() != nil:
	case isEmpty:
		_ = g.removeFile()
	default:
		_ = g.writeFile(groups)
	}
}

// writeFile requires mutex.
func (g *groupIndex) writeFile(groups groupSet) (err error) {
	if g.file == nil {
		if g.file, err = os.OpenFile(g.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	for index := range g.durable {
		g.durable[index] &= groups[index]
	}
	contents := append(binary.LittleEndian.AppendUint32(nil, crc.ComputeChecksum(groups[:])), groups[:]...)
	if _, err = g.file.WriteAt(contents, 0); err == nil {
		g.written = groups
	}
	return err
}

// syncFile requires mutex.
func (g *groupIndex) syncFile() error {
	if err := fsutil.SyncData(g.file); err != nil {
		return err
	}
	return g.syncDirectory()
}

// syncDirectory keeps a power failure from restoring a removed file. It requires mutex.
func (g *groupIndex) syncDirectory() error {
	if !g.isRemovalPending {
		return nil
	}
	err := fsutil.SyncDirectory(filepath.Dir(g.path))
	g.isRemovalPending = err != nil
	return err
}

// removeFile requires mutex.
func (g *groupIndex) removeFile() error {
	g.closeFile()
	g.written, g.durable = getAllGroups(), groupSet{}
	err := os.Remove(g.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	g.isRemovalPending = true
	return err
}

// closeFile requires mutex.
func (g *groupIndex) closeFile() {
	if g.file != nil {
		_, g.file = g.file.Close(), nil
	}
}

// closeGroupIndex must follow closeFiles, after which CheckFiles keeps the file from being opened again.
func (s *Store) closeGroupIndex() {
	s.groups.mutex.Lock()
	defer s.groups.mutex.Unlock()
	s.groups.closeFile()
}
