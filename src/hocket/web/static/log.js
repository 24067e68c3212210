// A job's log. The card reads and draws by itself, so that no page waits for a server.
//
// It holds a bounded stretch of the log, which the reader can move. While that reaches the log's
// end it grows, but it scrolls, or goes on to a new attempt, only for a reader who is at that end.

import { Problem } from "./api.js";
import { h, render } from "./dom.js";
import { PART_BYTES, readBefore, readEnd, readPart, sizeOf, textOf } from "./log_parts.js";
import { card, empty, withCode } from "./parts.js";

const MOST_BYTES = 4 * PART_BYTES;
const MOST_ATTEMPTS = 1000;
const NEARLY_THE_END_PX = 4;

let reader;

// `chosen` is what the page's address gives, and `ranges` says where each attempt ran.
export function logCard(job, ranges, chosen) {
  const attempt = Number(chosen.attempt || job.attempt);
  const isOfARank = attempt === job.attempt && !chosen.nodeRank && hasFailedRank(job);
  const whose = isOfARank ? { rank: job.failed_rank } : { node_rank: Number(chosen.nodeRank || 0) };
  const source = { job: job.job, attempt, ...whose };
  const choice = JSON.stringify([job.job, chosen]);
  const draw = (node) => {
    const hasMoved = JSON.stringify(source) !== JSON.stringify(reader?.source);
    if (reader?.node !== node || reader.choice !== choice || (hasMoved && reader.follows())) {
      reader = new Reader(node, source, choice);
    }
    reader.refresh(selectors(job, ranges, reader.source));
  };
  return h("job-log", { draw });
}

const hasFailedRank = (job) => job.state === "failed" && Number.isInteger(job.failed_rank);

function selectors(job, ranges, { attempt, rank, node_rank: nodeRank }) {
  const go = (query) => (location.hash = `#/jobs/${job.job}?${new URLSearchParams(query)}`);
  const select = (label, options, chosen, queryOf) =>
    h("select", { "aria-label": label, onchange: (event) => go(queryOf(event.target.value)) },
      options.map(([value, text]) => h("option", { value, selected: value === chosen }, text)));
  const attempts = newestAttempts(ranges);
  const { servers = [] } = ranges.find(({ first, last }) => first <= attempt && attempt <= last) ?? {};
  const isLatest = attempt === job.attempt;
  const failed = isLatest && hasFailedRank(job) ? [["", `rank ${job.failed_rank}, which failed`]] : [];
  return [
    attempts.length > 1 && select("Attempt", attempts.map((each) => [each, `attempt ${each}`]), attempt,
      (value) => ({ attempt: value })),
    select("Server", [...servers.entries(), ...failed], rank === undefined ? nodeRank : "",
      (value) => ({ ...(!isLatest && { attempt }), node_rank: value })),
  ];
}

function newestAttempts(ranges) {
  const attempts = [];
  for (const { first, last } of ranges.toReversed()) {
    for (let each = last; each >= first && attempts.length < MOST_ATTEMPTS; each--) attempts.push(each);
  }
  return attempts;
}

class Reader {
  parts = [];
  text = "";
  reachesEnd = true;
  ending; // the latest answer that reached the log's end
  problem;
  reading; // what is awaited, if anything

  constructor(node, source, choice) {
    Object.assign(this, { node, source, choice });
  }

  get pane() {
    return this.node.querySelector(".log");
  }

  follows() {
    const { pane } = this;
    if (!pane) return true;
    const selection = getSelection();
    const isSelecting = !selection.isCollapsed && selection.containsNode(pane, true);
    const belowPx = pane.scrollHeight - pane.scrollTop - pane.clientHeight;
    return this.reachesEnd && !isSelecting && belowPx < NEARLY_THE_END_PX;
  }

  refresh(selectors) {
    this.selectors = selectors;
    this.draw();
    if (this.reading || !this.reachesEnd || this.ending?.complete) return;
    if (this.parts.length === 0) this.toEnd();
    else this.read(readPart(this.source, this.parts.at(-1).to), (part) => this.grow(part));
  }

