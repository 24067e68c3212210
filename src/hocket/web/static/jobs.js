// The list of jobs, with its search and filters, and the button that cancels one.

import { get, getRecent, nowS, post } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { card, choices, empty, jobBadge, jobLink, jobTime, poolColumn, table } from "./parts.js";

const ROWS = 100;
const ESTIMATES_FRESH_MS = 15_000;
const WAITS_FRESH_MS = 5000;
const UNSURE = ["unknown", "unavailable"]; // the request may have taken effect all the same
const STATES = {
  active: "Active", queued: "Queued", held: "Held", running: "Running", idle: "Idle",
  finished: "Finished", all: "All",
};

export async function jobsPage({ state = "active", search, user, tenant, array, before }, caller) {
  const filters = { search, user, tenant, array };
  const query = { ...filters, ...({ all: {}, idle: { idle: true } }[state] ?? { state }), before, limit: ROWS };
  const hrefOf = (changes) => jobsHref({ state, ...filters, ...changes });
  const { jobs, more, refusal } = await get("jobs", query).catch(unlessMistyped);
  const [estimates, waits] = await Promise.all([estimateColumn(jobs), whyTheyWait(jobs)]);
  const only = (filter) => (job) => h("a.quiet", { href: hrefOf({ [filter]: job[filter] }) }, job[filter]);
  return card(array ? ["Elements of array ", jobLink(array)] : "Jobs",
    choices(STATES, state, (value) => hrefOf({ state: value })),
    filterForm(filters, hrefOf, (await caller).operator),
    jobs.length === 0 ? empty(refusal ?? "There are no such jobs.") : jobTable(jobs,
      { User: only("user"), Tenant: only("tenant") },
      {
        ...(jobs.some(timeLeft) && { "Time left#": timeLeft }),
        ...estimates,
        Note: (job) => note(job, waits),
        "": (job) => cancelButton(job) || "",
      }),
    more && h("a.more", { href: hrefOf({ before: jobs.at(-1).job }) }, "Older jobs"));
}

export function jobsHref(query) {
  return `#/jobs?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`;
}

// A filter that is refused leaves the form on the page, so that it can be corrected.
function unlessMistyped(problem) {
  if (!["malformed", "forbidden"].includes(problem.code)) throw problem;
  return { jobs: [], refusal: `That cannot be looked for: ${problem.message}.` };
}

function filterForm(filters, hrefOf, isOperator) {
  const field = (name, label, hint) =>
    h("input", { type: "search", name, value: filters[name], "aria-label": label, placeholder: hint });
  const apply = (event) => {
    event.preventDefault();
    const given = [...new FormData(event.target)].map(([name, value]) => [name, value.trim()]);
    location.hash = hrefOf(Object.fromEntries(given));
  };
  return h("form.filters", { role: "search", onsubmit: apply },
    field("search", "Search", "Number, or part of a name or command"),
    isOperator && field("user", "User", "User"),
    field("tenant", "Tenant", "Tenant"),
    h("button", "Search"),
    Boolean(filters.search || filters.user || filters.tenant)
      && h("a", { href: hrefOf({ search: "", user: "", tenant: "" }) }, "Clear"));
}

export function jobTable(jobs, owners = { User: (job) => job.user }, moreColumns = {}) {
  return table({
    Job: (job) => jobLink(job.job, format.label(job)),
    Name: (job) => job.name || null,
    ...owners,
    State: (job) => jobBadge(job),
    ...poolColumn(jobs),
    "Accelerators#": (job) => format.size(job),
    "Priority#": (job) => job.priority,
    ...(jobs.some((job) => job.borrow) && { Borrows: (job) => (job.borrow ? "yes" : null) }),
    "Time#": jobTime,
    ...moreColumns,
  }, jobs);
}

const isQueued = (job) => job.state === "queued" || job.array?.queued > 0;

function timeLeft({ state, array, started_s: startedS, time_limit_s: limitS }) {
  const runs = ["starting", "running"].includes(state) && !array;
  return runs && limitS ? format.duration(startedS + limitS - nowS()) : null;
}

async function whyTheyWait(jobs) {
  const queued = jobs.filter(isQueued).map((job) => job.job).join();
  return queued ? (await getRecent("waits", WAITS_FRESH_MS, { jobs: queued })).phrases : {};
}

async function estimateColumn(jobs) {
  if (!jobs.some(isQueued)) return {};
  const { estimated_s: startsS } = await getRecent("starts", ESTIMATES_FRESH_MS);
  return {
    "Estimated start#": (job) =>
      (isQueued(job) && job.job in startsS ? `in ${format.roughly(startsS[job.job] - nowS())}` : null),
  };
}

function note(job, waits) {
  const remark = [format.sentence(job.reason || waits[job.job]), unused(job)].filter(Boolean).join("; ");
  if (job.array) return [elements(job), remark && `; ${remark}`];
  return remark || (job.timed && job.state === "running" ? "takes turns" : null);
}

function unused({ unused_accelerators: count, use }) {
  const lasted = use?.idle_since_s ? ` for ${format.duration(nowS() - use.idle_since_s)}` : "";
  return count > 0 ? `${format.count(count, "accelerator")} unused${lasted}` : "";
}

// How many of an array's elements are in each state, as links to them.
export function elements(job) {
  return Object.entries(job.array).map(([state, count], index) => [
    index > 0 && ", ",
    h("a", { href: jobsHref({ state, array: job.job }) }, `${format.number(count)} ${state}`),
  ]);
}

// The question names the job, since the rows may have moved just before the click.
function whatElseEnds({ ends_with_it: others, may_end_more: more }) {
  const names = [...others, ...(more ? ["any others that wait for it to succeed"] : [])];
  return names.length ? ` That also cancels ${names.join(", ")}.` : "";
}

export function cancelButton(job) {
  const label = format.label(job); // the number of a first part would name its whole set
  const cancel = async () => {
    const what = job.array ? "every element of array" : "job";
    const question = `Cancel ${what} ${label}${job.name && ` (${job.name})`} of ${job.user}?`;
    const sequel = await get(`jobs/${label}`).then(whatElseEnds, () =>
      " The scheduler did not say which other jobs would end with it.");
    if (!confirm(question + sequel)) return;
    await post(`jobs/${label}/cancel`).catch(({ code, message }) =>
      alert(`Job ${label} ${UNSURE.includes(code) ? "may not be" : "was not"} cancelled: ${message}.`));
    dispatchEvent(new Event("changed"));
  };
  return job.finished_s === null && !job.cancelled
    && h("button.cancel", { onclick: cancel, "aria-label": `Cancel job ${label}` }, "Cancel");
}
