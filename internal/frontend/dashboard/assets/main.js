import { getElement } from "./shared/dom.js";
import { refreshHistory } from "./history.js";
import { refreshOverview } from "./overview.js";
import { repeatWhileVisible, RequestError, unauthorizedStatus } from "./shared/request.js";
import { getToken } from "./shared/session.js";
import { refreshTables } from "./tables.js";
import { rejectToken } from "./token.js";
import { createUnknownVerdict, hasFigures, showFailure, showSurvey, silentServerVerdict } from "./verdict.js";

const forbiddenStatus = 403;

function describeFailure(error) {
  if (!(error instanceof RequestError)) return silentServerVerdict;
  if (error.status === unauthorizedStatus) {
    return createUnknownVerdict("this page needs its access token", "open the whole URL that 'custody dashboard' or 'custody dev' printed, or enter its token");
  }
  if (error.status === forbiddenStatus) {
    return createUnknownVerdict(`no current figures: ${error.message}`, "restart 'custody dashboard' with an administrator's profile that is neither revoked nor expired");
  }
  return createUnknownVerdict(`no current figures: ${error.message}`, "check the profile and the connection of 'custody dashboard', and that the peers are running");
}

async function refreshArchive() {
  const token = getToken();
  let isUnauthorized = false;
  try {
    const [overview] = await Promise.all([refreshOverview(), refreshTables()]);
    showSurvey(overview);
  } catch (error) {
    isUnauthorized = error.status === unauthorizedStatus;
    if (isUnauthorized) rejectToken(token);
    if (isUnauthorized && hasFigures()) location.reload(); // That removes every figure, name and address from the page.
    showFailure(describeFailure(error));
  }
  getElement("token-form").hidden = !isUnauthorized;
}

repeatWhileVisible(refreshArchive);
repeatWhileVisible(refreshHistory);
