// What the page says of an answer: how much was found, what is missing, and what to try.

import { address } from "./address.js";
import { say, warn } from "./dom.js";
import { explain } from "./failures.js";
import { PAGE_SIZE, hitsBefore } from "./pager.js";
import { nameShards } from "./shards.js";

export function summarizeWait() {
  say("summary", "Searching…");
  warn("search-warning", "");
  warn("no-hits", "");
}

export function summarize({ failure, hits, coverage, took, _shards: shards }) {
  say("summary", failure ? "" : found(hits, coverage));
  say("cost", failure ? "" : `Searched ${shards.successful} of ${shards.total} shards in ${took} ms`);
  warn("no-hits", failure || hits.hits.length ? "" : advice(hits, coverage));
  warn("search-warning", failure ? explain("The search failed", failure) : coverage.partial
    ? `This answer is partial: ${shards.failed} of the collection's ${shards.total} shards did not answer in time${named(coverage.missing, shards.total)}. `
      + "Documents may be missing from the hits and the counts, so do not rely on them yet. This page keeps trying."
    : "");
}

function found({ total, hits }, { partial }) {
  const [first, last] = [1, hits.length].map((place) => (hitsBefore() + place).toLocaleString());
  return [
    `${total.value.toLocaleString()} found`,
    partial ? " so far" : "",
    total.value > PAGE_SIZE && hits.length ? `, showing ${first}–${last}` : "",
    address.q && `: ${address.q}`,
  ].join("");
}

function named(missing, total) {
  const names = nameShards(missing, total);
  return names ? ` (${names})` : "";
}

function advice({ total }, { partial }) {
  if (total.value) {
    return "The hits that have been found so far are all on earlier pages.";
  }
  if (partial) {
    return "";
  }
  if (address.filters.length) {
    return "Nothing matches within these filters. Remove one above, or change the words.";
  }
  return address.q ? "Nothing matches. Check the spelling, use fewer words, or put OR between them."
    : "This collection has no documents yet.";
}
