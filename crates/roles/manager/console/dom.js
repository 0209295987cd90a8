// Builds elements. What the manager says only ever becomes text, never markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter(Boolean));
  return element;
}

/** `what` is a tag and its classes, as in "p.muted". Children that are false are left out. */
export function html(what, ...children) {
  const [tag, ...classes] = what.split(".");
  return fill(document.createElement(tag), { class: classes.join(" ") }, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const withAttributes = (element, attributes) => fill(element, attributes, []);

/** Keeps the elements that have not changed, so that a selection, a click or the focus survives an update. */
export function show(parent, ...children) {
  const wanted = children.flat().filter(Boolean);
  wanted.forEach((child, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(child);
    else if (!old.cloneNode().isEqualNode(child.cloneNode())) old.replaceWith(child);
    else if (!old.isEqualNode(child)) show(old, [...child.childNodes]);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

/** Sets what is between backticks as code. */
export const prose = (text) => text.split("`").map((part, index) => (index % 2 ? html("code", part) : part));
