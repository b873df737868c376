package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// textReport aligns the values of labelled rows.
type textReport struct{ *tabwriter.Writer }

func (t textReport) printRow(label, format string, arguments ...any) {
	fmt.Fprintf(t, "%s\t%s\n", label, fmt.Sprintf(format, arguments...))
}

// WriteText prints the report for a person.
func (r *Report) WriteText(output io.Writer) error {
	text := textReport{tabwriter.NewWriter(output, 24, 0, 2, ' ', 0)}
	text.printRow("dataset", "%d objects, sizes %s, seed %d", r.Dataset.ObjectCount, r.Dataset.Sizes, r.Dataset.Seed)
	text.printRow("shards", "%s", formatMap(r.ShardCounts))
	if load := r.Load; load != nil {
		text.printRow("load", "%d objects in %.1f s: %.0f objects/s, %.1f MB/s, %d retries",
			load.ObjectCount, load.Seconds, load.ObjectRate, load.ByteRate/1e6, load.RetryCount)
	}
	if links := r.Links; links != nil {
		text.printRow("links", "%d homes, goodput %.1f Mbit/s, %.0f ms round trip to the client, %.2f%% of the packets delivered late",
			links.HomeCount, links.Goodput, links.ClientRoundTrip, links.LatePacketPercent)
	}
	if r.Run != nil {
		text.printSummary(r.Run)
	}
	for index := range r.Ranges {
		if part := &r.Ranges[index]; r.Run != nil && part.Start.Equal(r.Run.Start) && part.Seconds == r.Run.Seconds {
			text.printRow(part.Name, "the same intervals as the run")
		} else {
			text.printSummary(part)
		}
	}
	for _, figure := range r.Figures {
		text.printRow(figure.Name, "%.5g", figure.Value)
	}
	if r.ReadBack != nil {
		text.printRow("read-back", "%s; %d refused at first", formatMap(r.ReadBack), r.RefusedFirstReadBackCount)
	}
	if audit := r.Audit; audit != nil {
		text.printRow("audit", "%d checked, %d missing, %d duplicated, %d overdue, %d stranded, %d unreachable peers",
			audit.CheckedCount, audit.MissingCount, audit.DuplicateCount, audit.OverdueCount, audit.StrandedCount, audit.UnreachablePeerCount)
	}
	for _, verdict := range slices.Sorted(maps.Keys(r.Examples)) {
		text.printRow("example", "%s: %q", verdict, r.Examples[verdict][0])
	}
	if len(r.Violations) == 0 {
		text.printRow("violations", "none")
	}
	for _, violation := range r.Violations {
		text.printRow("VIOLATION", "%s", violation)
	}
	return text.Flush()
}

