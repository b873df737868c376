package handoff

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"custody/internal/base/usage"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var overloadEpoch = flag.Duration("overload-epoch", 30*time.Second, "epoch in TestPeersUnderAProcessorQuotaRecoverFromAPause")

func TestPeersUnderAProcessorQuotaRecoverFromAPause(t *testing.T) {
	t.Parallel()
	t.Run("connected peers with large batches", func(t *testing.T) {
		t.Parallel()
		expectRecoveryUnderQuota(t, testcluster.Options{PeerCount: 8}, 3000)
	})
	t.Run("a new connection for each offer", func(t *testing.T) {
		t.Parallel()
		// The build follows the reservation of the peers, so that this long test does not queue behind all the short ones.
		getBinaryPath := sync.OnceValue(func() string { return buildBinaryThatDialsEachOffer(t) })
		useBinary := func(peers []*testcluster.Peer) { testcluster.UseBinary(getBinaryPath(), peers...) }
		if steady := expectRecoveryUnderQuota(t, testcluster.Options{PeerCount: 32, ConfigurePeers: useBinary}, 600); steady.dialShare < 0.95 {
			t.Errorf("%.0f%% of the offers needed a handshake, expected all", 100*steady.dialShare)
		}
	})
}

// expectRecoveryUnderQuota pauses all peers, and then gives them quotaFactor times their steady processor load. It returns the steady state.
//
// The processor time of equal work varies by more than quotaFactor with the machine's other load, as journal/overload-loop.md shows.
// The quota therefore follows the load of an equal reference archive, which is neither paused nor limited.
func expectRecoveryUnderQuota(t *testing.T, options testcluster.Options, objectsPerPeer int) (steady epochResult) {
	const quotaFactor, minRateShare, pauseDuration, recoveryEpochCount, timelyEpochCount = 1.3, 0.85, 45 * time.Second, 4, 3
	testcluster.ReservePeers(t, 2*options.PeerCount)
	options.Epoch, options.IsReserved = *overloadEpoch, true
	reference, c := testcluster.Start(t, options), testcluster.Start(t, options)
	documents := testcluster.GenerateDocuments("overload/document", options.PeerCount*objectsPerPeer, 4096)
	reference.PutDocuments(documents)
	c.PutDocuments(documents)
	getReferenceLoad := trackProcessorLoad(reference, options.Epoch)
	meter := &epochMeter{t: t, cluster: c, epoch: options.Epoch}
	meter.totals = meter.collectTotals()
	meter.measureEpoch("warm-up")
	meter.measureEpoch("warm-up")
	steady = meter.measureEpoch("steady")
	steadyReferenceLoad := getReferenceLoad()
	getQuota := func() float64 { return quotaFactor * steady.coreCount * getReferenceLoad() / steadyReferenceLoad }

	c.PausePeers(c.GetPeers()...)
	time.Sleep(pauseDuration)
	defer limitProcessorTime(c, getQuota)()
	for range recoveryEpochCount {
		meter.measureEpoch("recovery")
	}
	var meanRate, usedQuotaShare float64
	meanWork, referenceMeter := map[usage.Resource]float64{}, &epochMeter{cluster: reference}
	referenceStart := referenceMeter.collectTotals()
	for range timelyEpochCount {
		quota := getQuota()
		actual := meter.measureEpoch("timely")
		quota = min(quota, getQuota())
		t.Logf("the quota is %.2f cores", quota)
		meanRate += actual.handoffRate / timelyEpochCount
		usedQuotaShare += actual.coreCount / quota / timelyEpochCount
		for resource, count := range actual.work {
			meanWork[resource] += count / timelyEpochCount
		}
		if limit := options.Epoch + protocol.GracePeriod; actual.overdueCount > 0 || actual.oldestHoldDuration > limit {
			t.Errorf("%d objects are overdue and the oldest hold is %s, expected 0 and at most %s", actual.overdueCount, actual.oldestHoldDuration, limit)
		}
	}
	// A starved machine delays replies, for which the reference paces its handoffs too.
	referenceEnd := referenceMeter.collectTotals()
	expectedRate := min(steady.handoffRate, float64(referenceEnd.sentCount-referenceStart.sentCount)/referenceEnd.time.Sub(referenceStart.time).Seconds())
	// The rate is the processor time used, divided by the work for each object and by the time for each unit of work.
	// The last factor is the machine's, and differs even between the two archives. The other two are checked separately.
	// Equal work has taken up to 1.6 times as long, so below half of the rate the peers spend time on something that is not counted.
	if meanRate < expectedRate/2 || meanRate < minRateShare*expectedRate && usedQuotaShare < minRateShare {
		t.Errorf("%.0f objects a second change holder with %.0f%% of the quota, expected %.0f%% of the unlimited %.0f, or half of it and that share of the quota",
			meanRate, 100*usedQuotaShare, 100*minRateShare, expectedRate)
	}
	for resource, count := range meanWork {
		// Connected peers have almost no handshakes, so their ratio is random below one for each transfer.
		if limit := quotaFactor / minRateShare * max(steady.work[resource], 1/steady.batchSize); count > limit {
			t.Errorf("an object takes %.4f %s, expected at most %.4f; the steady state took %.4f", count, resource, limit, steady.work[resource])
		}
	}
	return steady
}

