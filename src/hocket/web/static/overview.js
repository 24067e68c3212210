// The first page: goodput, who takes turns with whom, the map, the queue and the replicas.

import { get } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { jobTable } from "./jobs.js";
import { gallery, RING_LEGEND } from "./link.js";
import { badge, card, empty, facts, legend, swatch, table, time } from "./parts.js";
import { rackMap } from "./racks.js";
import { trendCards } from "./trends.js";

const QUEUED_JOBS = 8;

const SHARES = {
  training: "training",
  collisions: "lost to collisions",
  holds: "held for a turn",
  held_unused: "held but unused",
  not_measured: "not measured",
  idle: "idle",
  unavailable: "out of service",
};

export async function overviewPage({ pod, first_rack: firstRack }) {
  const [overview, queue, { reservations }, trends] = await Promise.all([
    get("overview", { pod, first_rack: firstRack }),
    get("queue", { limit: QUEUED_JOBS }),
    get("calendar"),
    trendCards(Object.keys(SHARES)),
  ]);
  const { cluster } = overview;
  return [
    h("div.columns.wide-first", goodputCard(cluster.goodput), clusterCard(overview)),
    reservations.length > 0 && calendarCard(reservations),
    turnsCard(overview),
    trends,
    cluster.pools.length > 1 && poolsCard(cluster),
    rackMap(overview, pod),
    h("div.columns.wide-first", queueCard(queue, cluster), replicasCard(cluster)),
  ];
}

function goodputCard(goodput) {
  const shares = Object.entries(SHARES).map(([kind, label]) => [kind, label, goodput[kind]]);
  return card("Goodput", "of all accelerator time, just now",
    h("div.headline", format.percent(goodput.training)),
    h("div.split", shares.map(([kind, , share]) => h("span", { class: kind, "--share": share }))),
    h("ul.legend", shares.slice(1).map(([kind, label, share]) =>
      h("li", swatch(kind), h("b", format.percent(share)), label))),
    h("p.caption", "The accelerators of jobs that are seen to loop, less the time that they are ",
      "seen to lose to the network. Where Hocket cannot tell whether a job trains, it is not measured."));
}

function clusterCard({ cluster, servers_in_maintenance: inMaintenance }) {
  const servers = cluster.pools.reduce((sum, pool) => sum + pool.servers, 0);
  const outOf = (part, whole) => [format.number(part), h("small", ` of ${format.number(whole)}`)];
  return card("Cluster", `${cluster.policy} policy, ${cluster.routing} routing`,
    h("div.figures", facts({
      "Jobs running": format.number(cluster.jobs.running ?? 0),
      "Jobs queued": format.number(cluster.jobs.queued ?? 0),
      "Accelerators held": outOf(cluster.busy_accelerators, cluster.accelerators),
      "Of those, lent": cluster.lent_accelerators > 0 && format.number(cluster.lent_accelerators),
      "Servers up": outOf(cluster.servers.up ?? 0, servers),
    })),
    inMaintenance > 0 && h("p.warning", h("a", { href: "#/servers?show=out" },
      `${format.count(inMaintenance, "server")} in maintenance`)),
    cluster.hung_jobs > 0 && h("p.warning", h("a", { href: "#/jobs?state=running" },
      `Hung: ${format.count(cluster.hung_jobs, "running job")}`)),
    cluster.idle_jobs > 0 && h("p.warning", h("a", { href: "#/jobs?state=idle" },
      `Idle: ${format.count(cluster.idle_jobs, "job")} with unused accelerators`)),
    cluster.unread_accelerators > 0 && h("p.caption",
      `Hocket cannot tell the use of ${format.count(cluster.unread_accelerators, "held accelerator")}.`));
}

function calendarCard(reservations) {
  const whose = ({ maintenance, tenants, users }) =>
    [...(maintenance ? ["maintenance"] : []), ...tenants, ...users].join(", ");
  return card("Calendar", null, table({
    Name: ({ name, active }) => (active ? `${name} (now)` : name),
    For: whose,
    From: (entry) => time(entry.start_s),
    Until: (entry) => time(entry.end_s),
    "Servers#": ({ sizes }) => format.number(Object.values(sizes).reduce((a, b) => a + b, 0)),
    "Jobs in the way#": (entry) => format.number(entry.jobs_in_the_way),
    Reason: (entry) => entry.reason,
  }, reservations));
}

function poolsCard({ pools }) {
  return card("Pools", null, table({
    Pool: (pool) => pool.name,
    "Each server": (pool) => (pool.accelerators_per_server
      ? `${pool.accelerators_per_server} × ${pool.accelerator || "accelerator"}`
      : "no accelerators"),
    "Servers up#": (pool) => `${format.number(pool.servers_up)} of ${format.number(pool.servers)}`,
    "Accelerators held#": (pool) => format.number(pool.busy_accelerators),
    "Free#": (pool) => format.number(pool.free_accelerators),
    "Jobs queued#": (pool) => format.number(pool.queued_jobs),
  }, pools));
}

function turnsCard({ cluster, links, circles, links_with_turns: turns, colliding_links: collides }) {
  return card("Who takes turns with whom", legend(RING_LEGEND),
    circles.length > 0
      ? gallery(circles)
      : empty(links ? "No link is known to be fought over just now." : "The links' loads are being worked out."),
    circles.length > 0 && h("p.caption",
      `Jobs take turns on ${format.count(turns, "link")} `,
      `and are estimated to collide on ${format.number(collides)}. `,
      "Each circle is one of the busiest, with a ring for each job."),
    !cluster.timing && h("p.warning", "Timing is switched off for the whole cluster."));
}

// An array that runs is listed for its elements that do not.
const asWaiting = (job) => ({ ...job, state: "queued" });

function queueCard({ jobs }, cluster) {
  return card("Longest in the queue",
    h("a", { href: "#/jobs?state=queued" }, `${format.number(cluster.jobs.queued ?? 0)} queued`),
    jobs.length > 0
      ? jobTable(jobs.map(asWaiting))
      : empty("No job that you may see is queued."));
}

function replicasCard(cluster) {
  const role = (replica) =>
    replica.reachable ? (replica.leader ? "leader" : "follower") : "unreachable";
  return card("Replicas", `epoch ${cluster.epoch}`, table({
    Replica: ({ name }) => (name === cluster.answered_by ? `${name} (this one)` : name),
    Role: (replica) => badge(role(replica)),
    "Position#": (replica) => format.number(replica.position),
    "Agents#": (replica) => format.number(replica.agents),
  }, cluster.replicas));
}