func (t textReport) printSummary(s *Summary) {
	t.printRow(s.Name, "%.0f s from %s, %.0f peers", s.Seconds, s.Start.UTC().Format(time.RFC3339), s.PeerCount)
	t.printRow("  handoffs", "%.0f handoffs/s counted, %.0f raw, %.1f MB/s, %d failed transfers",
		s.HandoffRate, s.RawHandoffRate, s.HandoffByteRate/1e6, s.FailedHandoffCount)
	t.printRow("  CPU per handoff", "%.1f µs counted, %.1f µs raw", s.CPUPerHandoff, s.CPUPerRawHandoff)
	t.printRow("  per payload byte", "%.3f network bytes without the bodies of reads, %.3f disk bytes as accounted to the processes", s.NetworkPerPayload, s.DiskPerPayload)
	t.printRow("  longest hold duration", "%.1f s (%.1f s on running peers, %.1f s at a sample), at most %d objects overdue",
		s.LongestHoldDuration, s.LongestRunningHoldDuration, s.SampledHoldDuration, s.MaxOverdueCount)
	t.printRow("  two-copy window", "p99 %.1f ms", s.TwoCopyWindowP99)
	t.printRow("  fullest peer", "%.2f x the mean", s.FullestOverMean)
	if s.OutboundOnlyPercent > 0 {
		t.printRow("  outbound-only peers", "hold %.1f%% of the bytes", s.OutboundOnlyPercent)
	}
	if parity := s.Parity; parity != nil {
		t.printRow("  parity", "%.3f x the documents' bytes stored and %d documents unprotected at the end, at most %d degraded stripes",
			parity.StoredOverDocuments, parity.UnprotectedCount, parity.MaxDegradedStripeCount)
		t.printRow("  encoders", "%.3f bytes read per payload byte, %d documents rebuilt", parity.DerivedPerPayload, parity.RebuiltCount)
		if parity.DecodedOverDirectP50 > 0 {
			t.printRow("  decoded over direct read", "p50 %.2f x", parity.DecodedOverDirectP50)
		}
	}
	t.printOperations("reads", &s.Reads)
	t.printOperations("writes", &s.Writes)
	for _, name := range allSeries {
		if series, isMeasured := s.Series[name]; isMeasured {
			t.printRow("  "+string(name), "p50 %.2f ms, p99 %.2f ms (%s)", series.P50, series.P99, formatMap(series.Counts))
		}
	}
	if s.Links != nil {
		t.printLinks(s.Links)
	}
	t.printRow("  per peer", "%.2f%% of a core, %.1f MB resident (max %.1f), %.0f connections (max %d, without a replica %d)",
		s.PeerCorePercent, s.PeerResidentMegabytes, s.MaxResidentMegabytes,
		s.PeerConnectionCount, s.MaxConnectionCount, s.MaxHolderConnectionCount)
	t.printUsage(s.PeerUsage)
	t.printRow("  groups", "%d elections, %d witness replacements, at most %d without a majority and %d pending transfers",
		s.ElectionCount, s.ReplacementCount, s.MaxGroupsWithoutMajority, s.MaxPendingTransferCount)
	if s.MaxUnreachablePeerCount > 0 || s.PeerRestartCount > 0 || s.EvacuatingSeconds > 0 {
		t.printRow("  faults", "at most %d peers unreachable, %d restarts, evacuating for %.0f s",
			s.MaxUnreachablePeerCount, s.PeerRestartCount, s.EvacuatingSeconds)
	}
}

func (t textReport) printLinks(s *LinkSummary) {
	t.printRow("  rotation", "%.2f Mbit/s a home, %.1f%% of goodput; %.3f uplink bytes per payload byte, %d dropped packets",
		s.Rotation, s.RotationGoodputPercent, s.UplinkPerPayload, s.DroppedPacketCount)
	t.printRow("  read over plain GET", "p50 %.2f x, p99 %.2f x", s.ReadOverPlainP50, s.ReadOverPlainP99)
	t.printRow("  round trips", "%.1f from a new holder, %.1f for a one-off get, %.1f for a plain GET", s.NewHolderRoundTrips, s.OneOffRoundTrips, s.PlainGetRoundTrips)
	if s.HouseholdUpload+s.HouseholdDownload > 0 {
		t.printRow("  household traffic", "%.1f Mbit/s up and %.1f Mbit/s down, as means over all homes", s.HouseholdUpload, s.HouseholdDownload)
	}
}

func (t textReport) printOperations(name string, s *OperationSummary) {
	if len(s.Counts) == 0 {
		return
	}
	t.printRow("  "+name, "%.0f/s, %.3f%% answered, %.3f%% without dead holders (%s)",
		s.AnsweredRate, s.AnsweredPercent, s.AnsweredWithoutDeadHoldersPercent, formatMap(s.Counts))
	t.printRow("    latency", "p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.2f ms", s.P50, s.P99, s.P999, s.Max)
}

func formatMap[Key ~string, Value string | uint64](values map[Key]Value) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		parts = append(parts, fmt.Sprintf("%s %v", key, values[key]))
	}
	return strings.Join(parts, ", ")
}
