import { createElement } from "./shared/dom.js";

// The fragment holds the route: directory, search and page, or document. The browser's Back button and bookmarks therefore work.
export const getRoute = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

export const formatRoute = (route) => `#${new URLSearchParams(route)}`;

// showControls makes the characters visible with which a name could reorder or hide its extension.
const showControls = (text) =>
  text.replace(/[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu, (character) => `\\u${character.codePointAt(0).toString(16).padStart(4, "0")}`);

// createText isolates text from the archive, so that its writing direction does not affect its neighbours.
export const createText = (text) => createElement("bdi", {}, showControls(text));

export const createLink = (route, text, className = "") => createElement("a", { href: formatRoute(route), className }, createText(text));

// createBreadcrumbs returns a link to each directory that contains path, and then the rest of path.
export function createBreadcrumbs(path) {
  const segments = path.split("/");
  const rest = segments.pop();
  const links = segments.map((segment, index) => createLink({ directory: `${segments.slice(0, index + 1).join("/")}/` }, segment || "(unnamed)"));
  return [createLink({ directory: "" }, "All"), ...links, ...(rest ? [createElement("span", {}, createText(rest))] : [])];
}
