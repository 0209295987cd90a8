// The search box and the buttons of a list that the manager sends a page at a time.

import { byId, show } from "./dom.js";
import { count } from "./format.js";

/** The ids of the list's elements begin with `prefix`. `choices` are the list's own. */
export function pager(prefix, noun, choices) {
  const part = (id) => byId(prefix + id);
  const chosen = { ...choices, search: "", offset: 0 };
  let pageSize = 0;
  let refresh;

  function choose(change) {
    Object.assign(chosen, { offset: 0 }, change);
    part("rows").closest(".scroll").scrollTop = 0;
    refresh();
  }
  part("search").addEventListener("input", (event) => choose({ search: event.target.value.trim() }));
  part("previous").addEventListener("click", () => choose({ offset: Math.max(0, chosen.offset - pageSize) }));
  part("next").addEventListener("click", () => choose({ offset: chosen.offset + pageSize }));

  function render({ rows, offset, size, matched }, row) {
    pageSize = size;
    chosen.offset = offset;
    show(part("rows"), rows.map(row));
    const end = offset + rows.length;
    part("shown").textContent = matched ? `${count(offset + 1)} to ${count(end)} of ${count(matched)}` : `No such ${noun}`;
    part("previous").disabled = offset === 0;
    part("next").disabled = end >= matched;
  }
  const query = () => Object.fromEntries(Object.entries(chosen).map(([key, value]) => [prefix.replace("-", "_") + key, value]));
  return { chosen, choose, query, render, onChange: (callback) => (refresh = callback) };
}
