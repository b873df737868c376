export const unauthorizedStatus = 401;

export class RequestError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

// sendRequest returns the JSON reply. It throws a RequestError for a refusal, and another error if the server does not answer.
export async function sendRequest(path, { token, method = "GET", parameters = {}, body, timeoutMilliseconds = 15000 }) {
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, {
    method,
    body,
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(timeoutMilliseconds),
  });
  if (!response.ok) throw new RequestError(response.status, (await response.text()).trim());
  return response.json();
}

// repeatWhileVisible sends no request from a hidden tab, which lets the server become idle.
export async function repeatWhileVisible(refresh, intervalMilliseconds = 1000) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMilliseconds));
  }
}