  // A click takes the place of whatever was being read.
  async read(reading, use) {
    this.reading = reading;
    const answer = await reading.catch((problem) => problem);
    if (reader !== this || this.reading !== reading) return;
    this.reading = null;
    this.problem = answer instanceof Error && answer;
    if (!this.problem) use(answer);
    else if (!(answer instanceof Problem)) reportError(answer);
    this.draw();
  }

  grow(part) {
    if (part.to === part.from) {
      this.ending = part.page;
    } else if (!this.follows()) {
      const hasRoom = sizeOf(this.parts) < MOST_BYTES;
      this.show(hasRoom ? [...this.parts, part] : this.parts, hasRoom);
    } else if (part.page.size_bytes - part.to > PART_BYTES) {
      this.read(readEnd(this.source), (parts) => this.follows() && this.showEnd(parts));
    } else {
      this.showEnd(enough([...this.parts, part].reverse(), PART_BYTES).reverse());
    }
  }

  toStart() {
    this.read(readPart(this.source, 0), (part) => {
      this.show([part], isLast(part));
      this.pane?.scrollTo(0, 0);
    });
  }

  toEnd() {
    this.read(readEnd(this.source), (parts) => this.showEnd(parts));
  }

  earlier() {
    this.read(readBefore(this.source, this.parts[0].from), (parts) => {
      this.showInPlace([...parts, ...this.parts]);
      const kept = enough(this.parts, MOST_BYTES);
      this.show(kept, this.reachesEnd && kept.length === this.parts.length);
    });
  }

  later() {
    this.read(readPart(this.source, this.parts.at(-1).to), (part) => {
      this.show([...this.parts, part], isLast(part));
      this.showInPlace(enough(this.parts.toReversed(), MOST_BYTES).reverse());
    });
  }

  show(parts, reachesEnd) {
    Object.assign(this, { parts, reachesEnd, text: textOf(parts, reachesEnd) });
    this.ending = reachesEnd ? parts.at(-1).page : undefined;
    this.draw();
  }

  showEnd(parts) {
    this.show(parts, true);
    this.pane?.scrollTo(0, this.pane.scrollHeight);
  }

  // For a change at the top, which must not move what is in view.
  showInPlace(parts) {
    const { pane } = this;
    const belowPx = pane.scrollHeight - pane.scrollTop;
    this.show(parts, this.reachesEnd);
    pane.scrollTo(0, pane.scrollHeight - belowPx);
  }

  draw() {
    const { text, ending, problem } = this;
    const [hasEarlier, hasLater] = [this.parts[0]?.from > 0, !this.reachesEnd];
    const isPart = hasEarlier || hasLater;
    const hasPane = Boolean(text) || isPart;
    const button = (label, action) => h("button", { onclick: () => action.call(this) }, label);
    const lastLine = text.lastIndexOf("\n") + 1; // it alone may change, so a selection above it lasts
    render(this.node, card("Log",
      h("div.controls", this.selectors, hasPane && [button("Start", this.toStart), button("End", this.toEnd)]),
      hasPane && h("div.log", { tabindex: 0 },
        hasEarlier && button("Show earlier output", this.earlier),
        h("pre", text.slice(0, lastLine), text.slice(lastLine)),
        hasLater && button("Show later output", this.later)),
      !hasPane && !problem && empty(whyEmpty(ending)),
      problem && h("p.caption.trouble", withCode(`The log cannot be read: ${problem.message}.`)),
      Boolean(ending?.may_be_short || (text && ending?.missing)) && h("p.caption", "Its end may be missing."),
      isPart && h("p.caption", "Only a part is shown. ", h("code", command(this.source)), " prints all that is kept.")));
  }
}

const isLast = (part) => part.to >= part.page.size_bytes;

// The first of these parts, up to the one with which they have so many bytes.
function enough(parts, leastBytes) {
  let sum = 0;
  return parts.filter(({ bytes }) => (sum += bytes.length) - bytes.length < leastBytes);
}

function whyEmpty(ending) {
  if (!ending) return "Reading the log…";
  return ending.missing ? "The server has no log of it." : "Nothing is logged.";
}

function command({ job, attempt, rank, node_rank: nodeRank }) {
  const whose = (rank && ` --rank ${rank}`) || (nodeRank && ` --node-rank ${nodeRank}`) || "";
  return `hocket logs ${job} --attempt ${attempt}${whose}`;
}
