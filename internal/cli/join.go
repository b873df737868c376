package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/base/units"
	"custody/internal/peer/allowance"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// referenceLoad is the amount for which join states the cost of a peer that has no limits.
const referenceLoad units.Size = 1e9

// parityTrafficShare is the share of a peer's bytes that move in one epoch with the default settings of parity.
// Half of them are documents, the other half moves every six epochs, and repair adds 4%.
const parityTrafficShare = (1 + 1.0/6) / 2 * 1.04

type joinOptions struct {
	directory      dataDirectoryFlag
	invitationPath string
	settings       datadir.Config
}

// joinReport states the cost without parity, which is the higher one for each byte, and with it. An invitation does not show the setting.
type joinReport struct {
	ID            protocol.PeerID `json:"id"`
	DataDirectory string          `json:"data_dir"`
	Listen        string          `json:"listen"`
	EpochSeconds  float64         `json:"epoch_seconds"`
	holdingCost
	WithParity holdingCost `json:"with_parity"`
}

// holdingCost is the cost of holding HeldBytes.
type holdingCost struct {
	HeldBytes            int64 `json:"held_bytes"`
	IsLimit              bool  `json:"is_limit"` // Whether HeldBytes is the most that the peer can hold.
	BytesPerSecond       int64 `json:"traffic_bytes_per_second"`
	DiskWriteBytesPerDay int64 `json:"disk_write_bytes_per_day"`
}

func newJoinCommand(app *application) *cobra.Command {
	options := joinOptions{settings: datadir.Config{Listen: datadir.DefaultListenAddress}}
	command := &cobra.Command{
		Use:   "join --invite FILE",
		Short: "Create a peer's data directory from an invitation",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return runJoin(app, &options) },
	}
	options.directory.addFlag(command)
	command.Flags().StringVar(&options.invitationPath, "invite", "", "the invitation `file` from the administrator")
	requireFlags(command, "invite")
	addSettingFlags(command.Flags(), &options.settings)
	return command
}

func runJoin(app *application, options *joinOptions) error {
	if err := options.settings.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	path, pathErr := options.directory.getPath()
	invitation, subject, err := datadir.ReadInvitation(options.invitationPath)
	if err := errors.Join(pathErr, err); err != nil {
		return err
	}
	if err := subject.CheckExpiry(); err != nil {
		return err
	}
	if _, err := datadir.Create(path, datadir.Spec{Invitation: invitation, Config: options.settings}); err != nil {
		return err
	}
	epoch := invitation.GetLatestEpoch()
	report := joinReport{
		ID: subject.ID, DataDirectory: path, Listen: options.settings.Listen, EpochSeconds: epoch.Seconds(),
		holdingCost: estimateCost(options.settings, epoch, 1), WithParity: estimateCost(options.settings, epoch, parityTrafficShare),
	}

	_, port, _ := net.SplitHostPort(options.settings.Listen)
	return app.printResult(report, `Created peer %s in %s.

Each document moves on after %s, unless the administrator changes that.
With parity, which is the default, `+report.WithParity.formatCost()+`
If the archive has parity off, `+report.formatCost()+`

Your router needs no setup. Forwarding TCP port %s to this machine helps the archive, but is optional.
Delete the invitation file now: it holds this peer's key.

Start the peer:  %s
Then check it:   %s`,
		report.ID, path, epoch, port, options.directory.formatCommand("peer"), options.directory.formatCommand("doctor"))
}

// formatCost returns the end of a sentence, and a line each for the network and the disk.
// The result belongs in the format of printResult, which would escape the line breaks of an argument.
func (c holdingCost) formatCost() string {
	heading := fmt.Sprintf("every %s that the peer holds costs", units.Size(c.HeldBytes))
	if c.IsLimit {
		heading = fmt.Sprintf("your limits let the peer hold at most %s, which costs", units.Size(c.HeldBytes))
	}
	return fmt.Sprintf(`%s:
  network  %s up and as much down, while the peer runs (%s each way a month)
  disk     %s written a day`, heading, units.Rate(c.BytesPerSecond), units.Size(30*c.DiskWriteBytesPerDay), units.Size(c.DiskWriteBytesPerDay))
}

// estimateCost uses the fact that a peer receives, writes and sends movedShare of what it holds in each epoch.
func estimateCost(settings datadir.Config, epoch time.Duration, movedShare float64) holdingCost {
	heldBytes := float64(settings.MaxStorage)
	if uploadable := float64(settings.MaxUpload) * epoch.Seconds() / movedShare; uploadable > 0 && (heldBytes == 0 || uploadable < heldBytes) {
		heldBytes = uploadable
	}
	if settings.MaxMonthlyTraffic > 0 {
		now := time.Now()
		monthStart := time.Date(now.Year(), now.Month(), 1, 0, 0, 0, 0, now.Location())
		affordable := float64(settings.GetLimits().GetLoadLimit(monthStart, allowance.Usage{}, epoch))
		heldBytes = min(cmp.Or(heldBytes, affordable), affordable)
	}
	report := holdingCost{IsLimit: heldBytes > 0}
	if !report.IsLimit {
		heldBytes = float64(referenceLoad)
	}
	rate := movedShare * heldBytes / epoch.Seconds()
	report.HeldBytes, report.BytesPerSecond, report.DiskWriteBytesPerDay = int64(heldBytes), int64(rate), int64(rate*(24*time.Hour).Seconds()*settings.ActiveHours.GetDayShare())
	return report
}
