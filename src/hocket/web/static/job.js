// One job: why it is where it is, whom it takes turns with, its loops, drift, history and log.

import { get } from "./api.js";
import { chart } from "./chart.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { cancelButton, elements } from "./jobs.js";
import { gallery, onePerGroup, RING_LEGEND } from "./link.js";
import { logCard } from "./log.js";
import { card, empty, facts, heading, jobBadge, jobLink, jobTime, legend, table, time, withCode } from "./parts.js";

const CIRCLES = 3;
const HOLDERS = {
  user: "its user", operator: "an operator", restore: "a restore", revocation: "a revocation",
  key: "a missing key", prolog: "failed prologs",
};
const LOOP_PARTS = { compute: "compute", hold: "held for its turn", burst: "burst" };

export async function jobPage({ id, attempt, node_rank: nodeRank }) {
  const [why, { samples }, { ranges }] =
    await Promise.all(["why", "loops", "attempts"].map((part) => get(`jobs/${id}/${part}`)));
  const { job } = why;
  const links = onePerGroup(why.shared_links).slice(0, CIRCLES).map(({ link }) => link);
  const circles = gallery(await Promise.all(links.map((link) => get(`links/${link}`))));
  return [
    heading(`Job ${format.label(job)}`, jobBadge(job), h("span.name", job.name), cancelButton(job)),
    h("div", { class: links.length > 0 && "columns" },
      card("Why", null, why.words.map((paragraph) => h("p", withCode(format.sentence(paragraph))))),
      links.length > 0 && card("Whom it shares links with", legend(RING_LEGEND), circles)),
    job.parts.length > 0 && partsCard(job),
    samples.length > 1 && h("div.columns", loopCard(job, samples), driftCard(job, samples)),
    job.stops.length > 0 && stopsCard(job),
    job.outages > 0 && outagesCard(job),
    ranges.length > 0 && logCard(job, ranges, { attempt, nodeRank }),
    h("div.columns", card("Details", null, jobFacts(job, why.explanation)), card("History", null, history(job))),
  ];
}

function jobFacts(job, explanation) {
  const { spec, plan } = job;
  const slower = job.accelerators < spec.accelerators ? spec.accelerators / job.accelerators : 1;
  return facts({
    Command: h("code", format.command(spec.command)),
    User: `${job.user}, in tenant ${job.tenant}, at priority ${job.priority}`,
    Borrows: job.borrow && "yes, so any other job may have it evicted",
    Evicted: job.evictions > 0 && `${format.count(job.evictions, "time")}, which lost at most `
      + `${format.number(job.evicted_accelerator_s / 3600, 2)} accelerator-hours of work`,
    Evicts: job.evicts.length > 0 && job.evicts.map((other) => [jobLink(other), " "]),
    Array: job.array && [h("code", spec.array), ": ", elements(job)],
    "Element of": job.job.includes("_") && jobLink(job.job.split("_")[0]),
    Dependency: spec.dependency && h("code", spec.dependency),
    "Waits for": job.awaits.length > 0 && job.awaits.map((other) => [jobLink(other), " "]),
    "Held by": job.holds.map((hold) => HOLDERS[hold]).join(" and "),
    Pool: job.pool !== "default" && job.pool,
    Excludes: spec.exclude,
    Segment: spec.segment && `${spec.segment} servers in one rack`,
    Accelerators: format.size(job),
    "Per server": [job.cores && format.count(job.cores, "core"),
      job.memory_gib && `${memoryGib(job).map((gib) => gib.toLocaleString("en")).join(" to ")} GiB`].filter(Boolean).join(" and "),
    Image: spec.image,
    Output: spec.output && h("code", spec.output),
    Mesh: spec.mesh && h("code", spec.mesh),
    Traffic: explanation?.traffic && `${explanation.traffic} (${explanation.traffic_source})`,
    Time: jobTime(job),
    Queue: explanation?.first && "first",
    "Latest start": explanation?.first && (explanation.latest_start_s === null
      ? "none, because it needs servers whose jobs have no time limit"
      : format.date(explanation.latest_start_s)),
    Warning: format.sentence(job.warning),
    Reservation: spec.reservation,
    "Time limit": spec.time_limit_s && format.duration(spec.time_limit_s * slower),
    Stoppable: spec.stoppable && (job.objection ? `not now: ${format.sentence(job.objection)}` : "yes"),
    Trainer: spec.trainer && h("code", spec.trainer),
    "After a save": spec.after_save && h("code", spec.after_save),
    Attempt: job.attempt > 1 && `${job.attempt}`,
    Restarts: spec.restarts && `${job.restarts_used} of ${spec.restarts} used`,
    Keeps: job.keeps && `${job.keeps.ready} of its servers, for up to ${format.duration(job.keeps.left_s)} more`,
    "Exit code": job.exit_code?.toString(),
    Plan: plan.turns && `version ${job.version}: a turn every ${format.ms(plan.turns.period_ms)}, `
      + `at a shift of ${format.ms(plan.turns.shift_ms)}`,
  });
}

