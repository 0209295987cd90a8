// The list of groups. The manager filters it and sends one page, the worst first.

import { byId, html, prose, show } from "./dom.js";
import { bytes, count, span } from "./format.js";

const TONES = { unavailable: "critical", "single-site": "warning", resyncing: "warning", degraded: "warning", "in-sync": "good" };

let chosen = { state: "", search: "", offset: 0 };
let pageSize = 0;

const filters = ["", ...Object.keys(TONES)].map((state) => ({ state, button: html("button") }));
show(byId("filters"), filters.map(({ button }) => button));

export function query() {
  const { state, ...rest } = chosen;
  return { ...rest, ...(state && { state }) };
}

export function onChange(refresh) {
  const choose = (change) => {
    chosen = { ...chosen, offset: 0, ...change };
    byId("rows").closest(".scroll").scrollTop = 0;
    refresh();
  };
  for (const { state, button } of filters) button.addEventListener("click", () => choose({ state }));
  byId("search").addEventListener("input", (event) => choose({ search: event.target.value.trim() }));
  byId("previous").addEventListener("click", () => choose({ offset: Math.max(0, chosen.offset - pageSize) }));
  byId("next").addEventListener("click", () => choose({ offset: chosen.offset + pageSize }));
}

export function render({ totals, page: { groups, offset, size, matched } }) {
  pageSize = size;
  chosen.offset = offset;
  for (const { state, button } of filters) {
    const number = state ? totals.states[state] : totals.groups;
    button.textContent = `${count(number)} ${state || "in all"}`;
    button.className = TONES[state] ?? "";
    button.hidden = number === 0 && state !== chosen.state && state !== "";
    button.setAttribute("aria-pressed", state === chosen.state);
  }
  show(byId("rows"), groups.map(row));
  const end = offset + groups.length;
  byId("shown").textContent = matched ? `${count(offset + 1)} to ${count(end)} of ${count(matched)}` : "No such group";
  byId("previous").disabled = offset === 0;
  byId("next").disabled = end >= matched;
}

function row({ name, state, serving_sites, needs_both_sites, held_sites, fenced_volumes, at_risk, resync, reason, waiting_for, warnings }) {
  const why = [
    reason,
    needs_both_sites && "it serves only while the link works",
    waiting_for.length && `waits for ${waiting_for.join(", ")}`,
    ...held_sites.map((site) => `hosts at site ${site} are held`),
    ...fenced_volumes.map((volume) => `a writer of ${volume} has been fenced`),
    resync && `${bytes(resync.remaining_bytes)} to go`,
    resync?.seconds_left && `about ${span(resync.seconds_left)} left`,
  ];
  return html(
    "tr",
    html("td", name),
    html("td", html(`span.pill.${TONES[state]}`, state)),
    html("td", serving_sites.length ? serving_sites.map((site) => html(`span.pill.${site}`, site)) : "no known site"),
    html("td.number", at_risk && bytes(at_risk.bytes)),
    html("td", html("p", prose(why.filter(Boolean).join(" · "))), warnings.map((it) => html("p.critical", prose(it)))),
  );
}
