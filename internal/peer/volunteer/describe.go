package volunteer

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"custody/internal/base/units"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// UnlabelledBytesText names what Progress.HasUnlabelledBytes reports.
const UnlabelledBytesText = "encrypted bytes without a label"

// Describer words a Progress for the commands and the page.
type Describer struct {
	Directory *datadir.Directory
	// FormatCommand returns the command line with which the user runs custody with those arguments on Directory.
	FormatCommand func(arguments string) string
}

// DescribeOutlook tells how long an evacuation will take, or what impedes it and what to do.
func (d Describer) DescribeOutlook(progress Progress) string {
	switch {
	case progress.Obstacle == ObstaclePaused:
		return "The peer was paused, and is starting."
	case !progress.IsRunning && !progress.IsAwaitingProcess():
		return fmt.Sprintf("The peer is NOT RUNNING, so nothing can be sent. Start it with `%s`.", d.FormatCommand("peer"))
	case progress.Obstacle == ObstacleUnresponsive:
		return fmt.Sprintf("The peer does not respond. If that lasts, stop it and start it again with `%s`.", d.FormatCommand("peer"))
	case protocol.RefusalReason(progress.Obstacle).DescribeFault() != "":
		return fmt.Sprintf("Nothing can leave, because %s. The peer keeps trying.", protocol.RefusalReason(progress.Obstacle).DescribeFault())
	case progress.Obstacle == ObstacleWriteError:
		return fmt.Sprintf("The disk refuses writes (%s). Free space, or repair the disk; the peer keeps trying.", progress.WriteError)
	case progress.Obstacle == ObstacleReadError:
		return "The disk returns read errors. Check it and its cable; the peer keeps trying."
	case progress.HasUnlabelledBytes && (progress.IsRevoked || progress.AreUnlabelledBytesOverdue):
		return fmt.Sprintf("These bytes have no key, and are usually the rest of wiped documents or of an interrupted transfer. Only the witnesses can rule out a document, "+
			"but a group does not answer, is being recovered or has lost a document of which they may be a copy, or cannot vouch for this revoked peer. "+
			"To erase the bytes anyway, run `%s`.", d.FormatCommand("danger --discard-damaged"))
	case progress.HasUnlabelledBytes:
		return "The peer has just started, and waits some seconds for the witnesses to name any document that it should have."
	case progress.Obstacle == ObstacleRevoked && progress.CopyCount == 0:
		return "This peer is revoked, and deletes each witness log once its group has removed it. If that lasts, the group lacks a majority or " +
			"another peer, or the peers that answer run an earlier release: ask the administrator to run `custody status`."
	case progress.Obstacle == ObstacleRevoked:
		return fmt.Sprintf("This peer is revoked, so it may send nothing until the administrator runs `custody salvage %s`. Ask for that now.", d.Directory.Identity.ID)
	case progress.HasOnlyDamagedCopies() && progress.AwaitsRebuild():
		return fmt.Sprintf("The archive rebuilds the damaged documents from parity, and then they are erased here. To erase them now, run `%s`.", d.FormatCommand("danger --discard-damaged"))
	case progress.Obstacle == ObstacleUndecided:
		return "The witnesses cannot yet tell whether some documents are current or spare. Ask the administrator to finish `custody recover-group` if a recovery is running, " +
			"and otherwise to bring back or revoke the holders of their other copies, which `custody peers` may list as unreachable. " +
			"Only a holder that is lost for good should be revoked. After an upgrade, `custody upgrade finalize` lets most such documents leave without their holders."
	case progress.Obstacle == ObstacleStalled && progress.CopyCount == len(progress.Damaged):
		return "The witness logs are not being taken over: their groups lack a majority or another peer, or this peer cannot reach enough of their witnesses to confirm the takeover. " +
			"Check the internet connection, and tell the administrator; the peer keeps trying."
	case progress.Obstacle == ObstacleStalled:
		return fmt.Sprintf("Nothing is leaving. Run `%s`, and restart the peer if it finds no cause.", d.FormatCommand("doctor"))
	case progress.Obstacle == ObstacleNoMajority:
		return "Some documents' witnesses cannot be reached. Check the internet connection; the peer keeps trying."
	case progress.Obstacle == ObstacleNoReceiver:
		return "No eligible receiver: the other peers are unreachable, full, in danger or the witnesses of these documents. The peer keeps trying."
	case progress.IsEmpty && d.Directory.Identity.CheckExpiry() != nil:
		return "The disk is empty, but the certificate has expired, so the peer cannot announce that it has left. Ask the administrator to renew or revoke it."
	case progress.IsEmpty && progress.IsStateUnconfirmed:
		return "The disk is empty, but other peers have not confirmed that this one leaves. Check the internet connection; the peer keeps trying."
	case progress.IsEmpty:
		return "The other peers are being told that this one has left."
	case progress.CopyCount == len(progress.Damaged):
		return "Other peers are taking over the witness logs. That usually takes seconds, if enough peers are available."
	}
	estimate := max(progress.RemainingTime.Round(time.Second), time.Second)
	if progress.IsRateAssumed {
		return fmt.Sprintf("About %s left, if your uplink is %s.", estimate, AssumedUploadRate)
	}
	return fmt.Sprintf("About %s left.", estimate)
}

// DescribeContents lists what is on the disk.
func DescribeContents(progress Progress) string {
	documents := fmt.Sprintf("%s (%s)", english.Plural(progress.GetDocumentCount(), "document", ""), units.Size(progress.ByteCount-progress.ParityByteCount))
	if progress.ParityCount > 0 {
		documents += fmt.Sprintf(", %s (%s)", english.Plural(progress.ParityCount, "parity object", ""), units.Size(progress.ParityByteCount))
	}
	if progress.HasUnlabelledBytes {
		documents += ", " + UnlabelledBytesText
	}
	switch {
	case progress.ReplicaCount > 0:
		return documents + " and the witness logs of " + english.Plural(progress.ReplicaCount, "group", "")
	case progress.HasWitnessLog:
		return documents + " and a witness log"
	}
	return documents
}
