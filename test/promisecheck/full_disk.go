package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"custody/internal/base/fsutil"
)

const (
	// tmpfsSize is above a peer's reserve, so that it accepts copies until the file system shrinks.
	tmpfsSize  = 16 << 30
	fillerName = "filler"
)

func mountTmpfs(path string) error {
	return runProgram("mount", "-t", "tmpfs", "-o", fmt.Sprintf("size=%d,mode=700", int64(tmpfsSize)), "tmpfs", path)
}

func (e *experiment) checkMountSupport() error {
	path, err := os.MkdirTemp(e.directory, "mount-")
	if err != nil {
		return err
	}
	if err := mountTmpfs(path); err != nil {
		return err
	}
	return runProgram("umount", path)
}

// fillTmpfs shrinks the file system at path, and allocates its remaining blocks.
func fillTmpfs(path string) (err error) {
	for size := int64(1 << 20); size < tmpfsSize; size *= 2 {
		// A size below the allocated one is invalid.
		if err = runProgram("mount", "-o", fmt.Sprintf("remount,size=%d", size), path); err == nil {
			break
		}
	}
	if err != nil {
		return err
	}
	filler, err := os.OpenFile(filepath.Join(path, fillerName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer filler.Close()
	for block := make([]byte, sectorSize); err == nil; {
		_, err = filler.Write(block)
	}
	if fsutil.IsNoSpace(err) {
		return nil
	}
	return err
}

// fillDisk moves a peer to a tmpfs, which fills up while it runs. The peer must then restart and evacuate on it.
func (f *fault) fillDisk(ctx context.Context) (err error) {
	peer := f.peers[0]
	directory, backup := peer.DataDirectory, getBackupPath(peer)
	f.killTargets()
	unlock := f.lockDisk(peer)
	if err = errors.Join(replaceTree(directory, backup), mountTmpfs(directory)); err == nil {
		err = runProgram("cp", "-a", backup+"/.", directory)
	}
	if unlock(); err == nil {
		err = f.evacuateFullDisk(ctx)
	}
	peer.Kill()
	defer f.lockDisk(peer)()
	err = errors.Join(err, os.RemoveAll(filepath.Join(directory, fillerName)), replaceTree(directory, backup), runProgram("umount", "--lazy", directory))
	if err != nil {
		return err
	}
	return errors.Join(replaceTree(backup, directory), f.endDanger(ctx))
}

func (f *fault) evacuateFullDisk(ctx context.Context) error {
	peer := f.peers[0]
	for range 2 {
		if err := peer.Restart(ctx); err != nil {
			return err
		}
		f.waitBetween(time.Second, 4*time.Second)
		if err := fillTmpfs(peer.DataDirectory); err != nil {
			return err
		}
		f.waitBetween(0, 4*time.Second)
		f.expectRunning(peer)
	}
	return f.evacuateTargets(ctx, "danger", "--wait", "--data-dir", peer.DataDirectory)
}
