package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"custody/internal/base/fsutil"
	"custody/internal/core/bandwidth"
	"custody/internal/core/membership"
	"custody/internal/peer/allowance"
)

// The JSON files with what the peer has measured about its machine.
const (
	uplinkFileName  = "uplink"
	uptimeFileName  = "uptime"
	trafficFileName = "traffic"
)

type uplinkFile struct {
	Version int
	bandwidth.Estimate
}

type uptimeFile struct {
	Version int
	membership.Uptime
}

type trafficFile struct {
	Version int
	allowance.Usage
}

// ReadUplinkEstimate returns the estimate that was last written. Without a valid file it returns the zero value, so the peer measures again.
func (d *Directory) ReadUplinkEstimate() bandwidth.Estimate {
	var file uplinkFile
	if d.readJSON(uplinkFileName, &file) != nil || file.Version != formatVersion || file.Uplink < 0 {
		return bandwidth.Estimate{}
	}
	return file.Estimate
}

// WriteUplinkEstimate durably replaces the estimate.
func (l *Locked) WriteUplinkEstimate(estimate bandwidth.Estimate) error {
	return l.writeJSON(uplinkFileName, uplinkFile{formatVersion, estimate})
}

// ReadUptime returns the uptime that was last written. Without a valid file it returns that of a new peer.
func (d *Directory) ReadUptime() membership.Uptime {
	var file uptimeFile
	if d.readJSON(uptimeFileName, &file) != nil || file.Version != formatVersion || file.Credit < 0 {
		return membership.Uptime{}
	}
	return file.Uptime
}

// WriteUptime durably replaces the uptime.
func (l *Locked) WriteUptime(uptime membership.Uptime) error {
	return l.writeJSON(uptimeFileName, uptimeFile{formatVersion, uptime})
}

// ReadTraffic returns the count that was last written, or the zero value if there is no file.
func (d *Directory) ReadTraffic() (allowance.Usage, error) {
	var file trafficFile
	switch err := d.readJSON(trafficFileName, &file); {
	case errors.Is(err, fs.ErrNotExist):
		return allowance.Usage{}, nil
	case err != nil:
		return allowance.Usage{}, fmt.Errorf("read %s: %w", d.getFilePath(trafficFileName), err)
	case file.Version != formatVersion || file.Month == "" || file.ByteCount < 0:
		return allowance.Usage{}, fmt.Errorf("%s has %+v, expected version %d, a month and a count", d.getFilePath(trafficFileName), file, formatVersion)
	}
	return file.Usage, nil
}

// WriteTraffic durably replaces the count.
func (l *Locked) WriteTraffic(usage allowance.Usage) error {
	return l.writeJSON(trafficFileName, trafficFile{formatVersion, usage})
}

func (d *Directory) readJSON(name string, file any) error {
	contents, err := os.ReadFile(d.getFilePath(name))
	if err != nil {
		return err
	}
	return json.Unmarshal(contents, file)
}

func (d *Directory) writeJSON(name string, file any) error {
	contents, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return fsutil.WriteFile(d.getFilePath(name), contents, fileMode)
}
