package bench

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/bench/homenet"
	"custody/internal/bench/testbed"
)

// Goodput is what goodputFlowCount uploads deliver on an idle link in goodputPeriod, after they have left slow start.
const (
	goodputFlowCount = 4
	goodputWarmup    = 4 * time.Second
	goodputPeriod    = 10 * time.Second
)

const homeCreationConcurrency = 8

// linkMeter makes the measurements that need the home network. The references run in homes
// of their own, beside the archive, so that they see the same machine.
type linkMeter struct {
	archive      *testbed.Archive
	bulkServer   *bulkServer
	plainServers *plainServers
	stopFlows    context.CancelFunc

	// goodputs has the bytes per second of each class of link, once goodputsMeasured is closed.
	goodputs         map[homenet.Link]float64
	goodputsMeasured chan struct{}

	householdUpload, householdDownload atomic.Int64
	previous                           homenet.Traffic
}

// startLinkMeter switches the links on. The caller must call close, also after an error.
func (b *benchmark) startLinkMeter(ctx context.Context) (m *linkMeter, err error) {
	m = &linkMeter{archive: b.local, goodputs: map[homenet.Link]float64{}, goodputsMeasured: make(chan struct{})}
	ctx, m.stopFlows = context.WithCancel(ctx)
	peers := b.local.GetPeers()
	if m.plainServers, err = newPlainServers(b.Dataset, len(peers)); err != nil {
		return m, err
	}
	err = concurrency.VisitItems(ctx, peers, homeCreationConcurrency, func(_ context.Context, _ int, peer *testbed.Peer) error {
		host, err := b.local.AllocateHome(homenet.Spec{Link: peer.Host.Home.GetSpec().Link, Router: homenet.Router{ForwardsPort: true}})
		if err != nil {
			return err
		}
		return m.plainServers.serveOn(host)
	})
	if err != nil {
		return m, err
	}
	server, err := b.startBulkServer()
	if err != nil {
		return m, err
	}
	m.bulkServer = server
	b.local.Homes.SetShaping(true)
	if err := m.startGoodputMeasurement(ctx, peers); err != nil {
		return m, err
	}
	if err := m.startHouseholdFlows(ctx, peers, b.HouseholdUploadShare, directionUpload, &m.householdUpload); err != nil {
		return m, err
	}
	return m, m.startHouseholdFlows(ctx, peers, b.HouseholdDownloadShare, directionDownload, &m.householdDownload)
}

// close switches the links off, so that the checks after the run are quick.
func (m *linkMeter) close() {
	m.stopFlows()
	if m.bulkServer != nil {
		m.bulkServer.close()
	}
	if m.plainServers != nil {
		m.plainServers.server.Close()
	}
	m.archive.Homes.SetShaping(false)
}

// getLinkClass returns a peer's link with the mean round trip.
func (m *linkMeter) getLinkClass(peer *testbed.Peer) homenet.Link {
	link := peer.Host.Home.GetSpec().Link
	link.RoundTrip = m.archive.Homes.GetClientHome().GetSpec().RoundTrip
	return link
}

func (m *linkMeter) startGoodputMeasurement(ctx context.Context, peers []*testbed.Peer) error {
	ctx, stopFlows := context.WithCancel(ctx)
	byteCounts := map[homenet.Link]*atomic.Int64{}
	for _, peer := range peers {
		link := m.getLinkClass(peer)
		if link.UplinkRate == 0 || byteCounts[link] != nil {
			continue
		}
		byteCounts[link] = new(atomic.Int64)
		host, err := m.archive.AllocateHome(homenet.Spec{Link: link})
		for count := 0; err == nil && count < goodputFlowCount; count++ {
			err = m.bulkServer.startFlow(ctx, host.Home, directionUpload, byteCounts[link])
		}
		if err != nil {
			stopFlows()
			return err
		}
	}
	m.bulkServer.flows.Go(func() {
		defer close(m.goodputsMeasured)
		defer stopFlows()
		_ = concurrency.SleepFor(ctx, goodputWarmup) // The next call returns the same error.
		start := time.Now()
		for _, byteCount := range byteCounts {
			byteCount.Store(0)
		}
		if concurrency.SleepFor(ctx, goodputPeriod) == nil {
			for link, byteCount := range byteCounts {
				m.goodputs[link] = computeRatio(byteCount.Load(), time.Since(start).Seconds())
			}
		}
	})
	return nil
}

// getGoodput waits for the measurement, and returns the total bytes per second of the peers. It is zero for unlimited uplinks.
func (m *linkMeter) getGoodput(peers ...*testbed.Peer) (total float64) {
	for _, peer := range peers {
		if link := m.getLinkClass(peer); link.UplinkRate > 0 {
			<-m.goodputsMeasured
			total += m.goodputs[link]
		}
	}
	return total
}

