// The end of one of a job's logs, with a word on what is left out.

import { get } from "./api.js";
import { h } from "./dom.js";
import { card, empty, withCode } from "./parts.js";

const LOG_BYTES = 32 * 1024;
const ESCAPES = /\x1b(\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b\n]*\x07?|[ -/]*[0-~])/g;

export async function logCard(job, nodeRank) {
  const failedRank = job.state === "failed" && job.failed_rank; // rank 0 is in the first server's log
  const whose = !nodeRank && failedRank ? { rank: failedRank } : { node_rank: Number(nodeRank || 0) };
  const choose = (event) => (location.hash = `#/jobs/${job.job}?node_rank=${event.target.value}`);
  const logs = h("select", { onchange: choose, "aria-label": "Server" },
    job.tasks.map((each, index) =>
      h("option", { value: index, selected: index === whose.node_rank }, each.server_name)),
    failedRank > 0 && h("option", { value: "", selected: "rank" in whose }, `rank ${failedRank}, which failed`));
  try {
    const page = await get(`jobs/${job.job}/log`, { ...whose, offset: -LOG_BYTES });
    const text = logText(page);
    return card("Log", logs,
      text ? h("div.log", h("pre", text))
        : empty(page.missing ? "The server has no log of it." : "Nothing is logged."),
      omissions(job, whose, page).map((sentence) => h("p.caption", withCode(sentence))));
  } catch (problem) {
    return card("Log", logs, empty(`The log cannot be read: ${problem.message}.`));
  }
}

function omissions({ job }, { rank, node_rank: nodeRank }, page) {
  const command = [`hocket logs ${job}`, rank && `--rank ${rank}`, nodeRank && `--node-rank ${nodeRank}`]
    .filter(Boolean).join(" ");
  return [
    (page.may_be_short || (page.data && page.missing)) && "Its end may be missing.",
    page.offset > 0 && `Only its end is shown. \`${command}\` prints all that is kept.`,
    page.attempt > 1
      && `This is attempt ${page.attempt}. \`${command} --attempt ${page.attempt - 1}\` prints the one before.`,
  ].filter(Boolean);
}

function logText({ data, offset }) {
  const text = new TextDecoder().decode(Uint8Array.from(atob(data), (byte) => byte.charCodeAt(0)));
  // A long first line, as of a progress bar, is kept though its beginning is cut off.
  const wholeLines = offset > 0 ? text.replace(/^[^\n]{0,1024}\n/, "") : text;
  return wholeLines.replace(ESCAPES, "").split("\n").map(lastState).join("\n");
}

// Of a line that was drawn again and again, after carriage returns or backspaces.
function lastState(line) {
  const letters = [];
  let column = 0;
  for (const letter of line.split("\r").findLast((state) => state) ?? "") {
    if (letter === "\b") column = Math.max(0, column - 1);
    else letters[column++] = letter;
  }
  return letters.join("");
}
