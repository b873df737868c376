import { sendRequest } from "./shared/request.js";
import { getToken } from "./token.js";

export const fetchJSON = (path, parameters) => sendRequest(path, { parameters, token: getToken() });
