// What a failure means to a reader of the page, and what to do about it.

import { key } from "./key.js";

const OPERATOR = "whoever runs this archive";

/** Whether the same request may succeed later. */
export const mayPass = ({ status }) => status === undefined || status === 429 || status >= 500;

/** A clause that says what went wrong. */
export function cause({ status, type, message }) {
  if (type === "node_not_ready_exception") {
    return "the server is starting or stopping";
  }
  return {
    401: "your API key is not valid",
    429: "the archive is too busy",
    503: "the servers that hold the documents did not answer in time",
  }[status] ?? message;
}

/** Sentences for a request that the page repeats by itself while its failure may pass. */
export function explain(what, failure) {
  if (failure.status === 401) {
    return key ? `That API key is not valid. Enter it again, or ask ${OPERATOR} for a new one.`
      : `Enter an API key. You can get one from ${OPERATOR}.`;
  }
  return `${what}: ${cause(failure)}. ${remedy(failure)}`;
}

function remedy(failure) {
  if (mayPass(failure)) {
    return `This page keeps trying. If it lasts, tell ${OPERATOR}.`;
  }
  if (failure.type?.startsWith("index_")) {
    return "Choose another collection above.";
  }
  return failure.status === 400 ? "Change what you asked for, and try again." : `Ask ${OPERATOR}.`;
}
