// Chooses the page from the address, and draws it again every two seconds while it can be seen.

import { forgetToken, get, nowS, Problem, takeTokenFromLink } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { jobPage } from "./job.js";
import { jobsPage } from "./jobs.js";
import { linkPage } from "./link.js";
import { serversPage, usagePage } from "./lists.js";
import { overviewPage } from "./overview.js";
import { card, choices, withCode } from "./parts.js";

const REFRESH_MS = 2000;
const RESTS = 10; // times as long as a page takes to load, so that a costly search is seldom repeated
const OLD_S = 10;
const BAD_LINK = "That link does not sign you in: it is cut off, has expired or was revoked.";
const TABS = { "": "Overview", jobs: "Jobs", servers: "Servers", usage: "Usage" };
const PAGES = new Map([
  ["", overviewPage],
  ["jobs", jobsPage],
  ["jobs/", jobPage],
  ["links/", linkPage],
  ["servers", serversPage],
  ["usage", usagePage],
]);

let latestRefresh = 0;
let timer;
let shown = {};
let isLinkRefused = false;

async function navigate() {
  isLinkRefused = await takeTokenFromLink();
  refresh();
}

async function refresh(viewOf = load) {
  clearTimeout(timer);
  const thisRefresh = ++latestRefresh;
  const address = location.hash;
  const view = await viewOf(address).catch((problem) => failed(address, problem));
  if (thisRefresh !== latestRefresh) return;
  const moved = pageAt(view.address) !== pageAt(shown.address ?? "");
  shown = view;
  render(document.getElementById("app"), [topBar(view), warning(view), h("main", view.page)]);
  if (moved) scrollTo(0, 0);
  if (!document.hidden) timer = setTimeout(() => refresh(loadIfRested), REFRESH_MS);
}

// A page that rests still asks whether its replica answers.
async function loadIfRested(address) {
  const rests = address === shown.address && performance.now() < shown.restsUntilMs;
  return rests ? { ...shown, caller: await get("whoami") } : load(address);
}

function parse(address) {
  const [path, query] = address.replace(/^#\/?/, "").split("?");
  const [tab, id] = path.split("/");
  return { tab, id, query };
}

// The query of a job's page only chooses its log, and that of the overview a part of its map.
const pageAt = (address) => (parse(address).id || !parse(address).tab ? address.split("?")[0] : address);

async function load(address) {
  const { tab, id, query } = parse(address);
  const pageOf = PAGES.get(id ? `${tab}/` : tab) ?? overviewPage;
  const given = { ...Object.fromEntries(new URLSearchParams(query)), id: encodeURIComponent(id) };
  const beganMs = performance.now();
  const whoami = get("whoami");
  const [caller, page] = await Promise.all([whoami, pageOf(given, whoami)]);
  const tookMs = performance.now() - beganMs;
  // One slow load may be a pause of the replica. A page is costly if it is slow twice running.
  const costMs = Math.min(tookMs, (address === shown.address && shown.tookMs) || 0);
  return { address, caller, page, tookMs, loadedS: nowS(), restsUntilMs: performance.now() + RESTS * costMs };
}

async function failed(address, problem) {
  if (!(problem instanceof Problem)) reportError(problem);
  if (problem.code === "unauthenticated") return { address, page: signIn(problem) };
  const caller = shown.caller ?? await get("whoami").catch(() => undefined);
  return { address, caller, page: address === shown.address ? shown.page : null, problem, loadedS: shown.loadedS };
}

function topBar({ address, caller }) {
  const signOut = () => (forgetToken(), navigate());
  return h("header.top",
    h("a.brand", { href: "#/" }, h("img", { src: "/static/icon.svg", alt: "" }), "Hocket"),
    caller && choices(TABS, parse(address).tab, (name) => `#/${name}`),
    caller && h("div.caller",
      h("span", caller.operator ? `${caller.name} (operator)` : caller.name),
      h("button", { onclick: signOut }, "Sign out")));
}

function warning(view) {
  const text = [isLinkRefused && BAD_LINK, shortcoming(view)].filter(Boolean).join(" ");
  return h("div.warning", { role: "alert", hidden: !text }, withCode(text));
}

function shortcoming({ problem, page, loadedS }) {
  if (problem) return page ? `What is shown is out of date, as of ${format.clock(loadedS)}: ${problem.message}.` : problem.message;
  return nowS() - loadedS > OLD_S
    && `This page is slow to load, so it is seldom refreshed. It is as of ${format.clock(loadedS)}.`;
}

function signIn({ message: refusal }) {
  return card("Sign in", null,
    Boolean(refusal) && h("p", "Your last link has expired or was revoked."),
    h("p", "Run this where you use Hocket, and open the link that it prints:"),
    h("pre", "hocket dashboard"));
}

addEventListener("hashchange", navigate);
addEventListener("changed", () => refresh());
document.addEventListener("visibilitychange", () => document.hidden || refresh());
navigate();
