// Steps through the marked matches of the open document.

import { byId, say } from "./dom.js";

let marks = [];
let current = -1;

export function findMatches() {
  marks = [...byId("document").querySelectorAll("mark")];
  current = -1;
  byId("matches").hidden = marks.length === 0;
  say("match-count", marks.length === 1 ? "1 match" : `${marks.length.toLocaleString()} matches`);
}

function moveTo(place) {
  marks[current]?.classList.remove("current");
  current = (place + marks.length) % marks.length;
  marks[current].classList.add("current");
  marks[current].scrollIntoView({ block: "center" });
  say("match-count", `${(current + 1).toLocaleString()} of ${marks.length.toLocaleString()}`);
}

byId("next-match").onclick = () => moveTo(current + 1);
byId("previous-match").onclick = () => moveTo(Math.max(current, 0) - 1);
