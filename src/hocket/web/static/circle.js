// A link's circle. Each job has a ring, with its planned bursts pale and its measured ones solid.
//
// One turn of the circle is the shortest time after which every plan on the link repeats. Where
// that would hold too many loops to read, it is a window as long as the longest period.

import { h } from "./dom.js";
import * as format from "./format.js";

const MOST_LOOPS = 6;
const MOST_BURSTS = 64;
const COLOURS = 6;
const OUTER_RADIUS = 96;
const INNER_RADIUS = 46;

export const jobColour = (index) => `job${index % COLOURS}`;

// For each job, its planned and its measured bursts, as [from, to] in shares of the circle.
export function layOut(arcs) {
  const spanMs = spanOf(arcs);
  const latestMs = Math.max(0, ...arcs.map((arc) => 1000 * arc.last_burst_s));
  const timed = arcs.find((arc) => arc.turns);
  const originMs = timed
    ? latestMs - modulo(latestMs - timed.turns.shift_ms, spanMs)
    : 1000 * (arcs.find((arc) => arc.last_burst_s)?.last_burst_s ?? 0);
  const rings = arcs.map((arc, index) => {
    const bursts = (atMs, lengthMs) => repeat(atMs - originMs, loopMs(arc), lengthMs, spanMs);
    const { turns, profile, measured } = arc;
    return {
      arc,
      colour: jobColour(index),
      planned: turns && profile ? bursts(turns.shift_ms, burstMs(profile)) : [],
      measured: measured ? bursts(1000 * arc.last_burst_s, measured.burst_ms) : [],
    };
  });
  return { spanMs, rings };
}

export function circle({ spanMs, rings }) {
  const width = Math.min(22, (OUTER_RADIUS - INNER_RADIUS) / rings.length);
  const label = `Jobs ${rings.map((ring) => ring.arc.job).join(", ")}`;
  return h("svg.circle", { viewBox: "-100 -100 200 200", role: "img", "aria-label": label },
    rings.map((ring, index) => drawRing(ring, OUTER_RADIUS - (index + 0.5) * width, width)),
    h("text.span", { y: 3 }, spanMs ? format.ms(spanMs) : "not known"),
    h("text.unit", { y: 17 }, "once round"));
}

export const burstMs = (profile) => profile.iteration_ms * profile.comm_fraction;

export const measuredLoopMs = (report) => report.compute_ms + report.hold_ms + report.burst_ms;

function loopMs({ turns, measured, profile }) {
  return turns?.period_ms ?? (measured ? measuredLoopMs(measured) : (profile?.iteration_ms ?? 0));
}

function spanOf(arcs) {
  const periods = arcs.filter((arc) => arc.turns).map(loopMs);
  if (periods.length === 0) return Math.max(0, ...arcs.map(loopMs));
  const longest = Math.max(...periods);
  const divides = (period, span) => Math.abs(span / period - Math.round(span / period)) < 1e-6;
  for (let span = longest; span <= MOST_LOOPS * longest; span += longest) {
    if (periods.every((period) => divides(period, span))) return span;
  }
  return longest;
}

function repeat(atMs, everyMs, lengthMs, spanMs) {
  const bursts = [];
  let fromMs = modulo(atMs, everyMs) - everyMs;
  for (; fromMs < spanMs && bursts.length < MOST_BURSTS; fromMs += everyMs) {
    bursts.push([Math.max(fromMs, 0) / spanMs, Math.min(fromMs + lengthMs, spanMs) / spanMs]);
  }
  return bursts.filter(([from, to]) => to - from > 1e-4);
}

const modulo = (value, divisor) => ((value % divisor) + divisor) % divisor;

function drawRing({ arc, colour, planned, measured }, radius, width) {
  const draw = (kind, share) => (burst) =>
    h(`path.${kind}`, { d: arcPath(burst, radius), "stroke-width": width * share });
  return h("g", { class: colour },
    h("title", `Job ${arc.job}`),
    h("circle.track", { r: radius, "stroke-width": width * 0.86 }),
    planned.map(draw("planned", 0.86)),
    measured.map(draw("measured", 0.42)));
}

// In two halves, since one SVG arc cannot close a whole circle.
function arcPath([from, to], radius) {
  const [start, middle, end] = [from, (from + to) / 2, to].map((share) => {
    const angle = 2 * Math.PI * share;
    return `${(radius * Math.sin(angle)).toFixed(2)} ${(-radius * Math.cos(angle)).toFixed(2)}`;
  });
  return `M${start} A${radius} ${radius} 0 0 1 ${middle} A${radius} ${radius} 0 0 1 ${end}`;
}
