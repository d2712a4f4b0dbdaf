// Builds elements. A string child always becomes a text node, so stored text is never markup.

export const byId = (id) => document.getElementById(id);

/** A child may be a list of any length. A `key` lets a control keep the focus through `redraw`. */
export function element(tag, { key, ...properties }, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  if (key !== undefined) {
    made.dataset.key = key;
  }
  children.flat().forEach((child) => made.append(child));
  return made;
}

export const byKey = (box, key) => [...box.querySelectorAll("[data-key]")].find(({ dataset }) => dataset.key === key);

/**
 * Draws only a change, so that no button is taken from under the pointer. The focus stays with its
 * key, or goes to `refuge` if that is gone.
 */
export function redraw(box, children, refuge) {
  if (children.length === box.children.length && children.every((child, i) => child.isEqualNode(box.children[i]))) {
    return;
  }
  const focused = box.contains(document.activeElement) && document.activeElement;
  box.replaceChildren();
  children.forEach((child) => box.append(child));
  if (focused) {
    (byKey(box, focused.dataset.key) ?? refuge)?.focus();
  }
}

/** A screen reader repeats a text that is set again, so only a change is set. */
export function say(id, text) {
  if (byId(id).textContent !== text) {
    byId(id).textContent = text;
  }
}

/** Shows a message in a box, or hides the box if there is none. */
export function warn(id, message) {
  say(id, message);
  byId(id).hidden = !message;
}

/** The rows of a `dl`. */
export const definitions = (pairs) =>
  pairs.flatMap(([name, value]) => [element("dt", {}, name), element("dd", { dir: "auto" }, value)]);
