package volunteer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/base/units"
	"custody/internal/peer/control"
	"custody/internal/peer/reachability"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/internal/storage/datadir"
)

const (
	maxClockOffset      = time.Minute
	expiryWarningPeriod = 30 * 24 * time.Hour
	minAvailableBytes   = protocol.MaxBatchSize
)

// Verdict is the result of a Check.
type Verdict string

// The verdicts.
const (
	VerdictOK      Verdict = "ok"
	VerdictWarning Verdict = "warning"
	VerdictFailed  Verdict = "failed"
)

// Check is one finding about a peer. A Detail that reports a problem includes the next step.
type Check struct {
	Name    string  `json:"name"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
}

func newCheck(name string, verdict Verdict, format string, arguments ...any) Check {
	return Check{Name: name, Verdict: verdict, Detail: fmt.Sprintf(format, arguments...)}
}

func newFaultCheck(name string, fault protocol.RefusalReason) Check {
	return newCheck(name, VerdictFailed, "this peer accepts nothing, because %s", fault.DescribeFault())
}

// Diagnosis is the result of Diagnose.
type Diagnosis struct {
	Progress Progress
	Address  string // Empty if the peer is not running.
	Checks   []Check
}

// Diagnose checks a data directory and its peer. The network and the clock can be checked only while the peer runs.
func Diagnose(ctx context.Context, directory *datadir.Directory) (diagnosis Diagnosis, err error) {
	report, reportErr := control.GetReport(ctx, directory.Path, control.Request{CheckReachability: true})
	if reportErr == nil {
		record := report.Status.Record
		diagnosis = Diagnosis{Progress: convertReport(report), Address: record.Address, Checks: []Check{
			checkState(report),
			checkNetwork(record, reachability.ResolveAddress(ctx, record.Address), report.Observations),
			checkClock(report.Observations),
		}}
	} else {
		obstacle := classifyMissingSocket(directory)
		diagnosis.Progress, err = scanDisk(directory, obstacle)
		diagnosis.Checks = []Check{checkUnresponsivePeer(obstacle, reportErr)}
	}
	diagnosis.Checks = append(diagnosis.Checks,
		checkSettings(directory), checkDisk(directory, report, diagnosis.Progress.DamagedLabelCount), checkCopies(directory, report),
		checkCertificate(directory.Identity.GetExpiry(), time.Now()))
	return diagnosis, err
}

func checkUnresponsivePeer(obstacle Obstacle, err error) Check {
	if errors.Is(err, control.ErrNotRunning) && obstacle != ObstacleStopped {
		return newCheck("peer", VerdictFailed, "running without its control socket: if that lasts, restart it")
	}
	if errors.Is(err, control.ErrNotRunning) {
		return newCheck("peer", VerdictFailed, "not running, so the network and the clock were not checked: start it with 'custody peer'")
	}
	return newCheck("peer", VerdictFailed, "%v: restart it", err)
}

func checkState(report *control.Report) Check {
	switch state := report.Status.Record.State; {
	case report.IsRevoked && report.Status.Holder.CopyCount == 0:
		return newCheck("peer", VerdictFailed, "revoked by the administrator: ask for a new invitation")
	case report.IsRevoked:
		return newCheck("peer", VerdictFailed,
			"revoked by the administrator, and its %d documents may be the only copies: keep it running, and ask the administrator to run 'custody salvage %s'",
			report.Status.Holder.CopyCount, report.Status.Record.ID)
	case report.IsAlerted:
		return newCheck("peer", VerdictWarning, "evacuating on the administrator's alert: follow it with 'custody danger --wait'")
	case state == protocol.PeerDanger:
		return newCheck("peer", VerdictWarning, "danger is reported: once it is over, run 'custody danger --clear'")
	case report.Status.IsEvacuating:
		return newCheck("peer", VerdictWarning, "leaving the archive")
	}
	return newCheck("peer", VerdictOK, "running version %s", report.Status.Record.SoftwareVersion)
}

// checkNetwork is given the peer's record, and what its address resolves to.
func checkNetwork(record protocol.PeerRecord, announced []netip.AddrPort, observations []control.Observation) Check {
	if record.Fault == protocol.RefusalCannotDial || record.Fault == protocol.RefusalFailingHandoffs {
		return newFaultCheck("network", record.Fault)
	}
	if len(observations) == 0 {
		return newCheck("network", VerdictFailed,
			"no other peer answers: check the internet connection and the clock, and ask the administrator whether this peer was revoked")
	}
	reached := slices.DeleteFunc(slices.Clone(observations), func(o control.Observation) bool { return o.DialError != "" })
	address := record.Address
	_, port, _ := net.SplitHostPort(address)
	if record.Reachability.IsOutboundOnly {
		return checkRelays(record.Reachability, port)
	}
	if len(reached) == 0 {
		return newCheck("network", VerdictFailed, "other peers cannot connect to %s: forward TCP port %s on the router, and allow it in the firewall (%s)",
			net.JoinHostPort(observations[0].Host, port), port, observations[0].DialError)
	}
	isAnnounced := func(o control.Observation) bool {
		return slices.ContainsFunc(announced, func(resolved netip.AddrPort) bool { return resolved.Addr().String() == o.Host })
	}
	if !slices.ContainsFunc(reached, isAnnounced) {
		return newCheck("network", VerdictWarning, "other peers can connect to %s, but this peer announces %s: if that lasts, correct 'advertise' in peer.toml",
			net.JoinHostPort(reached[0].Host, port), address)
	}
	return newCheck("network", VerdictOK, "%d of %d other peers that answered connected to %s", len(reached), len(observations), address)
}

func checkRelays(paths protocol.Reachability, port string) Check {
	relayCount := len(slices.DeleteFunc(paths.Relays[:], func(relay protocol.PeerID) bool { return relay == 0 }))
	if relayCount == 0 {
		return newCheck("network", VerdictFailed, "other peers cannot connect, and none relays for this one yet: if that lasts, forward TCP port %s on the router", port)
	}
	return newCheck("network", VerdictOK, "outbound-only, and reachable through %d relays; forwarding TCP port %s on the router is optional", relayCount, port)
}

func checkClock(observations []control.Observation) Check {
	if len(observations) == 0 {
		return newCheck("clock", VerdictWarning, "not compared, because no other peer answers; it shows %s", time.Now().Format(time.RFC3339))
	}
	sorted := slices.SortedFunc(slices.Values(observations), func(left, right control.Observation) int {
		return cmp.Compare(left.ClockOffset.Abs(), right.ClockOffset.Abs())
	})
	offset := sorted[(len(sorted)-1)/2].ClockOffset.Abs().Round(time.Second)
	if offset > maxClockOffset {
		return newCheck("clock", VerdictWarning, "differs from other peers' by %s: turn on automatic time setting", offset)
	}
	return newCheck("clock", VerdictOK, "within %s of other peers'", offset+time.Second)
}

func checkSettings(directory *datadir.Directory) Check {
	if _, err := directory.ReadConfig(); err != nil {
		return newCheck("settings", VerdictFailed, "%v", err)
	}
	return newCheck("settings", VerdictOK, "peer.toml is valid")
}

// checkDisk reads the damage record if report is nil.
func checkDisk(directory *datadir.Directory, report *control.Report, damagedLabelCount int) Check {
	record, _ := directory.ReadDamageRecord()
	switch {
	case report == nil && record.IsDiskDamaging(damagedLabelCount), report != nil && report.Status.RefusalReason == protocol.RefusalDamagedDisk:
		return newCheck("disk", VerdictFailed,
			"it has damaged documents, so this peer accepts none: test or replace the disk, then run 'custody doctor --clear-damage'")
	case report != nil && (report.Status.Record.Fault == protocol.RefusalHungDisk || report.Status.Record.Fault == protocol.RefusalUnwritableDisk):
		return newFaultCheck("disk", report.Status.Record.Fault)
	case report != nil && report.WriteError != "":
		return newCheck("disk", VerdictFailed, "writes fail: free space, or repair the disk (%s)", report.WriteError)
	}
	return checkSpace(directory, report)
}

// checkSpace includes the quota if report is not nil.
func checkSpace(directory *datadir.Directory, report *control.Report) Check {
	freeBytes, err := fsutil.GetFreeBytes(directory.Path)
	if err != nil {
		return newCheck("disk", VerdictFailed, "%v", err)
	}
	available := freeBytes - blobstore.DefaultReserveBytes
	if report != nil {
		available = report.Status.Holder.AvailableByteCount
	}
	if available < minAvailableBytes {
		return newCheck("disk", VerdictWarning, "only %s of room for documents, with %s free on the disk: free space, or raise 'max_storage' in peer.toml",
			units.Size(available), units.Size(freeBytes))
	}
	return newCheck("disk", VerdictOK, "%s of room for documents", units.Size(available))
}

// checkCopies includes the copies that only the witnesses know of, if report is not nil.
func checkCopies(directory *datadir.Directory, report *control.Report) Check {
	scan, err := directory.ScanCopies(true)
	if err != nil {
		return newCheck("copies", VerdictFailed, "%v", err)
	}
	damagedCount := len(scan.Unreadable) + scan.DamagedLabelCount
	if report != nil {
		damagedCount = max(damagedCount, len(report.Damaged))
	}
	if damagedCount > 0 {
		return newCheck("copies", VerdictFailed, "%d are missing or corrupt: the disk may be failing, so tell the administrator", damagedCount)
	}
	return newCheck("copies", VerdictOK, "%d read back intact", len(scan.Copies))
}

func checkCertificate(expiry, now time.Time) Check {
	date := expiry.Format(time.DateOnly)
	switch remaining := expiry.Sub(now); {
	case remaining <= 0:
		return newCheck("certificate", VerdictFailed, "expired on %s: check the clock, then contact the administrator", date)
	case remaining < expiryWarningPeriod:
		return newCheck("certificate", VerdictWarning, "expires on %s: keep the peer running, and ask the administrator to run 'custody renew'", date)
	}
	return newCheck("certificate", VerdictOK, "valid until %s", date)
}
