// One link: its circle, the same unrolled against its capacity, and the jobs on it.

import { get } from "./api.js";
import { chart } from "./chart.js";
import { burstMs, circle, jobColour, layOut, measuredLoopMs } from "./circle.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { card, empty, heading, jobLink, legend, swatch, table } from "./parts.js";
import { CONTENTION } from "./racks.js";

export const RING_LEGEND = { pale: "planned burst", solid: "measured burst" };

export async function linkPage({ id }) {
  const { link, arcs } = await get(`links/${id}`);
  const built = link.gbps < link.built_gbps ? `, built for ${format.rate(link.built_gbps)}` : "";
  const title = heading(format.linkName(link.name), verdict(link), format.rate(link.gbps) + built);
  if (arcs.length === 0) return [title, card("The circle", null, empty("No job is known to send here."))];
  const layout = layOut(arcs);
  return [
    title,
    h("div.columns.narrow-first",
      card("The circle", legend(RING_LEGEND), circle(layout)),
      card("The same, unrolled", "at the jobs' estimated rates",
        h("h3", "Planned"), demand(layout, "planned", link, "These jobs run free."),
        h("h3", "Measured"), demand(layout, "measured", link, "No loops are reported yet."))),
    card("Jobs", null, table(COLUMNS, arcs)),
  ];
}

// The small circles of the overview and of a job's page.
export function gallery(circles) {
  return h("div.gallery", circles.map(({ link, arcs }) =>
    h("figure",
      h("a", { href: `#/links/${link.link}` }, circle(layOut(arcs)), format.linkName(link.name)),
      verdict(link),
      h("ul.legend", arcs.map((arc, index) => h("li", jobLabel(arc, index)))))));
}

// Of the links that carry the very same jobs, the first.
export function onePerGroup(links) {
  const groups = new Set();
  return links.filter(({ jobs }) => {
    const group = [...jobs].sort().join();
    return !groups.has(group) && groups.add(group);
  });
}

const jobLabel = (arc, index) => [swatch(jobColour(index)), jobLink(arc.job), " ", arc.name];

function verdict(link) {
  const kind = link.contention;
  return h("span.badge", { class: kind }, CONTENTION[kind]);
}

function demand({ spanMs, rings }, which, link, otherwise) {
  const ends = rings.flatMap((ring) => ring[which].flat());
  if (ends.length === 0) return empty(otherwise);
  const edges = [...new Set([0, 1, ...ends])].sort((a, b) => a - b);
  const sends = (ring, at) => ring[which].some(([from, to]) => from <= at && at < to);
  return chart({
    label: `Demand, as ${which}`,
    edges,
    layers: rings.map((ring) => ({
      kind: `${ring.colour} ${which}`,
      values: edges.slice(0, -1).map((at) => (sends(ring, at) ? ring.arc.gbps : 0)),
    })),
    rule: { at: link.gbps, label: "capacity" },
    xText: (share) => `${format.number(share * spanMs)} ms`,
    yText: format.rate,
  });
}

const COLUMNS = {
  Job: jobLabel,
  "Estimated rate#": (arc) => format.rate(arc.gbps),
  "Planned loop#": ({ profile }) => profile && format.ms(profile.iteration_ms),
  "Period#": ({ turns }) => (turns ? format.ms(turns.period_ms) : "runs free"),
  "Measured loop#": ({ measured }) => measured && format.ms(measuredLoopMs(measured)),
  "Planned burst#": ({ profile }) => profile && format.ms(burstMs(profile)),
  "Measured burst#": ({ measured }) => measured && format.ms(measured.burst_ms),
  "Shift#": ({ turns }) => turns && format.ms(turns.shift_ms),
  "Drift#": ({ turns, measured }) => turns && measured && format.ms(measured.drift_ms),
};
