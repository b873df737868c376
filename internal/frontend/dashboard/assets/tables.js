import { fetchJSON } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatSize } from "./format.js";

const createID = (id) => createElement("code", {}, id);
const createBadge = (text, tone) => createElement("span", { className: `badge ${tone}` }, text);

function createPeerState(peer) {
  if (!peer.is_reachable) return createBadge("unreachable", "critical");
  return peer.state === "active" ? peer.state : createBadge(peer.state, "warning");
}

function createGroupState(group) {
  if (!group.has_majority) return createBadge("no majority", "critical");
  return createBadge(group.is_recovering ? "recovering" : "degraded", "warning");
}

function createEvacuationProgress(peer) {
  if (peer.progress === 1) return createBadge("disk empty", "healthy");
  return createElement("progress", { className: "warning", value: peer.progress, title: `${Math.floor(peer.progress * 100)}%` });
}

// Each key is both the ID of a panel and the name of a table in the API.
const tableDefinitions = {
  evacuations: {
    title: "Evacuations",
    emptyText: "No peer is evacuating.",
    columns: {
      Peer: (peer) => createID(peer.id),
      Progress: createEvacuationProgress,
      Objects: (peer) => formatCount(peer.object_count),
      Replicas: (peer) => formatCount(peer.seat_count),
    },
  },
  stranded: {
    title: "Stranded objects",
    emptyText: "Every holder is reachable.",
    note: "For the names, run: custody ls --stranded",
    columns: {
      Holder: (peer) => createID(peer.id),
      Address: (peer) => peer.address,
      Objects: (peer) => formatCount(peer.object_count),
    },
  },
  groups: {
    title: "Impaired groups",
    emptyText: "Every group has all of its witnesses.",
    columns: {
      Group: (group) => String(group.id),
      Witnesses: (group) => (group.has_majority ? `${group.reachable_voter_count} of ${group.witness_count}` : "–"),
      State: createGroupState,
    },
  },
  peers: {
    title: "Peers, fullest first",
    emptyText: "No peer is known.",
    columns: {
      Peer: (peer) => createID(peer.id),
      Address: (peer) => peer.address,
      State: createPeerState,
      Objects: (peer) => formatCount(peer.object_count),
      Size: (peer) => formatSize(peer.byte_count),
    },
  },
  transfers: {
    title: "Pending transfers, oldest first",
    emptyText: "No transfer is pending.",
    columns: {
      Group: (transfer) => String(transfer.group),
      Sender: (transfer) => (transfer.is_store ? "client" : createID(transfer.sender)),
      Receiver: (transfer) => createID(transfer.receiver),
      Objects: (transfer) => formatCount(transfer.object_count),
      Age: (transfer) => formatDuration(transfer.age_seconds),
    },
  },
};

const createRow = (cellTag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(cellTag, {}, cell)));

// PagedTable shows one page of a server-side table.
class PagedTable {
  pageIndex = 0;

  constructor(name, definition) {
    this.name = name;
    this.definition = definition;
    this.pageLabel = createElement("span");
    this.previousButton = createElement("button", { ariaLabel: "Previous page", onclick: () => this.changePage(-1) }, "‹");
    this.nextButton = createElement("button", { ariaLabel: "Next page", onclick: () => this.changePage(1) }, "›");
    this.pager = createElement("div", { className: "pager", hidden: true }, this.pageLabel, this.previousButton, this.nextButton);
    this.body = createElement("tbody");
    this.table = createElement("table", { hidden: true }, createElement("thead", {}, createRow("th", Object.keys(definition.columns))), this.body);
    this.note = createElement("p", { className: "muted" });
    const heading = createElement("div", { className: "heading" }, createElement("h2", {}, definition.title), this.pager);
    getElement(name).append(heading, this.table, this.note);
  }

  changePage(step) {
    this.pageIndex = Math.max(0, this.pageIndex + step);
    return this.refreshRows();
  }

  async refreshRows() {
    const requestedIndex = this.pageIndex;
    const page = await fetchJSON(this.name, { page: requestedIndex });
    if (requestedIndex !== this.pageIndex) return;
    this.pageIndex = page.page_index;
    const renderers = Object.values(this.definition.columns);
    updateChildren(this.body, page.rows.map((row) => createRow("td", renderers.map((renderCell) => renderCell(row)))));
    this.table.hidden = page.rows.length === 0;
    this.note.textContent = this.table.hidden ? this.definition.emptyText : (this.definition.note ?? "");
    this.pager.hidden = page.page_count <= 1;
    this.pageLabel.textContent = `${formatCount(page.page_index + 1)} of ${formatCount(page.page_count)}`;
    this.previousButton.disabled = page.page_index === 0;
    this.nextButton.disabled = page.page_index + 1 >= page.page_count;
  }
}

const tables = Object.entries(tableDefinitions).map(([name, definition]) => new PagedTable(name, definition));

export const refreshTables = () => Promise.all(tables.map((table) => table.refreshRows()));
