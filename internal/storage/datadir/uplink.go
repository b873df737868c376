package datadir

import (
	"encoding/json"
	"os"

	"custody/internal/base/fsutil"
	"custody/internal/core/bandwidth"
)

const uplinkFileName = "uplink"

// uplinkFile is the JSON contents of the uplink file.
type uplinkFile struct {
	Version int
	bandwidth.Estimate
}

// ReadUplinkEstimate returns the estimate that was last written. Without a valid file it returns the zero value, so the peer measures again.
func (d *Directory) ReadUplinkEstimate() bandwidth.Estimate {
	var file uplinkFile
	contents, err := os.ReadFile(d.getFilePath(uplinkFileName))
	if err != nil || json.Unmarshal(contents, &file) != nil || file.Version != formatVersion || file.Uplink < 0 {
		return bandwidth.Estimate{}
	}
	return file.Estimate
}

// WriteUplinkEstimate durably replaces the estimate.
func (l *Locked) WriteUplinkEstimate(estimate bandwidth.Estimate) error {
	contents, err := json.Marshal(uplinkFile{formatVersion, estimate})
	if err != nil {
		return err
	}
	return fsutil.WriteFile(l.getFilePath(uplinkFileName), contents, fileMode)
}
