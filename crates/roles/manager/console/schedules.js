// The list of schedules, the late ones first. It is hidden while there are none.

import { byId, html } from "./dom.js";
import { opener } from "./figures.js";
import { count, time } from "./format.js";
import { pager } from "./pager.js";

const list = pager("schedule-", "schedule");
export const { onChange, query } = list;

export function render({ schedules }) {
  byId("schedules").hidden = schedules.matched === 0 && !list.chosen.search;
  list.render(schedules, row);
}

function row([{ name, group, snapshots, next, late }, rule]) {
  return html(
    "tr",
    html("td.name", name),
    html("td.name.muted", opener("group", group)),
    html("td", rule),
    html("td.number", count(snapshots)),
    html("td", time(next), late && " ", late && html("span.pill.warning", "late")),
  );
}
