// Calls the node that served the page. The API key lives only as long as the page.

const PATIENCE_MS = 10_000;
let key = "";

export function useKey(secret) {
  key = secret.trim();
}

export const hasKey = () => key !== "";

/** A failure has a `status` only if the cluster itself gave it, and not a proxy or the network. */
export function clusterFailure(status, error) {
  return Object.assign(new Error(`${error.reason} (status ${status})`), { status });
}

/** A body that is a string is sent as it is. */
export async function fetchText(path, body) {
  if (/[^!-~]/.test(key)) {
    throw clusterFailure(401, { reason: "an API key has no such characters" });
  }
  const { response, text } = await exchange(path, body).catch(() => {
    throw new Error("the cluster did not answer");
  });
  if (!response.ok) {
    const { error } = parse(text, response.status);
    throw error?.reason ? clusterFailure(response.status, error) : foreign(response.status);
  }
  return text;
}

export async function fetchJson(path, body) {
  return parse(await fetchText(path, body), 200);
}

async function exchange(path, body) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: typeof body === "object" ? JSON.stringify(body) : body,
    headers: { "Content-Type": "application/json", ...(key && { Authorization: `ApiKey ${key}` }) },
    credentials: "omit",
    cache: "no-store",
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  return { response, text: await response.text() };
}

const foreign = (status) => new Error(`an answer with status ${status} was not the cluster's, but perhaps a proxy's`);

function parse(text, status) {
  try {
    return JSON.parse(text) ?? {};
  } catch {
    throw foreign(status);
  }
}

/**
 * The index that the address names, or else the default or the first, with its fields and the names of all.
 * The `source` of a sub-field is its parent's path.
 */
export async function fetchCollection() {
  const indices = await fetchJson("/_mapping");
  const names = Object.keys(indices);
  const name = new URLSearchParams(location.search).get("index") ?? (names.includes("archive") ? "archive" : names[0]);
  if (!names.includes(name)) {
    throw new Error(name === undefined ? "there is no index yet" : `there is no index ${name}`);
  }
  return { name, names, fields: fieldsIn(indices[name].mappings.properties, "") };
}

function fieldsIn(properties = {}, prefix, parent) {
  return Object.entries(properties).flatMap(([name, { type, index, properties: inner, fields }]) => {
    const path = prefix + name;
    const own = String(index) === "false" ? [] : [{ path, type, source: parent ?? path }];
    return [...own, ...fieldsIn(inner, `${path}.`), ...fieldsIn(fields, `${path}.`, path)];
  });
}
