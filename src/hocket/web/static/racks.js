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
  const [ofRack, ofPod] = [cluster.racks, cluster.pods].map((places) => places.map(() => []));
  links.forEach((link) => (link.rack === null ? ofPod[link.pod] : ofRack[link.rack])?.push(link));
  const size = cluster.racks.length <= LARGE_TILES_UP_TO && "large";
  const tiles = (racks) => h("div.racks", { class: size, "--spines": cluster.spines },
    racks.map((rack) => tile(rack, ofRack[rack.rack])));
  const hasPods = cluster.pods.length > 0;
  return card(hasPods ? "Pods, racks and links" : "Racks and links", legend(CONTENTION),
    hasPods
      ? cluster.pods.map((pod) => h("div.pod", { class: size },
        podHead(pod, ofPod[pod.pod]), tiles(pod.racks.map((rack) => cluster.racks[rack]))))
      : tiles(cluster.racks),
    h("p.caption",
      "The bar is the share of a rack's accelerators that jobs hold. ",
      "Below it, a column for each spine: the link up, and under that the link down. ",
      hasPods && "A pod likewise has a column for each core. ",
      "The deeper the red, the more that its jobs ask beyond what it carries. ",
      "Links are not measured: capacities are as configured, and loads are estimates."));
}

function podHead(pod, links) {
  const held = format.percent(pod.busy_slots / (pod.slots || 1), 0);
  return [
    h("div.head", h("a", { href: `#/servers?pod=${pod.pod}` }, `pod${pod.pod}`),
      ` ${held} held, ${format.rate(pod.core_gbps)} to the core`),
    h("div.links", links.map(cell)),
  ];
}

function tile(rack, links) {
  const busy = rack.busy_slots / (rack.slots || 1);
  const out = rack.servers - rack.servers_up + rack.servers_up_in_maintenance;
  return h("div.rack",
    h("a.name", { href: `#/servers?rack=${rack.rack}` },
      `rack${rack.rack}`, out > 0 && h("span.out", `${out} out`)),
    h("div.fill", { "--share": busy, title: `${format.percent(busy, 0)} held` }),
    h("div.links", links.map(cell)),
    rack.servers_in_maintenance > 0 && h("a.in-maintenance", { href: `#/servers?show=out&rack=${rack.rack}` },
      `${rack.servers_in_maintenance} in maintenance`));
}

function cell(link) {
  const kind = contention(link);
  const title = `${format.linkName(link.name)}: ${CONTENTION[kind]}`;
  const excess = kind === "collides" ? link.peak_gbps / link.gbps - 1 : null;
  const degraded = link.gbps < link.built_gbps && "degraded";
  const href = `#/links/${link.link}`;
  return h(`a.${kind}`, { href, class: degraded, title, "--excess": excess });
}
