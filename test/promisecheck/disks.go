package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"custody/internal/bench/testbed"
	"custody/internal/storage/datadir"
)

// lockDisk keeps an inspection from seeing a data directory that is half replaced.
func (e *experiment) lockDisk(peer *testbed.Peer) (unlock func()) {
	stored, _ := e.diskMutexes.LoadOrStore(peer, &sync.Mutex{})
	mutex := stored.(*sync.Mutex)
	mutex.Lock()
	return mutex.Unlock
}

func (e *experiment) inspectDisk(ctx context.Context, peer *testbed.Peer) ([]diskCopy, error) {
	defer e.lockDisk(peer)()
	return e.listCopies(ctx, peer)
}

func (e *experiment) listCopies(ctx context.Context, peer *testbed.Peer) ([]diskCopy, error) {
	copies, err := queryRows[diskCopy](ctx, e, "inspect", "--data-dir", peer.DataDirectory)
	for index := range copies {
		copies[index].Peer = peer.ID
	}
	return copies, err
}

// damageDisk kills a peer, applies damage to its files, and records the copies that it destroyed.
func (e *experiment) damageDisk(ctx context.Context, peer *testbed.Peer, damage func() error) error {
	peer.Kill()
	defer e.lockDisk(peer)()
	lostAt := e.history.getNow()
	before, err := e.listCopies(ctx, peer)
	if err = errors.Join(err, damage()); err != nil {
		return err
	}
	after, err := e.listCopies(ctx, peer)
	e.history.addLostCopies(lostAt, subtractCopies(before, after)...)
	return err
}

// replaceTree keeps permissions and holes, and accepts the control socket, unlike os.CopyFS.
func replaceTree(source, destination string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return runProgram("cp", "-a", source, destination)
}

// removeStoredData removes some of a peer's files, and keeps its identity.
func removeStoredData(peer *testbed.Peer, getPaths ...func(*datadir.Directory) string) error {
	directory, err := datadir.Open(peer.DataDirectory)
	for index := 0; index < len(getPaths) && err == nil; index++ {
		err = os.RemoveAll(getPaths[index](directory))
	}
	return err
}

func measureCustodyLog(peer *testbed.Peer) (size int64, err error) {
	directory, err := datadir.Open(peer.DataDirectory)
	if err != nil {
		return 0, err
	}
	err = visitFiles(directory.GetWitnessPath(), func(_ string, contents []byte) { size += int64(len(contents)) })
	return size, err
}

// countAddresses returns how many other peers have an address in the peer's identity file, and in its remaining files.
func (e *experiment) countAddresses(peer *testbed.Peer) (contactCount, addressCount int, err error) {
	contacts, others := map[*testbed.Peer]bool{}, map[*testbed.Peer]bool{}
	err = visitFiles(peer.DataDirectory, func(path string, contents []byte) {
		found := others
		if filepath.Base(path) == "identity.toml" {
			found = contacts
		}
		for _, other := range e.archive.GetPeers() {
			if other != peer && bytes.Contains(contents, []byte(other.Host.Advertise.String())) {
				found[other] = true
			}
		}
	})
	return len(contacts), len(others), err
}

// findPlaintext returns the files under root that contain a name or the contents of a document.
func findPlaintext(root string) (paths []string, err error) {
	err = visitFiles(root, func(path string, contents []byte) {
		if bytes.Contains(contents, []byte(plaintextMarker)) {
			paths = append(paths, path)
		}
	})
	return paths, err
}

// scanFiles records plaintext in the files of a stopped peer, and crashes in its log.
func (e *experiment) scanFiles(peer *testbed.Peer) error {
	for _, root := range []string{peer.DataDirectory, getBackupPath(peer), peer.LogPath} {
		paths, err := findPlaintext(root)
		if err != nil {
			return err
		}
		appendTo(e.history, &e.history.PlaintextFiles, paths...)
	}
	return visitFiles(peer.LogPath, func(path string, contents []byte) {
		if crash := testbed.FindCrash(contents); crash != nil {
			firstLine, _, _ := bytes.Cut(crash, []byte("\n"))
			appendTo(e.history, &e.history.ProcessFailures, fmt.Sprintf("%s: %s", path, firstLine))
		}
	})
}

func getBackupPath(peer *testbed.Peer) string { return peer.DataDirectory + ".backup" }

// visitFiles reads each regular file under root, which may be absent.
func visitFiles(root string, visit func(path string, contents []byte)) error {
	if _, err := os.Stat(root); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		contents, err := os.ReadFile(path)
		visit(path, contents)
		return err
	})
}
