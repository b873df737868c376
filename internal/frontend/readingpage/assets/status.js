import { getElement, setText } from "./shared/dom.js";
import { formatDuration } from "./shared/format.js";

// A listing that is older than this gets a warning beside its age.
const warningAgeSeconds = 120;

let listedAt = null;

function renderAge() {
  const seconds = Math.round((Date.now() - listedAt) / 1000);
  setText("age", listedAt === null ? "" : `As listed ${formatDuration(seconds)} ago`);
  getElement("age").className = listedAt !== null && seconds > warningAgeSeconds ? "badge warning" : "muted";
}

// showStatus takes the age of the listing on the page, if there is one.
export function showStatus(tone, text, ageSeconds = null) {
  getElement("status").className = `message ${tone}`;
  setText("status", text);
  listedAt = ageSeconds === null ? null : Date.now() - ageSeconds * 1000;
  renderAge();
}

setInterval(renderAge, 1000);
