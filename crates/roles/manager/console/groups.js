// The list of groups. The manager filters it and sends one page, the worst first.

import { byId, html, prose, show } from "./dom.js";
import { bytes, count, span } from "./format.js";
import { pager } from "./pager.js";

const TONES = { unavailable: "critical", "single-site": "warning", resyncing: "warning", degraded: "warning", "in-sync": "good" };

const list = pager("", "group", { state: "" });
export const { onChange } = list;

const filters = ["", ...Object.keys(TONES)].map((state) => ({ state, button: html("button") }));
show(byId("filters"), filters.map(({ button }) => button));
for (const { state, button } of filters) button.addEventListener("click", () => list.choose({ state }));

export function query() {
  const { state, ...rest } = list.chosen;
  return { ...rest, ...(state && { state }) };
}

export function render({ totals, page }) {
  for (const { state, button } of filters) {
    const number = state ? totals.states[state] : totals.groups;
    button.textContent = `${count(number)} ${state || "in all"}`;
    button.className = TONES[state] ?? "";
    button.hidden = number === 0 && state !== list.chosen.state && state !== "";
    button.setAttribute("aria-pressed", state === list.chosen.state);
  }
  list.render(page, row);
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
