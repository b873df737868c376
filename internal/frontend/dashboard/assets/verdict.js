import { createElement, getElement, setText, updateChildren } from "./shared/dom.js";
import { formatDuration, formatSentence, tones } from "./shared/format.js";

const silenceTimeoutSeconds = 5;

// Times are from Date.now, because performance.now can stop while the machine is suspended.
const getElapsedSeconds = (time) => (Date.now() - time) / 1000;

export const createUnknownVerdict = (summary, nextStep) => ({ level: "unknown", summary, next_step: nextStep });

export const silentServerVerdict = createUnknownVerdict(
  "no current figures: the dashboard server has not answered",
  "if this lasts, check that 'custody dashboard' is running, and the connection to it",
);

let latest = { verdict: createUnknownVerdict("surveying the archive", "wait"), isStale: true, receivedAt: Date.now() };
let surveyedAt = null; // Of the figures on the page.

export const hasFigures = () => surveyedAt !== null;

// showSurvey records that the page now has the figures of overview.
export function showSurvey(overview) {
  surveyedAt = Date.now() - overview.age_seconds * 1000;
  latest = { verdict: overview.status.verdict, isStale: overview.is_stale, receivedAt: Date.now() };
  renderVerdict();
}

// showFailure labels the figures on the page as old.
export function showFailure(verdict) {
  latest = { verdict, isStale: true, receivedAt: Date.now() };
  renderVerdict();
}

const createFinding = (finding) =>
  createElement("li", { className: `legend ${tones[finding.level]}` },
    `${formatSentence(finding.summary)} `, createElement("span", { className: "muted" }, formatSentence(finding.next_step)));

// renderVerdict also runs on a timer, so that a verdict expires while a request hangs.
function renderVerdict() {
  const isSilent = !latest.isStale && getElapsedSeconds(latest.receivedAt) > silenceTimeoutSeconds;
  const verdict = isSilent ? silentServerVerdict : latest.verdict;
  getElement("verdict").className = `panel ${tones[verdict.level]}`;
  setText("status", formatSentence(verdict.summary));
  setText("next-step", `Next step: ${verdict.next_step}.`);
  updateChildren(getElement("findings"), (verdict.other_findings ?? []).map(createFinding));

  const main = document.querySelector("main");
  main.hidden = !hasFigures();
  if (main.hidden) return;
  const isStale = isSilent || latest.isStale;
  const age = formatDuration(Math.round(getElapsedSeconds(surveyedAt)));
  main.classList.toggle("stale", isStale);
  setText("age", isStale ? `Old figures, from ${age} ago` : `Surveyed ${age} ago`);
  getElement("age").className = isStale ? "badge warning" : "muted";
}

renderVerdict();
setInterval(renderVerdict, 500);
document.addEventListener("visibilitychange", renderVerdict);
