// A chart of stacked steps, which serves for a link's demand, a job's loops, and the last day.

import { h } from "./dom.js";

const [WIDTH, HEIGHT] = [640, 170];
const [LEFT, RIGHT, TOP, BOTTOM] = [78, 8, 10, 22];

// `edges` has one more entry than each layer's `values`. `rule` is a level to mark, with its label.
// The levels in `ticks` are marked, or else round ones that are at least `leastStep` apart.
export function chart({ label, edges, layers, rule, xText, yText, ticks, leastStep = 0 }) {
  const stack = [edges.slice(1).map(() => 0)];
  for (const { values } of layers) stack.push(stack.at(-1).map((sum, step) => sum + values[step]));
  const levels = [0, rule?.at ?? 0, ...stack.flat()];
  ticks ??= roundTicks(Math.min(...levels), Math.max(...levels), leastStep);
  const x = scale(edges[0], edges.at(-1), LEFT, WIDTH - RIGHT);
  const y = scale(ticks[0], ticks.at(-1), HEIGHT - BOTTOM, TOP);
  const across = (at) => ({ x1: LEFT, x2: WIDTH - RIGHT, y1: y(at), y2: y(at) });
  const outline = (levels) => levels.flatMap((level, step) =>
    [edges[step], edges[step + 1]].map((edge) => `${x(edge)},${y(level)}`));
  return h("svg.chart", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label },
    ticks.map((at) => [
      h("line.grid", across(at)),
      h("text.end", { x: LEFT - 8, y: y(at) + 4 }, at === 0 ? 0 : yText(at)),
    ]),
    layers.map(({ kind }, index) => {
      const points = [...outline(stack[index + 1]), ...outline(stack[index]).reverse()];
      return h("polygon", { class: kind, points: points.join(" ") });
    }),
    rule && [
      h("line.rule", across(rule.at)),
      h("text.rule.end", { x: WIDTH - RIGHT - 4, y: y(rule.at) - 5 }, rule.label),
    ],
    h("text", { x: LEFT, y: HEIGHT - 5 }, xText(edges[0])),
    h("text.end", { x: WIDTH - RIGHT, y: HEIGHT - 5 }, xText(edges.at(-1))));
}

function scale(least, most, from, to) {
  return (value) => +(from + ((to - from) * (value - least)) / (most - least || 1)).toFixed(1);
}

function roundTicks(least, most, leastStep) {
  const rough = Math.max(leastStep, (most - least || 1) / 4);
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
  const [first, last] = [Math.floor(least / step), Math.floor((1.08 * most) / step) + 1];
  return Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
}
