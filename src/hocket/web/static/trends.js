// Goodput and the queue over the last day.

import { getRecent } from "./api.js";
import { chart } from "./chart.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { card, empty, legend } from "./parts.js";

const FRESH_MS = 30_000;
const NEARLY_A_DAY_S = 23.5 * 3600;
const QUEUE_PARTS = { queued: "queued", held: "held" };

// `kinds` are the shares of accelerator time, in the order in which they are stacked.
export async function trendCards(kinds) {
  const { intervals } = await getRecent("trends", FRESH_MS);
  const seenS = total(intervals, () => 1);
  if (!seenS) return card("The last day", null, empty("Nothing has been measured yet."));
  const spanS = intervals.at(-1).to_s - intervals[0].from_s;
  const period = `over the last ${spanS > NEARLY_A_DAY_S ? "day" : format.duration(spanS)}`;
  const training = total(intervals, (each) => each.goodput.training) / seenS;
  return h("div.columns",
    card(`Goodput ${period}`, `${format.percent(training)} on average`,
      overTime("Goodput over time", intervals, kinds, (each, kind) => each.goodput[kind],
        { yText: (share) => format.percent(share, 0), ticks: [0, 0.25, 0.5, 0.75, 1] })),
    card(`The queue ${period}`, legend(QUEUE_PARTS),
      overTime("The queue over time", intervals, Object.keys(QUEUE_PARTS),
        (each, kind) => each[`${kind}_jobs`],
        { yText: (jobs) => format.count(jobs, "job"), leastStep: 1 })));
}

function total(intervals, valueOf) {
  return intervals.reduce((sum, each) => sum + (each.to_s - each.from_s) * valueOf(each), 0);
}

// Each interval is a step, and so is the gap before it, which stays empty.
function overTime(label, intervals, kinds, valueOf, axis) {
  const valuesOf = (kind) => intervals.flatMap((each) => [0, valueOf(each, kind)]).slice(1);
  return chart({
    label,
    edges: intervals.flatMap((each) => [each.from_s, each.to_s]),
    layers: kinds.map((kind) => ({ kind, values: valuesOf(kind) })),
    xText: format.dayAndTime,
    ...axis,
  });
}
