// Plots of the last minute, from the differences between readings of /metrics.

import { fetchText } from "./api.js";
import { byId } from "./dom.js";

const SPAN_MS = 60_000;
const WIDTH = 350;
const HEIGHT = 90;
const MARGIN = 16;
let readings = [];

export async function refreshPlots() {
  const lines = (await fetchText("metrics")).split("\n");
  const sum = (name, label = "") => lines
    .filter((line) => line.startsWith(`quillstone_search_${name}`) && line.includes(label))
    .reduce((total, line) => total + Number(line.slice(line.lastIndexOf(" "))), 0);
  const reading = {
    time: Date.now(),
    searches: sum("latency_seconds_count"),
    seconds: sum("latency_seconds_sum"),
    complete: sum("queries_total", '"complete"'),
    partial: sum("queries_total", '"partial"'),
    unanswered: sum("unanswered_total"),
    shed: sum("queries_total", '"shed"'),
    asked: sum("shards_asked_total"),
    hedged: sum("shards_asked_total", '"hedge"'),
    rerouted: sum("shards_asked_total", '"reroute"'),
  };
  // A counter that has fallen is a restarted coordinator's.
  const restarted = Object.keys(reading).some((name) => reading[name] < readings.at(-1)?.[name]);
  readings = [...readings.filter(({ time }) => !restarted && reading.time - time <= SPAN_MS), reading];

  const since = (name) => readings.at(-1)[name] - readings[0][name];
  // The metrics count as partial also a search that no shard answered, which its client sees fail.
  const outcomes = { complete: since("complete"), partial: Math.max(0, since("partial") - since("unanswered")), failed: since("unanswered"), refused: since("shed") };
  byId("outcomes").textContent = `Last minute: ${Object.entries(outcomes).map(([name, count]) => `${count.toLocaleString()} ${name}`).join(", ")}`;
  plot("latency", 10, ratios("seconds", "searches", 1000));
  plot("hedges", 5, ratios("hedged", "asked", 100), ratios("rerouted", "asked", 100));
}

/** NaN where nothing happened between two readings. */
function ratios(part, whole, scale) {
  return readings.slice(1).map((now, i) => {
    const count = now[whole] - readings[i][whole];
    return count > 0 ? (scale * (now[part] - readings[i][part])) / count : NaN;
  });
}

function plot(id, leastTop, ...series) {
  const top = Math.ceil(Math.max(leastTop, ...series.flat().filter(Number.isFinite)));
  const x = (i) => WIDTH - 4 - ((readings.at(-1).time - readings[i + 1].time) * (WIDTH - 8)) / SPAN_MS;
  const y = (value) => HEIGHT - MARGIN - (value / top) * (HEIGHT - 2 * MARGIN);
  const outline = (values) => values
    .map((value, i) => (Number.isFinite(value) ? `${Number.isFinite(values[i - 1]) ? "L" : "M"}${x(i)} ${y(value)}h0` : ""))
    .join("");
  byId(id).setAttribute("viewBox", `0 0 ${WIDTH} ${HEIGHT}`);
  byId(id).replaceChildren(
    shape("text", { x: 4, y: y(top) + 4 }, top),
    shape("text", { x: 4, y: y(0) + 4 }, 0),
    shape("text", { x: WIDTH - 4, y: HEIGHT - 3, "text-anchor": "end" }, "now"),
    ...series.map((values, i) => shape("path", { class: `line${i}`, d: outline(values) })));
}

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.textContent = text;
  return made;
}
