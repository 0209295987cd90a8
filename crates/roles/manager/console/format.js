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

/** In the browser's time zone, with the date unless it is today. */
export function time(when) {
  const date = new Date(when);
  const clock = date.toLocaleTimeString("en-GB");
  if (date.toDateString() === new Date().toDateString()) return clock;
  const year = date.getFullYear() === new Date().getFullYear() ? undefined : "numeric";
  return `${date.toLocaleDateString("en-GB", { day: "numeric", month: "short", year })} ${clock}`;
}
