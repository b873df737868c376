import { fetchJSON } from "./api.js";
import { drawGroupGrid, drawSeries, drawThreshold } from "./charts.js";
import { createElement, getElement, setText, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatRate, formatSize } from "./format.js";

export function showStatus(text, tone) {
  setText("status", text);
  getElement("status").className = `badge ${tone}`;
}

// findProblem returns the most severe condition as [text, tone].
function findProblem(status) {
  const conditions = [
    [status.groups_without_majority, "Groups without a majority", "critical"],
    [status.stranded_count, "Stranded objects", "critical"],
    [status.damaged_count, "Damaged objects", "critical"],
    [status.recovering_group_count, "Recovering groups", "warning"],
    [status.overdue_count, "Overdue objects", "warning"],
    [status.fleeing_peer_count, "Peers evacuating", "warning"],
    [status.unreachable_peer_count, "Unreachable peers", "warning"],
    [status.degraded_group_count, "Degraded groups", "warning"],
  ];
  const [count, label, tone] = conditions.find(([count]) => count > 0) ?? [];
  return count ? [`${label}: ${formatCount(count)}`, tone] : ["Healthy", "healthy"];
}

function showProblemCount(id, count, tone) {
  setText(id, formatCount(count));
  getElement(id).className = count > 0 ? tone : "";
}

function showTotals({ status, epoch_seconds: epochSeconds }) {
  setText("settings", `Epoch ${formatDuration(epochSeconds)} · rotation ${status.rotation} · surveyed at ${new Date(status.time).toLocaleTimeString()}`);
  setText("object-count", formatCount(status.object_count));
  setText("object-detail", status.groups_without_majority > 0 ? "in the groups that answered" : formatSize(status.byte_count));
  setText("peer-count", formatCount(status.peer_count));
  setText("peer-detail", `${formatCount(status.unreachable_peer_count)} unreachable · ${formatCount(status.fleeing_peer_count)} evacuating`);
  showProblemCount("overdue-count", status.overdue_count, "warning");
  showProblemCount("stranded-count", status.stranded_count, "critical");
  setText("transfer-count", formatCount(status.pending_transfer_count));
  setText("transfer-detail", `${formatCount(status.unconfirmed_wipe_count)} unconfirmed wipes`);
  updateChildren(getElement("warnings"), (status.warnings ?? []).map((warning) => createElement("p", { className: "badge warning" }, warning)));
}

function showHandoffRate({ status, samples }) {
  const peakRate = Math.max(0, ...samples.map((sample) => sample.handoff_rate));
  setText("handoff-rate", samples.length > 0 ? formatRate(samples.at(-1).handoff_rate) : "–");
  setText("handoff-total", `${formatCount(status.handoff_count)} in total`);
  setText("rate-span", samples.length > 1 ? `last ${formatDuration((samples.at(-1).time_ms - samples[0].time_ms) / 1000)}` : "measuring");
  setText("rate-peak", `peak ${formatRate(peakRate)}`);
  drawSeries("rate", samples, (sample) => sample.handoff_rate, peakRate * 1.15 || 1);
}

function showTenure({ status, samples, epoch_seconds: epochSeconds, deadline_seconds: deadlineSeconds }) {
  const maximum = Math.max(deadlineSeconds, ...samples.map((sample) => sample.tenure_seconds));
  setText("tenure", formatDuration(status.longest_tenure_seconds));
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
  showStatus(...findProblem(overview.status));
  showTotals(overview);
  showHandoffRate(overview);
  showTenure(overview);
  showGroups(overview);
}
