package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize/english"

	"custody/internal/base/units"
	"custody/internal/peer/volunteer"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

const (
	evacuationPollInterval = 200 * time.Millisecond
	// The progress is printed at most once per minProgressInterval, and if unchanged once per maxProgressInterval.
	minProgressInterval = time.Second
	maxProgressInterval = 15 * time.Second
	// peerStartTimeout is how long a command without --timeout waits for a peer that may be starting.
	peerStartTimeout = 3 * time.Second

	keepRunningHints = "Keep this machine on and online. What is still here when it goes off is lost to the archive until it runs again."
)

// diskReport is the JSON form of volunteer.Progress.
type diskReport struct {
	State            string             `json:"state"`
	IsRunning        bool               `json:"running"`
	IsEmpty          bool               `json:"empty"`
	ObjectCount      int                `json:"object_count"`
	ByteCount        int64              `json:"byte_count"`
	ReplicaCount     int                `json:"seat_count"`
	RemainingSeconds float64            `json:"remaining_seconds,omitempty"`
	Obstacle         volunteer.Obstacle `json:"obstacle,omitempty"`
	Damaged          []damagedObject    `json:"damaged,omitempty"`
}

type damagedObject struct {
	ObjectID protocol.ObjectID `json:"object_id"`
	Damage   string            `json:"damage"`
}

func newDiskReport(progress volunteer.Progress) diskReport {
	report := diskReport{
		State: progress.State.String(), IsRunning: progress.IsRunning, IsEmpty: progress.IsEmpty,
		ObjectCount: progress.CopyCount, ByteCount: progress.ByteCount, ReplicaCount: progress.ReplicaCount,
		RemainingSeconds: math.Ceil(progress.RemainingTime.Seconds()), Obstacle: progress.Obstacle,
	}
	for _, damaged := range progress.Damaged {
		report.Damaged = append(report.Damaged, damagedObject{damaged.Copy.Object, damaged.Damage.String()})
	}
	return report
}

// evacuation is the part that danger and leave share.
type evacuation struct {
	app       *application
	flag      *dataDirectoryFlag
	directory *datadir.Directory
	monitor   *volunteer.Monitor
	isLeaving bool

	lastMessage     string
	lastMessageTime time.Time
}

// startEvacuation durably records state, unless the peer has left.
func startEvacuation(app *application, flag *dataDirectoryFlag, state protocol.PeerState) (*evacuation, error) {
	directory, err := flag.openDirectory()
	if err != nil {
		return nil, err
	}
	// An unreadable state is simply replaced.
	switch previous, _ := directory.ReadState(); {
	case previous == protocol.PeerDanger && state == protocol.PeerLeaving:
		app.printNotice("Leaving replaces the danger report, so the upload limit applies again.")
		fallthrough
	case previous != protocol.PeerLeft:
		err = directory.WriteState(state)
	}
	return &evacuation{
		app: app, flag: flag, directory: directory, monitor: volunteer.NewMonitor(directory), isLeaving: state == protocol.PeerLeaving,
	}, err
}

// printMessage prints text that is not part of the result. With --json it goes to stderr.
func (e *evacuation) printMessage(text string) {
	if e.app.isJSON {
		e.app.printNotice("%s", text)
	} else {
		_ = e.app.printLine("%s", text) // The evacuation matters more than its display.
	}
}

// waitForCompletion prints the progress until the disk is empty, only damaged copies remain, or ctx or --timeout ends.
func (e *evacuation) waitForCompletion(ctx context.Context) error {
	ctx, cancel := e.app.applyTimeout(ctx, 0)
	defer cancel()
	for lastAlive := time.Now(); ; {
		// The last sample is not cut short, so that it describes the peer and not the timeout.
		progress, err := e.monitor.GetProgress(context.WithoutCancel(ctx))
		if progress.IsRunning {
			lastAlive = time.Now()
		}
		isStopped := !progress.IsRunning && progress.Obstacle != volunteer.ObstacleUnresponsive && time.Since(lastAlive) > peerStartTimeout
		switch {
		case err != nil:
			return err
		case progress.State == protocol.PeerActive:
			return newExitError(exitFailure, errorInterrupted, "the evacuation was cancelled by 'custody danger --clear'")
		case e.isComplete(progress):
			return e.reportCompletion(progress)
		case progress.HasOnlyDamagedCopies():
			return e.reportDamage(progress)
		case ctx.Err() != nil || isStopped && e.app.timeout == 0:
			return e.reportUnfinished(progress, errors.Is(ctx.Err(), context.Canceled))
		}
		e.printProgress(progress)
		select {
		case <-ctx.Done():
		case <-time.After(evacuationPollInterval):
		}
	}
}

