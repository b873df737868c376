import { fetchJSON } from "./api.js";
import { createElement, getElement, updateChildren } from "./shared/dom.js";
import { formatCount, formatDuration, formatLowerBound, formatSize, formatTime } from "./shared/format.js";

const createID = (id) => createElement("code", {}, id);
const createBadge = (text, tone) => createElement("span", { className: `badge ${tone}` }, text);

const createLines = (...lines) => createElement("div", { className: "lines" }, ...lines);
const createDetail = (text) => createElement("bdi", { className: "muted" }, text);

function createPeerState(peer) {
  if (peer.is_reachable) return peer.reason ? createBadge(peer.state === "active" ? peer.reason : peer.state, "warning") : peer.state;
  if (peer.state === "revoked" || peer.state === "left") return createBadge(peer.state, "critical");
  if (!peer.absent_since) return createBadge("unreachable", "warning");
  return createLines(createBadge("absent", "warning"), createDetail(`since ${formatTime(peer.absent_since)}`));
}

function createGroupState({ outage, is_recovering: isRecovering }) {
  if (outage) return createBadge(outage.is_permanent ? "lost" : "no majority", "critical");
  return createBadge(isRecovering ? "recovering" : "degraded", "warning");
}

function createGroupWitnesses({ outage, ...group }) {
  if (!outage) return `${group.reachable_voter_count} of ${group.witnesses.length} answer; ${group.tolerated_failure_count} more may fail`;
  if (outage.is_permanent) return `Run: custody recover-group ${group.id}`;
  if (outage.required_count === 0) return "A majority answers, but no leader does";
  return createLines(`Needs ${outage.required_count} of these:`, ...outage.unreachable_witnesses.map(createID));
}

const countDiskCopies = (peer) => peer.object_count + peer.parity_count + peer.rebuilt_copy_count;

function createEvacuationProgress(peer, page) {
  if (peer.is_outdated) return createLines(createBadge("not checked", "unknown"), createDetail("its last report is outdated"));
  if (peer.progress === 1) return createBadge("disk empty", "healthy");
  if (peer.empty_at) return createLines(createBadge("reported empty", "healthy"), createDetail(`${formatTime(peer.empty_at)}, no answer since`));
  if (!peer.is_reachable && !page.is_partial && countDiskCopies(peer) + peer.seat_count === 0) {
    return createLines(createBadge("nothing recorded", "unknown"), createDetail("no answer, so the disk is not checked"));
  }
  if (!peer.is_reachable) return createBadge("no answer", countDiskCopies(peer) > 0 ? "critical" : "unknown");
  if (peer.progress === null || peer.object_count + peer.parity_count === 0) return createBadge("not empty", "warning");
  return createElement("progress", { className: "warning", value: peer.progress, title: `${Math.floor(peer.progress * 100)}%` });
}

const formatObjectCount = (peer, page) => formatLowerBound(peer.object_count, page.is_partial);

// Each key is both the ID of a panel and the name of a table in the API.
// partialText replaces emptyText and note while some groups are not counted.
const tableDefinitions = {
  evacuations: {
    title: "Evacuations",
    emptyText: "No peer is in danger or leaving.",
    columns: {
      Peer: (peer) => createLines(...(peer.name ? [createElement("bdi", {}, peer.name)] : []), createID(peer.id), createDetail(peer.domain)),
      Progress: createEvacuationProgress,
      Objects: formatObjectCount,
      Parity: (peer, page) => formatLowerBound(peer.parity_count, page.is_partial),
      Replicas: (peer) => formatCount(peer.seat_count),
    },
  },
  stranded: {
    title: "Lost and stranded objects",
    emptyText: "None is known.",
    note: "For the names, run: custody ls --stranded",
    partialText: "Partial: some groups are not counted.",
    columns: {
      Holder: (peer) => createLines(createID(peer.id), createDetail(peer.address)),
      State: createPeerState,
      Lost: (peer, page) => formatLowerBound(peer.lost_count, page.is_partial),
      Stranded: (peer, page) => formatLowerBound(peer.stranded_count, page.is_partial),
    },
  },
  groups: {
    title: "Impaired groups",
    emptyText: "Every group has all of its witnesses.",
    columns: {
      Group: (group) => String(group.id),
      State: createGroupState,
      Witnesses: createGroupWitnesses,
    },
  },
  peers: {
    title: "Peers, unreachable first",
    emptyText: "No peer matches.",
    filterLabel: "Filter by ID, address, domain or state",
    columns: {
      Peer: (peer) => createID(peer.id),
      Address: (peer) => createElement("bdi", {}, peer.address),
      Domain: (peer) => createElement("bdi", {}, peer.domain),
      State: createPeerState,
      Objects: formatObjectCount,
      Size: (peer, page) => formatLowerBound(peer.byte_count, page.is_partial, formatSize),
    },
  },
  transfers: {
    title: "Pending transfers, oldest first",
    emptyText: "No transfer is pending.",
    partialText: "Partial: some groups are not counted.",
    columns: {
      Group: (transfer) => String(transfer.group),
      Sender: (transfer) => (transfer.is_store ? "client" : transfer.is_derivation ? "parity" : createID(transfer.sender)),
      Receiver: (transfer) => createID(transfer.receiver),
      Objects: (transfer) => formatCount(transfer.object_count),
      Age: (transfer) => formatDuration(transfer.age_seconds),
    },
  },
};