// buildBinaryThatDialsEachOffer returns an executable whose offers use no existing connection, as among thousands of peers.
func buildBinaryThatDialsEachOffer(t *testing.T) string {
	testcluster.GetBinary(t) // It skips the test under -short.
	directory, replacements := t.TempDir(), map[string]string{}
	for _, edit := range []struct{ file, original, replacement string }{
		{"link.go", "!l.provesDirectPath() && IsHandoffOffer(", "IsHandoffOffer("},
		// No connection has the empty address, so the call closes all idle ones.
		{"offers.go", "stream, err := e.OpenStream(ctx, peer)", `e.takeIdleConnection(peer, ""); stream, err := e.OpenStream(ctx, peer)`},
	} {
		path := testassert.RequireValue(filepath.Abs(filepath.Join("..", "..", "..", "internal", "network", "transport", edit.file)))
		source := string(testassert.RequireValue(os.ReadFile(path)))
		if count := strings.Count(source, edit.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1", edit.file, count, edit.original)
		}
		replacements[path] = filepath.Join(directory, edit.file)
		testassert.RequireNoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(source, edit.original, edit.replacement, 1)), 0o600))
	}
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "custody")
	testassert.RequireNoError(t, os.WriteFile(overlayPath, testassert.RequireValue(json.Marshal(map[string]any{"Replace": replacements})), 0o600))
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", binaryPath, "custody/cmd/custody").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binaryPath
}

// archiveTotals has the sums over all peers. The last two fields are levels, and the others are cumulative.
type archiveTotals struct {
	time                   time.Time
	processorTime          time.Duration
	sentCount, failedCount uint64
	electionCount          uint64
	usage                  usage.Counts
	overdueCount           int
	oldestHoldDuration     time.Duration
}

type epochResult struct {
	archiveTotals
	coreCount, handoffRate float64
	dialShare              float64                    // Of the offers, those that needed a handshake.
	batchSize              float64                    // The mean number of objects in a transfer.
	work                   map[usage.Resource]float64 // The count of each resource for one object.
}

// epochMeter measures consecutive periods of about one epoch.
type epochMeter struct {
	t       *testing.T
	cluster *testcluster.Cluster
	epoch   time.Duration
	totals  archiveTotals
}

func (m *epochMeter) measureEpoch(phase string) epochResult {
	time.Sleep(m.epoch)
	start, end := m.totals, m.collectTotals()
	m.totals = end
	seconds := end.time.Sub(start.time).Seconds()
	result := epochResult{
		archiveTotals: end, coreCount: (end.processorTime - start.processorTime).Seconds() / seconds, handoffRate: float64(end.sentCount-start.sentCount) / seconds,
	}
	getCount := func(resource usage.Resource, cause string) float64 {
		return float64(end.usage[resource][cause] - start.usage[resource][cause])
	}
	transferCount, offerCount := getCount(usage.SentMessages, "StreamHeader"), getCount(usage.SentMessages, "Offer")
	objectCount, counts := float64(end.sentCount-start.sentCount), map[usage.Resource]float64{}
	result.work = map[usage.Resource]float64{}
	for _, resource := range []usage.Resource{usage.SentMessages, usage.SentMessageBytes, usage.Handshakes, usage.FailedDials, usage.Fsyncs} {
		for cause := range end.usage[resource] {
			counts[resource] += getCount(resource, cause)
		}
		result.work[resource] = counts[resource] / objectCount
	}
	result.dialShare, result.batchSize = getCount(usage.Handshakes, "Offer")/offerCount, objectCount/transferCount
	m.t.Logf("%-8s %.0f s: %.2f cores, %.0f objects/s, %d overdue, oldest %.0f s, %d failed handoffs, %.0f failed dials, %d elections; "+
		"for each transfer %.1f objects, %.1f offers, %.1f handshakes, %.0f messages, %.0f fsyncs; %.0f%% of the offers dialled",
		phase, seconds, result.coreCount, result.handoffRate, end.overdueCount, end.oldestHoldDuration.Seconds(), end.failedCount-start.failedCount,
		counts[usage.FailedDials], end.electionCount-start.electionCount, result.batchSize, offerCount/transferCount, counts[usage.Handshakes]/transferCount,
		counts[usage.SentMessages]/transferCount, counts[usage.Fsyncs]/transferCount, 100*result.dialShare)
	return result
}

