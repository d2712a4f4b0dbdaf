// What the page makes of a mapping's fields, and of a source's values.

/** The likeliest first. */
const TITLE_NAMES = [/^title$/i, /^(case_?name|headline|subject|heading|caption|name)$/i, /title$/i, /^file_?name$/i];

export const isDate = ({ type }) => type === "date" || type === "date_nanos";
const isFacet = (field) => field.type === "keyword" || field.type === "boolean" || isDate(field);

/** A field has a `path`, a `type` and a `source`, which for a sub-field is its parent's path. */
export function describeFields(mappings) {
  const all = mappings.flatMap(({ properties }) => fieldsIn(properties, ""));
  const fields = [...new Map(all.filter(({ indexed }) => indexed).map((field) => [field.path, field])).values()];
  const strings = all.filter(({ type }) => type === "text" || type === "keyword").map(({ source }) => source);
  return {
    fields,
    texts: fields.filter(({ type }) => type === "text"),
    facets: fields.filter(isFacet),
    title: TITLE_NAMES.flatMap((name) => strings.filter((path) => name.test(path)))[0] ?? "title",
  };
}

function fieldsIn(properties = {}, prefix, parent) {
  return Object.entries(properties).flatMap(([name, { type = "object", index, properties: inner, fields }]) => {
    const path = prefix + name;
    const own = { path, type, source: parent ?? path, indexed: type !== "object" && String(index) !== "false" };
    return [own, ...fieldsIn(inner, `${path}.`), ...fieldsIn(fields, `${path}.`, path)];
  });
}

export const labelOf = (path) => path.replace(/\.(keyword|raw)$/, "");

/** A source's values as text, by their paths, whether it spells those with objects or with dotted keys. */
export function valuesOf(source) {
  const leaves = (node, path) => {
    if (Array.isArray(node)) {
      return node.flatMap((each) => leaves(each, path));
    }
    return typeof node === "object"
      ? Object.entries(node ?? {}).flatMap(([name, value]) => leaves(value, [...path, name]))
      : [{ path: path.join("."), text: String(node) }];
  };
  const byPath = Map.groupBy(leaves(source ?? {}, []).filter(({ text }) => text.trim()), ({ path }) => path);
  return new Map([...byPath].map(([path, values]) => [path, values.map(({ text }) => text)]));
}
