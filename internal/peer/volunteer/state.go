package volunteer

import (
	"errors"
	"fmt"
	"io/fs"

	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// RecordState is Directory.UpdateState with an error that explains a disk that refuses the write.
func RecordState(directory *datadir.Directory, choose func(previous protocol.PeerState) protocol.PeerState) error {
	err := directory.UpdateState(choose)
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("NOT RECORDED, and no document can be erased, because %s (%w)", protocol.RefusalUnwritableDisk.DescribeFault(), err)
	}
	return err
}
