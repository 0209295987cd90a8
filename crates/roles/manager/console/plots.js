// Latency and throughput. The manager keeps the points, so the plots are full when the page opens.

import { byId, html, show, svg } from "./dom.js";
import { bitRate, byteRate, latency, rate, time } from "./format.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [320, 112, 58, 6, 96];
const [WINDOW_MIN_MS, WINDOW_MAX_MS] = [60_000, 900_000];
/** Points further apart than this are not joined. */
const GAP_MS = 4000;

/** Each line is drawn once for each site. The second of a plot is dotted. */
const PLOTS = [
  { title: "Write latency", unit: latency, logarithmic: true, lines: { p99: (it) => it.write_p99_seconds, p50: (it) => it.write_p50_seconds } },
  { title: "Requests", unit: rate, lines: { served: (it) => it.served, failed: (it) => it.failed } },
  { title: "Throughput", unit: byteRate, base: 2, lines: { writes: (it) => it.written_bytes, reads: (it) => it.read_bytes } },
  { title: "Link traffic", unit: bitRate, lines: { sends: (it) => it.link_bytes * 8 } },
];

let points = [];
/** The time of the latest overview, and where the pointer is, as a share of a plot's time. */
let latest, pointer;

export const query = () => ({ after: points.at(-1)?.at ?? 0 });

export function render({ now, points: news }) {
  points = [...points, ...news].filter((point) => point.at > now - WINDOW_MAX_MS);
  latest = now;
  draw();
}

function draw() {
  const start = Math.min(points[0]?.at ?? latest, latest - WINDOW_MIN_MS);
  show(byId("plots"), PLOTS.map((it) => plot(it, start, latest)));
}

function point({ type, target, clientX }) {
  const box = type === "pointermove" && target.closest("svg")?.getBoundingClientRect();
  pointer = box ? Math.max(0, (((clientX - box.left) / box.width) * WIDTH - LEFT) / (WIDTH - LEFT)) : undefined;
  draw();
}
for (const type of ["pointermove", "pointerleave"]) byId("plots").addEventListener(type, point);

function plot({ title, unit, lines, logarithmic, base = 10 }, start, now) {
  const series = Object.entries(lines).flatMap(([name, read], rank) =>
    ["a", "b"].map((site, index) => ({
      name: `${site} ${name}`,
      classes: rank ? [site, "faint"] : [site],
      values: points.map(({ sites }) => sites[index] && read(sites[index])),
    })),
  );
  const known = series.flatMap((it) => it.values).filter((value) => value > 0);
  const { ticks, share } = logarithmic ? decades(known) : halves(known, base);
  const x = (at) => LEFT + ((WIDTH - LEFT) * (at - start)) / (now - start);
  const y = (value) => BOTTOM - (BOTTOM - TOP) * share(value);
  const label = (x, y, anchor, text) => svg("text", { x, y, "text-anchor": anchor }, text);
  // The legend has the values at the pointer, or else the latest.
  const read = start + (now - start) * (pointer ?? 1);
  const index = points.findLastIndex((it) => it.at <= read && read - it.at < GAP_MS);
  const picture = svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
    ticks.map((tick) => svg("line", { x1: LEFT, x2: WIDTH, y1: y(tick), y2: y(tick) })),
    ticks.map((tick) => label(LEFT - 5, y(tick) + 3, "end", unit(tick))),
    label(LEFT, HEIGHT - 2, "start", time(start)),
    label(x((start + now) / 2), HEIGHT - 2, "middle", time((start + now) / 2)),
    label(WIDTH, HEIGHT - 2, "end", time(now)),
    pointer !== undefined && svg("line", { class: "pointer", x1: x(read), x2: x(read), y1: TOP, y2: BOTTOM }),
    series.map(({ classes, values }) => svg("path", { class: classes.join(" "), d: outline(values, x, y) })),
  );
  const key = ({ name, classes, values }) => {
    const value = values[index] ?? null;
    return html(["span", ...classes].join("."), `${name} `, html("b", value === null ? "–" : unit(value)));
  };
  return html("div.card.plot", html("h2", title, pointer !== undefined && ` at ${time(read)}`), picture, html("div.legend", series.map(key)));
}

function outline(values, x, y) {
  const step = (value, index) => {
    if (value === null) return "";
    const joined = index > 0 && values[index - 1] !== null && points[index].at - points[index - 1].at < GAP_MS;
    const place = `${x(points[index].at).toFixed(1)} ${y(value).toFixed(1)}`;
    return joined ? `L${place}` : `M${place}h0`;
  };
  return values.map(step).join("");
}

/** From zero to a round number. */
function halves(values, base) {
  const most = Math.max(2, ...values);
  const power = base ** Math.floor(Math.log(most) / Math.log(base));
  const top = Math.ceil(most / power) * power;
  return { ticks: [0, top / 2, top], share: (value) => value / top };
}

/** On a linear scale, one stall of seconds would flatten every millisecond. */
function decades(values) {
  const low = Math.floor(Math.log10(Math.min(0.001, ...values)));
  const high = Math.ceil(Math.log10(Math.max(0.01, ...values)));
  const ticks = Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index));
  return { ticks, share: (value) => Math.max(0, Math.log10(value) - low) / (high - low) };
}
