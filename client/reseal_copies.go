package client

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"custody/internal/access/sealing"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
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
// It has the contents under block, then a copySource under trailerCipher, and then the size of that in 4 bytes.
// A file of release ba9d0474 has only the evidence after the contents.
type localCopy struct {
	path          string
	block         cipher.Block
	trailerCipher cipher.AEAD
}

// copySource describes the version that a localCopy was read from, so that it can be stored without a record.
type copySource struct {
	Info
	Evidence []byte
	// GroupGeneration is at most that of the group which served the version.
	GroupGeneration protocol.Generation
}

const (
	trailerLengthSize = 4
	maxCopySourceSize = 1 << 20
)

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
		if !isCopyPath(entry.Name()) && entry.Name() != fsutil.LockFileName {
			err = errors.Join(err, os.Remove(filepath.Join(d.path, entry.Name())))
		}
	}
	if err = cmp.Or(err, fsutil.SyncDirectory(filepath.Dir(d.path))); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

func isCopyPath(path string) bool {
	return filepath.Ext(path) == protectedExtension || filepath.Ext(path) == unprotectedExtension
}

// listPaths returns the paths of the copies by the object ID in their names.
func (d *copyDirectory) listPaths() (map[string][]string, error) {
	entries, err := os.ReadDir(d.path)
	paths := map[string][]string{}
	for _, entry := range entries {
		if id, _, _ := strings.Cut(entry.Name(), "-"); isCopyPath(entry.Name()) {
			paths[id] = append(paths[id], filepath.Join(d.path, entry.Name()))
		}
	}
	return paths, err
}

// closeDirectory removes the directory if isEmpty, which means that it has no copy.
func (d *copyDirectory) closeDirectory(isEmpty bool) error {
	if err := d.lock.Close(); err != nil || !isEmpty {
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
	trailerKey, _ := hkdf.Expand(sha256.New, key, "evidence", sealing.KeySize)
	block, _ := aes.NewCipher(key)
	trailerBlock, _ := aes.NewCipher(trailerKey)
	trailerCipher, _ := cipher.NewGCMWithRandomNonce(trailerBlock)
	return &localCopy{path, block, trailerCipher}
}

// openCopy is the inverse of getPath. If the file has no copySource, the result has only its ObjectID and Fingerprint.
func (d *copyDirectory) openCopy(path string) (saved *localCopy, source copySource, err error) {
	var id, fingerprint []byte
	if _, err := fmt.Sscanf(filepath.Base(path), "%x-%x-", &id, &fingerprint); err != nil || len(id) != len(source.ObjectID) || len(fingerprint) != len(source.Fingerprint) {
		return nil, source, fmt.Errorf("%s does not have the name of a local copy: move it away", path)
	}
	source.ObjectID, source.Fingerprint = ObjectID(id), sealing.Fingerprint(fingerprint)
	saved = d.newCopy(source.Info, path)
	file, err := os.Open(path)
	if err != nil {
		return nil, source, err
	}
	defer file.Close()
	_, err = saved.readSource(file, &source)
	return saved, source, err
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
		applied := d.client.session.GetApplied(source.ObjectID.GetGroup(d.client.groupCount))
		var encoded bytes.Buffer
		if err := gob.NewEncoder(&encoded).Encode(copySource{source.Info, stored.encoded, max(applied, protocol.Position(source.Version)).GetGeneration()}); err != nil {
			return err
		}
		sealed := saved.trailerCipher.Seal(nil, nil, encoded.Bytes(), nil)
		_, err := file.Write(binary.BigEndian.AppendUint32(sealed, uint32(len(sealed))))
		return err
	})
	if err != nil {
		return nil, cmp.Or(readErr, err)
	}
	return saved, nil
}

// readSource leaves source unchanged unless the open file of the copy ends in an intact copySource.
func (c *localCopy) readSource(file *os.File, source *copySource) (isFound bool, err error) {
	status, err := file.Stat()
	if err != nil || status.Size() < trailerLengthSize {
		return false, err
	}
	end, length := status.Size()-trailerLengthSize, make([]byte, trailerLengthSize)
	if _, err := file.ReadAt(length, end); err != nil {
		return false, err
	}
	size := int64(binary.BigEndian.Uint32(length))
	if size > min(end, maxCopySourceSize) {
		return false, nil
	}
	encoded, isIntact, err := c.readTrailer(file, end-size, size)
	if !isIntact {
		return false, err
	}
	return true, gob.NewDecoder(bytes.NewReader(encoded)).Decode(source)
}

func (c *localCopy) readTrailer(file *os.File, offset, maxSize int64) (plaintext []byte, isIntact bool, err error) {
	sealed, err := io.ReadAll(io.NewSectionReader(file, offset, maxSize))
	plaintext, openErr := c.trailerCipher.Open(nil, nil, sealed, nil)
	return plaintext, err == nil && openErr == nil, err
}

// readEvidence takes the open file of the copy, and the version that it was read from.
func (c *localCopy) readEvidence(file *os.File, info Info) (*StoredEvidence, error) {
	var source copySource
	isFound, err := c.readSource(file, &source)
	if err == nil && !isFound {
		source.Evidence, isFound, err = c.readTrailer(file, info.Size, 2*sealing.MaxTrailerSize)
	}
	if err == nil && !isFound {
		err = c.newDamageError()
	}
	return &StoredEvidence{name: info.Name, fingerprint: info.Fingerprint, encoded: source.Evidence}, err
}

// newReader yields the contents from the open file of the copy.
func (c *localCopy) newReader(file *os.File, size int64) io.Reader {
	return cipher.StreamReader{S: c.newKeyStream(), R: io.NewSectionReader(file, 0, size)}
}

func (c *localCopy) newDamageError() error {
	return fmt.Errorf("its local copy is damaged: remove %s", c.path)
}

func (c *localCopy) wasProtected() bool { return filepath.Ext(c.path) == protectedExtension }

func (c *localCopy) newKeyStream() cipher.Stream {
	return cipher.NewCTR(c.block, make([]byte, aes.BlockSize))
}
