// Reading a log in parts, and the text of parts that follow each other.
//
// A part covers the offsets `from` to `to`. Its `bytes` are the end of that, and the rest is not kept.

import { get } from "./api.js";
import * as format from "./format.js";

export const PART_BYTES = 128 * 1024;
const END_BYTES = 32 * 1024;
const ESCAPES = /\x1b(\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b\n]*\x07?|[ -/]*[0-~])/g;

export async function readPart({ job, ...which }, offset, limitBytes = PART_BYTES) {
  const { data, ...page } = await get(`jobs/${job}/log`, { ...which, offset, limit_bytes: limitBytes });
  const bytes = Uint8Array.from(atob(data), (byte) => byte.charCodeAt(0));
  return { from: offset < 0 ? page.offset : offset, to: page.next_offset, bytes, page };
}

export async function readEnd(source) {
  const first = await readPart(source, -END_BYTES);
  return [first, ...await readBetween(source, first.to, first.page.size_bytes)];
}

export async function readBefore(source, to) {
  const parts = await readBetween(source, Math.max(0, to - PART_BYTES), to);
  if (parts.length > 0 && lostBytes(parts[0]) > 0) {
    const { page: oldest } = await readPart(source, 0, 1);
    if (oldest.offset >= parts[0].page.offset) parts[0].from = 0;
  }
  return parts;
}

// An answer stops at the end of one of the server's files, and leaps over what is not kept.
async function readBetween(source, from, to) {
  if (from >= to) return [];
  const part = await readPart(source, from, to - from);
  if (part.to === from) return [];
  const bytes = part.bytes.subarray(0, Math.max(0, to - part.page.offset));
  return [{ ...part, bytes, to: Math.min(to, part.to) }, ...await readBetween(source, part.to, to)];
}

export const sizeOf = (parts) => parts.reduce((sum, { bytes }) => sum + bytes.length, 0);

const lostBytes = ({ from, to, bytes }) => to - from - bytes.length;

// A line that is cut off is left out, unless it is long, as that of a progress bar is.
export function textOf(parts, reachesEnd) {
  const decoder = new TextDecoder();
  const gap = (part) => (lostBytes(part) ? `\n[${format.number(lostBytes(part))} bytes are not kept]\n` : "");
  let text = parts.map((part) => gap(part) + decoder.decode(part.bytes, { stream: true })).join("");
  if (parts[0]?.from > 0) text = text.replace(/^[^\n]{0,1024}\n/, "");
  if (!reachesEnd) text = text.replace(/\n[^\n]{0,1024}$/, "\n");
  return text.replace(ESCAPES, "").split("\n").map(lastState).join("\n");
}

// Of a line that was drawn again and again, after carriage returns or backspaces.
function lastState(line) {
  const state = line.split("\r").findLast(Boolean) ?? "";
  if (!state.includes("\b")) return state;
  const letters = [];
  let column = 0;
  for (const letter of state) {
    if (letter === "\b") column = Math.max(0, column - 1);
    else letters[column++] = letter;
  }
  return letters.join("");
}