// moveFlows adds what crossed the peers' links since the previous call.
func (m *linkMeter) moveFlows(flows *Flows) {
	var current homenet.Traffic
	for _, peer := range m.archive.GetPeers() {
		counters := peer.Host.Home.GetTraffic()
		current.SentByteCount += counters.SentByteCount
		current.DroppedPacketCount += counters.DroppedPacketCount
	}
	flows.UplinkByteCount += current.SentByteCount - m.previous.SentByteCount
	flows.DroppedPacketCount += current.DroppedPacketCount - m.previous.DroppedPacketCount
	flows.HouseholdUploadByteCount += uint64(m.householdUpload.Swap(0))
	flows.HouseholdDownloadByteCount += uint64(m.householdDownload.Swap(0))
	m.previous = current
}

// describeLinks returns the properties of the links of peers.
func (m *linkMeter) describeLinks(peers []*testbed.Peer) *Links {
	var roundTrips time.Duration
	for _, peer := range peers {
		roundTrips += peer.Host.Home.GetSpec().GetRoundTripTo(m.archive.Homes.GetClientHome().GetSpec().Link)
	}
	return &Links{
		HomeCount: len(peers), Goodput: m.getGoodput(peers...) / float64(len(peers)) / homenet.Megabit,
		ClientRoundTrip: computeRatio(roundTrips, time.Millisecond) / float64(len(peers)), LatePacketPercent: 100 * m.archive.Homes.GetLateShare(),
	}
}

// startHouseholdFlows starts one greedy flow in each of an evenly spread share of the peers' homes.
func (m *linkMeter) startHouseholdFlows(ctx context.Context, peers []*testbed.Peer, share float64, direction flowDirection, byteCount *atomic.Int64) error {
	for index, peer := range peers {
		if math.Round(float64(index+1)*share) > math.Round(float64(index)*share) {
			if err := m.bulkServer.startFlow(ctx, peer.Host.Home, direction, byteCount); err != nil {
				return err
			}
		}
	}
	return nil
}

// Links describes the home network of a run.
type Links struct {
	HomeCount       int     `json:"home_count"`
	Goodput         float64 `json:"mean_goodput_megabits_per_second"`
	ClientRoundTrip float64 `json:"mean_client_round_trip_milliseconds"`
	// LatePacketPercent is above 0 if the machine was too busy to deliver every packet on time.
	LatePacketPercent float64 `json:"late_packet_percent"`
}

// LinkSummary holds the figures of a Summary that need the home network. Rates are means over all homes.
type LinkSummary struct {
	Rotation               float64 `json:"rotation_megabits_per_second"` // Of the counted handoffs.
	RotationGoodputPercent float64 `json:"rotation_percent_of_goodput"`
	// UplinkPerPayload includes packet headers, acknowledgements and household traffic.
	UplinkPerPayload   float64 `json:"uplink_bytes_per_payload_byte"`
	DroppedPacketCount uint64  `json:"dropped_packet_count"`
	HouseholdUpload    float64 `json:"household_upload_megabits_per_second"`
	HouseholdDownload  float64 `json:"household_download_megabits_per_second"`
	ReadOverPlainP50   float64 `json:"read_p50_over_plain_get"`
	ReadOverPlainP99   float64 `json:"read_p99_over_plain_get"`
	// The round trips are medians divided by Links.ClientRoundTrip, so they include time in queues.
	NewHolderRoundTrips float64 `json:"new_holder_round_trips"`
	OneOffRoundTrips    float64 `json:"one_off_get_round_trips"`
	PlainGetRoundTrips  float64 `json:"plain_get_round_trips"`
}

func (l *Links) summarizeFlows(flows *Flows, summary *Summary) *LinkSummary {
	megabitsPerHome := float64(l.HomeCount) * homenet.Megabit
	rotation, plainGet := summary.HandoffByteRate/megabitsPerHome, summary.Series[SeriesPlainGet]
	return &LinkSummary{
		Rotation: rotation, RotationGoodputPercent: 100 * computeRatio(rotation, l.Goodput),
		UplinkPerPayload: computeRatio(flows.UplinkByteCount, flows.HandoffByteCount), DroppedPacketCount: flows.DroppedPacketCount,
		HouseholdUpload:     computeRatio(flows.HouseholdUploadByteCount, summary.Seconds*megabitsPerHome),
		HouseholdDownload:   computeRatio(flows.HouseholdDownloadByteCount, summary.Seconds*megabitsPerHome),
		ReadOverPlainP50:    computeRatio(summary.Reads.P50, plainGet.P50),
		ReadOverPlainP99:    computeRatio(summary.Reads.P99, plainGet.P99),
		NewHolderRoundTrips: computeRatio(summary.Series[SeriesNewHolder].P50, l.ClientRoundTrip),
		OneOffRoundTrips:    computeRatio(summary.Series[SeriesOneOffGet].P50, l.ClientRoundTrip),
		PlainGetRoundTrips:  computeRatio(summary.Series[SeriesPlainGetFirstByte].P50, l.ClientRoundTrip),
	}
}
