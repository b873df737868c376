import { RequestError, saveToken } from "./api.js";
import { getElement } from "./dom.js";
import { refreshHistory } from "./history.js";
import { refreshOverview, showStatus } from "./overview.js";
import { refreshTables } from "./tables.js";

const refreshIntervalMilliseconds = 1000;
const unauthorizedStatus = 401;

// readTokenFromURL moves the token from the URL fragment, which browsers never send, to session storage.
function readTokenFromURL() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  saveToken(token);
  history.replaceState(null, "", location.pathname);
}

async function refreshArchive() {
  const error = await Promise.all([refreshOverview(), refreshTables()]).then(() => null, (error) => error);
  if (error) showStatus(error instanceof RequestError ? error.message : "The dashboard server is unreachable", "critical");
  document.querySelector("main").classList.toggle("stale", error !== null);
  getElement("token-form").hidden = error?.status !== unauthorizedStatus;
}

// repeatWhileVisible sends no request from a hidden tab, which lets the server stop polling the archive.
async function repeatWhileVisible(refresh) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, refreshIntervalMilliseconds));
  }
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(getElement("token").value.trim());
});

readTokenFromURL();
repeatWhileVisible(refreshArchive);
repeatWhileVisible(refreshHistory);
