// The map: a tile for each rack, with how full it is and a cell for each of its links.

import { h } from "./dom.js";
import * as format from "./format.js";
import { card, legend } from "./parts.js";

const SLACK = 1.02; // learned rates are no more exact than this
const LARGE_TILES_UP_TO = 16;

export const CONTENTION = {
  unused: "no known job",
  not_measured: "load not known",
  roomy: "likely room for all",
  turns: "jobs take turns",
  partly: "some take turns",
  collides: "jobs likely collide",
  overloaded: "one job likely overloads it",
  down: "down",
};

export function contention(link) {
  if (link.gbps === 0) return "down";
  if (link.jobs.length === 0) return "unused";
  if (link.peak_gbps <= link.gbps * SLACK) return link.unknown_jobs ? "not_measured" : "roomy";
  if (link.jobs.length === 1) return "overloaded";
  return { all: "turns", some: "partly", none: "collides" }[link.take_turns];
}

export function rackMap(cluster, links) {
  const linksOf = cluster.racks.map(() => []);
  links.forEach((link) => linksOf[link.rack]?.push(link));
  const size = cluster.racks.length <= LARGE_TILES_UP_TO && "large";
  return card("Racks and links", legend(CONTENTION),
    h("div.racks", { class: size, "--spines": cluster.spines },
      cluster.racks.map((rack, index) => tile(rack, linksOf[index]))),
    h("p.caption",
      "The bar is the share of a rack's accelerators that jobs hold. ",
      "Below it, a column for each spine: the link up, and under that the link down. ",
      "The deeper the red, the more that its jobs ask beyond what it carries. ",
      "Links are not measured: capacities are as configured, and loads are estimates."));
}

function tile(rack, links) {
  const busy = rack.busy_slots / (rack.slots || 1);
  const out = rack.servers - rack.servers_up;
  return h("div.rack",
    h("a.name", { href: `#/servers?rack=${rack.rack}` },
      `rack${rack.rack}`, out > 0 && h("span.out", `${out} out`)),
    h("div.fill", { "--share": busy, title: `${format.percent(busy, 0)} held` }),
    h("div.links", links.map(cell)));
}

function cell(link) {
  const kind = contention(link);
  const title = `${format.linkName(link.name)}: ${CONTENTION[kind]}`;
  const excess = kind === "collides" ? link.peak_gbps / link.gbps - 1 : null;
  const degraded = link.gbps < link.built_gbps && "degraded";
  const href = `#/links/${link.link}`;
  return h(`a.${kind}`, { href, class: degraded, title, "--excess": excess });
}
