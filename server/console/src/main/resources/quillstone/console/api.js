// Calls the node that served the page, under whatever path a proxy has put it.

import { key } from "./key.js";

const ROOT = location.origin + location.pathname.replace(/[^/]+\/?$/, "");
const PATIENCE_MS = 10_000;

/** The `timeout` of a request that is worth waiting for. */
export const PATIENT = "8s";

/** A failure has a `status` only if the cluster itself gave it, and not a proxy or the network. */
export function clusterFailure(status, { reason, type }) {
  return Object.assign(new Error(reason), { status, type });
}

/** A body that is a string is sent as it is. An id that is not found is an answer, and no failure. */
export async function fetchText(path, body, patienceMs = PATIENCE_MS) {
  if (/[^!-~]/.test(key)) {
    throw clusterFailure(401, { reason: "an API key has no such characters" });
  }
  const { response, text } = await exchange(path, body, patienceMs).catch(() => {
    throw new Error("the server did not answer");
  });
  if (!response.ok) {
    const { error, found } = parse(text, response.status);
    if (found !== false) {
      throw error?.reason ? clusterFailure(response.status, error) : foreign(response.status);
    }
  }
  return text;
}

export async function fetchJson(path, body, patienceMs) {
  return parse(await fetchText(path, body, patienceMs), 200);
}

export const fetchFrom = (index, path, body, patienceMs) => fetchJson(`${encodeURIComponent(index)}/${path}`, body, patienceMs);

async function exchange(path, body, patienceMs) {
  const response = await fetch(ROOT + path, {
    method: body ? "POST" : "GET",
    body: typeof body === "object" ? JSON.stringify(body) : body,
    // No page of another origin may send the second, so it holds behind a proxy that replaces the host.
    headers: { "Content-Type": "application/json", "Quillstone-Same-Origin": "1", ...(key && { Authorization: `ApiKey ${key}` }) },
    credentials: "omit",
    cache: "no-store",
    signal: AbortSignal.timeout(patienceMs),
  });
  return { response, text: await response.text() };
}

const foreign = (status) => new Error(`a proxy answered in the server's place, with status ${status}`);

/** A document's numbers stay as they were spelled, and so does any whole number that JavaScript would round. */
function keepingSpellings() {
  const spellings = new WeakMap();
  const spelled = (holder) => {
    for (const [name, value] of Object.entries(typeof holder === "object" && holder || {})) {
      holder[name] = spellings.get(holder)?.get(name) ?? spelled(value);
    }
    return holder;
  };
  return function (name, value, context) {
    if (typeof value === "number") {
      spellings.set(this, (spellings.get(this) ?? new Map()).set(name, context?.source));
      return Number.isInteger(value) && !Number.isSafeInteger(value) ? context?.source ?? value : value;
    }
    return name === "_source" ? spelled(value) : value;
  };
}

function parse(text, status) {
  try {
    return JSON.parse(text, keepingSpellings()) ?? {};
  } catch {
    throw foreign(status);
  }
}