// createCell sets the label that replaces the column heading on a narrow screen.
function createCell(label, content) {
  const cell = createElement("td", {}, content);
  cell.dataset.label = label;
  return cell;
}

const createRow = (cells) => createElement("tr", {}, ...cells);

// PagedTable shows one page of a server-side table.
class PagedTable {
  pageIndex = 0;
  filter = "";

  constructor(name, definition) {
    this.name = name;
    this.definition = definition;
    this.pageLabel = createElement("span");
    this.previousButton = createElement("button", { ariaLabel: "Previous page", onclick: () => this.changePage(-1) }, "‹");
    this.nextButton = createElement("button", { ariaLabel: "Next page", onclick: () => this.changePage(1) }, "›");
    this.pager = createElement("div", { className: "pager", hidden: true }, this.pageLabel, this.previousButton, this.nextButton);
    this.body = createElement("tbody");
    const headings = Object.keys(definition.columns).map((label) => createElement("th", {}, label));
    this.table = createElement("table", { hidden: true }, createElement("thead", {}, createRow(headings)), this.body);
    this.note = createElement("p", { className: "muted" });
    const heading = createElement("div", { className: "heading" }, createElement("h2", {}, definition.title), this.pager);
    getElement(name).append(heading, this.table, this.note);
    const label = definition.filterLabel;
    if (label) heading.after(createElement("input", { type: "search", placeholder: label, ariaLabel: label, oninput: (event) => this.setFilter(event.target.value) }));
  }

  setFilter(filter) {
    this.filter = filter;
    this.pageIndex = 0;
    return this.refreshRows();
  }

  changePage(step) {
    this.pageIndex = Math.max(0, this.pageIndex + step);
    return this.refreshRows();
  }

  async refreshRows() {
    const parameters = { page: this.pageIndex, filter: this.filter };
    const page = await fetchJSON(this.name, parameters);
    if (parameters.page !== this.pageIndex || parameters.filter !== this.filter) return;
    this.pageIndex = page.page_index;
    const { columns, emptyText, note = "", partialText } = this.definition;
    const createCells = (row) => Object.entries(columns).map(([label, renderCell]) => createCell(label, renderCell(row, page)));
    updateChildren(this.body, page.rows.map((row) => createRow(createCells(row))));
    this.table.hidden = page.rows.length === 0;
    this.note.textContent = (page.is_partial && partialText) || (this.table.hidden ? emptyText : note);
    this.pager.hidden = page.page_count <= 1;
    this.pageLabel.textContent = `${formatCount(page.page_index + 1)} of ${formatCount(page.page_count)}`;
    // A button with the attribute "disabled" would lose the keyboard focus. The server limits the page index.
    this.previousButton.ariaDisabled = page.page_index === 0;
    this.nextButton.ariaDisabled = page.page_index + 1 >= page.page_count;
  }
}

const tables = Object.entries(tableDefinitions).map(([name, definition]) => new PagedTable(name, definition));

export const refreshTables = () => Promise.all(tables.map((table) => table.refreshRows()));
