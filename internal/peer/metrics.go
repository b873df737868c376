package peer

import (
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"custody/internal/protocol"
)

const (
	metricsRequestTimeout = 10 * time.Second
	maxScrapeCount        = 4
	// exportedBucketStride and exportedBucketCount select the bounds 0.1 ms, 0.2 ms, 0.4 ms and so on, up to 56 minutes.
	exportedBucketStride = 16
	exportedBucketCount  = 26
)

// serveMetrics serves /metrics, and on loopback also /debug/pprof/.
func (p *Peer) serveMetrics() error {
	if p.config.Settings.Metrics == "" {
		runtime.MemProfileRate = 0 // Nothing can read the profile.
		return nil
	}
	listener, err := net.Listen("tcp", p.config.Settings.Metrics)
	if err != nil {
		return fmt.Errorf("serve metrics: %w: pass another --metrics address", err)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(p.collectMetrics))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount}))
	if listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		routes.HandleFunc("GET /debug/pprof/", pprof.Index)
		routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	server := &http.Server{Handler: routes, ReadTimeout: metricsRequestTimeout, IdleTimeout: 2 * time.Minute}
	p.closers = append(p.closers, server.Close)
	go func() { _ = server.Serve(listener) }() // It ends when the server is closed.
	p.logger.Info("serving metrics", "address", listener.Addr().String())
	return nil
}

func (p *Peer) collectMetrics(output chan<- prometheus.Metric) {
	var status protocol.PeerStatus
	var epoch time.Duration
	var isPaused bool
	if !p.host.Run(func() {
		status, epoch, isPaused = p.collectStatus(true), p.table.Orders.GetSettings().Epoch, p.table.Orders.GetSettings().RotationPaused
	}) {
		return
	}
	p.addProcessCounters(&status)
	sink := metricSink(output)
	output <- prometheus.MustNewConstMetric(
		prometheus.NewDesc("custody_peer_info", "Identity and state of the peer.", []string{"id", "state", "version"}, nil),
		prometheus.GaugeValue, 1, status.Record.ID.String(), status.Record.State.String(), status.Record.GetRelease())
	sink.addGauge("epoch_seconds", "Time within which every object should change holder.", epoch.Seconds())
	sink.addFlag("rotation_paused", "1 if the administrator has paused rotation.", isPaused)
	sink.addFlag("evacuating", "1 in danger, under an alert, or while leaving.", status.IsEvacuating)
	sink.addFlag("disk_damaged", "1 if the disk has damaged copies, so that the peer accepts none.", status.RefusalReason == protocol.RefusalDamagedDisk)
	sink.addFlag("accepting", "1 if the peer accepts transfers.", status.RefusalReason == protocol.RefusalNone)
	if status.RefusalReason != protocol.RefusalNone {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("custody_refusal_info", "Why the peer accepts no transfer.", []string{"reason"}, nil),
			prometheus.GaugeValue, 1, string(status.RefusalReason))
	}
	sink.addFlag("disk_empty", "1 if the disk has no copy and no custody log.", status.IsEmpty)
	sink.addGauge("certificate_expiry_timestamp_seconds", "End of the certificate's validity.", float64(status.CertificateExpiry.GetTime().Unix()))
	sink.addFlag("dialable", "1 if other peers can connect without a relay.", !status.Record.Reachability.IsOutboundOnly)
	network := p.host.Endpoint.GetStatistics()
	sink.addCounter("relayed_bytes_total", "Bytes forwarded for outbound-only peers.", network.RelayedByteCount)
	sink.addCounter("wire_sent_bytes_total", "Bytes sent, with an estimate of packet headers and acknowledgements. The upload limit applies to these.", network.WireSentByteCount)
	sink.addCounter("wire_received_bytes_total", "Bytes received, with the same estimate.", network.WireReceivedByteCount)
	sink.addGauge("connections", "Open connections.", float64(status.Process.ConnectionCount))
	sink.addCounter("network_sent_bytes_total", "Bytes sent, including TLS framing.", status.Process.NetworkSentByteCount)
	sink.addCounter("network_received_bytes_total", "Bytes received, including TLS framing.", status.Process.NetworkReceivedByteCount)
	sink.addCounter("disk_written_bytes_total", "Bytes written to storage.", status.Process.DiskWrittenByteCount)
	sink.addHistogram("tenure_seconds", "Time for which each object was held before its handoff.", status.HoldDuration)
	sink.addHistogram("two_copy_seconds", "Upper bound of the time for which two copies of a handed-off object were readable.", status.Overlap)
	sink.addHolderMetrics(status.Holder)
	sink.addWitnessMetrics(status.Witness)
	for _, counter := range listUsageCounters() {
		description := prometheus.NewDesc("custody_"+counter.Resource+"_total", "By the kind of message, the channel or the file.", []string{"cause"}, nil)
		output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counter.Count), counter.Cause)
	}
}

