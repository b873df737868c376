import { sendRequest } from "./shared/request.js";
import { getToken } from "./shared/session.js";

export const fetchJSON = (path, parameters) => sendRequest(path, { parameters, token: getToken() });
