// The page's state, which is all in its address: so it can be shared, reloaded and gone back to.

const FILTER = "f.";
const TEXTS = ["index", "q", "sort", "doc", "receipt", "in"];
const FLAGS = ["connectors", "receipts"];

/** Nodes and proxies refuse a long URL, so more than this goes in the fragment, which is not sent. */
const LONGEST_SENT = 2000;

/** The changes that lead from any view to the hits. */
export const TO_HITS = { doc: "", receipt: "", in: "", receipts: false };

/** `filters` has pairs of a field and a value. `in` is one of an alias's indices. */
export let address = read();
let onChange;

function read() {
  const given = new URLSearchParams(location.search || location.hash.slice(1));
  return {
    ...Object.fromEntries(TEXTS.map((name) => [name, given.get(name) ?? ""])),
    ...Object.fromEntries(FLAGS.map((name) => [name, given.has(name)])),
    page: Math.max(1, Number.parseInt(given.get("page"), 10) || 1),
    filters: [...given].filter(([name]) => name.startsWith(FILTER)).map(([name, value]) => [name.slice(FILTER.length), value]),
  };
}

export function linkTo(changes) {
  const next = { ...address, ...changes };
  const state = new URLSearchParams([
    ...TEXTS.filter((name) => next[name]).map((name) => [name, next[name]]),
    ...FLAGS.filter((name) => next[name]).map((name) => [name, "on"]),
    ...next.filters.map(([path, value]) => [FILTER + path, value]),
    ...(next.page > 1 ? [["page", next.page]] : []),
  ]).toString();
  return state.length > LONGEST_SENT ? `?#${state}` : `?${state}`;
}

export const go = (changes) => visit(linkTo(changes));

/** Corrects the address, with no step in the history. */
export function amend(changes) {
  history.replaceState(null, "", linkTo(changes));
  address = read();
}

function visit(link) {
  if (link !== linkTo({})) {
    history.pushState(null, "", link);
  }
  arrive();
}

function arrive() {
  const before = address;
  address = read();
  onChange(before);
}

/** Calls the listener with the former address, at each step. */
export function followAddress(listener) {
  onChange = listener;
  addEventListener("popstate", arrive);
  addEventListener("pageshow", ({ persisted }) => persisted && arrive());
  addEventListener("click", (event) => {
    const link = event.target.closest("a[href^='?']");
    if (link && !(event.ctrlKey || event.metaKey || event.shiftKey || event.altKey)) {
      event.preventDefault();
      visit(link.getAttribute("href"));
    }
  });
}
