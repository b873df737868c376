import { fetchJSON } from "./api.js";
import { RequestError } from "./shared/request.js";
import { createElement, getElement, updateChildren } from "./shared/dom.js";
import { formatCount, formatDuration, formatSentence, formatSize } from "./shared/format.js";

// Each has a tone, the state of a document without parity, and its cause.
const damageDescriptions = {
  holder_unreachable: ["warning", "Stranded", "the holder has not confirmed its copy"],
  unrecovered: ["warning", "Unrecovered", "the rebuilt group has found no copy"],
  holder_revoked: ["critical", "Lost", "the holder is revoked"],
  missing: ["critical", "Lost", "the copy is missing"],
  corrupt: ["critical", "Lost", "the copy is corrupt"],
};

// The keys are HTTP statuses.
const lookupFailures = {
  400: "Not a valid name. Enter bucket/key, such as letters/june.txt.",
  431: "This name is longer than any document's.",
  404: "No document has this name.",
  503: "Its witnesses have not answered, or are recovering. The lookup is repeated.",
};

let followedName = ""; // While it is empty, the server selects an object.

function createTenure(tenure, isCurrent, object) {
  const duration = formatDuration(tenure.duration_seconds);
  const item = createElement("li", { className: isCurrent ? "current" : "" },
    createElement("span", {}, `Epoch ${formatCount(tenure.epoch)} · ${new Date(tenure.committed_at).toLocaleTimeString()}`),
    createElement("code", {}, tenure.holder),
    createElement("span", {}, isCurrent ? `holder for ${duration}` : `held for ${duration}`));
  if (isCurrent && object.damage) {
    const [tone, state, cause] = damageDescriptions[object.damage] ?? ["warning", "Unreadable", object.damage];
    item.classList.add(object.is_decodable ? "warning" : tone);
    item.append(createElement("span", { className: "damage" }, `${object.is_decodable ? "Read from parity" : state}: ${cause}`));
  } else if (isCurrent) {
    item.append(createElement("progress", { value: tenure.duration_seconds / object.epoch_seconds }));
  }
  return item;
}

// showHistory isolates name, so that right-to-left text cannot reorder detail.
function showHistory(name, detail, items = []) {
  updateChildren(getElement("object-summary"), [createElement("bdi", {}, name), createElement("span", {}, name ? ` · ${detail}` : detail)]);
  updateChildren(getElement("history"), items);
}

export async function refreshHistory() {
  const requestedName = followedName;
  const object = await fetchJSON("history", { name: requestedName }).catch((error) => error);
  if (requestedName !== followedName) return;
  if (object instanceof RequestError) return showHistory(requestedName, (requestedName && lookupFailures[object.status]) || formatSentence(object.message));
  if (object instanceof Error) return showHistory(requestedName, "The dashboard server has not answered.");
  followedName = object.name;
  showHistory(
    object.name,
    `${formatSize(object.size)} · witnessed by group ${object.group}`,
    (object.tenures ?? []).map((tenure, index, tenures) => createTenure(tenure, index === tenures.length - 1, object)),
  );
}

getElement("object-form").addEventListener("submit", (event) => {
  event.preventDefault();
  followedName = getElement("object-name").value;
  showHistory(followedName, "Looking up…");
  refreshHistory();
});
