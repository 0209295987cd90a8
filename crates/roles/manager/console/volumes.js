// The list of volumes, with the busiest first unless another order is chosen.

import { byId, html, show } from "./dom.js";
import { byteRate, bytes, latency, rate } from "./format.js";
import { pager } from "./pager.js";

const list = pager("volume-", "volume", { order: "busiest" });
export const { onChange, query } = list;

const ORDERS = { busiest: "Busiest", largest: "Most data", name: "By name" };
const orders = Object.entries(ORDERS).map(([order, words]) => ({ order, button: html(`button.${order}`, words) }));
show(byId("volume-orders"), orders.map(({ button }) => button));
for (const { order, button } of orders) button.addEventListener("click", () => list.choose({ order }));

export function render({ volumes }) {
  for (const { order, button } of orders) button.setAttribute("aria-pressed", order === list.chosen.order);
  list.render(volumes, row);
}

function row({ name, group, size_bytes, used_bytes, writes_per_s, reads_per_s, bytes_per_s, write_latency, open_at, pending, clone_of, limits: [own, shared] }) {
  const busy = (value, unit) => html("td.number", value >= 0.05 ? unit(value) : "–");
  const notes = [
    open_at.length && `open at ${open_at.join(", ")}`,
    clone_of && `clone of ${clone_of}`,
    own && `limited to ${own}`,
    shared && `its group is limited to ${shared}`,
    pending && "change pending",
  ];
  return html(
    "tr",
    html("td", name),
    html("td.muted", group),
    html("td.number", used_bytes === null ? "unknown" : bytes(used_bytes)),
    html("td.number", bytes(size_bytes)),
    busy(writes_per_s, rate),
    busy(reads_per_s, rate),
    busy(Math.round(bytes_per_s), byteRate),
    html("td.number", write_latency ? latency(write_latency.p99_seconds) : "–"),
    html("td", html("p", notes.filter(Boolean).join(" · "))),
  );
}
