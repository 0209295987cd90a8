// The panel that a group or a volume opens to.

import { byId, html, show } from "./dom.js";
import { holder, micros, opener, statePill, used } from "./figures.js";
import { byteRate, bytes, count, plural, rate, time } from "./format.js";
import { notes, serving } from "./groups.js";
import { remember, remembered } from "./session.js";

const KINDS = ["group", "volume"];

let kind = KINDS.find((it) => remembered(`open_${it}`));
let name = remembered(`open_${kind}`);
let refresh;

export const onChange = (callback) => (refresh = callback);
export const query = () => (kind ? { [`open_${kind}`]: name } : {});

function open(...subject) {
  [kind, name] = subject;
  for (const it of KINDS) remember(`open_${it}`, it === kind && name);
  byId("details").hidden = true;
  refresh();
}

document.addEventListener("click", (event) => {
  const link = event.target.closest("[data-open]");
  if (!link) return;
  event.preventDefault();
  open(link.dataset.open, link.textContent);
});
byId("details-close").addEventListener("click", () => open());
document.addEventListener("keydown", (event) => event.key === "Escape" && kind && open());

export function render({ details }) {
  byId("details").hidden = !kind;
  if (!kind) return;
  byId("details-title").textContent = `${kind === "group" ? "Group" : "Volume"} ${name}`;
  const facts = !details ? { Gone: `There is no such ${kind}.` } : kind === "group" ? group(details) : volume(details);
  const known = Object.entries(facts).filter(([, value]) => value);
  show(byId("details-facts"), known.flatMap(([term, value]) => [html("dt", term), html("dd", value)]));
}

function group({ group: it, volumes, snapshots }) {
  const member = (one) => html("p", opener("volume", one.name), ` ${used(one.used_bytes)} of ${bytes(one.size_bytes)}`, one.holders.map((each) => `, ${holder(each)}`));
  const hosts = [...new Set(volumes.rows.flatMap((one) => one.hosts))];
  return {
    State: [statePill(it.shown), ...notes(it)],
    Serving: serving(it),
    "At risk": it.at_risk && `${bytes(it.at_risk.bytes)} in ${plural(it.at_risk.writes, "write")}, since ${time(it.at_risk.since)}`,
    Prefers: `site ${it.prefer}${it.prefer_auto ? ", and follows its writers" : ""}`,
    Size: `${bytes(it.size_bytes)}, with ${used(it.used_bytes)} used`,
    Nodes: it.copies.map(copy),
    ...traffic(it.figures),
    Hosts: (hosts.join(", ") || "attached to none") + (volumes.matched > volumes.size ? ", going by the volumes below" : ""),
    Volumes: some(volumes, member),
    Snapshots: some(snapshots, snapshot),
  };
}

function volume({ group: its, volumes, snapshots }) {
  const [it] = volumes.rows;
  if (!it) return { Gone: "It has been deleted." };
  const lines = (all, otherwise) => (all.length ? all.map((text) => html("p", text)) : otherwise);
  return {
    Group: [opener("group", its.name), " ", statePill(its.shown), ...notes(its)],
    Size: `${bytes(it.size_bytes)}, with ${used(it.used_bytes)} used${it.pending ? ", and a change pending" : ""}`,
    "Clone of": it.clone_of,
    Nodes: its.copies.filter((one) => one.shard === it.shard).map(copy),
    Access: it.access,
    Holder: lines(it.holders.map(holder), "none"),
    Fenced: lines(it.fenced),
    Hosts: it.hosts.join(", ") || "attached to none",
    "Open at": it.open_at.join(", ") || "no gateway",
    ...traffic(it.figures),
    Limit: it.limits[0],
    "Group's limit": it.limits[1],
    "Group's snapshots": some(snapshots, snapshot),
  };
}

const copy = ({ node, site, in_sync, condition }) =>
  html("p", html(`span.pill.${site}`, site), ` ${node}: ${in_sync ? "in sync" : condition.replaceAll("-", " ")}`);

const snapshot = ({ name: own, created, used_bytes, state }) =>
  html("p", `${own}: ${created ? time(created) : "of unknown age"}, ${bytes(used_bytes)}${state === "ready" ? "" : `, ${state}`}`);

function some({ rows, matched }, line) {
  return matched ? [...rows.map(line), matched > rows.length && html("p.muted", `and ${count(matched - rows.length)} more`)] : "none";
}

function traffic({ requests_per_s, bytes_per_s, p99_micros, peak_p99_micros }) {
  const of = (op) =>
    peak_p99_micros[op] === null && requests_per_s[op] < 0.05
      ? "none lately"
      : [
          html("p", `${rate(requests_per_s[op])}, ${byteRate(Math.round(bytes_per_s[op]))}`),
          html("p", `p99 ${micros(p99_micros[op])} now, and ${micros(peak_p99_micros[op])} at worst in the last minute or two`),
        ];
  return { Writes: of(0), Reads: of(1) };
}
