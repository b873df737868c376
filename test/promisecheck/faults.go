package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/bench/homenet"
	"custody/internal/bench/testbed"
	"custody/internal/storage/datadir"
)

// faultKind is one way to disturb peers. Its inject function returns when it has reverted the fault.
type faultKind struct {
	name         string
	inject       func(*fault, context.Context) error
	countTargets func(random *rand.Rand, peerCount int) int

	isNetwork, isWidespread, losesDisk bool
	// targetsLeader prefers the leader of a hot name, and lasts until it has a successor.
	targetsLeader bool
	// occursOnce marks a fault whose repetition would leave the groups too little time with a majority.
	occursOnce bool
	// needsIntactDisk excludes peers that may have lost a copy, and so cannot report an empty disk.
	needsIntactDisk bool
	// fillsDisk exempts an evacuation from the limit on addresses, because the peer cannot replace its directory file.
	fillsDisk bool
	// checkSupport, if not nil, returns the reason why this run cannot inject the fault.
	checkSupport func(*experiment) error
}

var faultKinds = []faultKind{
	{name: "kill", inject: (*fault).killPeers, countTargets: countFew},
	{name: "kill", inject: (*fault).killPeers, countTargets: countOne},
	{name: "kill all", inject: (*fault).killPeersBriefly, countTargets: countPercentage(100), isWidespread: true, occursOnce: true},
	{name: "pause", inject: (*fault).pausePeers, countTargets: countFew},
	{name: "pause leader", inject: (*fault).pausePeers, countTargets: countOne, targetsLeader: true},
	{name: "pause leader", inject: (*fault).pausePeers, countTargets: countOne, targetsLeader: true},
	{name: "sigterm", inject: (*fault).terminatePeers, countTargets: countFew},
	{name: "cut off", inject: (*fault).cutOffPeers, countTargets: countFew, isNetwork: true},
	{name: "isolate", inject: (*fault).splitPeers, countTargets: countFew, isNetwork: true},
	{name: "split", inject: (*fault).splitPeers, countTargets: countPercentage(40), isNetwork: true, isWidespread: true},
	{name: "old disk", inject: (*fault).restoreOldDisk, countTargets: countOne, losesDisk: true},
	{name: "empty disk", inject: (*fault).emptyDisk, countTargets: countOne, losesDisk: true},
	dangerKind,
	{name: "alert", inject: (*fault).alertPeers, countTargets: countPercentage(17), needsIntactDisk: true},
	{name: "leave", inject: (*fault).replacePeer, countTargets: countOne, needsIntactDisk: true},
}

// oneWayFaultKinds join faultKinds only in a period of a minute or more. In a shorter one they would displace the other network faults.
var oneWayFaultKinds = []faultKind{
	{name: "one-way cut", inject: (*fault).cutOneWay, countTargets: countFew, isNetwork: true},
	{name: "one-way cut of a leader", inject: (*fault).cutOneWay, countTargets: countOne, isNetwork: true, targetsLeader: true},
}

var (
	bitFlips      = []damageKind{damageBitFlip}
	readFaults    = []damageKind{damageReadError, damageBadRead}
	syscallFaults = []damageKind{damageReadError, damageBadRead, damageWriteError}
)

// healthFaultKinds leave a peer running but impaired. They have their own schedule, so that they displace none of faultKinds.
var healthFaultKinds = []faultKind{
	{name: "label bit flip", inject: injectDamage(bitFlips, labelsFile), countTargets: countOne},
	{name: "log bit flip", inject: injectDamage(bitFlips, witnessLogFile), countTargets: countOne, losesDisk: true},
	{name: "metadata bit flip", inject: injectDamage(bitFlips, metadataFiles...), countTargets: countOne},
	{name: "torn append", inject: injectDamage([]damageKind{damageTornAppend}, witnessLogFile, objectsFile), countTargets: countOne},
	{name: "copy read fault", inject: injectDamage(readFaults, labelsFile, objectsFile), countTargets: countOne, checkSupport: (*experiment).checkTracerSupport},
	{
		name: "copy write error", inject: injectDamage([]damageKind{damageWriteError}, labelsFile, objectsFile),
		countTargets: countOne, checkSupport: (*experiment).checkTracerSupport,
	},
	{name: "log I/O fault", inject: injectDamage(syscallFaults, witnessLogFile), countTargets: countOne, losesDisk: true, checkSupport: (*experiment).checkTracerSupport},
	{name: "metadata I/O fault", inject: injectDamage(syscallFaults, metadataFiles...), countTargets: countOne, checkSupport: (*experiment).checkTracerSupport},
	{name: "full disk", inject: (*fault).fillDisk, countTargets: countOne, fillsDisk: true, occursOnce: true, checkSupport: (*experiment).checkMountSupport},
	{name: "cannot dial", inject: (*fault).blockDialling, countTargets: countOne, checkSupport: (*experiment).checkRouterSupport},
}

