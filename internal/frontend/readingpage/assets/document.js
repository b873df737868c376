import { createText } from "./links.js";
import { createElement, getElement } from "./shared/dom.js";
import { formatSentence, formatSize, formatTime } from "./shared/format.js";
import { sendRequest } from "./shared/request.js";
import { getToken } from "./shared/session.js";
import { showStatus } from "./status.js";

// This exceeds the gateway's own timeout, whose error names the cause.
const timeoutMilliseconds = 120000;

// findRefusal asks for the first byte, because a failed element or download does not tell why. It returns "" if the gateway sends that.
async function findRefusal(url) {
  const readRefusal = async (response) => (response.ok ? "" : (await response.text()).trim());
  return fetch(url, { headers: { Range: "bytes=0-0" } }).then(readRefusal).catch(() => "the gateway does not answer");
}

async function explainFailure(url, signal) {
  if (signal.aborted) return;
  const showCause = (cause) => signal.aborted || showStatus("critical", `The document cannot be shown: ${cause}.`);
  showCause("the read broke off, or the browser does not know this format");
  const refusal = await findRefusal(url);
  if (refusal) showCause(refusal);
}

async function checkDownload(url, signal) {
  const refusal = await findRefusal(url);
  if (refusal && !signal.aborted) showStatus("critical", `The document cannot be downloaded: ${refusal}.`);
}

// loadText rejects a body that is shorter than its Content-Length. Unlike fetch, XMLHttpRequest decodes by the charset and the byte order mark.
function loadText(url, signal) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.onloadend = () => (request.status === 200 ? resolve(request.responseText) : reject(new Error(`the status is ${request.status}`)));
    signal.addEventListener("abort", () => request.abort());
    request.open("GET", url);
    request.send();
  });
}

const loadImage = (url, alt) => new Promise((resolve, onerror) => createElement("img", { src: url, alt, onload: ({ target }) => resolve(target), onerror }));

// createViewer returns a text or an image only when it is whole.
async function createViewer(name, { viewer, url }, signal) {
  switch (viewer) {
    case "text":
      return createElement("pre", { dir: "auto" }, await loadText(url, signal));
    case "image":
      return loadImage(url, name);
    case "video":
    case "audio":
      // With "metadata", Chromium drops its connection after about each megabyte of a seek, and every new one reads ahead.
      return createElement(viewer, { src: url, controls: true, preload: "auto", onerror: () => explainFailure(url, signal) });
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
  getElement("download").onclick = () => checkDownload(description.url, signal);
  getElement("document").hidden = false;
  if (description.damage) {
    showStatus("critical", `Unreadable. ${formatSentence(description.damage)}`);
    return;
  }
  const viewer = await createViewer(name, description, signal).catch(() => explainFailure(description.url, signal));
  if (!viewer || signal.aborted) return;
  showStatus("", "");
  getElement("viewer").replaceChildren(viewer);
}
