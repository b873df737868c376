// The token is in session storage, so that it does not outlast the open tabs. A tab without one gets it from the others.

const tabs = new BroadcastChannel("token");

export const getToken = () => sessionStorage.getItem("token");

export const storeToken = (token) => sessionStorage.setItem("token", token);

export const removeToken = () => sessionStorage.removeItem("token");

// shareToken must run once, after the page has stored any token of its own. It calls adoptToken with that of another tab.
export function shareToken(adoptToken) {
  tabs.onmessage = ({ data: offeredToken }) => {
    if (!offeredToken && getToken()) tabs.postMessage(getToken());
    else if (offeredToken && !getToken()) adoptToken(offeredToken);
  };
  tabs.postMessage(getToken());
}
