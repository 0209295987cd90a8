// The search box, the sorting and the buttons of a list that the manager sends a page at a time.

import { byId, html, show } from "./dom.js";
import { count } from "./format.js";
import { remember, remembered } from "./session.js";

/** A search is sent once no key has been pressed for this long. */
const TYPING_MS = 200;

/** The ids of the list's elements begin with `prefix`. `choices` has the values that each of its own choices may take. */
export function pager(prefix, noun, choices = {}) {
  const part = (id) => byId(prefix + id);
  const nameOf = (key) => prefix.replace("-", "_") + key;
  const headings = [...part("rows").closest("section").querySelectorAll("th[data-order]")];
  const allowed = { ...choices, order: headings.map((it) => it.dataset.order) };
  const chosen = { search: (part("search").value = remembered(nameOf("search"))), offset: 0 };
  for (const [key, values] of Object.entries(allowed)) chosen[key] = values.find((it) => it === remembered(nameOf(key))) ?? "";
  let pageSize = 0;
  let refresh, typing;

  function choose(change, afterMs = 0) {
    Object.assign(chosen, { offset: 0 }, change);
    for (const key of ["search", ...Object.keys(allowed)]) remember(nameOf(key), chosen[key]);
    part("rows").closest(".scroll").scrollTop = 0;
    clearTimeout(typing);
    if (afterMs) typing = setTimeout(choose, afterMs, change);
    else refresh();
  }
  part("search").addEventListener("input", (event) => choose({ search: event.target.value.trim() }, TYPING_MS));
  part("previous").addEventListener("click", () => choose({ offset: Math.max(0, chosen.offset - pageSize) }));
  part("next").addEventListener("click", () => choose({ offset: chosen.offset + pageSize }));
  for (const heading of headings) {
    heading.replaceChildren(html("button", heading.textContent.trim()));
    heading.addEventListener("click", () => choose({ order: heading.dataset.order }));
  }

  /** `isCounted` is false for a list that is counted only as far as its page. */
  function render({ rows, offset, size, matched }, row, isCounted = true) {
    pageSize = size;
    chosen.offset = offset;
    show(part("rows"), rows.map(row));
    const end = offset + rows.length;
    const total = isCounted ? ` of ${count(matched)}` : "";
    part("shown").textContent = matched ? `${count(offset + 1)} to ${count(end)}${total}` : `No such ${noun}`;
    part("previous").disabled = offset === 0;
    part("next").disabled = end >= matched;
    for (const it of headings) it.ariaSort = it.dataset.order !== chosen.order ? null : chosen.order === "name" ? "ascending" : "descending";
  }
  const query = () => Object.fromEntries(Object.entries(chosen).flatMap(([key, value]) => (value ? [[nameOf(key), value]] : [])));
  return { chosen, choose, query, render, onChange: (callback) => (refresh = callback) };
}
