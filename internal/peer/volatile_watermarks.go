package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"custody/internal/base/fsutil"
	"custody/internal/core/multiraft"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

const (
	// watermarkSlotSize divides the page size, so that a killed process leaves no slot half written.
	watermarkSlotSize = 32
)

// watermarkFile implements multiraft.WatermarkStore with a sparse file that has one slot for each group.
// Its name has the boot ID of the kernel, so it is void after a reboot even if its directory is not in memory.
type watermarkFile struct {
	path   string // Empty once the file cannot be used.
	file   *os.File
	logger *slog.Logger
}

// openWatermarkFile creates no file. After a failure, which it logs, the store stays empty.
func openWatermarkFile(peer protocol.PeerID, logger *slog.Logger) *watermarkFile {
	w := &watermarkFile{logger: logger}
	directory := datadir.GetRuntimePath()
	bootID, err := os.ReadFile(fsutil.BootIDPath)
	if err == nil {
		err = fsutil.CreatePrivateDirectory(directory)
	}
	if err == nil {
		w.path = filepath.Join(directory, fmt.Sprintf("%s-%s.watermarks", peer, strings.TrimSpace(string(bootID))))
		if w.file, err = os.OpenFile(w.path, os.O_RDWR, 0); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	w.disableOnError(err)
	return w
}

func (w *watermarkFile) LoadWatermark(group protocol.GroupID) (mark multiraft.VolatileWatermark) {
	slot := make([]byte, watermarkSlotSize)
	if w.file == nil {
		return mark
	}
	if _, err := w.file.ReadAt(slot, int64(group)*watermarkSlotSize); err != nil {
		return mark
	}
	order := binary.LittleEndian
	return multiraft.VolatileWatermark{Replica: protocol.ReplicaID(order.Uint64(slot)), Sequence: order.Uint64(slot[8:]), Term: order.Uint64(slot[16:])}
}

func (w *watermarkFile) SaveWatermark(group protocol.GroupID, mark multiraft.VolatileWatermark) {
	var err error
	if w.file == nil && w.path != "" {
		w.file, err = os.OpenFile(w.path, os.O_RDWR|os.O_CREATE, 0o600)
	}
	if w.file != nil {
		var slot [watermarkSlotSize]byte
		for index, value := range [...]uint64{uint64(mark.Replica), mark.Sequence, mark.Term} {
			binary.LittleEndian.PutUint64(slot[8*index:], value)
		}
		_, err = w.file.WriteAt(slot[:], int64(group)*watermarkSlotSize)
	}
	w.disableOnError(err)
}

func (w *watermarkFile) disableOnError(err error) {
	if err != nil {
		w.logger.Warn("volatile watermarks are unavailable, so the next start of this peer counts as a reboot", "error", err)
		w.removeFile()
		w.path = ""
	}
}

// removeFile forgets every watermark. The next SaveWatermark creates the file again.
func (w *watermarkFile) removeFile() {
	w.closeFile()
	if err := os.Remove(w.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.logger.Error("removing the volatile watermarks failed", "error", err)
	}
}

func (w *watermarkFile) closeFile() {
	if w.file != nil {
		_ = w.file.Close() // Nothing in it needs to become durable.
		w.file = nil
	}
}
