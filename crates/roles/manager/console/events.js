// The list of events, the latest first. The manager folds those that are alike.

import { html, prose } from "./dom.js";
import { count, time } from "./format.js";
import { pager } from "./pager.js";

const list = pager("event-", "event");
export const { onChange, query } = list;

export const render = ({ events }) => list.render(events, row, false);

function row({ at, kind, group, winner, by, message, others }) {
  const tone = kind === "warning" ? ".critical" : winner ? ".warning" : "";
  const whom = (group ?? kind) + (others ? ` and ${count(others)} more` : "");
  const isExample = others > 0 && ["administration", "warning"].includes(kind);
  return html("li", html("time", time(at)), html(`strong${tone}`, whom), html("p", isExample && "for example: ", prose(message), by && `, by ${by}`));
}
