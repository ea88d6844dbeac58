// The rate and latency charts. They share a time axis, and the mouse pointer selects the second that both
// legends describe.

import { SECONDS_KEPT } from "./cluster.js";
import { byId, clock, count, duration, html, show, svg } from "./draw.js";

const MARGIN = { left: 52, right: 8, top: 8, bottom: 20 };
const SPAN_MIN_S = 60;
const CONTRACT_MS = 20;

/** How far along the time axis the pointer is, from 0 to 1. */
let pointer = null;

export function followPointer(redraw) {
  for (const chart of document.querySelectorAll(".chart")) {
    chart.addEventListener("pointermove", ({ clientX }) => {
      const { left, width } = chart.getBoundingClientRect();
      pointer = (clientX - left - MARGIN.left) / (width - MARGIN.left - MARGIN.right);
      redraw();
    });
    chart.addEventListener("pointerleave", () => {
      pointer = null;
      redraw();
    });
  }
}

/**
 * Draws both charts. `degradedPeriods` are the periods in which one site served alone, as pairs of Unix
 * seconds.
 */
export function showCharts(seconds, degradedPeriods) {
  if (!seconds.length) return;
  const end = seconds.at(-1).at;
  const start = end - Math.min(Math.max(end - seconds[0].at, SPAN_MIN_S), SECONDS_KEPT);
  const pointed = seconds.find(
    ({ at }) => pointer != null && at === Math.round(start + pointer * (end - start)),
  );
  const time = { seconds: seconds.filter(({ at }) => at >= start), start, end, degradedPeriods, pointed };
  showRate(time, pointed ?? seconds.at(-1));
  showLatency(time, pointed ?? seconds.at(-1));
}

function showRate(time, second) {
  const layers = [
    ["refused", (it) => it.settled + it.declined + it.retry],
    ["declined", (it) => it.settled + it.declined],
    ["settled", (it) => it.settled],
  ];
  const top = roundUp(Math.max(10, ...time.seconds.map(layers[0][1])));
  plot(
    "rate",
    time,
    { ticks: [0, top / 2, top], height: (value) => value / top, label: count },
    (line, floor) =>
      layers.map(([name, pick]) => svg("path", { class: `area ${name}`, d: `${line(pick)}${floor}Z` })),
  );
  const { settled, declined, retry, reads } = second;
  legend("rate-legend", time, {
    settled: count(settled),
    declined: count(declined),
    refused: count(retry),
    reads: count(reads),
  });
}

function showLatency(time, second) {
  const top = time.seconds.some(({ p99 }) => p99 > 100) ? 2000 : 100;
  const height = (ms) => Math.log(Math.max(ms, 1)) / Math.log(top);
  const ticks = top > 100 ? [1, CONTRACT_MS, 200, top] : [1, 5, CONTRACT_MS, top];
  plot("latency", time, { ticks, height, label: duration, limit: CONTRACT_MS }, (line) =>
    ["p99", "p50"].map((name) => svg("path", { class: `line ${name}`, d: line((it) => it[name]) })),
  );
  const words = (ms) => (ms == null ? "–" : duration(ms));
  legend("latency-legend", time, { p50: words(second.p50), p99: words(second.p99) });
}

/** Draws the frame, and lets `series` draw in it. */
function plot(id, { seconds, start, end, degradedPeriods, pointed }, axis, series) {
  const { width, height } = byId(id).getBoundingClientRect();
  const [left, right, top, bottom] = [MARGIN.left, width - MARGIN.right, MARGIN.top, height - MARGIN.bottom];
  const x = (at) => left + ((Math.min(Math.max(at, start), end) - start) / (end - start)) * (right - left);
  const y = (value) => bottom - axis.height(value) * (bottom - top);
  // A step of no length shows a second without neighbours as a dot.
  const line = (pick) => {
    const step = (it, index) =>
      `${index > 0 && pick(seconds[index - 1]) != null ? "L" : "M"}${x(it.at)} ${y(pick(it))}h0`;
    return seconds.map((it, index) => (pick(it) == null ? "" : step(it, index))).join("");
  };
  const every = (end - start) / (right - left) > 0.3 ? 60 : (end - start) / (right - left) > 0.14 ? 30 : 15;
  const marks = Array.from({ length: end - start }, (_, offset) => start + offset).filter(
    (at) => at % every === 0,
  );
  show(
    id,
    degradedPeriods.map(([from, to]) =>
      svg("rect", { class: "period", x: x(from), y: top, width: x(to) - x(from), height: bottom - top }),
    ),
    axis.ticks.map((tick) => [
      svg("path", { class: tick === axis.limit ? "limit" : "grid", d: `M${left} ${y(tick)}H${right}` }),
      svg("text", { x: left - 8, y: y(tick) + 4, "text-anchor": "end" }, axis.label(tick)),
    ]),
    marks.map(
      (at) =>
        x(at) < right - 20 &&
        svg("text", { x: x(at), y: height - 3, "text-anchor": "middle" }, clock(at * 1000)),
    ),
    series(line, `V${bottom}H${x(seconds[0].at)}`),
    pointed && svg("path", { class: "pointer", d: `M${x(pointed.at)} ${top}V${bottom}` }),
  );
}

function legend(id, { pointed }, values) {
  const entry = ([name, value]) => html("span", { class: `dot ${name}` }, html("b", {}, value), ` ${name}`);
  show(id, pointed && html("span", {}, clock(pointed.at * 1000)), Object.entries(values).map(entry));
}

function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1.2, 1.6, 2, 3, 4, 5, 6, 8, 10].find((step) => step * unit >= value);
}
