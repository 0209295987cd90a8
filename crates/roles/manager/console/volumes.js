// The list of volumes. Unless another order is chosen, those at risk come first, and then the busiest.

import { html } from "./dom.js";
import { holder, opener, trafficCells, used } from "./figures.js";
import { bytes, plural } from "./format.js";
import { pager } from "./pager.js";

const list = pager("volume-", "volume");
export const { onChange, query } = list;

export const render = ({ volumes }) => list.render(volumes, row);

function row({ name, group, group_state, size_bytes, used_bytes, figures, open_at, hosts, holders, fenced, pending, clone_of, limits: [own, shared] }) {
  const alarms = [
    group_state === "unavailable" && "its group is unavailable",
    group_state === "unknown" && "its group's state is unknown",
    fenced.length && "a writer has been fenced",
  ];
  const notes = [
    holders.length > 1 ? `${holders.length} seats are held` : holders.map(holder).join(),
    open_at.length && `open at ${open_at.join(", ")}`,
    own && `limited to ${own}`,
    shared && `its group is limited to ${shared}`,
    hosts.length && `attached to ${hosts.length > 2 ? plural(hosts.length, "host") : hosts.join(" and ")}`,
    clone_of && `clone of ${clone_of}`,
    pending && "change pending",
  ];
  return html(
    "tr",
    html("td.name", opener("volume", name)),
    html("td.name.muted", opener("group", group)),
    html("td.number", used(used_bytes)),
    html("td.number", bytes(size_bytes)),
    trafficCells(figures),
    html("td", html("p.critical", alarms.filter(Boolean).join(" · ")), html("p", notes.filter(Boolean).join(" · "))),
  );
}
