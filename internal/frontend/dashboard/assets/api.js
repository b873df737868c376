export class RequestError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const saveToken = (token) => sessionStorage.setItem("token", token);

export async function fetchJSON(path, parameters = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
  });
  if (!response.ok) throw new RequestError(response.status, (await response.text()).trim());
  return response.json();
}
