import { showDocument } from "./document.js";
import { createBreadcrumbs, formatRoute, getRoute } from "./links.js";
import { showListing } from "./listing.js";
import { getElement, setText } from "./shared/dom.js";
import { formatSentence } from "./shared/format.js";
import { RequestError, sendRequest, unauthorizedStatus } from "./shared/request.js";
import { getToken, removeToken, shareToken, storeToken } from "./shared/session.js";
import { showStatus } from "./status.js";

let navigation = new AbortController();
const signOuts = new BroadcastChannel("sign-out");

const describeError = (error) => (error instanceof RequestError ? formatSentence(error.message) : "The gateway does not answer.");

// clearView leaves nothing of the previous route, whose rows would otherwise stand below the new location or an error.
function clearView() {
  for (const id of ["listing", "document"]) getElement(id).hidden = true;
  for (const id of ["rows", "attributes", "viewer"]) getElement(id).replaceChildren();
  getElement("download").removeAttribute("href");
}

async function showRoute() {
  navigation.abort();
  const { signal } = (navigation = new AbortController());
  const route = { directory: "", ...getRoute() };
  const isSignedIn = Boolean(getToken());
  clearView();
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = document.querySelector("main").hidden = !isSignedIn;
  getElement("location").replaceChildren(...(isSignedIn ? createBreadcrumbs(route.document ?? route.directory) : []));
  getElement("search").hidden = getElement("refresh").hidden = route.document !== undefined;
  getElement("search-text").value = route.search ?? "";
  showStatus("muted", "Loading.");
  if (!isSignedIn) return;
  if (document.activeElement === document.body || !document.activeElement.checkVisibility()) getElement("location").focus();
  try {
    await (route.document === undefined ? showListing(route, signal) : showDocument(route.document, signal));
  } catch (error) {
    if (signal.aborted) return;
    clearView();
    showStatus("critical", describeError(error));
    if (error.status === unauthorizedStatus) endSession("Your session has ended.");
  }
}

// getBrowserID returns what the sessions of all tabs have in common, so that one sign-out ends them all.
function getBrowserID() {
  if (!localStorage.getItem("browser_id")) localStorage.setItem("browser_id", crypto.getRandomValues(new Uint32Array(4)).join("-"));
  return localStorage.getItem("browser_id");
}

function beginSession(token) {
  storeToken(token);
  getElement("sign-in").reset();
  showRoute();
}

function endSession(message) {
  removeToken();
  setText("sign-in-error", message);
  showRoute();
}

// signOut also drops the route, which an expired session keeps for the next sign-in.
function signOut(message) {
  history.replaceState(null, "", location.pathname);
  endSession(message);
}

getElement("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const body = new URLSearchParams([...new FormData(event.target)].map(([name, value]) => [name, value.trim()]));
  body.set("browser_id", getBrowserID());
  try {
    beginSession((await sendRequest("sign-in", { method: "POST", body })).token);
  } catch (error) {
    setText("sign-in-error", describeError(error));
  }
});

getElement("sign-out").addEventListener("click", async () => {
  const body = new URLSearchParams({ browser_id: getBrowserID() });
  const failure = "The gateway has not confirmed the sign-out, so links to documents may still work.";
  const message = await sendRequest("sign-out", { method: "POST", token: getToken(), body }).then(() => "", () => failure);
  signOuts.postMessage(message);
  signOut(message);
});
signOuts.onmessage = ({ data: message }) => signOut(message);

getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const search = getElement("search-text").value.trim();
  const fragment = formatRoute({ directory: getRoute().directory ?? "", ...(search && { search }) });
  if (fragment !== location.hash) history.pushState(null, "", fragment);
  showRoute();
});

getElement("refresh").addEventListener("click", () => showRoute());
addEventListener("hashchange", () => showRoute());
// A page in the browser's back-forward cache misses a sign-out, so it is stored empty, and asks the gateway again.
addEventListener("pagehide", clearView);
addEventListener("pageshow", (event) => event.persisted && showRoute());
shareToken(beginSession);
showRoute();
