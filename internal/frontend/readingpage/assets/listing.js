import { createLink, createText, formatRoute } from "./links.js";
import { createElement, getElement, setText, updateChildren } from "./shared/dom.js";
import { formatCount, formatSize, formatTime } from "./shared/format.js";
import { sendRequest } from "./shared/request.js";
import { getToken } from "./shared/session.js";
import { showStatus } from "./status.js";

// The pages of one directory or search share a listing, which notBefore identifies.
let current = {};

const requestListing = (parameters) => sendRequest("listing", { parameters, token: getToken() });

// prepareSearch starts the listing that a search will need, while the user types.
export const prepareSearch = (directory) => requestListing({ prefix: directory, search: "" }).catch(() => {}); // The search reports any error.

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
    case "outdated":
      return ["warning", `Outdated, listing again: ${found} before.`];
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
export async function showListing(route, signal, isRefresh) {
  const key = JSON.stringify([route.directory, route.search]);
  if (current.key !== key || route.page === undefined || isRefresh) current = { key };
  for (let isRunning = true; isRunning; ) {
    const page = await requestListing({
      prefix: route.directory,
      page: route.page ?? 0,
      ...(route.search && { search: route.search }),
      ...(current.notBefore && { not_before: current.notBefore }),
      ...(isRefresh && { refresh: "" }),
    });
    if (signal.aborted) return;
    current.notBefore = page.not_before;
    renderPage(route, page);
    isRunning = page.state === "partial" || page.state === "outdated";
  }
}
