import { createElement, getElement, setText, updateChildren } from "./shared/dom.js";
import { formatCount, formatSentence, formatSize, tones } from "./shared/format.js";
import { repeatWhileVisible, RequestError, sendRequest, unauthorizedStatus } from "./shared/request.js";
import { summarizeFailure, summarizeStatus } from "./summary.js";

// A report that is older than this is not shown. The peer answers within 3 s, also if it has to read its files.
const statusLifetimeMilliseconds = 6000;
// The checks make other peers dial this one, so they repeat less often.
const diagnosisIntervalMilliseconds = 15000;

let latest = {}; // It has status or error, and receivedAt.
let diagnosis = null; // It has verdict, checks and receivedAt.
let actionCount = 0;
let unansweredAction = null; // The peer may still record it.

// Each function tells whether a status shows the effect of its action.
const actionChecks = {
  danger: (status) => status.state === "danger",
  "clear-danger": (status) => status.state !== "danger",
  pause: (status) => status.is_pause_recorded,
  resume: (status) => !status.is_pause_recorded,
};

// The token stays in the URL, so that a bookmark leads straight to the Danger button.
const callPeer = (path, method) => sendRequest(path, { method, token: new URLSearchParams(location.hash.slice(1)).get("token")?.replace(/[^!-~]/g, "") });

const getAge = (result) => Date.now() - result.receivedAt;

function renderFigures(status) {
  setText("peer-id", status.id);
  setText("document-count", formatCount(status.document_count));
  setText("document-size", formatSize(status.document_byte_count));
  setText("parity-count", formatCount(status.parity_count));
  setText("parity-size", formatSize(status.parity_byte_count));
  setText("replica-count", status.phase === "paused" ? "–" : formatCount(status.replica_count));
  setText("traffic", status.traffic_byte_count > 0 ? formatSize(status.traffic_byte_count) : "–");
  setText("traffic-limit", status.traffic_limit > 0 ? `of ${formatSize(status.traffic_limit)}` : "up and down, no limit");
  setText("order", status.order);
  setText("outlook", status.outlook);
  getElement("sent-share").value = status.phase === "safe" ? 1 : status.sent_share;
  getElement("unconfirmed").hidden = !status.is_state_unconfirmed;
  setText("pause", status.is_pause_recorded ? "Resume" : "Pause");
  setText("pause-hint", status.is_pause_recorded ? "Danger also works during a pause." : "A pause hands off what the peer holds, and then ends its traffic.");
}

const createCheck = (check) =>
  createElement("li", { className: `legend ${tones[check.verdict]}` }, createElement("b", {}, `${check.name} (${check.verdict}): `), check.detail);

// renderPage also runs on a timer, so that a report expires while a request hangs.
function renderPage() {
  if (latest.status && getAge(latest) > statusLifetimeMilliseconds) latest = { error: new Error("the report has expired") };
  const { status, error } = latest;
  if (!status && !error) return;
  if (status?.phase !== "running" || (diagnosis && getAge(diagnosis) > 2 * diagnosisIntervalMilliseconds)) diagnosis = null;
  const [tone, headline, advice] = status ? summarizeStatus(status, diagnosis?.verdict) : summarizeFailure(error);
  getElement("summary").className = `panel ${tone}`;
  setText("headline", headline);
  setText("advice", advice);
  getElement("danger").hidden = status?.state === "danger" || error?.status === unauthorizedStatus;
  getElement("evacuation").hidden = !status?.is_evacuating;
  getElement("figures").hidden = !status;
  getElement("pause-panel").hidden = !status || status.is_evacuating;
  getElement("clear-panel").hidden = status?.state !== "danger";
  getElement("clear-panel").open &&= status?.state === "danger";
  getElement("check-panel").hidden = !diagnosis;
  if (status) renderFigures(status);
  if (diagnosis) updateChildren(getElement("checks"), diagnosis.checks.map(createCheck));
}

// refreshStatus drops a reply that an action has overtaken, which could show SAFE after a return to service.
async function refreshStatus() {
  const previousCount = actionCount;
  const result = await callPeer("status").then((status) => ({ status }), (error) => ({ error }));
  if (actionCount !== previousCount) return;
  latest = { ...result, receivedAt: Date.now() };
  if (result.status && actionChecks[unansweredAction]?.(result.status)) showActionError("");
  renderPage();
}

async function refreshDiagnosis() {
  if (latest.status?.phase !== "running" || (diagnosis && getAge(diagnosis) < diagnosisIntervalMilliseconds)) return;
  const describeFailure = (error) => ({ verdict: { level: "unknown", summary: `the checks have failed: ${error.message}`, next_step: "run 'custody doctor'" }, checks: [] });
  diagnosis = { ...(await callPeer("diagnosis").catch(describeFailure)), receivedAt: Date.now() };
  renderPage();
}

// showActionError takes the action whose effect ends the error, if there is one.
function showActionError(text, action = null) {
  unansweredAction = action;
  setText("action-error", text);
  getElement("action-error").hidden = !text;
}

async function runAction(path) {
  const slowNotice = setTimeout(showActionError, 3000, "NOT RECORDED yet: the peer or its disk does not respond.");
  try {
    await callPeer(path, "POST");
    showActionError("");
  } catch (error) {
    if (error instanceof RequestError) showActionError(formatSentence(error.message));
    else showActionError("NOT RECORDED, as far as this page knows: the peer did not answer.", path);
  }
  clearTimeout(slowNotice);
  actionCount++;
  const button = document.activeElement;
  await refreshStatus();
  if (!button.checkVisibility()) getElement("summary").focus();
}

getElement("danger").addEventListener("click", () => runAction("danger"));
getElement("clear-danger").addEventListener("click", () => runAction("clear-danger"));
// The second click of a double click would undo the first.
getElement("pause").addEventListener("click", (event) => event.detail > 1 || runAction(latest.status?.is_pause_recorded ? "resume" : "pause"));
document.addEventListener("visibilitychange", () => document.hidden || refreshStatus());
setInterval(renderPage, 500);
repeatWhileVisible(refreshStatus);
repeatWhileVisible(refreshDiagnosis, 200);
