package datadir

import "custody/internal/base/fsutil"

// probeFileName is a value file that is written to check the disk, and never read.
const probeFileName = "probe"

// ProbeDisk makes one small write durable. A lack of space is no error.
func (l *Locked) ProbeDisk() error {
	err := l.CheckPresent()
	if err == nil {
		err = l.overwriteValue(probeFileName, "")
	}
	if fsutil.IsNoSpace(err) {
		return nil
	}
	return err
}