func (m *epochMeter) collectTotals() archiveTotals {
	peers := m.cluster.GetPeers()
	totals := archiveTotals{time: time.Now(), processorTime: sumProcessorTime(peers)}
	statuses := make([]*protocol.PeerStatus, len(peers))
	m.cluster.WaitUntil("every peer has reported its status", func(ctx context.Context) error {
		var requests sync.WaitGroup
		for index, peer := range peers {
			if statuses[index] == nil {
				requests.Go(func() {
					statuses[index], _ = m.cluster.Admin.GetPeerStatus(ctx, peer.ID, protocol.GetPeerStatus{IncludeHistograms: true})
				})
			}
		}
		requests.Wait()
		if index := slices.Index(statuses, nil); index >= 0 {
			return fmt.Errorf("peer %d has not answered", index)
		}
		return nil
	})
	for _, status := range statuses {
		totals.sentCount += status.Holder.SentCount
		totals.failedCount += status.Holder.FailedHandoffCount
		totals.electionCount += status.Witness.ElectionCount
		totals.overdueCount += status.Holder.OverdueCount + status.Holder.BlockedOverdueCount
		totals.oldestHoldDuration = max(totals.oldestHoldDuration, status.Holder.OldestHoldDuration)
		for _, counter := range status.Process.Usage {
			totals.usage.AddCount(usage.Resource(counter.Resource), counter.Cause, counter.Count)
		}
	}
	return totals
}

// sumProcessorTime returns the processor time that the processes of peers have used.
func sumProcessorTime(peers []*testcluster.Peer) (sum time.Duration) {
	for _, peer := range peers {
		var reading unix.Timespec
		// The clock ID is that of clock_getcpuclockid(3).
		if unix.ClockGettime(int32(^peer.GetProcessID()<<3|2), &reading) == nil {
			sum += time.Duration(reading.Nano())
		}
	}
	return sum
}

// trackProcessorLoad returns a function that gives the cores which the peers have used during the last window. It is valid after one window.
func trackProcessorLoad(c *testcluster.Cluster, window time.Duration) (getCoreCount func() float64) {
	type sample struct {
		time          time.Time
		processorTime time.Duration
	}
	var samples []sample
	var coreCount atomic.Value
	c.RepeatInBackground(1, time.Second, func(context.Context, int) {
		latest := sample{time.Now(), sumProcessorTime(c.GetPeers())}
		for len(samples) > 1 && latest.time.Sub(samples[1].time) >= window {
			samples = samples[1:]
		}
		samples = append(samples, latest)
		coreCount.Store((latest.processorTime - samples[0].processorTime).Seconds() / latest.time.Sub(samples[0].time).Seconds())
	})
	return func() float64 { return coreCount.Load().(float64) }
}

// limitProcessorTime resumes the peers, and gives them getCoreCount cores together until stop is called. As a cgroup would,
// it stops them all for the rest of a period once they have used its quota, and carries no unused time over. It needs no privilege.
func limitProcessorTime(c *testcluster.Cluster, getCoreCount func() float64) (stop func()) {
	const period, pollInterval = 200 * time.Millisecond, 10 * time.Millisecond
	peers := c.GetPeers()
	signalPeers := func(signal syscall.Signal) {
		// A fixed order would give the first peers more time.
		for _, index := range rand.Perm(len(peers)) {
			_ = peers[index].SendSignal(signal) // The cluster reports a peer that has crashed.
		}
	}
	signalPeers(syscall.SIGCONT)
	limit, endsAt := sumProcessorTime(peers), time.Now()
	return c.RepeatInBackground(1, 0, func(context.Context, int) {
		quota := time.Duration(getCoreCount() * float64(period))
		limit, endsAt = min(limit, sumProcessorTime(peers))+quota, endsAt.Add(period)
		for time.Now().Before(endsAt) && sumProcessorTime(peers) < limit {
			time.Sleep(pollInterval)
		}
		if time.Now().Before(endsAt) {
			signalPeers(syscall.SIGSTOP)
			// The peers repay what they have used beyond the quota since the last poll.
			for sumProcessorTime(peers) >= limit+quota {
				limit, endsAt = limit+quota, endsAt.Add(period)
			}
			time.Sleep(time.Until(endsAt))
			signalPeers(syscall.SIGCONT)
		}
	})
}