// dangerKind also replaces the witnesses of the bulk names.
var dangerKind = faultKind{name: "danger", inject: (*fault).reportDanger, countTargets: countOne}

func countOne(*rand.Rand, int) int { return 1 }

// countFew may reach a majority of one group.
func countFew(random *rand.Rand, _ int) int { return 1 + random.IntN(3) }

func countPercentage(percentage int) func(*rand.Rand, int) int {
	return func(_ *rand.Rand, peerCount int) int { return peerCount * percentage / 100 }
}

// fault is one occurrence of a faultKind.
type fault struct {
	*scheduler
	faultKind
	period          context.Context // Ends when faults must stop.
	random          *rand.Rand
	peers           []*testbed.Peer
	hasRetiredPeers bool
	discardsDamage  bool
}

// waitForRevert draws a duration below the election timeout, above it, or above the 30 s after which a witness is replaced.
func (f *fault) waitForRevert() {
	switch draw := f.random.IntN(10); {
	case f.targetsLeader:
		f.waitBetween(6*time.Second, 10*time.Second)
	case draw < 3:
		f.waitBetween(0, 2*time.Second)
	case draw < 9 || f.isWidespread:
		f.waitBetween(3*time.Second, 12*time.Second)
	default:
		f.waitBetween(31*time.Second, 40*time.Second)
	}
}

func (f *fault) waitBetween(shortest, longest time.Duration) {
	sleepFor(f.period, shortest+time.Duration(f.random.Int64N(int64(longest-shortest))))
}

// visitPeers visits all peers at once.
func visitPeers(peers []*testbed.Peer, visit func(*testbed.Peer) error) error {
	var tasks errgroup.Group
	for _, peer := range peers {
		tasks.Go(func() error { return visit(peer) })
	}
	return tasks.Wait()
}

func sendSignal(peers []*testbed.Peer, signal os.Signal) error {
	return visitPeers(peers, func(peer *testbed.Peer) error { return peer.SendSignal(signal) })
}

// killTargets records a target that has exited by itself.
func (f *fault) killTargets() {
	_ = visitPeers(f.peers, func(peer *testbed.Peer) error {
		f.expectRunning(peer)
		peer.Kill()
		return nil
	})
}

func (f *fault) startTargets(ctx context.Context) error {
	return visitPeers(f.peers, func(peer *testbed.Peer) error { return peer.Start(ctx) })
}

func (f *fault) killPeers(ctx context.Context) error {
	f.killTargets()
	f.waitForRevert()
	return f.startTargets(ctx)
}

func (f *fault) killPeersBriefly(ctx context.Context) error {
	f.killTargets()
	f.waitBetween(0, time.Second)
	return f.startTargets(ctx)
}

// pausePeers keeps one client idle during the pause, so that it still has the former leaders and holders
// in its cache. Its reads wait in the sockets of the peers, which handle them first when they resume.
func (f *fault) pausePeers(ctx context.Context) error {
	const sendDelay = 100 * time.Millisecond
	var reads sync.WaitGroup
	startReads := func() {}
	if connection, err := f.openClient(ctx); err == nil { // Other faults may have stopped its contacts.
		defer connection.Close()
		startReads = func() { f.startHotReads(ctx, connection, &reads) }
	}
	startReads()
	reads.Wait()
	err := sendSignal(f.peers, testbed.PauseSignal)
	f.waitForRevert()
	startReads()
	defer reads.Wait()
	sleepFor(ctx, sendDelay)
	return errors.Join(err, sendSignal(f.peers, testbed.ResumeSignal))
}

func (f *fault) startHotReads(ctx context.Context, connection *client.Client, reads *sync.WaitGroup) {
	for _, name := range f.names.hot {
		for _, kind := range []operationKind{kindStat, kindGet} {
			reader := f.newWorker(nil, connection, false)
			reads.Go(func() { reader.performOperation(ctx, operation{Kind: kind, Name: name}) })
		}
	}
}

func (f *fault) terminatePeers(ctx context.Context) error {
	if err := visitPeers(f.peers, func(peer *testbed.Peer) error { return peer.Stop(ctx) }); err != nil {
		appendTo(f.history, &f.history.ProcessFailures, fmt.Sprintf("SIGTERM: %v", err))
	}
	f.waitBetween(0, 5*time.Second)
	return f.startTargets(ctx)
}

func (f *fault) cutOffPeers(context.Context) error {
	f.archive.CutOff(f.peers...)
	f.waitForRevert()
	f.archive.Heal()
	return nil
}

