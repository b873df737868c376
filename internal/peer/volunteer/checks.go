package volunteer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/base/health"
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

// Check is one finding about a peer. A Detail that reports a problem includes the next step.
type Check struct {
	Name    health.Code  `json:"name"`
	Verdict health.Level `json:"verdict"`
	Detail  string       `json:"detail"`

	finding health.Finding
}

func newCheck(name health.Code, level health.Level, format string, arguments ...any) Check {
	finding := health.NewFinding(level, name, format, arguments...)
	return Check{Name: name, Verdict: level, Detail: finding.Summary, finding: finding}
}

func (c Check) withNextStep(format string, arguments ...any) Check {
	c.finding = c.finding.WithNextStep(format, arguments...)
	c.Detail += ": " + c.finding.NextStep
	return c
}

func newFaultCheck(name health.Code, fault protocol.RefusalReason) Check {
	symptom, nextStep, _ := strings.Cut(fault.DescribeFault(), ": ")
	return newCheck(name, health.LevelFailed, "this peer accepts nothing, because %s", symptom).withNextStep("%s", nextStep)
}

// Diagnosis is the result of Diagnose.
type Diagnosis struct {
	Progress Progress
	Address  string // Empty if the peer is not running.
	Checks   []Check
}

// GetVerdict ranks the checks.
func (d Diagnosis) GetVerdict() health.Verdict {
	findings := make([]health.Finding, len(d.Checks))
	for index, check := range d.Checks {
		findings[index] = check.finding
		findings[index].Summary = fmt.Sprintf("%s: %s", check.Name, check.finding.Summary)
	}
	return health.NewVerdict("this peer passes every check", findings)
}

// CopyCheck selects how Diagnose evaluates the copies.
type CopyCheck bool

// The kinds of CopyCheck.
const (
	ReadEveryCopy  CopyCheck = true
	TrustScrubbing CopyCheck = false // It lists only the damage that the running peer has found, and so is cheap enough to repeat.
)

// Diagnose checks a data directory and its peer. The network and the clock can be checked only while the peer runs.
func Diagnose(ctx context.Context, directory *datadir.Directory, copyCheck CopyCheck) (diagnosis Diagnosis, err error) {
	report, reportErr := control.GetReport(ctx, directory.Path, control.Request{CheckReachability: true})
	switch {
	case reportErr == nil && report.Pause != "":
		diagnosis.Progress, err = scanDisk(directory, ObstaclePaused)
		diagnosis.Checks, report = []Check{checkPausedPeer(report.Pause, diagnosis.Progress.GetDocumentCount())}, nil
	case reportErr == nil:
		record := report.Status.Record
		diagnosis = Diagnosis{Progress: convertReport(report), Address: record.Address, Checks: []Check{checkState(report)}}
		if !report.IsRevoked { // No peer answers the probes of a revoked one.
			announced, _ := reachability.ResolveAddress(ctx, record.Address) // checkNetwork reports a name without an address.
			diagnosis.Checks = append(diagnosis.Checks,
				checkNetwork(record, announced, report.Observations), checkClock(report.Observations),
				checkRotation(&report.Status))
		}
		if witness := report.Status.Witness; witness.WaitingCount > 0 {
			diagnosis.Checks = append(diagnosis.Checks, newCheck("witness", health.LevelWarning,
				"since a reboot, %d replicas do not vote until the peers %v confirm that this disk is current", witness.WaitingCount, witness.AwaitedPeers).
				withNextStep("keep the peer running, and tell the administrator if that lasts"))
		}
		if count := report.Status.Witness.DisqualifiedCount; count > 0 {
			diagnosis.Checks = append(diagnosis.Checks, newCheck("witness", health.LevelWarning,
				"%d replicas no longer vote, because this disk was restored or has lost writes", count).
				withNextStep("keep the peer running. If that lasts, ask the administrator to run 'custody recover-group --all --dry-run'"))
		}
		if count := report.Status.Witness.ReplicaCount; count > 0 && record.HasSlowUplink() {
			diagnosis.Checks = append(diagnosis.Checks, newCheck("witness", health.LevelWarning,
				"the uplink, --max-upload or the mean rate of --max-monthly-traffic is below %s, and the traffic of %d replicas can make this peer's documents unreadable", units.Rate(protocol.MinWitnessUplink), count).
				withNextStep("wait a minute for faster peers to take the replicas. If that lasts, raise that limit, or tell the administrator"))
		}
		if traffic := report.Traffic; traffic.Limit > 0 {
			diagnosis.Checks = append(diagnosis.Checks, newCheck("traffic", health.LevelOK,
				"%s of %s used this month, and the rest lets this peer hold %s", traffic.Used, traffic.Limit, traffic.LoadLimit))
		}
		if report.HasSegmentLimit {
			diagnosis.Checks = append(diagnosis.Checks, newCheck("packets", health.LevelWarning, "the network drops large packets, so this peer sends smaller ones").
				withNextStep("turn on MSS clamping on the router, or lower this machine's MTU"))
		}
	default:
		obstacle := classifyMissingSocket(directory)
		diagnosis.Progress, err = scanDisk(directory, obstacle)
		diagnosis.Checks = []Check{checkUnresponsivePeer(directory, obstacle, reportErr)}
	}
	diagnosis.Checks = append(diagnosis.Checks,
		checkSettings(directory), checkDisk(directory, report, diagnosis.Progress.DamagedLabelCount), checkCopies(directory, report, copyCheck),
		checkCertificate(directory.Identity.GetExpiry(), time.Now()))
	return diagnosis, err
}

