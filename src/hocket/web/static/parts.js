// The pieces that several pages are built from.

import { nowS } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";

export const card = (title, aside, ...body) =>
  h("section.card", h("header", h("h2", title), h("div.aside", aside)), body);

export const heading = (title, ...aside) => h("div.heading", h("h1", title), aside);

export const empty = (text) => h("p.empty", text);

export const withCode = (text) =>
  text.split(/`(hocket [^`]*)`/).map((part, index) => (index % 2 ? h("code", part) : part));

export const badge = (state) => h("span.badge", { class: state }, state);

export const jobBadge = (job) => [
  badge(job.hung_since_s ? "hung" : job.state),
  job.unused_accelerators > 0 && [" ", h("span.badge.held_unused", "idle")],
];

export const time = (momentS) => h("time", format.date(momentS));

export const swatch = (kind) => h("span.swatch", { class: kind });

export const jobLink = (job, text = job) => h("a", { href: `#/jobs/${job}` }, text);

export const legend = (labels) =>
  h("ul.legend", Object.entries(labels).map(([kind, label]) => h("li", swatch(kind), label)));

export const facts = (values) =>
  h("dl.facts", Object.entries(values).map(([name, value]) =>
    Boolean(value) && h("div", h("dt", name), h("dd", value))));

// Links that each set one parameter of the page's address.
export const choices = (labels, chosen, hrefOf) =>
  h("nav.choices", Object.entries(labels).map(([value, label]) =>
    h("a", { href: hrefOf(value), "aria-current": value === chosen && "page" }, label)));

// `columns` maps each title to a function of the row. A title that ends in # is of numbers, and an
// empty one is of buttons, which stay in view while a wide table is scrolled.
export function table(columns, rows) {
  const cell = (tag, title, content) => h(tag, {
    class: (title === "" && "buttons") || (title.endsWith("#") && "number") || (hasLongWord(content) && "long"),
  }, content);
  const cells = (tag, contentOf) =>
    h("tr", Object.entries(columns).map(([title, cellOf]) => cell(tag, title, contentOf(title, cellOf))));
  return h("div.table", h("table",
    h("thead", cells("th", (title) => title.replace("#", ""))),
    h("tbody", rows.map((row, index) => cells("td", (_, cellOf) => cellOf(row, index) ?? "–")))));
}

// Only such a cell may break within a word, or a narrow table would break every word.
const hasLongWord = (content) => [content].flat(Infinity)
  .some((each) => (each?.tag ? hasLongWord(each.children) : /\S{17}/.test(each)));

// For a table of jobs or servers, if the site has more than its default pool.
export const poolColumn = (rows) =>
  rows.some((row) => row.pool !== "default") && { Pool: (row) => row.pool };

// How long a job has waited, or else how long its latest attempt has run.
export function jobTime(job) {
  const beganS = job.state === "queued" ? job.submitted_s : (job.started_s ?? job.submitted_s);
  const untilS = job.finished_s && (job.requeued_s ?? job.finished_s);
  return format.duration((untilS ?? nowS()) - beganS);
}
