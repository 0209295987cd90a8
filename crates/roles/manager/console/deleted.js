// The list of volumes that can be undeleted, the latest first. It is hidden while there are none.

import { byId, html } from "./dom.js";
import { opener } from "./figures.js";
import { bytes, time } from "./format.js";
import { pager } from "./pager.js";

const list = pager("deleted-", "deleted volume");
export const { onChange, query } = list;

export function render({ deleted }) {
  byId("deleted").hidden = deleted.matched === 0 && !list.chosen.search;
  list.render(deleted, row);
}

function row({ name, group, used_bytes, deleted, kept_until, handle }) {
  return html(
    "tr",
    html("td.name", name),
    html("td.name.muted", opener("group", group)),
    html("td.number", used_bytes === null ? "unknown" : bytes(used_bytes)),
    html("td", time(deleted)),
    html("td", time(kept_until)),
    html("td.muted", handle),
  );
}
