// Asks for matches to be marked, and shows them. No snippet is ever parsed as HTML.

import { collection } from "./collection.js";
import { element } from "./dom.js";

// This stands before and after each match. No document has it.
const MARK = `\uE000${crypto.getRandomValues(new Uint32Array(2)).join("")}\uE000`;

export const WHOLE = { number_of_fragments: 0 };
export const hasMarks = (text) => text.includes(MARK);
export const unmarked = (text) => text.replaceAll(MARK, "");

/** The `highlight` of every text field. The title is never cut. */
export function highlighting(options) {
  const fields = collection.texts.map(({ path, source }) => [path, collection.titles.includes(source) ? WHOLE : options]);
  return fields.length ? { pre_tags: [MARK], post_tags: [MARK], fields: Object.fromEntries(fields) } : undefined;
}

/** A hit's snippets by their source. A field and its sub-fields have one text, which is given once. */
export function snippetsOf({ highlight = {} }) {
  const fields = collection.texts.filter(({ path }) => Object.hasOwn(highlight, path));
  return new Map([...Map.groupBy(fields, ({ source }) => source)].map(([source, ways]) => {
    const found = ways.map(({ path }) => highlight[path]);
    return [source, found.find((snippets) => snippets.some(hasMarks)) ?? found[0]];
  }));
}

/** All the values, with the marks of those that are among the whole snippets. */
export function withMarks(values, snippets = []) {
  const byText = new Map(snippets.map((snippet) => [unmarked(snippet).trim(), snippet]));
  return values.map((value) => byText.get(value.trim()) ?? value);
}

/** Matches with only space between them, as the words of a phrase are, make one. */
export function marked(text) {
  return text.replace(new RegExp(`${MARK}(\\s+)${MARK}`, "g"), "$1").split(MARK)
    .map((part, i) => (i % 2 ? element("mark", {}, part) : part));
}
