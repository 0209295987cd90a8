// The list of snapshots, the newest first. It is hidden while there are none.

import { byId, html } from "./dom.js";
import { opener } from "./figures.js";
import { bytes, plural, time } from "./format.js";
import { pager } from "./pager.js";

const TONES = { ready: "good", creating: "idle", "given-up": "warning" };

const list = pager("snapshot-", "snapshot");
export const { onChange, query } = list;

export function render({ snapshots }) {
  byId("snapshots").hidden = snapshots.matched === 0 && !list.chosen.search;
  list.render(snapshots, row);
}

function row({ name, group, created, state, used_bytes, locked_until, before_rollback_to, clones }) {
  const notes = [
    before_rollback_to && `what the rollback to ${before_rollback_to} replaced`,
    clones.length && plural(clones.length, "clone"),
  ];
  return html(
    "tr",
    html("td.name", name),
    html("td.name.muted", opener("group", group)),
    html("td", created ? time(created) : "unknown"),
    html("td.number", bytes(used_bytes)),
    html("td", html(`span.pill.${TONES[state]}`, state.replace("-", " ")), locked_until && ` locked until ${time(locked_until)}`),
    html("td", html("p", notes.filter(Boolean).join(" · "))),
  );
}