func checkPausedPeer(pause string, copyCount int) Check {
	if copyCount > 0 {
		return newCheck("peer", health.LevelWarning, "%s, and its %d documents stay on this disk meanwhile", pause, copyCount).
			withNextStep("to hand them off, resume the peer, or restart it without that limit, for a few minutes")
	}
	return newCheck("peer", health.LevelOK, "%s", pause)
}

func checkUnresponsivePeer(directory *datadir.Directory, obstacle Obstacle, err error) Check {
	if errors.Is(err, control.ErrNotRunning) && obstacle != ObstacleStopped && fsutil.IsOnReadOnlyFileSystem(directory.Path) {
		return newCheck("peer", health.LevelFailed, "running without its control socket, because the file system is read-only").
			withNextStep("repair the file system, mount it writable, and restart the peer")
	}
	if errors.Is(err, control.ErrNotRunning) && obstacle != ObstacleStopped {
		return newCheck("peer", health.LevelFailed, "running without its control socket").
			withNextStep("if that lasts, restart it")
	}
	if errors.Is(err, control.ErrNotRunning) {
		return newCheck("peer", health.LevelFailed, "not running, so the network and the clock were not checked").
			withNextStep("start it with 'custody peer'")
	}
	return newCheck("peer", health.LevelFailed, "%v", err).
		withNextStep("restart it")
}

func checkState(report *control.Report) Check {
	switch state := report.Status.Record.State; {
	case report.IsRevoked && report.Status.Holder.CopyCount == 0 && report.Status.Witness.ReplicaCount > 0:
		return newCheck("peer", health.LevelFailed, "revoked by the administrator, and %d groups have not yet removed its replicas", report.Status.Witness.ReplicaCount).
			withNextStep("keep it running. If that lasts, ask the administrator to run 'custody status'")
	case report.IsRevoked && report.Status.Holder.CopyCount == 0:
		return newCheck("peer", health.LevelFailed, "revoked by the administrator").
			withNextStep("ask for a new invitation")
	case report.IsRevoked:
		return newCheck("peer", health.LevelFailed, "revoked by the administrator, and its %d documents may be the only copies", report.Status.Holder.CopyCount-report.Status.Holder.ParityCount).
			withNextStep("keep it running, and ask the administrator to run 'custody salvage %s'", report.Status.Record.ID)
	case report.IsAlerted:
		return newCheck("peer", health.LevelWarning, "evacuating on the administrator's alert").
			withNextStep("follow it with 'custody danger --wait'")
	case state == protocol.PeerDanger:
		return newCheck("peer", health.LevelWarning, "danger is reported").
			withNextStep("once it is over, run 'custody danger --clear'")
	case report.Status.IsEvacuating:
		return newCheck("peer", health.LevelWarning, "leaving the archive").
			withNextStep("keep it running until 'custody leave' finishes")
	case report.IsOutdated:
		return newCheck("peer", health.LevelFailed, "version %s is too old for the archive, so this peer gets no documents", report.Status.Record.GetRelease()).
			withNextStep("upgrade custody, and restart the peer")
	}
	return newCheck("peer", health.LevelOK, "running version %s", report.Status.Record.GetRelease())
}

