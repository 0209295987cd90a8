// Signs in, asks the manager for an overview every second, and hands it to the panels.

import * as capacity from "./capacity.js";
import * as deleted from "./deleted.js";
import * as details from "./details.js";
import { byId, html, prose, show } from "./dom.js";
import * as events from "./events.js";
import { bytes, plural, span, time } from "./format.js";
import * as groups from "./groups.js";
import * as panels from "./panels.js";
import * as plots from "./plots.js";
import * as schedules from "./schedules.js";
import * as session from "./session.js";
import * as snapshots from "./snapshots.js";
import * as volumes from "./volumes.js";

const PERIOD_MS = 1000;
const TIMEOUT_MS = 4000;
/** What was asked for longer ago than this is not live, whatever has become of later requests. */
const LIVE_MS = PERIOD_MS + TIMEOUT_MS;
const SILENCE = "It does not answer.";

const lists = [groups, volumes, snapshots, schedules, deleted, events, details];
const main = document.querySelector("main");
let asking, timer;
/** When the overview on the page was asked for, and why no newer one has come. */
let shownFrom, failure;

// One clock can be set back, and the other stops while the machine sleeps.
const clocks = () => [Date.now(), performance.now()];
const ageMs = () => Math.max(...clocks().map((now, index) => now - shownFrom[index]));

function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) session.signIn(token);
  history.replaceState(null, "", location.pathname);
  refresh();
}

async function refresh() {
  clearTimeout(timer);
  asking?.abort();
  if (!session.isSignedIn()) return askForToken(false);
  const [mine, asked] = [(asking = new AbortController()), clocks()];
  try {
    const query = new URLSearchParams(Object.assign({}, plots.query(), ...lists.map((list) => list.query())));
    const signal = AbortSignal.any([mine.signal, AbortSignal.timeout(TIMEOUT_MS)]);
    const response = await session.call(`/console/overview?${query}`, { signal });
    const body = await response.json();
    if (mine.signal.aborted) return;
    if (response.status === 401) return askForToken(true);
    if (response.ok) render(body, asked);
    else if ([421, 503].includes(response.status)) failure = `${body.error}. \`twinsite console\` follows the active manager.`;
    else failure = `${body.error}.`;
  } catch (error) {
    if (mine.signal.aborted) return;
    failure = error.name === "TimeoutError" ? SILENCE : `${error.message}.`;
  }
  checkAge();
  timer = setTimeout(refresh, PERIOD_MS);
}

function render(overview, asked) {
  const { totals, notices } = overview;
  [shownFrom, failure] = [asked, undefined];
  byId("sign-in").hidden = byId("stale").hidden = true;
  main.hidden = byId("sign-out").hidden = false;
  main.classList.remove("stale");
  document.title = `${notices[0].title} · twinsite`;
  byId("pulse").textContent = `Live, as of ${time(overview.now)}`;
  byId("inventory").textContent =
    [plural(totals.groups, "group"), plural(totals.volumes, "volume"), bytes(totals.size_bytes)].join(" · ");
  for (const part of [panels, plots, capacity, ...lists]) part.render(overview);
}

/** An old picture of health must never pass for a current one. */
function checkAge() {
  if (!failure && !(shownFrom && ageMs() > LIVE_MS)) return;
  const age = shownFrom ? `What you see below is ${span(ageMs() / 1000)} old.` : "";
  document.title = "No news from the manager · twinsite";
  byId("pulse").textContent = "Not live";
  main.classList.add("stale");
  byId("stale").hidden = false;
  show(
    byId("stale"),
    html("strong", "No news from the manager"),
    html("p", `I/O and failover do not depend on it. ${age}`),
    html("p.muted", prose(failure ?? SILENCE)),
  );
}

function askForToken(refused) {
  session.signOut();
  shownFrom = failure = undefined;
  document.title = "Sign in · twinsite";
  byId("pulse").textContent = byId("inventory").textContent = "";
  main.hidden = byId("stale").hidden = byId("sign-out").hidden = true;
  byId("sign-in").hidden = false;
  byId("refusal").hidden = !refused;
  byId("token").focus();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  session.signIn(byId("token").value);
  event.target.reset();
  refresh();
});
byId("sign-out").addEventListener("click", () => {
  session.signOut();
  refresh();
});
addEventListener("hashchange", takeTokenFromAddress);
// A hidden tab's timers are slowed down.
document.addEventListener("visibilitychange", checkAge);
setInterval(checkAge, PERIOD_MS / 4);
for (const list of lists) list.onChange(refresh);
takeTokenFromAddress();
