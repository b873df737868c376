import { getToken } from "./token.js";

const requestTimeoutMilliseconds = 15000;

export class RequestError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export async function fetchJSON(path, parameters = {}) {
  const token = getToken();
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(requestTimeoutMilliseconds),
  });
  if (!response.ok) throw new RequestError(response.status, (await response.text()).trim());
  return response.json();
}