// splitPeers lets clients reach both sides, so that they can ask deposed leaders and former holders.
func (f *fault) splitPeers(context.Context) error {
	f.archive.Partition(f.peers...)
	f.waitForRevert()
	f.archive.Heal()
	return nil
}

// cutOneWay lets requests arrive without their replies. Clients still reach every peer.
func (f *fault) cutOneWay(context.Context) error {
	f.archive.CutOneWay(f.random.IntN(2) == 0, f.peers...)
	f.waitForRevert()
	f.archive.Heal()
	return nil
}

// cutLeaderOneWay blocks what the leader of group sends, and then what its next leader receives, each until after an election.
func (e *experiment) cutLeaderOneWay(ctx context.Context, group client.GroupID) error {
	const duration = 6 * time.Second
	for _, isInbound := range []bool{false, true} {
		var leader *testbed.Peer
		err := testbed.WaitUntil(ctx, func() error {
			groups, err := queryRows[groupReport](ctx, e, "groups", "--reply-timeout", "2s")
			if err != nil {
				return err
			}
			if leader = e.archive.FindPeer(groups[group].Leader); leader == nil {
				return fmt.Errorf("group %d has no leader", group)
			}
			return nil
		})
		if err != nil {
			return err
		}
		start := e.history.getNow()
		e.archive.CutOneWay(isInbound, leader)
		sleepFor(ctx, duration)
		e.archive.Heal()
		appendTo(e.history, &e.history.Faults, injectedFault{interval: interval{start, e.history.getNow()}, Kind: "one-way cut of a leader", Peers: []client.PeerID{leader.ID}})
	}
	return nil
}

// runLongSplit splits the peers 60/40 for splitDuration, without any other fault.
func (e *experiment) runLongSplit(ctx context.Context) {
	peers := e.archive.GetPeers()
	rand.New(rand.NewPCG(e.seed, math.MaxUint64)).Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	minorityCount := len(peers) * 2 / 5
	entry := injectedFault{Kind: "long split", IsWidespread: true, interval: interval{Start: e.history.getNow()}}
	for _, peer := range peers[:minorityCount] {
		entry.Peers = append(entry.Peers, peer.ID)
	}
	e.archive.Partition(peers[:minorityCount]...)
	sleepFor(ctx, e.splitDuration)
	// A group that does not answer counts as disturbed on both sides. Behind routers, a side may lack a reachable receiver.
	groups, _ := queryRows[groupReport](ctx, e, "groups", "--reply-timeout", "2s")
	for _, group := range groups {
		for _, side := range [][]*testbed.Peer{peers[:minorityCount], peers[minorityCount:]} {
			if e.homes == nil && group.HasMajority && len(side) >= witnessCount+2 && slices.Contains(side, e.archive.FindPeer(group.Leader)) {
				for _, peer := range side {
					entry.Undisturbed = append(entry.Undisturbed, groupHolder{group.ID, peer.ID})
				}
			}
		}
	}
	e.archive.Heal()
	entry.End = e.history.getNow()
	appendTo(e.history, &e.history.Faults, entry)
}

func (e *experiment) checkRouterSupport() error {
	if e.homes == nil {
		return errors.New("it needs -links")
	}
	return nil
}

func (f *fault) blockDialling(context.Context) error {
	home := f.peers[0].Host.Home
	err := home.UpdateRouter(func(router *homenet.Router) { router.BlocksDialling = true })
	f.waitForRevert()
	return errors.Join(err, home.UpdateRouter(func(router *homenet.Router) { router.BlocksDialling = false }))
}

func (f *fault) restoreOldDisk(ctx context.Context) error {
	peer := f.peers[0]
	f.killTargets()
	if err := errors.Join(replaceTree(peer.DataDirectory, getBackupPath(peer)), peer.Start(ctx)); err != nil {
		return err
	}
	f.waitBetween(time.Second, 12*time.Second)
	err := f.damageDisk(ctx, peer, func() error { return replaceTree(getBackupPath(peer), peer.DataDirectory) })
	if f.random.IntN(2) == 0 { // Otherwise the volatile watermarks reveal the old disk before the restart check can.
		err = errors.Join(err, f.archive.SimulateReboot(peer))
	}
	return errors.Join(err, f.startAfterDiskLoss(ctx, peer))
}

// startAfterDiskLoss clears the damage as the volunteer would, because a peer that has lost copies accepts no other until then.
func (f *fault) startAfterDiskLoss(ctx context.Context, peer *testbed.Peer) error {
	if err := peer.Start(ctx); err != nil {
		return err
	}
	f.waitBetween(0, 3*time.Second)
	return f.clearDamage(ctx, peer)
}

