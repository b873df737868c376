import { createLink, createText, formatRoute } from "./links.js";
import { createElement, getElement, setText, updateChildren } from "./shared/dom.js";
import { formatCount, formatSize, formatTime } from "./shared/format.js";
import { sendRequest } from "./shared/request.js";
import { getToken } from "./shared/session.js";
import { showStatus } from "./status.js";

function createRow(row, directory) {
  const label = row.name.slice(directory.length) || row.name;
  if (row.is_directory) return createElement("li", {}, createLink({ directory: row.name }, label, "directory"));
  return createElement("li", {},
    createLink({ document: row.name }, label),
    createElement("span", {}, formatSize(row.size)),
    createElement("span", {}, formatTime(row.stored_at)),
    ...(row.metadata ? [createElement("p", { className: "muted" }, createText(row.metadata))] : []),
    ...(row.damage ? [createElement("p", { className: "message critical" }, `Unreadable: ${row.damage}`)] : []));
}

const countItems = (count, singular, plural) => `${formatCount(count)} ${count === 1 ? singular : plural}`;

function describePage(page, isSearch) {
  const found = isSearch
    ? `${countItems(page.match_count, "match", "matches")} among ${countItems(page.listed_count, "document", "documents")}`
    : countItems(page.match_count, "entry", "entries");
  switch (page.state) {
    case "complete":
      return ["", `${found}.`];
    case "partial":
      return ["warning", `Incomplete, still listing: ${found} so far.`];
    default:
      return ["critical", `Incomplete: ${found}, and others may be missing. Cause: ${page.error}.`];
  }
}

function renderPageLink(id, route, page, index) {
  if (index >= 0 && index < page.page_count) getElement(id).href = formatRoute({ ...route, page: index });
  else getElement(id).removeAttribute("href");
}

function renderPage(route, page) {
  showStatus(...describePage(page, Boolean(route.search)), page.age_seconds);
  updateChildren(getElement("rows"), page.rows.map((row) => createRow(row, route.directory)));
  getElement("listing").hidden = page.rows.length === 0;
  getElement("pager").hidden = page.page_count < 2;
  setText("page-number", `Page ${formatCount(page.page_index + 1)} of ${formatCount(page.page_count)}`);
  renderPageLink("previous-page", route, page, page.page_index - 1);
  renderPageLink("next-page", route, page, page.page_index + 1);
}

// showListing repeats its request until the listing has ended, or signal is aborted. The gateway delays each early reply.
export async function showListing(route, signal) {
  const parameters = { prefix: route.directory, page: route.page ?? 0, ...(route.search && { search: route.search }) };
  for (let isRunning = true; isRunning; ) {
    const page = await sendRequest("listing", { parameters, token: getToken() });
    if (signal.aborted) return;
    parameters.not_before = page.not_before;
    renderPage(route, page);
    isRunning = page.state === "partial";
  }
}
