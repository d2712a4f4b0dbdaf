// Calls the node that served the page. The API key lives only as long as the page.

const PATIENCE_MS = 10_000;
let key = "";

export function useKey(secret) {
  key = secret.trim();
}

export async function fetchText(path, body) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: { "Content-Type": "application/json", ...(key && { Authorization: `ApiKey ${key}` }) },
    credentials: "omit",
    cache: "no-store",
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const text = await response.text();
  if (!response.ok) {
    const reason = JSON.parse(text).error?.reason ?? text;
    throw Object.assign(new Error(`${reason} (status ${response.status})`), { status: response.status });
  }
  return text;
}

export async function fetchJson(path, body) {
  return JSON.parse(await fetchText(path, body));
}

/** The collection's name, and the names of its fields of each type. */
export async function fetchCollection() {
  const [[name, { mappings }]] = Object.entries(await fetchJson("/_mapping"));
  const fields = (type) =>
    Object.keys(mappings.properties).filter((field) => mappings.properties[field].type === type);
  return { name, texts: fields("text"), keywords: fields("keyword"), dates: fields("date") };
}
