import { fetchJSON } from "./api.js";
import { createElement, getElement, setText, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatSize } from "./format.js";

let followedName = ""; // While it is empty, the server selects an object.

function createTenure(tenure, isCurrent, epochSeconds) {
  const duration = formatDuration(tenure.duration_seconds);
  const item = createElement("li", { className: isCurrent ? "current" : "" },
    createElement("span", {}, `Epoch ${formatCount(tenure.epoch)} · ${new Date(tenure.committed_at).toLocaleTimeString()}`),
    createElement("code", {}, tenure.holder),
    createElement("span", {}, isCurrent ? `holder for ${duration}` : `held for ${duration}`));
  if (isCurrent) item.append(createElement("progress", { value: tenure.duration_seconds / epochSeconds }));
  return item;
}

function showHistory(summary, items = []) {
  setText("object-summary", summary);
  updateChildren(getElement("history"), items);
}

export async function refreshHistory() {
  const requestedName = followedName;
  const object = await fetchJSON("history", { name: requestedName }).catch((error) => error);
  if (requestedName !== followedName) return;
  if (object instanceof Error) return showHistory(object.message);
  followedName = object.name;
  showHistory(
    `${object.name} · ${formatSize(object.size)} · witnessed by group ${object.group}`,
    object.tenures.map((tenure, index) => createTenure(tenure, index === object.tenures.length - 1, object.epoch_seconds)),
  );
}

getElement("object-form").addEventListener("submit", (event) => {
  event.preventDefault();
  followedName = getElement("object-name").value;
  refreshHistory();
});
