import { getElement, setText } from "./shared/dom.js";
import { getToken, removeToken, shareToken, storeToken } from "./shared/session.js";

// saveToken refuses a token that cannot be sent in a header.
function saveToken(token) {
  const isValid = /^[!-~]+$/.test(token);
  sessionStorage.removeItem("token-error");
  if (isValid) storeToken(token);
  setText("token-error", isValid ? "" : "A token has only Latin letters, digits and punctuation. Check the keyboard layout.");
}

// rejectToken does nothing if another token has been entered since the request.
export function rejectToken(token) {
  if (!token || token !== getToken()) return;
  removeToken();
  sessionStorage.setItem("token-error", "That token is incorrect. It changes at each start, unless --token-file is given.");
  showRejection();
}

// showRejection reads its message from session storage, because a rejection can reload the page.
const showRejection = () => setText("token-error", sessionStorage.getItem("token-error") ?? "");

const findTokenInURL = (url) => new URLSearchParams(url.hash.slice(1) || url.search).get("token");

// readTokenFromURL moves the token from the URL to session storage.
function readTokenFromURL() {
  const token = findTokenInURL(location);
  if (!token) return;
  saveToken(token);
  history.replaceState(null, "", location.pathname);
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  // The command prints the token only as a part of a URL, so users paste either.
  const text = getElement("token").value.trim();
  saveToken((URL.canParse(text) && findTokenInURL(new URL(text))) || text);
  event.target.reset();
});
addEventListener("hashchange", readTokenFromURL);
showRejection();
readTokenFromURL();
shareToken(saveToken);
