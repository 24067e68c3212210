// Numbers and times as people read them, in the same forms as the command line.

export const number = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export const size = (job) => (job.fewest_servers
  ? `${number(job.accelerators * job.fewest_servers / job.servers)}–${number(job.accelerators)}`
  : number(job.accelerators));

export const percent = (share, digits = 1) => `${(100 * share).toFixed(digits)}%`;

export const ms = (value) => `${number(value, Math.abs(value) < 10 ? 1 : 0)} ms`;

export const rate = (gbps) =>
  gbps > 0 && gbps < 1 ? `${+(gbps * 1000).toPrecision(3)} Mbit/s` : `${+gbps.toFixed(1)} Gbit/s`;

export const clock = (momentS) => new Date(momentS * 1000).toLocaleTimeString("en-GB");

export const dayAndTime = (momentS) => new Date(momentS * 1000)
  .toLocaleString("en-GB", { weekday: "short", hour: "2-digit", minute: "2-digit" });

export const date = (momentS) => new Date(momentS * 1000).toLocaleString("sv");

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
