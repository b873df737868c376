import { fetchJSON } from "./api.js";
import { drawGroupGrid, drawSeries, drawThreshold } from "./charts.js";
import { getElement, setText } from "./shared/dom.js";
import { formatCount, formatDuration, formatLowerBound, formatRate, formatSize } from "./shared/format.js";

function showTotals({ status, epoch_seconds: epochSeconds }) {
  const showCount = (id, count, tone = "") => {
    setText(id, formatLowerBound(count, status.is_partial));
    getElement(id).className = count > 0 ? tone : "";
  };
  const completeGroupCount = status.group_count - status.groups_without_majority - status.recovering_group_count;
  setText("settings", `Epoch ${formatDuration(epochSeconds)} · rotation ${status.rotation}`);
  showCount("object-count", status.object_count);
  setText("object-detail", status.is_partial ? `partial: ${formatCount(completeGroupCount)} of ${formatCount(status.group_count)} groups` : formatSize(status.byte_count));
  setText("peer-count", formatCount(status.peer_count));
  setText("peer-detail", `${formatCount(status.unreachable_peer_count)} unreachable · ${formatCount(status.fleeing_peer_count)} in danger or leaving`);
  showCount("lost-count", status.lost_count, "critical");
  showCount("stranded-count", status.stranded_count, "warning");
  showCount("overdue-count", status.overdue_count, "warning");
  showCount("transfer-count", status.pending_transfer_count);
  setText("transfer-detail", `unconfirmed wipes: ${formatLowerBound(status.unconfirmed_wipe_count, status.is_partial)}`);
}

function showProtection({ status }) {
  const hasProtectedDocument = status.unprotected_count - status.weak_count < status.object_count;
  const toleratedCount = Math.min(status.tolerated_loss_count, status.tolerated_failure_count);
  const tolerances = hasProtectedDocument ? `holders: ${status.tolerated_loss_count} · witnesses: ${status.tolerated_failure_count}\n` : "";
  const detail = `${tolerances}${formatCount(status.unprotected_count)} unprotected\nstripes due for repair: ${formatCount(status.degraded_stripe_count)}`;
  setText("tolerated-count", hasProtectedDocument ? formatCount(toleratedCount) : "–");
  getElement("tolerated-count").className = hasProtectedDocument && toleratedCount === 0 ? "warning" : "";
  setText("parity-detail", status.parity === "on" ? detail : "parity is off");
  setText("stranded-detail", status.decodable_count > 0 ? `${formatCount(status.decodable_count)} others are read from parity` : "holder unreachable");
}

function showHandoffRate({ status, samples, is_rate_known: isRateKnown }) {
  const peakRate = Math.max(0, ...samples.map((sample) => sample.handoff_rate));
  setText("handoff-rate", isRateKnown ? formatLowerBound(samples.at(-1).handoff_rate, status.is_partial, formatRate) : "unknown");
  setText("handoff-total", `total: ${formatLowerBound(status.handoff_count, status.is_partial)}`);
  setText("rate-span", samples.length > 1 ? `last ${formatDuration((samples.at(-1).time_ms - samples[0].time_ms) / 1000)}` : "measuring");
  setText("rate-peak", samples.length > 0 ? `peak ${formatRate(peakRate)}` : "");
  drawSeries("rate", samples, (sample) => sample.handoff_rate, peakRate * 1.15 || 1);
}

function showTenure({ status, samples, epoch_seconds: epochSeconds, deadline_seconds: deadlineSeconds }) {
  const maximum = Math.max(deadlineSeconds, ...samples.map((sample) => sample.tenure_seconds));
  setText("tenure", formatLowerBound(status.longest_tenure_seconds, status.is_partial, formatDuration));
  getElement("tenure").className = status.longest_tenure_seconds > deadlineSeconds ? "critical" : "";
  setText("tenure-deadline", `deadline ${formatDuration(deadlineSeconds)}`);
  drawSeries("tenure", samples, (sample) => sample.tenure_seconds, maximum);
  drawThreshold("epoch-line", epochSeconds, maximum);
  drawThreshold("deadline-line", deadlineSeconds, maximum);
}

function showGroups({ group_health: health }) {
  const countGroups = (state) => formatCount(health.split(state).length - 1);
  setText("healthy-count", countGroups("h"));
  setText("group-total", `${formatCount(health.length)} in total`);
  setText("degraded-count", `${countGroups("d")} degraded`);
  setText("unavailable-count", `${countGroups("u")} without a majority`);
  drawGroupGrid(health);
}

export async function refreshOverview() {
  const overview = await fetchJSON("overview");
  document.querySelector("main").hidden = false; // A hidden canvas has no size.
  showTotals(overview);
  showProtection(overview);
  showHandoffRate(overview);
  showTenure(overview);
  showGroups(overview);
  return overview;
}
