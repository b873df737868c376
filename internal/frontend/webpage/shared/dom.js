// Every string reaches the page through these functions, as a text node and never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

// updateChildren keeps the children that are unchanged, so that a text selection survives a refresh.
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.children[index];
    if (!existing) parent.append(child);
    else if (!existing.isEqualNode(child)) existing.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}
