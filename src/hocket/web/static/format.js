// Numbers and times as people read them, in the same forms as the command line.

export const number = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export const label = ({ job, part }) => (part ? `${job - part.index}+${part.index}` : job);

export const size = (job) => (job.fewest_servers
  ? `${number(job.accelerators * job.fewest_servers / job.servers)}–${number(job.accelerators)}`
  : number(job.accelerators));

export const percent = (share, digits = 1) => `${(100 * share).toFixed(digits)}%`;

export const ms = (value) => `${number(value, Math.abs(value) < 10 ? 1 : 0)} ms`;

export const rate = (gbps) =>
  gbps > 0 && gbps < 1 ? `${+(gbps * 1000).toPrecision(3)} Mbit/s` : `${+gbps.toFixed(1)} Gbit/s`;

// Every time is in the reader's zone, and names it.
const ZONE = new Intl.DateTimeFormat(undefined, { timeZoneName: "short" });

function moment(momentS, locale, fields) {
  const at = new Date(momentS * 1000);
  const zone = ZONE.formatToParts(at).find(({ type }) => type === "timeZoneName").value;
  return `${at.toLocaleString(locale, fields)} ${zone}`;
}

export const clock = (momentS) => moment(momentS, "en-GB", { timeStyle: "medium" });

export const dayAndTime = (momentS) =>
  moment(momentS, "en-GB", { weekday: "short", hour: "2-digit", minute: "2-digit" });

export const date = (momentS) => moment(momentS, "sv");

// The scheduler does not know the reader's zone, so its sentences give times in UTC.
export const sentence = (text) => text?.replace(/\b(\d{4}-\d\d-\d\d) (\d\d:\d\d) UTC\b/g, (given, day, time) => {
  const momentS = Date.parse(`${day}T${time}Z`) / 1000;
  return Number.isNaN(momentS) ? given : moment(momentS, "sv", { dateStyle: "short", timeStyle: "short" });
});

export const linkName = (name) => name.replace(">", " → ");

export const command = (words) => words
  .map((word) => (/^[\w@%+=:,./-]+$/.test(word) ? word : `'${word.replaceAll("'", `'"'"'`)}'`))
  .join(" ");

export function roughly(seconds) {
  const minutes = Math.max(1, Math.round(seconds / 60));
  if (minutes < 90) return `${minutes}m`;
  return minutes < 48 * 60 ? `${Math.round(minutes / 60)}h` : `${Math.round(minutes / 1440)}d`;
}

export function duration(seconds) {
  const whole = Math.max(0, Math.round(seconds));
  const two = (value) => String(Math.floor(value)).padStart(2, "0");
  if (whole >= 86400) return `${Math.floor(whole / 86400)}d${two((whole % 86400) / 3600)}h`;
  if (whole >= 3600) return `${Math.floor(whole / 3600)}h${two((whole % 3600) / 60)}m`;
  return whole >= 60 ? `${Math.floor(whole / 60)}m${two(whole % 60)}s` : `${whole}s`;
}
