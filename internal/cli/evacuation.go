package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize/english"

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
	// readErrorTimeout is how long the command waits for a disk that returns I/O errors to recover.
	readErrorTimeout = 20 * time.Second

	keepRunningHints = "Keep this machine on and online. What is still here when it goes off is lost to the archive until it runs again."
)

// diskReport is the JSON form of volunteer.Progress.
type diskReport struct {
	State             string             `json:"state"`
	IsRunning         bool               `json:"running"`
	IsEmpty           bool               `json:"empty"`
	ObjectCount       int                `json:"object_count"`
	ByteCount         int64              `json:"byte_count"`
	ParityCount       int                `json:"parity_count"` // Neither ObjectCount nor ByteCount includes parity.
	ParityByteCount   int64              `json:"parity_byte_count"`
	ReplicaCount      int                `json:"seat_count"`
	RemainingSeconds  float64            `json:"remaining_seconds,omitempty"`
	Obstacle          volunteer.Obstacle `json:"obstacle,omitempty"`
	Damaged           []damagedObject    `json:"damaged,omitempty"`
	DamagedLabelCount int                `json:"damaged_label_count,omitempty"`
}

type damagedObject struct {
	ObjectID protocol.ObjectID `json:"object_id"`
	Damage   string            `json:"damage"`
}