type metricSink chan<- prometheus.Metric

func (s metricSink) addHolderMetrics(counters protocol.HolderCounters) {
	s.addGauge("copies", "Documents held.", float64(counters.CopyCount-counters.ParityCount))
	s.addGauge("copy_bytes", "Size of the documents held.", float64(counters.ByteCount-counters.ParityByteCount))
	s.addGauge("parity_copies", "Parity objects held.", float64(counters.ParityCount))
	s.addGauge("parity_bytes", "Size of the parity objects held.", float64(counters.ParityByteCount))
	s.addGauge("available_bytes", "Space for more copies, within the quota and the file system.", float64(counters.AvailableByteCount))
	s.addGauge("unconfirmed_copies", "Copies that await a copy status of their witnesses.", float64(counters.UnconfirmedCount))
	s.addGauge("damaged_copies", "Current copies that are missing or corrupt.", float64(counters.DamagedCount))
	s.addGauge("active_handoffs", "Outgoing transfers in progress.", float64(counters.ActiveHandoffCount))
	s.addGauge("blocked_groups", "Groups with copies here whose witness majority is unreachable.", float64(counters.BlockedGroupCount))
	s.addFlag("no_receiver", "1 if the last search found no peer that accepts a transfer.", counters.LacksReceiver)
	s.addGauge("oldest_tenure_seconds", "Time for which the oldest copy has been held.", counters.OldestHoldDuration.Seconds())
	s.addCounter("sent_objects_total", "Objects handed off.", counters.SentCount)
	s.addCounter("sent_bytes_total", "Size of the objects handed off.", counters.SentByteCount)
	s.addCounter("received_objects_total", "Objects received and committed.", counters.ReceivedCount)
	s.addCounter("wiped_copies_total", "Copies wiped.", counters.WipedCount)
	s.addCounter("failed_handoffs_total", "Outgoing transfers that failed.", counters.FailedHandoffCount)
	failures := prometheus.NewDesc("custody_handoff_failures_total", "Outgoing transfers that failed, by cause.", []string{"cause"}, nil)
	for index, count := range counters.FailureCounts {
		s <- prometheus.MustNewConstMetric(failures, prometheus.CounterValue, float64(count), string(protocol.HandoffFailures[index]))
	}
	s.addGauge("uplink_bytes_per_second", "Measured goodput of the uplink, or 0 if unknown.", float64(counters.UploadRate))
	s.addGauge("downlink_bytes_per_second", "Recent peak of the receive rate.", float64(counters.DownloadRate))
	s.addGauge("handoff_pace_bytes_per_second", "Rate to which handoffs are paced, or 0 for none.", float64(counters.HandoffPace))
	s.addCounter("reads_total", "Reads served.", counters.ReadCount)
	s.addCounter("refused_reads_total", "Reads answered with an error.", counters.RefusedReadCount)
}

func (s metricSink) addWitnessMetrics(counters protocol.WitnessCounters) {
	s.addGauge("witness_seats", "Groups in which the peer is a witness.", float64(counters.ReplicaCount))
	s.addGauge("led_groups", "Groups that the peer leads.", float64(counters.LeaderCount))
	s.addCounter("elections_total", "Elections won.", counters.ElectionCount)
	s.addCounter("witness_replacements_total", "Witnesses replaced while the peer was their leader.", counters.ReplacementCount)
	s.addCounter("retired_replicas_total", "Replicas retired on evidence of a disk rollback.", counters.RetiredCount)
}

func describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("custody_"+name, help, nil, nil)
}

func (s metricSink) addGauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(describeMetric(name, help), prometheus.GaugeValue, value)
}

func (s metricSink) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.addGauge(name, help, value)
}

func (s metricSink) addCounter(name, help string, value uint64) {
	s <- prometheus.MustNewConstMetric(describeMetric(name, help), prometheus.CounterValue, float64(value))
}

func (s metricSink) addHistogram(name, help string, histogram protocol.Histogram) {
	buckets := map[float64]uint64{}
	for bucket := range exportedBucketCount {
		index := bucket * exportedBucketStride
		below := protocol.Histogram{Counts: histogram.Counts[:min(index+1, len(histogram.Counts))]}
		buckets[protocol.GetBucketBound(index).Seconds()] = below.GetCount()
	}
	s <- prometheus.MustNewConstHistogram(describeMetric(name, help), histogram.GetCount(), histogram.Sum, buckets)
}
