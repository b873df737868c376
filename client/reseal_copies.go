package client

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"custody/internal/access/sealing"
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
// It has the contents under block, and then the evidence under evidenceCipher.
type localCopy struct {
	path           string
	block          cipher.Block
	evidenceCipher cipher.AEAD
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

// getPath includes the time, because a later deposit of the same contents has other evidence.
func (d *copyDirectory) getPath(info Info, extension string) string {
	return filepath.Join(d.path, fmt.Sprintf("%s-%x-%d%s", info.ObjectID, info.Fingerprint[:], info.ModifiedAt.UnixMilli(), extension))
}

func (d *copyDirectory) newCopy(info Info, path string) *localCopy {
	// These calls fail only for invalid sizes.
	key := d.client.keys.DeriveCopyKey(info.ObjectID, info.Fingerprint)
	evidenceKey, _ := hkdf.Expand(sha256.New, key, "evidence", sealing.KeySize)
	block, _ := aes.NewCipher(key)
	evidenceBlock, _ := aes.NewCipher(evidenceKey)
	evidenceCipher, _ := cipher.NewGCMWithRandomNonce(evidenceBlock)
	return &localCopy{path, block, evidenceCipher}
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
		var stored *StoredEvidence
		if _, readErr = source.WriteTo(cipher.StreamWriter{S: saved.newKeyStream(), W: file}); readErr == nil {
			stored, readErr = source.ReadStoredEvidence()
		}
		if readErr != nil {
			return readErr
		}
		_, err := file.Write(saved.evidenceCipher.Seal(nil, nil, stored.encoded, nil))
		return err
	})
	if err != nil {
		return nil, cmp.Or(readErr, err)
	}
	return saved, nil
}

// readEvidence takes the open file of the copy, and the version that it was read from.
func (c *localCopy) readEvidence(file *os.File, info Info) (*StoredEvidence, error) {
	sealed, err := io.ReadAll(io.NewSectionReader(file, info.Size, 2*sealing.MaxTrailerSize))
	if err != nil {
		return nil, err
	}
	stored := &StoredEvidence{name: info.Name, fingerprint: info.Fingerprint}
	if stored.encoded, err = c.evidenceCipher.Open(nil, nil, sealed, nil); err != nil {
		return nil, c.newDamageError()
	}
	return stored, nil
}

func (c *localCopy) newDamageError() error {
	return fmt.Errorf("its local copy is damaged: remove %s", c.path)
}

func (c *localCopy) wasProtected() bool { return filepath.Ext(c.path) == protectedExtension }

func (c *localCopy) newKeyStream() cipher.Stream {
	return cipher.NewCTR(c.block, make([]byte, aes.BlockSize))
}
