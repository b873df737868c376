package dashboard

import (
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"custody/internal/base/health"
)

const (
	// scrapeSurveyTimeout is below the default scrape timeout of Prometheus. After it a scrape gets the previous survey.
	scrapeSurveyTimeout = 8 * time.Second
	// maxSlowHolderCount bounds the series that have a peer's ID.
	maxSlowHolderCount = 200
)

// serveMetrics answers with the totals of the latest survey, in the format of Prometheus.
func serveMetrics(surveys *poller) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		latest, err := surveys.getSnapshot(request.Context(), scrapeSurveyTimeout)
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(latest.collectMetrics))
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, request)
	}
}

// collectMetrics reports no address and no name, because Prometheus stores its series.
func (s *snapshot) collectMetrics(output chan<- prometheus.Metric) {
	addSeries := func(name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("custody_archive_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	addGauge := func(name, help string, value float64) { addSeries(name, help, value, nil) }
	status := &s.overview.Status
	addGauge("survey_age_seconds", "Time since the start of the survey that the other metrics describe.", s.overview.AgeSeconds)
	addGauge("epoch_seconds", "Time within which every document should change holder.", s.overview.EpochSeconds)
	addGauge("documents", "Documents. Like every count of documents, it omits the groups without a majority.", float64(status.ObjectCount))
	addGauge("bytes", "Sealed size of the documents.", float64(status.ByteCount))
	addGauge("lost_documents", "Documents whose holder is revoked, or whose copy is missing or corrupt, and that parity cannot decode.", float64(status.LostCount))
	addGauge("stranded_documents", "Documents whose holder does not answer, or fails to read them, and that parity cannot decode.", float64(status.StrandedCount))
	addGauge("decodable_documents", "Documents that only parity can serve.", float64(status.DecodableCount))
	addGauge("unprotected_documents", "Documents that the loss of one holder could destroy.", float64(status.UnprotectedCount))
	addGauge("degraded_stripes", "Stripes that are due for repair.", float64(status.DegradedStripeCount))
	addGauge("parity_bytes", "Size of the parity objects.", float64(status.ParityByteCount))
	toleratedCount := math.NaN()
	if status.HasProtectedDocument() {
		toleratedCount = float64(status.ToleratedLossCount)
	}
	addGauge("tolerated_holder_losses", "Further holders whose loss leaves every protected document readable, or NaN if none is protected.", toleratedCount)
	addGauge("overdue_documents", "Documents held past epoch + 60 s, including stranded and lost ones.", float64(status.OverdueCount))
	addGauge("pending_transfers", "Handoffs and stores in progress.", float64(status.PendingTransferCount))
	addGauge("groups", "Witness groups.", float64(status.GroupCount))
	addGauge("groups_without_majority", "Groups that refuse every request.", float64(status.GroupsWithoutMajority))
	addGauge("degraded_groups", "Groups that would survive fewer failures than a full one.", float64(status.DegradedGroupCount))
	addGauge("recovering_groups", "Groups whose recovery is unfinished.", float64(status.RecoveringGroupCount))
	addGauge("peers", "Peers that are not revoked and have not left.", float64(status.PeerCount))
	addGauge("unreachable_peers", "Peers that did not answer.", float64(status.UnreachablePeerCount))
	addGauge("evacuating_peers", "Peers that are in danger, alerted or leaving.", float64(status.EvacuatingPeerCount))
	addGauge("peers_in_danger", "Peers whose volunteers have reported danger.", float64(status.DangerPeerCount))
	verdict := s.survey.Status.Verdict // The verdict of the overview is replaced once the survey is stale.
	for _, finding := range append([]health.Finding{verdict.Finding}, verdict.OtherFindings...) {
		addSeries("finding", "1 for each finding of the verdict.", 1, prometheus.Labels{"code": string(finding.Code), "level": string(finding.Level)})
	}
	for _, peer := range s.slowHolders[:min(len(s.slowHolders), maxSlowHolderCount)] {
		addSeries("holder_overdue_documents", "Overdue documents of a holder that answers, for the holders with the lowest IDs.",
			float64(peer.GetMovableOverdueCount()), prometheus.Labels{"peer": peer.ID.String()})
	}
}