// checkNetwork is given the peer's record, and what its address resolves to.
func checkNetwork(record protocol.PeerRecord, announced []netip.AddrPort, observations []control.Observation) Check {
	if record.Fault == protocol.RefusalCannotDial {
		return newFaultCheck("network", record.Fault)
	}
	if len(observations) == 0 {
		return newCheck("network", health.LevelFailed, "no other peer answers").
			withNextStep("check the internet connection and the clock, and ask the administrator whether this peer was revoked")
	}
	if source, _ := netip.ParseAddr(observations[0].Host); source.Is6() && slices.ContainsFunc(announced, func(resolved netip.AddrPort) bool { return resolved.Addr().Is4() }) {
		return newCheck("network", health.LevelFailed, "other peers answer only over IPv6, so peers and clients without it may not reach this one").
			withNextStep("restore IPv4 on this network")
	}
	reached := slices.DeleteFunc(slices.Clone(observations), func(o control.Observation) bool { return o.DialError != "" })
	address := record.Address
	_, port, _ := net.SplitHostPort(address)
	if record.Reachability.IsOutboundOnly {
		return checkRelays(record.Reachability, port)
	}
	if len(reached) == 0 {
		return newCheck("network", health.LevelFailed, "other peers cannot connect to %s", net.JoinHostPort(observations[0].Host, port)).
			withNextStep("forward TCP port %s on the router, and allow it in the firewall (%s)", port, observations[0].DialError)
	}
	isAnnounced := func(o control.Observation) bool {
		return slices.ContainsFunc(announced, func(resolved netip.AddrPort) bool { return resolved.Addr().String() == o.Host })
	}
	if !slices.ContainsFunc(reached, isAnnounced) {
		return newCheck("network", health.LevelWarning, "other peers can connect to %s, but this peer announces %s", net.JoinHostPort(reached[0].Host, port), address).
			withNextStep("if that lasts, correct 'advertise' in peer.toml")
	}
	return newCheck("network", health.LevelOK, "%d of %d other peers that answered connected to %s", len(reached), len(observations), address)
}

func checkRotation(status *protocol.PeerStatus) Check {
	const catchUpPeriod = 10 * time.Minute
	holder := &status.Holder
	if holder.OverdueCount == 0 {
		return newCheck("rotation", health.LevelOK, "no document that can move is overdue")
	}
	check := newCheck("rotation", health.LevelFailed, "%d documents are overdue although their witnesses answer", holder.OverdueCount)
	switch {
	case holder.SpreadOverdueCount > 0:
		return check.withNextStep("tell the administrator that more peers must be switched on: the running ones have too much of these documents' parity")
	case holder.LacksReceiver && status.Record.Reachability.IsOutboundOnly:
		return check.withNextStep("forward this peer's port, or tell the administrator that no peer that it can reach accepts them")
	case holder.LacksReceiver:
		return check.withNextStep("tell the administrator that no peer accepts them")
	case holder.SentCount > 0 && time.Since(status.StartedAt.GetTime()) < catchUpPeriod:
		return check.withNextStep("keep the peer running, and check again later: it has just started, and is handing them off")
	case holder.UplinkLimit > 0:
		return check.withNextStep("free the uplink or raise 'max_upload', because this peer sends at most %s", units.Rate(holder.UplinkLimit))
	default:
		return check.withNextStep("look for \"handoffs keep failing\" in the log, and tell the administrator")
	}
}

func checkRelays(paths protocol.Reachability, port string) Check {
	relayCount := len(slices.DeleteFunc(paths.Relays[:], func(relay protocol.PeerID) bool { return relay == 0 }))
	if relayCount == 0 {
		return newCheck("network", health.LevelFailed, "other peers cannot connect, and none relays for this one yet").
			withNextStep("if that lasts, forward TCP port %s on the router", port)
	}
	return newCheck("network", health.LevelOK, "outbound-only, and reachable through %d relays; forwarding TCP port %s on the router is optional", relayCount, port)
}

func checkClock(observations []control.Observation) Check {
	if len(observations) == 0 {
		return newCheck("clock", health.LevelWarning, "not compared, because no other peer answers; it shows %s", time.Now().Format(time.RFC3339)).
			withNextStep("correct the clock if that time is wrong")
	}
	sorted := slices.SortedFunc(slices.Values(observations), func(left, right control.Observation) int {
		return cmp.Compare(left.ClockOffset.Abs(), right.ClockOffset.Abs())
	})
	offset := sorted[(len(sorted)-1)/2].ClockOffset.Abs().Round(time.Second)
	if offset > maxClockOffset {
		return newCheck("clock", health.LevelWarning, "differs from other peers' by %s", offset).
			withNextStep("turn on automatic time setting")
	}
	return newCheck("clock", health.LevelOK, "within %s of other peers'", offset+time.Second)
}

func checkSettings(directory *datadir.Directory) Check {
	if _, err := directory.ReadConfig(); err != nil {
		return newCheck("settings", health.LevelFailed, "%v", err).
			withNextStep("correct peer.toml")
	}
	return newCheck("settings", health.LevelOK, "peer.toml is valid")
}

