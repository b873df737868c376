import { formatCount, formatSentence, tones } from "./shared/format.js";
import { RequestError, unauthorizedStatus } from "./shared/request.js";

const keepRunning = "Keep this machine on and online.";

const describeDocuments = (count) => `${formatCount(count)} document${count === 1 ? "" : "s"}`;

function summarizeVerdict(verdict) {
  if (!verdict) return ["unknown", "The peer is running.", "Checking the network, the disk and the clock."];
  if (verdict.level === "ok") return ["healthy", "All is well.", "The peer passes every check. There is nothing to do."];
  return [tones[verdict.level], formatSentence(verdict.summary), `Next step: ${verdict.next_step}.`];
}

// summarizeStatus returns the tone, the headline and the advice. The verdict is null until the checks have run.
export function summarizeStatus(status, verdict) {
  const documents = describeDocuments(status.document_count);
  switch (status.phase) {
    case "running":
      return summarizeVerdict(verdict);
    case "pausing":
      return ["warning", "Handing off before the pause.", keepRunning];
    case "paused":
      return status.document_count > 0
        ? ["warning", formatSentence(status.pause), `This disk still has ${documents}, which others can read only through parity until the peer runs.`]
        : ["unknown", formatSentence(status.pause), "The peer has no traffic, and cannot hear an alert."];
    case "evacuating":
      return ["critical", status.document_count > 0 ? `NOT SAFE yet: ${documents} still here.` : "NOT SAFE yet: the disk is not empty.", keepRunning];
    case "only_parity":
      return ["warning", "NO DOCUMENT remains.", "Parity is left, which reveals no document by itself. If you can, stay on until the disk is empty."];
    case "only_damage":
      return ["critical", "The disk is NOT EMPTY: damaged documents cannot be sent.", ""];
    case "safe":
      return ["healthy", "SAFE: the disk is empty.", "It holds no document and no witness log. You can switch off now."];
    default:
      return ["unknown", "The peer is starting, or does not respond.", "If that lasts, restart it."];
  }
}

export function summarizeFailure(error) {
  if (!(error instanceof RequestError)) {
    return ["critical", "The peer does not answer.", "Start it, and run 'custody page' for this page's address. In danger, run 'custody danger --wait'."];
  }
  if (error.status === unauthorizedStatus) {
    return ["unknown", "This page needs its token.", "Open the whole address that 'custody page' prints. In danger, run 'custody danger --wait'."];
  }
  return ["critical", formatSentence(error.message), "Run 'custody doctor'."];
}
