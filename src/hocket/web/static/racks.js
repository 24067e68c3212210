// The map: a tile for each rack, with how full it is and a cell for each of its links.

import { h } from "./dom.js";
import * as format from "./format.js";
import { card, legend } from "./parts.js";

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

function grouped(items, keyOf) {
  const groups = new Map(items.map((item) => [keyOf(item), []]));
  items.forEach((item) => groups.get(keyOf(item)).push(item));
  return groups;
}

// A large site shows a tile for each pod, and the racks of one pod or one page at a time.
export function rackMap(overview, pod) {
  const { cluster, links } = overview;
  const ofRack = grouped(links ?? [], (link) => link.rack);
  const ofPod = grouped(ofRack.get(null) ?? [], (link) => link.pod);
  const racksOf = grouped(cluster.racks, (rack) => rack.pod);
  const size = overview.racks <= LARGE_TILES_UP_TO && "large";
  const tiles = (racks) => h("div.racks", { class: size, "--spines": cluster.spines },
    racks.map((rack) => tile(rack, ofRack.get(rack.rack) ?? [])));
  const hasPods = cluster.pods.length > 0;
  const podTiles = hasPods && cluster.racks.length < overview.racks && h("div.racks.pods",
    cluster.pods.map((each) => podTile(each, overview.colliding_links_by_pod[each.pod])));
  const next = overview.next_rack !== null && h("a.more",
    { href: `#/?first_rack=${overview.next_rack}${pod ? `&pod=${pod}` : ""}` }, `From rack${overview.next_rack} on`);
  return card(hasPods ? "Pods, racks and links" : "Racks and links", legend(CONTENTION),
    hasPods
      ? cluster.pods.filter((each) => racksOf.has(each.pod)).map((each) => h("div.pod", { class: size },
        podHead(each, ofPod.get(each.pod) ?? []), tiles(racksOf.get(each.pod))))
      : tiles(cluster.racks),
    next,
    podTiles,
    h("p.caption",
      podTiles && "Choose a pod to see its racks and links. ",
      "The bar is the share of a rack's accelerators that jobs hold. ",
      "Below it, a column for each spine: the link up, and under that the link down. ",
      hasPods && "A pod likewise has a column for each core. ",
      "The deeper the red, the more that its jobs ask beyond what it carries. ",
      "Links are not measured: capacities are as configured, and loads are estimates."));
}

function podTile(pod, colliding) {
  const busy = pod.busy_slots / (pod.slots || 1);
  const out = pod.servers - pod.servers_up + pod.servers_up_in_maintenance;
  return h("div.rack",
    h("a.name", { href: `#/?pod=${pod.pod}` }, `pod${pod.pod}`, out > 0 && h("span.out", `${out} out`)),
    h("div.fill", { "--share": busy, title: `${format.percent(busy, 0)} held` }),
    colliding > 0 && h("span.out", { title: "links on which jobs likely collide" }, `${colliding} collide`));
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
  const kind = link.contention;
  const title = `${format.linkName(link.name)}: ${CONTENTION[kind]}`;
  const excess = kind === "collides" ? link.peak_gbps / link.gbps - 1 : null;
  const degraded = link.gbps < link.built_gbps && "degraded";
  const href = `#/links/${link.link}`;
  return h(`a.${kind}`, { href, class: degraded, title, "--excess": excess });
}