function partsCard({ part, parts }) {
  const fate = part.fail_apart ? "fail apart" : "end together if one fails";
  return card("Parts", `they start together, and ${fate}`, table({
    Part: (each) => jobLink(each.job, format.label(each)),
    Name: (each) => each.name,
    State: jobBadge,
    Pool: (each) => each.pool,
    "Accelerators#": (each) => format.size(each),
    "Attempt#": (each) => `${each.attempt}`,
    Servers: (each) => each.nodes,
  }, parts));
}

function stopsCard({ stops }) {
  const lasting = (seconds) => (seconds === null ? null : format.duration(seconds));
  return card("Stops", "each time that it was asked to save a checkpoint", table({
    When: (stop) => time(stop.at_s),
    Because: (stop) => format.sentence(stop.reason),
    Outcome: (stop) => stop.outcome.replace("_", " "),
    Fault: (stop) => stop.fault || null,
    "Took#": (stop) => lasting(stop.took_s),
    "Accelerator-hours#": (stop) => format.number(stop.accelerator_s / 3600, 2),
    "Then waited#": (stop) => lasting(stop.waited_s),
  }, stops));
}

function outagesCard(job) {
  const cost = (seconds) => format.number(seconds * job.accelerators / 3600, 2);
  const total = `${job.outages} in all, for ${format.duration(job.outage_s)} `
    + `(${cost(job.outage_s)} accelerator-hours)`;
  return card("Outages", total, table({
    When: (outage) => time(outage.at_s),
    "Attempt#": (outage) => outage.attempt,
    Because: (outage) => (outage.server_name ? `it lost ${outage.server_name}` : "it failed"),
    "Lasted#": (outage) => format.duration(outage.lasted_s) + (outage.is_over ? "" : " so far"),
    "Accelerator-hours#": (outage) => cost(outage.lasted_s),
  }, job.latest_outages));
}

function history(job) {
  return h("ol.history", job.history.map((event) =>
    h("li", time(event.at_s), h("span", format.sentence(event.what)))));
}

function overTime(label, samples, kinds, rule) {
  const valuesOf = (kind) => samples.slice(1).map((sample) => sample[`${kind}_ms`]);
  return chart({
    label,
    edges: samples.map((sample) => sample.at_s),
    layers: kinds.map((kind) => ({ kind, values: valuesOf(kind) })),
    rule,
    xText: format.clock,
    yText: format.ms,
  });
}

function loopCard({ profile }, samples) {
  const rule = profile && { at: profile.iteration_ms, label: "as planned" };
  return card("Loop times", legend(LOOP_PARTS),
    overTime("Loop times", samples, Object.keys(LOOP_PARTS), rule));
}

function driftCard({ plan }, samples) {
  return card("Drift", "how long after its turn a burst began",
    plan.turns ? overTime("Drift", samples, ["drift"]) : empty("This job runs free."));
}

// Of a GPU job's share, its server may keep up to an eighth for CPU jobs.
function memoryGib({ accelerators, spec, memory_gib: gib }) {
  return accelerators && !spec.memory_gib ? [gib * 7 / 8, gib] : [gib];
}
