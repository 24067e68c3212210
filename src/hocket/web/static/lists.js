// The pages that are tables of servers and of usage.

import { get } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { jobsHref } from "./jobs.js";
import { badge, card, choices, empty, jobLink, poolColumn, table } from "./parts.js";

const ROWS = 100;
const ORPHANS = "takes no jobs while a forgotten one runs";

export async function serversPage({ rack, pod, show = "all", from }) {
  const query = { rack: rack || undefined, pod: pod || undefined, out: show !== "all", first: from, limit: ROWS };
  const { servers, count, next } = await get("servers", query);
  const hrefOf = (value) => `#/servers?show=${value}&rack=${rack ?? ""}&pod=${pod ?? ""}`;
  const place = (rack && `rack${rack}`) || (pod && `pod${pod}`);
  return card(place ? `Servers in ${place}` : "Servers",
    choices({ all: "All", out: "Out of service" }, show, hrefOf),
    servers.length === 0 ? empty("There are no such servers.") : table({
      Server: (server) => server.name,
      ...poolColumn(servers),
      ...(servers[0].pod !== null && {
        Pod: (server) => h("a", { href: `#/servers?pod=${server.pod}` }, `pod${server.pod}`),
      }),
      Rack: (server) => h("a", { href: `#/servers?rack=${server.rack}` }, `rack${server.rack}`),
      State: (server) => [badge(server.state), Boolean(server.maintenance) && [" ", badge("maintenance")]],
      "Busy slots#": (server) => server.busy_slots,
      "Busy cores#": (server) => server.busy_cores,
      Jobs: (server) => server.jobs.map((job) => [jobLink(job), " "]),
      Replica: (server) => server.replica,
      Note: note,
    }, servers),
    next !== null && h("a.more", { href: `${hrefOf(show)}&from=${next}` },
      `More of the ${format.number(count)}`));
}

function note({ reason, maintenance, orphans }) {
  return [format.sentence(reason), maintenance && `in the maintenance ${maintenance}`, orphans && ORPHANS]
    .filter(Boolean).join("; ") || null;
}

export async function usagePage() {
  const usage = await get("usage");
  const shares = await get("shares");
  return [usageCard(usage), limitsCard(usage), shares.on && sharesCard(shares)];
}

function sharesCard({ rows, half_life_s: halfLifeS }) {
  return card("Fair share", `usage halves every ${format.duration(halfLifeS)}`, table({
    ...poolColumn(rows),
    Tenant: (row) => row.tenant,
    User: (row) => row.user || "all",
    "Share#": (row) => format.percent(row.share),
    "Recent usage#": (row) => format.percent(row.usage),
    "Accelerators held#": (row) => format.number(row.held_accelerators),
  }, rows), h("p.caption", "A tenant's percentages are of its pool, and a user's are of their tenant."));
}

function loanColumns(rows, limits) {
  const lends = rows.some((row) => row.borrowed_accelerator_hours) || Object.keys(limits).length > 0;
  return lends && {
    "Borrowed now#": (row) => format.number(row.borrowed_accelerators),
    "Borrow limit#": (row) => (Object.hasOwn(limits, row.tenant) ? limits[row.tenant] : null),
    "Hours borrowed#": (row) => format.number(row.borrowed_accelerator_hours, 2),
    "Evictions#": (row) => format.number(row.evictions),
    "Lost to evictions#": (row) => format.number(row.evicted_accelerator_hours, 2),
  };
}

// Those of tenants that have no row of usage.
function limitsCard({ rows, quotas, priority_limits: limits, borrow_limits: borrowLimits }) {
  const used = new Set(rows.map((row) => row.tenant));
  const tenants = Object.keys({ ...quotas, ...limits, ...borrowLimits }).filter((each) => !used.has(each));
  const of = (values, usual) => (tenant) => (Object.hasOwn(values, tenant) ? values[tenant] : usual);
  return tenants.length > 0 && card("Limits of other tenants", null, table({
    Tenant: (tenant) => tenant,
    "Quota#": of(quotas, null),
    "Priority limit#": of(limits, 0),
    "Borrow limit#": of(borrowLimits, null),
  }, tenants.sort()));
}

function usageCard({ rows, quotas, priority_limits: limits, borrow_limits: borrowLimits }) {
  const lostShare = (row) => row.lost_accelerator_hours / (row.accelerator_hours || 1);
  return card("Usage", null, rows.length === 0 ? empty("There is no usage to show yet.") : table({
    Tenant: ({ tenant }) => h("a.quiet", { href: jobsHref({ tenant }) }, tenant),
    User: ({ tenant, user }) => h("a.quiet", { href: jobsHref({ tenant, user }) }, user),
    "Accelerator-hours#": (row) => format.number(row.accelerator_hours, 2),
    "Measured loss to the network#": (row) =>
      `${format.number(row.lost_accelerator_hours, 2)} (${format.percent(lostShare(row))})`,
    "Core-hours of CPU jobs#": (row) => format.number(row.core_hours, 2),
    "Stops#": (row) => format.number(row.stops),
    "Spent saving#": (row) => format.number(row.stop_accelerator_hours, 2),
    "Accelerators held#": (row) => format.number(row.held_accelerators),
    "Tenant's quota#": (row) => (Object.hasOwn(quotas, row.tenant) ? quotas[row.tenant] : null),
    "Priority limit#": (row) => (Object.hasOwn(limits, row.tenant) ? limits[row.tenant] : 0),
    ...loanColumns(rows, borrowLimits),
  }, rows));
}