// checkDisk reads the damage record if report is nil.
func checkDisk(directory *datadir.Directory, report *control.Report, damagedLabelCount int) Check {
	record, _ := directory.ReadDamageRecord()
	switch {
	case report == nil && record.IsDiskDamaging(damagedLabelCount), report != nil && report.Status.RefusalReason == protocol.RefusalDamagedDisk:
		return newCheck("disk", health.LevelFailed, "it has damaged documents, so this peer accepts none").
			withNextStep("test or replace the disk, then run 'custody doctor --clear-damage'")
	case report != nil && (report.Status.Record.Fault == protocol.RefusalHungDisk || report.Status.Record.Fault == protocol.RefusalUnwritableDisk):
		return newFaultCheck("disk", report.Status.Record.Fault)
	case report == nil && fsutil.IsOnReadOnlyFileSystem(directory.Path): // A running peer may have another mount.
		return newFaultCheck("disk", protocol.RefusalUnwritableDisk)
	case fsutil.LacksFreeInode(directory.Path):
		return newCheck("disk", health.LevelFailed, "the file system has no free inode, so this peer cannot create a file").
			withNextStep("delete files outside the data directory")
	case report != nil && report.WriteError != "":
		return newCheck("disk", health.LevelFailed, "writes fail").
			withNextStep("free space, or repair the disk (%s)", report.WriteError)
	case report != nil && report.HasZeroedLabels:
		return newCheck("disk", health.LevelWarning, "some labels read as zeros or as outdated, so documents may be unavailable, and a recovery waits for this peer").
			withNextStep("if that lasts 5 minutes, test the disk; 'custody doctor --clear-damage' gives those documents up")
	}
	return checkSpace(directory, report)
}

// checkSpace subtracts the stored copies from the quota only if report is not nil.
func checkSpace(directory *datadir.Directory, report *control.Report) Check {
	freeBytes, err := fsutil.GetFreeBytes(directory.Path)
	if err != nil {
		return newCheck("disk", health.LevelFailed, "%v", err).
			withNextStep("check that the disk is mounted and the data directory is readable")
	}
	available := freeBytes - blobstore.DefaultReserveBytes
	if report != nil {
		available = report.Status.Holder.AvailableByteCount
	} else if config, err := directory.ReadConfig(); err == nil && config.MaxStorage > 0 {
		available = min(available, int64(config.MaxStorage))
	}
	isLimitedByTraffic := report != nil && report.Traffic.Limit > 0 && int64(report.Traffic.LoadLimit) < report.Status.Holder.ByteCount+minAvailableBytes
	if available < minAvailableBytes && !isLimitedByTraffic {
		return newCheck("disk", health.LevelWarning, "only %s of space for documents, with %s free on the disk", units.Size(available), units.Size(freeBytes)).
			withNextStep("free space, or raise 'max_storage' in peer.toml")
	}
	return newCheck("disk", health.LevelOK, "%s of space for documents", units.Size(available))
}

// checkCopies includes the copies that only the witnesses know of, if report is not nil.
func checkCopies(directory *datadir.Directory, report *control.Report, copyCheck CopyCheck) Check {
	scan, err := directory.ScanCopies(copyCheck == ReadEveryCopy)
	if err != nil {
		return newCheck("copies", health.LevelFailed, "%v", err).
			withNextStep("check that the disk is mounted and the data directory is readable")
	}
	damagedCount := len(scan.Unreadable) + scan.DamagedLabelCount
	if report != nil {
		damagedCount = max(damagedCount, len(report.Damaged))
	}
	if damagedCount > 0 {
		return newCheck("copies", health.LevelFailed, "%d are missing or corrupt", damagedCount).
			withNextStep("the disk may be failing, so tell the administrator")
	}
	if copyCheck == TrustScrubbing {
		return newCheck("copies", health.LevelOK, "no damage is known")
	}
	return newCheck("copies", health.LevelOK, "%d read back intact", len(scan.Copies))
}

func checkCertificate(expiry, now time.Time) Check {
	date := expiry.Format(time.DateOnly)
	switch remaining := expiry.Sub(now); {
	case remaining <= 0:
		return newCheck("certificate", health.LevelFailed, "expired on %s", date).
			withNextStep("check the clock, then contact the administrator")
	case remaining < expiryWarningPeriod:
		return newCheck("certificate", health.LevelWarning, "expires on %s", date).
			withNextStep("keep the peer running, and ask the administrator to run 'custody renew'")
	}
	return newCheck("certificate", health.LevelOK, "valid until %s", date)
}
