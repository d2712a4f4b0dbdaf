// One field's facet: its commonest values or its years, and the ways to reach the others.

import { byId, element, redraw } from "./dom.js";
import { cause } from "./failures.js";
import { isDate, labelOf } from "./fields.js";
import { choose, chosenIn, describeValue, drop } from "./filters.js";
import { boundsOf, spanOf } from "./years.js";

const FIRST_VALUES = 10;
const MORE_VALUES = 50;

export class Facet {
  size = FIRST_VALUES;
  containing = "";
  #list = element("div", { className: "values" });
  #note = element("p", { className: "quiet" });
  #form;
  #recount;

  constructor(field, recount) {
    const label = labelOf(field.path);
    this.field = field;
    this.#recount = recount;
    this.#form = isDate(field) ? this.#yearsForm(label) : this.#finder(label);
    this.box = element("div", { className: "facet", role: "group", ariaLabel: label, hidden: true },
      element("h2", {}, label), this.#form, this.#list, this.#note);
  }

  /** For a new search. */
  showChosenYears() {
    if (isDate(this.field)) {
      const [from, to] = this.#form.elements;
      [from.value, to.value] = boundsOf(chosenIn(this.field.path)[0] ?? "") ?? ["", ""];
    }
  }

  draw({ values = [], more, partial, failure }) {
    const { path, source } = this.field;
    const chosen = chosenIn(path);
    const unlisted = chosen.filter((each) => !values.some(({ value }) => value === each)).map((value) => ({ value }));
    const shown = [...unlisted, ...values];
    // The focus goes from "More" to the first value that it brought.
    const place = [...this.#list.children].indexOf(document.activeElement);
    const buttons = [...shown.map((each) => this.#button(each, chosen)), ...(more ? [this.#moreButton()] : [])];
    redraw(this.#list, buttons, buttons[place] ?? byId("filters"));
    this.#note.textContent = [
      failure && `Not counted: ${cause(failure)}.`,
      partial && "These counts may be too low.",
      this.containing && !values.length && "No value has that text.",
      isDate(this.field) && chosen.length && "Documents with no date are left out.",
    ].find(Boolean) ?? "";
    this.#form.hidden = !isDate(this.field) && this.size === FIRST_VALUES;
    // A text's keyword sub-field, such as a title's, is no filter while each document has a value of its own.
    const useful = values.some(({ count }) => source === path || count > 1);
    this.box.hidden = !(useful || chosen.length || failure || this.containing || this.box.contains(document.activeElement));
  }

  #button({ value, count }, chosen) {
    const { path } = this.field;
    const pressed = chosen.includes(value);
    const onclick = () => (pressed ? drop(path, value) : choose(path, isDate(this.field) ? [value] : [...chosenIn(path), value]));
    return element("button", { key: value, ariaPressed: String(pressed), onclick },
      element("span", { dir: "auto" }, describeValue(path, value)),
      element("span", { className: "count" }, count?.toLocaleString() ?? ""));
  }

  #moreButton() {
    const onclick = () => {
      this.size += MORE_VALUES;
      this.#recount();
    };
    return element("button", { className: "more", onclick }, "More…");
  }

  #finder(label) {
    const text = element("input", { type: "search", maxLength: 100, placeholder: "Find a value", ariaLabel: `Find a value of ${label}` });
    const find = () => {
      this.containing = text.value.trim();
      this.#recount();
    };
    text.oninput = () => text.value || find();
    return form([text], find);
  }

  #yearsForm(label) {
    const years = ["From", "To"].map((end) => element("input",
      { inputMode: "numeric", pattern: "-?[0-9]{1,4}", title: "A year, such as 1995", placeholder: end, ariaLabel: `${end} year of ${label}` }));
    return form(years, () => {
      const ends = years.map(({ value }) => value);
      const span = spanOf(...(ends.every(Boolean) ? ends.toSorted((a, b) => a - b) : ends));
      choose(this.field.path, span ? [span] : []);
    });
  }
}

function form(inputs, submit) {
  const onsubmit = (event) => {
    event.preventDefault();
    submit();
  };
  return element("form", { className: "bar", onsubmit }, inputs, element("button", {}, "Go"));
}
