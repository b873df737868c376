package client

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"custody/internal/base/fsutil"
)

// The extension of a copy tells whether parity protected the version that it was read from.
const (
	protectedExtension   = ".protected"
	unprotectedExtension = ".unprotected"
)

// copyDirectory has encrypted copies of the documents that a rotation replaces. A copy is durable before
// its document is stored, and stays until parity protects the new version, so a later run can repair what this one leaves.
type copyDirectory struct {
	client *Client
	path   string
	lock   *fsutil.Lock
}

// localCopy is a file of a copyDirectory. Its name and its key follow from the document's ID and contents.
type localCopy struct {
	path  string
	block cipher.Block
}

// openCopyDirectory finds the directory of an earlier run for prefix in parent, and removes its incomplete files.
func (c *Client) openCopyDirectory(parent, prefix string) (*copyDirectory, error) {
	d := &copyDirectory{client: c, path: filepath.Join(cmp.Or(parent, c.options.SpoolDirectory, os.TempDir()), "custody-reseal-"+c.GetObjectID(prefix).String())}
	err := fsutil.CreatePrivateDirectory(d.path)
	if err == nil {
		d.lock, err = fsutil.LockDirectory(d.path)
	}
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if extension := filepath.Ext(entry.Name()); extension != protectedExtension && extension != unprotectedExtension && entry.Name() != fsutil.LockFileName {
			err = errors.Join(err, os.Remove(filepath.Join(d.path, entry.Name())))
		}
	}
	if err = cmp.Or(err, fsutil.SyncDirectory(filepath.Dir(d.path))); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

// closeDirectory removes the copies only if isFinished.
func (d *copyDirectory) closeDirectory(isFinished bool) error {
	if err := d.lock.Close(); err != nil || !isFinished {
		return err
	}
	return os.RemoveAll(d.path)
}

func (d *copyDirectory) getPath(info Info, extension string) string {
	return filepath.Join(d.path, fmt.Sprintf("%s-%x%s", info.ObjectID, info.Fingerprint[:], extension))
}

func (d *copyDirectory) newCopy(info Info, path string) *localCopy {
	block, _ := aes.NewCipher(d.client.keys.DeriveCopyKey(info.ObjectID, info.Fingerprint)) // The key has a valid size.
	return &localCopy{path, block}
}

// findCopy returns nil unless a copy has the contents that info describes.
func (d *copyDirectory) findCopy(info Info) (*localCopy, error) {
	for _, extension := range []string{protectedExtension, unprotectedExtension} {
		path := d.getPath(info, extension)
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			return d.newCopy(info, path), err
		}
	}
	return nil, nil
}

func (d *copyDirectory) saveCopy(source *Reader, isProtected bool) (*localCopy, error) {
	extension := unprotectedExtension
	if isProtected {
		extension = protectedExtension
	}
	saved := d.newCopy(source.Info, d.getPath(source.Info, extension))
	var readErr error // Its message must not be that of a failed write.
	err := fsutil.ReplaceFile(saved.path, 0o600, func(file io.Writer) error {
		_, readErr = source.WriteTo(cipher.StreamWriter{S: saved.newKeyStream(), W: file})
		return readErr
	})
	if err != nil {
		return nil, cmp.Or(readErr, err)
	}
	return saved, nil
}

func (c *localCopy) wasProtected() bool { return filepath.Ext(c.path) == protectedExtension }

func (c *localCopy) newKeyStream() cipher.Stream {
	return cipher.NewCTR(c.block, make([]byte, aes.BlockSize))
}
