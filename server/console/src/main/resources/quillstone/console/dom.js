// Builds elements. A string child always becomes a text node, so stored text is never markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Shows a message in a box, or hides the box if there is none. */
export function warn(id, message) {
  byId(id).textContent = message;
  byId(id).hidden = !message;
}
