import { createText } from "./links.js";
import { createElement, getElement } from "./shared/dom.js";
import { formatSentence, formatSize, formatTime } from "./shared/format.js";
import { sendRequest } from "./shared/request.js";
import { getToken } from "./shared/session.js";
import { showStatus } from "./status.js";

// This exceeds the gateway's own timeout, whose error names the cause.
const timeoutMilliseconds = 120000;

// A failed element does not tell why, so explainFailure asks for the first byte.
async function explainFailure(url, signal) {
  const response = await fetch(url, { headers: { Range: "bytes=0-0" } }).catch(() => null);
  const cause = !response ? "the gateway does not answer" : response.ok ? "the read broke off, or the browser does not know this format" : await response.text();
  if (!signal.aborted) showStatus("critical", `The document cannot be shown: ${cause.trim()}.`);
}

function createViewer(name, { viewer, url }, signal) {
  const onerror = () => explainFailure(url, signal);
  switch (viewer) {
    case "pdf":
    case "text":
      return createElement("iframe", { src: url, title: name });
    case "image":
      return createElement("img", { src: url, alt: name, onerror });
    case "video":
    case "audio":
      // With "metadata", Chromium drops its connection after about each megabyte of a seek, and every new one reads ahead.
      return createElement(viewer, { src: url, controls: true, preload: "auto", onerror });
    default:
      return createElement("p", { className: "muted" }, "There is no preview for this document.");
  }
}

export async function showDocument(name, signal) {
  const description = await sendRequest("document", { parameters: { name }, token: getToken(), timeoutMilliseconds });
  if (signal.aborted) return;
  const attributes = [
    ["Size", formatSize(description.size)],
    ["Stored", `${formatTime(description.stored_at)}, version ${description.version}`],
    ...(description.content_type ? [["Type", description.content_type]] : []),
    ...description.metadata,
  ];
  getElement("attributes").replaceChildren(
    ...attributes.flatMap(([key, value]) => [createElement("dt", {}, createText(key)), createElement("dd", {}, createText(value))]));
  getElement("download").href = `${description.url}&download`;
  getElement("document").hidden = false;
  if (description.damage) {
    showStatus("critical", `Unreadable. ${formatSentence(description.damage)}`);
    return;
  }
  showStatus("", "");
  getElement("viewer").replaceChildren(createViewer(name, description, signal));
}
