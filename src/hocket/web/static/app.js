// Chooses the page from the address, and draws it again every two seconds while it can be seen.

import { forgetToken, get, Problem, takeTokenFromLink } from "./api.js";
import { h, render } from "./dom.js";
import { jobPage } from "./job.js";
import { jobsPage } from "./jobs.js";
import { linkPage } from "./link.js";
import { serversPage, usagePage } from "./lists.js";
import { overviewPage } from "./overview.js";
import { card, choices } from "./parts.js";

const REFRESH_MS = 2000;
const RESTS = 10; // times as long as a page took to load, so that a costly search is seldom repeated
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

async function refresh() {
  clearTimeout(timer);
  takeTokenFromLink();
  const thisRefresh = ++latestRefresh;
  const beganMs = performance.now();
  const view = await load(location.hash);
  const restMs = view.problem ? 0 : RESTS * (performance.now() - beganMs);
  if (thisRefresh !== latestRefresh) return;
  const moved = view.address !== shown.address;
  shown = view;
  render(document.getElementById("app"), [topBar(view), warning(view), h("main", view.page)]);
  if (moved) scrollTo(0, 0);
  if (!document.hidden) timer = setTimeout(refresh, Math.max(REFRESH_MS, restMs));
}

async function load(address) {
  const [path, query] = address.replace(/^#\/?/, "").split("?");
  const [tab, id] = path.split("/");
  const pageOf = PAGES.get(id ? `${tab}/` : tab) ?? overviewPage;
  const given = { ...Object.fromEntries(new URLSearchParams(query)), id: encodeURIComponent(id) };
  try {
    const whoami = get("whoami");
    const [caller, page] = await Promise.all([whoami, pageOf(given, whoami)]);
    return { address, tab, caller, page };
  } catch (problem) {
    if (!(problem instanceof Problem)) reportError(problem);
    if (problem.code === "unauthenticated") return { address, page: signIn() };
    const page = address === shown.address ? shown.page : null;
    return { address, tab, caller: shown.caller, page, problem };
  }
}

function topBar({ tab, caller }) {
  const signOut = () => (forgetToken(), refresh());
  return h("header.top",
    h("a.brand", { href: "#/" }, h("img", { src: "/static/icon.svg", alt: "" }), "Hocket"),
    caller && choices(TABS, tab, (name) => `#/${name}`),
    caller && h("div.caller",
      caller.operator ? `${caller.name} (operator)` : caller.name,
      h("button", { onclick: signOut }, "Sign out")));
}

function warning({ problem, page }) {
  const text = page ? `What is shown is out of date: ${problem?.message}.` : problem?.message;
  return h("div.warning", { role: "alert", hidden: !problem }, problem && text);
}

function signIn() {
  return card("Sign in", null,
    h("p", "Run this where you use Hocket, and open the link that it prints:"),
    h("pre", "hocket dashboard"));
}

addEventListener("hashchange", refresh);
addEventListener("changed", refresh);
document.addEventListener("visibilitychange", () => document.hidden || refresh());
refresh();
