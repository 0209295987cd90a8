// What is wrong, who is serving, what is at risk, and how the resync is going.

import { byId, html, prose, show, withAttributes } from "./dom.js";
import { byteRate, bytes, count, latency, plural, span, time } from "./format.js";

/** A site with more processes than this lists only those in trouble. */
const PROCESSES_LISTED = 10;

const TONES = { up: "good", partial: "warning", down: "critical", idle: "idle", unknown: "idle" };
const LINK_WORDS = {
  up: "Link up",
  partial: "Link up, some nodes apart",
  down: "Link down",
  idle: "Link unused",
  unknown: "No news of the link",
};

export function render(overview) {
  const planned = new Set(overview.maintenance.map((it) => it.name));
  const [a, b] = overview.map.sites.map((it, index) => site(it, overview.totals.serving[index], overview.totals.groups, overview.states.unknown, planned));
  show(byId("notices"), overview.notices.map(notice));
  show(byId("sites"), a, between(overview.map, planned), b);
  show(byId("risk"), html("h2", "Data at risk"), risk(overview));
  show(byId("resync"), html("h2", "Resync"), resync(overview));
}

const notice = ({ severity, title, advice }) => html(`div.notice.${severity}`, html("strong", title), prose(advice));

function site({ site, nodes, gateways }, serving, groups, unknown, planned) {
  const heard = (processes) => processes.filter((it) => it.condition !== "silent").length;
  const ifDown = nodes.some((it) => planned.has(it.name)) ? "warning" : "critical";
  const lacksGateways = heard(gateways) < Math.max(gateways.length, 1);
  const tone = heard(nodes) === 0 || (serving === 0 && groups > 0) ? ifDown : serving < groups || lacksGateways ? "warning" : "good";
  const all = [...nodes, ...gateways];
  const listed = all.filter((it) => it.condition !== "up" || all.length <= PROCESSES_LISTED);
  const card = html(
    "div.card.site",
    html(`h2.${site}`, `Site ${site}`),
    html(`div.figure.${tone}`, heard(all) ? `Serves ${unknown && serving < groups ? "at least " : ""}${count(serving)} of ${plural(groups, "group")}` : "Silent"),
    html(
      "div.muted",
      `${heard(nodes)} of ${plural(nodes.length, "node")}`,
      gateways.length ? ` and ${heard(gateways)} of ${plural(gateways.length, "gateway")} heard from` : " heard from, and no gateway is known",
    ),
    html("div.processes", listed.map((it) => process(it, planned))),
  );
  return withAttributes(card, { id: `site-${site}` });
}

function process({ name, condition }, planned) {
  if (planned.has(name)) return html("span.pill.idle", `${name}: maintenance`);
  if (condition === "up") return html("span.pill.good", name);
  return html("span.pill.critical", `${name}: ${condition.replace("-", " ")}`);
}

function between({ link: measured, sites, witnesses }, planned) {
  const areOut = (all) => all.length > 0 && all.every((it) => it.condition === "silent" && planned.has(it.name));
  const link = sites.some((it) => areOut(it.nodes)) ? { ...measured, state: "idle" } : measured;
  const roundTrip = (path) => path.round_trip_seconds !== null && latency(path.round_trip_seconds);
  const tone = TONES[link.state];
  const cable = html(
    "div",
    html(`div.figure.${tone}`, LINK_WORDS[link.state]),
    html(`div.wire.${tone}`),
    html("div.muted", roundTrip(link) ? `${roundTrip(link)} round trip` : "no round trip"),
  );
  const [toA, toB] = sites.map(({ to_witness: path }) =>
    html(`div.wire.${TONES[path.state]}`, roundTrip(path) || (path.state === "down" ? "down" : "")),
  );
  const up = witnesses.filter((it) => it.condition === "up").length;
  const words = areOut(witnesses) ? "Maintenance" : up === 0 ? "Silent" : witnesses.length > 1 ? `${up} of ${witnesses.length} up` : "Up";
  const witness = html("div.card", html("h2", "Witness"), html(`div.figure.${up ? "good" : areOut(witnesses) ? "warning" : "critical"}`, words));
  return html("div.between", withAttributes(cable, { id: "link" }), toA, withAttributes(witness, { id: "witness" }), toB);
}

function risk({ totals, map, states, now }) {
  const exposed = ["a", "b"].map((site, index) => ({ site, ...totals.at_risk[index] })).filter((it) => it.groups);
  if (exposed.length === 0 && map.link.state === "unknown") {
    return [html("div.figure.idle", "Unknown"), html("p.muted", "Nothing is heard from either site.")];
  }
  if (exposed.length === 0 && states.unknown) {
    return [html("div.figure.idle", "Unknown"), html("p.muted", `The manager does not hear all the copies of ${plural(states.unknown, "group")}.`)];
  }
  if (exposed.length === 0) {
    return [html("div.figure.good", "None"), html("p.muted", "No acknowledged write is known to be at one site only.")];
  }
  const detail = ({ site, groups, writes, bytes: size, since }) =>
    html(
      "p",
      html(`span.pill.${site}`, `only at ${site}`),
      ` ${bytes(size)} in ${plural(writes, "write")} to ${plural(groups, "group")}, `,
      `since ${time(since)} (${span((now - Date.parse(since)) / 1000)})`,
    );
  const sum = exposed.reduce((sum, it) => sum + it.bytes, 0);
  return [html("div.figure.critical", sum ? `At least ${bytes(sum)}` : "Uncounted"), ...exposed.map(detail)];
}

/** The most that the present resyncs have had to copy. The bytes of a group that has finished leave the totals. */
let backlog = 0;

function resync({ totals, states, resync_control: control }) {
  const { phases, remaining_bytes: left, copied_bytes: copied, bytes_per_second: pace, seconds_left } = totals.resync;
  const orders = [
    control.paused && "paused by the operator",
    control.cap_bytes_per_second && `capped at ${byteRate(control.cap_bytes_per_second)}`,
    control.share_percent && `given ${control.share_percent}% of the link`,
  ];
  const remarks = (...parts) => html("p.muted", [...parts, ...orders].filter(Boolean).join(" · "));
  if (Object.keys(phases).length === 0) {
    backlog = 0;
    const behind = totals.groups - (states["in-sync"] ?? 0) - (states.unknown ?? 0);
    if (behind === 0 && states.unknown) return [html("div.figure.idle", "Unknown"), remarks("The manager cannot tell which copies are current")];
    if (behind === 0) return [html("div.figure.good", "Nothing to copy"), remarks("Every copy is current")];
    return [html("div.figure.warning", "Waiting"), remarks(`${plural(behind, "group")} will catch up once their nodes are in reach`)];
  }
  backlog = Math.max(backlog, copied + left);
  const outlook = seconds_left === null ? "time left unknown" : `about ${span(seconds_left)} left`;
  return [
    html("div.figure.warning", `${phases.comparing ? "At least " : ""}${bytes(left)} to go, ${outlook}`),
    withAttributes(html("progress"), { value: backlog - left, max: backlog || 1 }),
    remarks(
      `${count(totals.states["in-sync"])} of ${plural(totals.groups, "group")} in sync`,
      pace > 0 && byteRate(pace),
      ...Object.entries(phases).map(([phase, groups]) => `${count(groups)} ${phase.replace("-", " ")}`),
    ),
  ];
}
