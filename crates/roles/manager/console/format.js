// Numbers and times, in words.

export const count = (number) => Math.round(number).toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

function scaled(number, step, units) {
  let unit = 0;
  for (; number >= step && unit < units.length - 1; unit++) number /= step;
  return `${Number(number.toFixed(number < 100 ? 1 : 0))}${units[unit]}`;
}

export const bytes = (number) => scaled(number, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
export const byteRate = (number) => `${bytes(number)}/s`;
export const bitRate = (number) => scaled(number, 1000, [" b/s", " kb/s", " Mb/s", " Gb/s"]);
export const rate = (number) => scaled(number, 1000, ["/s", "k/s", "M/s"]);
export const latency = (seconds) => scaled(Math.round(seconds * 1e6), 1000, [" µs", " ms", " s"]);

export function span(seconds) {
  const whole = Math.max(0, Math.round(seconds));
  if (whole < 60) return `${whole} s`;
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return `${Math.floor(whole / 3600)} h ${Math.floor(whole / 60) % 60} min`;
}

/** In UTC, as the manager's messages and the command line have it, and with the date unless that is today's. */
export function time(when) {
  const [[day, clock], [today]] = [new Date(when), new Date()].map((it) => it.toISOString().split("T"));
  return `${day === today ? "" : `${day} `}${clock.slice(0, 8)}Z`;
}
