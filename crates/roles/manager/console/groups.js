// The list of groups. The manager filters it and sends one page, with what is most at risk first.

import { byId, html, prose, show } from "./dom.js";
import { TONES, opener, statePill, trafficCells, used } from "./figures.js";
import { bytes, count, span } from "./format.js";
import { pager } from "./pager.js";

const list = pager("", "group", { state: Object.keys(TONES) });
export const { onChange, query } = list;

const filters = ["", ...Object.keys(TONES)].map((state) => ({ state, button: html("button") }));
show(byId("filters"), filters.map(({ button }) => button));
for (const { state, button } of filters) button.addEventListener("click", () => list.choose({ state }));

export function render({ totals, states, page }) {
  for (const { state, button } of filters) {
    const number = state ? (states[state] ?? 0) : totals.groups;
    button.textContent = `${count(number)} ${state || "in all"}`;
    button.className = TONES[state] ?? "";
    button.hidden = number === 0 && state !== list.chosen.state && state !== "";
    button.setAttribute("aria-pressed", state === list.chosen.state);
  }
  list.render(page, row);
}

export const serving = ({ serving_sites: sites }) => (sites.length ? sites.map((site) => html(`span.pill.${site}`, site)) : "no known site");

export function notes({ shown, needs_both_sites, held_sites, fenced_volumes, diverged_bytes, resync, reason, waiting_for, warnings }) {
  const all = [
    shown === "unknown" && "the manager does not hear all its copies, which may well be serving",
    reason,
    needs_both_sites && "it serves only while the link works",
    shown !== "unknown" && waiting_for.length && `waits for ${waiting_for.join(", ")}`,
    ...held_sites.map((site) => `hosts at site ${site} are held`),
    ...fenced_volumes.map((volume) => `a writer of ${volume} has been fenced`),
    diverged_bytes > 0 && `${bytes(diverged_bytes)} that a promotion gave up can be exported with \`twinsite group diverged\``,
    resync && `${bytes(resync.remaining_bytes)} to go`,
    resync?.seconds_left && `about ${span(resync.seconds_left)} left`,
  ];
  return [html("p", prose(all.filter(Boolean).join(" · "))), ...warnings.map((it) => html("p.critical", prose(it)))];
}

function row(group) {
  return html(
    "tr",
    html("td.name", opener("group", group.name)),
    html("td", statePill(group.shown)),
    html("td", serving(group)),
    html("td.number", group.at_risk && bytes(group.at_risk.bytes)),
    html("td.number", used(group.used_bytes)),
    trafficCells(group.figures),
    html("td", notes(group)),
  );
}