func newDiskReport(progress volunteer.Progress) diskReport {
	report := diskReport{
		State: progress.State.String(), IsRunning: progress.IsRunning, IsEmpty: progress.IsEmpty,
		ObjectCount: progress.GetDocumentCount(), ByteCount: progress.ByteCount - progress.ParityByteCount,
		ParityCount: progress.ParityCount, ParityByteCount: progress.ParityByteCount, ReplicaCount: progress.ReplicaCount,
		RemainingSeconds: math.Ceil(progress.RemainingTime.Seconds()), Obstacle: progress.Obstacle, DamagedLabelCount: progress.DamagedLabelCount,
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

	discardsDamaged bool
	readErrorSince  time.Time       // Zero unless the obstacle is a read error.
	listedLines     map[string]bool // What listDamage has printed.

	hasReportedNoDocument bool
	lastMessage           string
	lastMessageTime       time.Time
}

// startEvacuation durably records state, unless the peer has left.
func startEvacuation(app *application, flag *dataDirectoryFlag, state protocol.PeerState) (*evacuation, error) {
	directory, err := flag.openDirectory()
	if err != nil {
		return nil, err
	}
	err = recordState(app, directory, state)
	return &evacuation{
		app: app, flag: flag, directory: directory, monitor: volunteer.NewMonitor(directory), isLeaving: state == protocol.PeerLeaving,
		listedLines: map[string]bool{},
	}, err
}

// recordState explains a disk that hangs or refuses the write.
func recordState(app *application, directory *datadir.Directory, state protocol.PeerState) error {
	const noticeDelay = 5 * time.Second
	notice := time.AfterFunc(noticeDelay, func() {
		app.printNotice("NOT RECORDED yet, and no document can be erased, because %s.", protocol.RefusalHungDisk.DescribeFault())
	})
	defer notice.Stop()
	return volunteer.RecordState(directory, func(previous protocol.PeerState) protocol.PeerState {
		if previous == protocol.PeerDanger && state == protocol.PeerLeaving {
			app.printNotice("Leaving replaces the danger report, so the upload limit applies again.")
		}
		return state
	})
}

// printMessage prints text that is not part of the result. With --json it goes to stderr.
func (e *evacuation) printMessage(text string) {
	if e.app.isJSON {
		e.app.printNotice("%s", text)
	} else {
		_ = e.app.printLine("%s", text) // The evacuation matters more than its display.
	}
}

// waitForCompletion prints the progress until the disk is empty, only lost copies remain, or ctx or --timeout ends.
func (e *evacuation) waitForCompletion(ctx context.Context) error {
	ctx, cancel := e.app.applyTimeout(ctx, 0)
	defer cancel()
	for lastAlive := time.Now(); ; {
		// The last sample is not cut short, so that it describes the peer and not the timeout.
		progress, err := e.monitor.GetProgress(context.WithoutCancel(ctx))
		isDamageFinal := e.trackReadErrors(progress) && progress.HasOnlyDamagedCopies()
		isDiscardDue := progress.AreUnlabelledBytesOverdue || isDamageFinal || progress.Obstacle == volunteer.ObstacleStopped
		if err == nil && e.discardsDamaged && progress.State != protocol.PeerActive && isDiscardDue {
			err = volunteer.DiscardDamaged(context.WithoutCancel(ctx), e.directory, progress, e.listDiscarded)
		}
		if progress.IsRunning {
			lastAlive = time.Now()
		}
		isStopped := !progress.IsRunning && !progress.IsAwaitingProcess() && time.Since(lastAlive) > peerStartTimeout
		switch {
		case err != nil:
			return err
		case progress.State == protocol.PeerActive:
			return newExitError(exitFailure, errorInterrupted, "the evacuation was cancelled by 'custody danger --clear'")
		case e.isComplete(progress):
			return e.reportCompletion(progress)
		case isDamageFinal && !progress.AwaitsRebuild() && !progress.HasWitnessLog && !e.discardsDamaged:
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

// trackReadErrors reports whether waiting longer for the disk to recover is pointless.
func (e *evacuation) trackReadErrors(progress volunteer.Progress) bool {
	if progress.Obstacle != volunteer.ObstacleReadError {
		e.readErrorSince = time.Time{}
		return true
	}
	if e.readErrorSince.IsZero() {
		e.readErrorSince = time.Now()
	}
	return time.Since(e.readErrorSince) > readErrorTimeout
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
	if progress.HasOnlyParity() && !e.hasReportedNoDocument {
		e.hasReportedNoDocument = true
		e.printMessage("NO DOCUMENT remains on this disk. Parity is left, which reveals no document by itself. If you can, stay on until the disk is empty.")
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
			return newExitError(exitRefused, errorCode(volunteer.ObstacleWriteError),
				"NOT SAFE. The disk holds no document, but may still have the addresses of other peers (%v). Free space or repair the disk, and run this command again", err)
		}
	}
	e.reportUnconfirmedDanger(progress)
	if progress.State == protocol.PeerLeft && e.isLeaving && e.directory.IsDepartureUnconfirmed() {
		return newExitError(exitRefused, errorIncomplete, "The disk holds nothing, so you can switch off, but the peer stopped before others confirmed that it has left. "+
			"Ask the administrator to run `custody revoke --force %s`", e.directory.Identity.ID)
	}
	if progress.State == protocol.PeerLeft {
		return e.app.printResult(newDiskReport(progress),
			"SAFE: this peer has left the archive, and its disk holds nothing. You can switch off, and delete %s.", e.directory.Path)
	}
	return e.app.printResult(newDiskReport(progress), "SAFE: this disk holds no document and no witness log. You can switch off now.")
}

func (e *evacuation) reportUnconfirmedDanger(progress volunteer.Progress) {
	if progress.State == protocol.PeerDanger && (progress.IsStateUnconfirmed || !progress.IsRunning) {
		e.app.printNotice("warning: the administrator may not see this report until the peer runs and reaches other peers. Tell them yourself if you can.")
	}
}

func (e *evacuation) reportDamage(progress volunteer.Progress) error {
	report := newDiskReport(progress)
	if err := e.app.printResult(report, "Everything that can be sent has been sent. These documents cannot:"); err != nil {
		return err
	}
	code := protocol.CodeMissing
	if progress.DamagedLabelCount > 0 {
		code = protocol.CodeCorrupt
	}
	for _, damaged := range progress.Damaged {
		code = max(code, damaged.Damage)
	}
	if !e.app.isJSON {
		e.listDamage("  ", progress)
	}
	advice := "What remains cannot be read. Waiting will not help, so you can switch off"
	if progress.Obstacle == volunteer.ObstacleReadError {
		advice = "The disk keeps returning read errors. What remains may be intact, and leaves if the disk recovers while the peer runs"
	}
	return newExitError(exitFailure, errorCode(code.String()),
		"The disk is NOT EMPTY. %s. Give the list to the administrator. To erase it all, run `%s`", advice, e.flag.formatCommand("danger --discard-damaged"))
}

func (e *evacuation) listDiscarded(progress volunteer.Progress) { e.listDamage("Erasing ", progress) }

// listDamage prints one line for each damaged copy and one for the damaged labels, each at most once.
func (e *evacuation) listDamage(prefix string, progress volunteer.Progress) {
	var lines []string
	for _, damaged := range progress.Damaged {
		lines = append(lines, fmt.Sprintf("%s  %s", damaged.Copy.Object, damaged.Damage))
	}
	if progress.DamagedLabelCount > 0 {
		lines = append(lines, english.Plural(progress.DamagedLabelCount, "damaged label", ""))
	}
	if progress.HasUnlabelledBytes {
		lines = append(lines, volunteer.UnlabelledBytesText)
	}
	for _, line := range lines {
		if !e.listedLines[line] {
			e.listedLines[line] = true
			e.printMessage(prefix + line)
		}
	}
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
	describer := volunteer.Describer{Directory: e.directory, FormatCommand: e.flag.formatCommand}
	return fmt.Sprintf("Still here: %s. %s", volunteer.DescribeContents(progress), describer.DescribeOutlook(progress))
}