func (f *fault) emptyDisk(ctx context.Context) error {
	peer := f.peers[0]
	err := f.damageDisk(ctx, peer, func() error {
		return removeStoredData(peer, (*datadir.Directory).GetCopiesPath, (*datadir.Directory).GetWitnessPath)
	})
	f.waitBetween(0, 3*time.Second)
	return errors.Join(err, f.startAfterDiskLoss(ctx, peer))
}

// evacuateTargets runs a command that waits for empty disks. It then kills the peers, as a volunteer
// who switches off does, and records their disks. The timeout ends one rotation bound after the faults.
func (f *fault) evacuateTargets(ctx context.Context, arguments ...string) error {
	deadline, _ := f.period.Deadline()
	timeout := max(0, time.Until(deadline)) + f.epoch + rotationGracePeriod
	start := f.history.getNow()
	result := f.runCommand(ctx, nil, append(arguments, "--timeout", timeout.String())...)
	var report struct {
		Damaged []struct {
			Object client.ObjectID `json:"object_id"`
		}
	}
	_ = json.Unmarshal(result.stdout, &report) // Without a list, only exit code 0 passes the check.
	return visitPeers(f.peers, func(peer *testbed.Peer) error {
		peer.Kill()
		entry := evacuation{interval: interval{start, f.history.getNow()}, Command: arguments[0], Peer: peer.ID, ExitCode: result.exitCode}
		if err := result.getFailure(); err != nil {
			entry.Output = err.Error()
		}
		for _, damaged := range report.Damaged {
			entry.ListedObjects = append(entry.ListedObjects, damaged.Object)
		}
		copies, inspectErr := f.inspectDisk(ctx, peer)
		logSize, logErr := measureCustodyLog(peer)
		contactCount, addressCount, err := f.countAddresses(peer)
		entry.CopyCount, entry.CustodyLogSize, entry.ContactCount, entry.AddressCount = len(copies), logSize, contactCount, addressCount
		labelErr := visitFiles(filepath.Join(peer.DataDirectory, labelsFile), func(_ string, contents []byte) {
			entry.LabelByteCount = len(contents) - bytes.Count(contents, []byte{0})
		})
		entry.IsDiskFull, entry.DiscardsDamage = f.fillsDisk, f.discardsDamage
		appendTo(f.history, &f.history.Evacuations, entry)
		return errors.Join(inspectErr, labelErr, logErr, err)
	})
}

func (f *fault) reportDanger(ctx context.Context) error {
	peer := f.peers[0]
	if f.random.IntN(2) == 0 { // A crash interrupts the evacuation.
		err := f.runCommand(ctx, nil, "danger", "--data-dir", peer.DataDirectory).getFailure()
		f.waitBetween(0, 300*time.Millisecond)
		if err = errors.Join(err, peer.Restart(ctx)); err != nil {
			return err
		}
	}
	if err := f.evacuateTargets(ctx, "danger", "--wait", "--data-dir", peer.DataDirectory); err != nil {
		return err
	}
	f.waitBetween(0, 5*time.Second)
	return f.endDanger(ctx)
}

// endDanger starts a target that was killed after its evacuation.
func (f *fault) endDanger(ctx context.Context) error {
	peer := f.peers[0]
	return errors.Join(f.runCommand(ctx, nil, "danger", "--clear", "--data-dir", peer.DataDirectory).getFailure(), peer.Start(ctx))
}

func (f *fault) alertPeers(ctx context.Context) error {
	var lines strings.Builder
	for _, peer := range f.peers {
		fmt.Fprintln(&lines, peer.ID)
	}
	listPath := f.peers[0].DataDirectory + ".alert"
	if err := os.WriteFile(listPath, []byte(lines.String()), 0o600); err != nil {
		return err
	}
	if err := f.raiseAlert(ctx, f.peers, listPath); err != nil {
		return err
	}
	if err := f.evacuateTargets(ctx, "alert", "--wait", "--peers", listPath); err != nil {
		return err
	}
	f.waitBetween(0, 5*time.Second)
	if err := f.startTargets(ctx); err != nil {
		return err
	}
	return testbed.WaitUntil(ctx, func() error { return f.runCommand(ctx, nil, "alert", "--clear", "--peers", listPath).getFailure() })
}

// replacePeer retires a peer for good, and lets a new one join.
func (f *fault) replacePeer(ctx context.Context) error {
	f.hasRetiredPeers = true
	f.retiredPeers.Store(f.peers[0], true)
	if err := f.evacuateTargets(ctx, "leave", "--data-dir", f.peers[0].DataDirectory); err != nil {
		return err
	}
	f.mutex.Lock() // No fault may claim the new peer before it runs.
	defer f.mutex.Unlock()
	joined, err := f.archive.InvitePeer()
	if err != nil {
		return err
	}
	return joined.Start(ctx)
}
