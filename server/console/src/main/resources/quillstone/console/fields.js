// What the page makes of a mapping's fields, and of a source's values.

/** The likeliest first. */
const TITLE_NAMES = [/^title$/i, /^(case_?name|headline|subject|heading|caption|name)$/i, /title$/i, /^file_?name$/i];

export const isDate = ({ type }) => type === "date" || type === "date_nanos";
const isFacet = (field) => field.type === "keyword" || field.type === "boolean" || isDate(field);

/** Takes the indices by name. A field has a `path`, a `type` and a `source`, which for a sub-field is its parent's path. */
export function describeFields(indices) {
  const byIndex = new Map(Object.entries(indices).map(([name, { mappings }]) => [name, fieldsIn(mappings.properties, "")]));
  const byPath = Map.groupBy([...byIndex.values()].flat().filter(({ indexed }) => indexed), ({ path }) => path);
  const fields = [...byPath.values()].map((alike) => alike.at(-1));
  const indexes = [...byIndex.values()].map((own) => new Map(own.map((field) => [field.path, field])));
  const facets = fields.filter((field) => isFacet(field) && indexes.every((own) => isCountedIn(own, field)));
  const titles = new Map([...byIndex].map(([name, own]) => [name, titleOf(own)]));
  return {
    fields,
    texts: fields.filter(({ type }) => type === "text"),
    facets,
    // Every index must have the field of a sort.
    dates: facets.filter((field) => isDate(field) && byPath.get(field.path).length === byIndex.size),
    titles: [...new Set(titles.values())],
    titleIn: (index) => titles.get(index) ?? [...titles.values()][0],
  };
}

/** An index that maps the field's source otherwise would be missing from its counts, and hidden by its filter. */
function isCountedIn(fieldsByPath, { path, type, source }) {
  const own = fieldsByPath.get(path);
  return own ? own.indexed && own.type === type : !fieldsByPath.has(source);
}

function titleOf(fields) {
  const strings = fields.filter(({ type }) => type === "text" || type === "keyword").map(({ source }) => source);
  return TITLE_NAMES.flatMap((name) => strings.filter((path) => name.test(path)))[0] ?? "title";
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