// isComplete waits for a departing peer to exit, because only then have the others learned that it has left.
func (e *evacuation) isComplete(progress volunteer.Progress) bool {
	hasExited := progress.State == protocol.PeerLeft && !progress.IsRunning
	return progress.IsEmpty && (!e.isLeaving || hasExited || progress.State == protocol.PeerDanger)
}

func (e *evacuation) printProgress(progress volunteer.Progress) {
	if e.lastMessage == "" {
		e.printMessage(keepRunningHints)
	}
	message, elapsed := e.describeProgress(progress), time.Since(e.lastMessageTime)
	if elapsed >= maxProgressInterval || elapsed >= minProgressInterval && message != e.lastMessage {
		e.printMessage(message)
		e.lastMessage, e.lastMessageTime = message, time.Now()
	}
}

func (e *evacuation) reportCompletion(progress volunteer.Progress) error {
	// A running peer has done this before it reported an empty disk.
	if !progress.IsRunning {
		if err := e.directory.ReduceAddresses(progress.State); err != nil {
			e.app.printNotice("warning: the disk may still have the address of every peer: %v", err)
		}
	}
	if progress.State == protocol.PeerLeft {
		return e.app.printResult(newDiskReport(progress),
			"SAFE: this peer has left the archive, and its disk holds nothing. You can switch off, and delete %s.", e.directory.Path)
	}
	return e.app.printResult(newDiskReport(progress), "SAFE: this disk holds no document and no witness log. You can switch off now.")
}

func (e *evacuation) reportDamage(progress volunteer.Progress) error {
	report := newDiskReport(progress)
	if err := e.app.printResult(report, "Everything that can be sent has been sent. These documents cannot:"); err != nil {
		return err
	}
	code := protocol.CodeMissing
	for _, damaged := range progress.Damaged {
		code = max(code, damaged.Damage)
		if !e.app.isJSON {
			e.printMessage(fmt.Sprintf("  %s  %s", damaged.Copy.Object, damaged.Damage))
		}
	}
	return newExitError(exitFailure, errorCode(code.String()),
		"%s on this disk cannot be read. Waiting will not help, so you can switch off. Give the list to the administrator",
		english.Plural(len(progress.Damaged), "document", ""))
}

func (e *evacuation) reportUnfinished(progress volunteer.Progress, isInterrupted bool) error {
	if e.app.isJSON {
		if err := e.app.printObject(newDiskReport(progress)); err != nil {
			return err
		}
	}
	exit, code := exitRefused, errorTimeout
	if isInterrupted {
		exit, code = exitFailure, errorInterrupted
	} else if progress.Obstacle != volunteer.ObstacleNone {
		code = errorCode(progress.Obstacle)
	}
	return newExitError(exit, code, "NOT FINISHED. %s The evacuation continues whenever the peer runs.", e.describeProgress(progress))
}

func (e *evacuation) describeProgress(progress volunteer.Progress) string {
	return fmt.Sprintf("Still here: %s. %s", describeContents(progress), e.describeOutlook(progress))
}

func (e *evacuation) describeOutlook(progress volunteer.Progress) string {
	switch {
	case !progress.IsRunning && progress.Obstacle != volunteer.ObstacleUnresponsive:
		return fmt.Sprintf("The peer is NOT RUNNING, so nothing can be sent. Start it with `%s`.", e.flag.formatCommand("peer"))
	case progress.Obstacle == volunteer.ObstacleUnresponsive:
		return fmt.Sprintf("The peer does not respond. If that lasts, stop it and start it again with `%s`.", e.flag.formatCommand("peer"))
	case progress.Obstacle == volunteer.ObstacleNoMajority:
		return "Some documents' witnesses cannot be reached. Check the internet connection; the peer keeps trying."
	case progress.Obstacle == volunteer.ObstacleNoReceiver:
		return "No eligible receiver: the other peers are unreachable, full or in danger. The peer keeps trying."
	case progress.IsEmpty:
		return "The other peers are being told that this one has left."
	case progress.CopyCount == len(progress.Damaged):
		return "Other peers are taking over the witness logs. That usually takes seconds, if enough peers are available."
	}
	estimate := max(progress.RemainingTime.Round(time.Second), time.Second)
	if progress.IsRateAssumed {
		return fmt.Sprintf("About %s left, if your uplink is %s.", estimate, volunteer.AssumedUploadRate)
	}
	return fmt.Sprintf("About %s left.", estimate)
}

func describeContents(progress volunteer.Progress) string {
	documents := fmt.Sprintf("%s (%s)", english.Plural(progress.CopyCount, "document", ""), units.Size(progress.ByteCount))
	switch {
	case progress.ReplicaCount > 0:
		return documents + " and the witness logs of " + english.Plural(progress.ReplicaCount, "group", "")
	case progress.HasWitnessLog:
		return documents + " and a witness log"
	}
	return documents
}
