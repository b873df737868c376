package peer

import (
	"context"
	"errors"
	"sync"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/base/units"
	"custody/internal/peer/allowance"
	"custody/internal/peer/control"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// Serve runs the peer whenever the volunteer's limits and pause allow that, until ctx ends, the peer has left the archive, or it fails.
// Each pause is a planned stop, and ends with a new start.
func Serve(ctx context.Context, config Config) error {
	for pause := (allowance.Pause{}); ; {
		if err := awaitAllowance(ctx, config, pause); err != nil || ctx.Err() != nil {
			return err
		}
		p, err := Start(config)
		if err != nil {
			return err
		}
		config.OnStart(p.GetRecord())
		err = p.Run(ctx)
		pause = p.limitMonitor.pause
		if err != nil || ctx.Err() != nil || pause == (allowance.Pause{}) || errors.Is(context.Cause(p.lifetime), errLeft) {
			return err
		}
	}
}

// awaitAllowance returns once the peer may run, or ctx has ended. It holds the lock of the data directory meanwhile, and
// answers the volunteer's commands. The pause of the last run outlasts its cause, because an empty peer needs a smaller reserve.
func awaitAllowance(ctx context.Context, config Config, pause allowance.Pause) (err error) {
	limits := config.Settings.GetLimits()
	if limits == (allowance.Limits{}) && !config.Directory.IsPauseRecorded() {
		return nil
	}
	// A run ends in a pause only once it has finished what a danger demands, whereas an earlier process may have ended at any time.
	if pause == (allowance.Pause{}) && isDangerSaved(config.Directory) {
		return nil
	}
	locked, err := config.Directory.Lock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, locked.Close()) }()
	for ctx.Err() == nil {
		usage := readUsage(config, locked)
		if now := time.Now(); !pause.IncludesTime(now) {
			pause = limits.FindPause(now, usage, limits.GetReserve(0, 0))
		}
		current := pause
		if locked.IsPauseRecorded() {
			current = allowance.ManualPause
		}
		if current == (allowance.Pause{}) || areLimitsLifted(locked) {
			break
		}
		config.OnPause(current)
		usage.AddBytes(time.Now(), 0)
		report := control.Report{
			Pause: current.String(), Traffic: control.Traffic{Used: units.Size(usage.ByteCount), Limit: limits.MonthlyTraffic}, PagePort: config.PagePort,
		}
		if isAlerted, err := waitUnlessAlerted(ctx, config, locked, current, report); err != nil || isAlerted {
			return err
		}
	}
	return nil
}

// waitUnlessAlerted is waitDuringPause, but ends early once awaitAlert has an alert.
func waitUnlessAlerted(ctx context.Context, config Config, locked *datadir.Locked, pause allowance.Pause, report control.Report) (isAlerted bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		if isAlerted = awaitAlert(ctx, config, locked); isAlerted {
			cancel()
		}
	})
	err = waitDuringPause(ctx, locked, pause, report)
	cancel()
	poller.Wait()
	return isAlerted, err
}

// isDangerSaved reports whether the last run knew of an alert on this peer, or had announced another state than "active".
func isDangerSaved(directory *datadir.Directory) bool {
	table, _ := directory.ReadTable() // The peer would start with the same entries.
	record, _ := table.Peers.GetPeer(directory.Identity.ID)
	return record.State != protocol.PeerActive || table.Peers.IsAlerted(directory.Identity.ID)
}

// areLimitsLifted reports whether the volunteer has reported danger or is leaving. An unreadable state counts as danger.
func areLimitsLifted(locked *datadir.Locked) bool {
	state, err := locked.ReadState()
	return err != nil || state != protocol.PeerActive
}

// waitDuringPause polls the wall clock, because a timer does not advance during a suspend.
func waitDuringPause(ctx context.Context, locked *datadir.Locked, pause allowance.Pause, report control.Report) error {
	server := control.NewServer(locked.Path, func(request control.Request) (control.Report, error) {
		if request.ClearDamage || request.DiscardDamaged {
			return control.Report{}, errors.New("the peer is " + pause.String() + ": stop it, and repeat the command")
		}
		return report, nil
	})
	defer server.Close()
	isManual := pause == allowance.ManualPause
	for ctx.Err() == nil && locked.IsPauseRecorded() == isManual && (isManual || pause.IncludesTime(time.Now())) && !areLimitsLifted(locked) {
		if err := errors.Join(locked.CheckPresent(), fsutil.IgnoreUnwritable(server.EnsureSocket())); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-time.After(allowance.CheckInterval):
		}
	}
	return nil
}
