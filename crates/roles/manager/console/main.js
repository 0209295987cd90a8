// Signs in, asks the manager for an overview every second, and hands it to the panels.

import * as capacity from "./capacity.js";
import * as deleted from "./deleted.js";
import { byId, html, prose, show } from "./dom.js";
import { bytes, plural, span, time } from "./format.js";
import * as groups from "./groups.js";
import * as panels from "./panels.js";
import * as plots from "./plots.js";
import * as schedules from "./schedules.js";
import * as snapshots from "./snapshots.js";
import * as volumes from "./volumes.js";

const PERIOD_MS = 1000;
const TIMEOUT_MS = 4000;

const lists = [groups, volumes, snapshots, schedules, deleted];
const main = document.querySelector("main");
let asking, timer, lastHeard;

// A token is kept for this tab only. Unlike a cookie, it goes to no other port and with no forged request.
function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) sessionStorage.token = token;
  history.replaceState(null, "", location.pathname);
  refresh();
}

async function refresh() {
  clearTimeout(timer);
  asking?.abort();
  if (!sessionStorage.token) return askForToken(false);
  const mine = (asking = new AbortController());
  try {
    const query = new URLSearchParams(Object.assign({}, plots.query(), ...lists.map((list) => list.query())));
    const response = await fetch(`/console/overview?${query}`, {
      headers: { authorization: `Bearer ${sessionStorage.token}` },
      signal: AbortSignal.any([mine.signal, AbortSignal.timeout(TIMEOUT_MS)]),
    });
    if (response.status === 401) return askForToken(true);
    const body = await response.json();
    if (response.ok) render(body);
    else if ([421, 503].includes(response.status)) markStale(`${body.error}. \`twinsite console\` follows the active manager.`);
    else markStale(`${body.error}.`);
  } catch (error) {
    if (mine.signal.aborted) return;
    markStale(error.name === "TimeoutError" ? "It does not answer." : `${error.message}.`);
  }
  timer = setTimeout(refresh, PERIOD_MS);
}

function render(overview) {
  const { totals, notices } = overview;
  lastHeard = Date.now();
  byId("sign-in").hidden = byId("stale").hidden = true;
  main.hidden = false;
  main.classList.remove("stale");
  document.title = `${notices[0].title} · twinsite`;
  byId("pulse").textContent = `Live, as of ${time(overview.now)}`;
  byId("inventory").textContent =
    [plural(totals.groups, "group"), plural(totals.volumes, "volume"), bytes(totals.size_bytes)].join(" · ");
  for (const part of [panels, plots, capacity, ...lists]) part.render(overview);
}

/** An old picture of health must never pass for a current one. */
function markStale(reason) {
  const age = lastHeard ? `What you see below is ${span((Date.now() - lastHeard) / 1000)} old.` : "";
  document.title = "No news from the manager · twinsite";
  byId("pulse").textContent = "Not live";
  main.classList.add("stale");
  byId("stale").hidden = false;
  show(
    byId("stale"),
    html("strong", "No news from the manager"),
    html("p", `I/O and failover do not depend on it. ${age}`),
    html("p.muted", prose(reason)),
  );
}

function askForToken(refused) {
  delete sessionStorage.token;
  main.hidden = byId("stale").hidden = true;
  byId("sign-in").hidden = false;
  byId("refusal").hidden = !refused;
  byId("token").focus();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = byId("token").value.trim();
  event.target.reset();
  refresh();
});
addEventListener("hashchange", takeTokenFromAddress);
for (const list of lists) list.onChange(refresh);
takeTokenFromAddress();
