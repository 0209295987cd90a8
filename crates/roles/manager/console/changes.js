// The changes that the console offers. Each goes to the same route as its command does, with a ticket.

import { byId, html, prose, show, withAttributes } from "./dom.js";
import { bytes, plural } from "./format.js";
import { call } from "./session.js";

const TICKET_SECONDS = 5;
/** As the command line waits. The manager gives up on a stalled change sooner. */
const TIMEOUT_MS = 120_000;
const UNITS = { GiB: 2 ** 30, TiB: 2 ** 40, MiB: 2 ** 20 };

const input = (label, name, attributes) => html("label", label, withAttributes(html("input"), { name, required: "", autocomplete: "off", ...attributes }));
const select = (label, name, options) => html("label", label, withAttributes(html("select", options.map((it) => html("option", it))), { name }));
const nameField = (label, name, value = "") => input(label, name, { value, pattern: "[\\w.:\\-]{1,128}", title: "Up to 128 letters, digits and _ - . :" });
const sizeFields = (label) => [input(label, "size", { type: "number", min: "0", step: "any" }), select("Unit", "unit", Object.keys(UNITS))];
const sizeOf = ({ size, unit }) => Math.round(size * UNITS[unit]);
const targetsOf = ({ targets }) => targets.split(/[\s,]+/).filter(Boolean);
const segment = encodeURIComponent;

/** `subject` is the group or the volume whose button was pressed. A change with a `preview` is asked twice. */
const CHANGES = {
  "create-group": {
    title: () => "Create a group",
    fields: () => [nameField("Name", "name"), select("Preferred site", "prefer", ["auto", "a", "b"]), select("Copies in each site", "copies", ["1", "2"])],
    async run({ name, prefer, copies }) {
      const group = await command("groups", { name, prefer, copies_per_site: Number(copies) });
      return `Created group ${group.name} on ${someOf([...new Set(group.copies.map((it) => it.node))])}.`;
    },
  },
  "create-volume": {
    title: () => "Create a volume",
    fields: (group) => [nameField("Name", "name"), nameField("Group", "group", group), sizeFields("Size"), select("Access", "access", ["auto", "exclusive", "shared"])],
    async run(form) {
      const volume = await command("volumes", { name: form.name, group: form.group, size_bytes: sizeOf(form), access: form.access });
      return `Created volume ${volume.name}, of ${bytes(volume.size_bytes)}, in group ${volume.group}.${ifOversized(volume)}`;
    },
  },
  grow: {
    title: (volume) => `Grow volume ${volume}`,
    fields: () => [sizeFields("New size"), html("p.muted", "A volume never shrinks again.")],
    async run(form, name) {
      const volume = await command(`volumes/${segment(name)}/grow`, { size_bytes: sizeOf(form) });
      return `Volume ${volume.name} now has ${bytes(volume.size_bytes)}.${ifOversized(volume)}`;
    },
  },
  snapshot: {
    title: (group) => `Take a snapshot of group ${group}`,
    fields: () => [nameField("Name", "name")],
    async run({ name }, group) {
      const snapshot = await command(`groups/${segment(group)}/snapshots`, { name });
      return `Took snapshot ${snapshot.name} of group ${snapshot.group}.`;
    },
  },
  "begin-maintenance": {
    title: () => "Begin maintenance",
    fields: () => [input("Processes, a machine, a site, or witness", "targets"), input("Hours", "hours", { type: "number", value: "4", min: "0.1", step: "any" })],
    preview: (form) => beginMaintenance(form, true),
    run: async (form) => `${await beginMaintenance(form, false)}\nYou may stop them now. Within ${form.hours} h, start them and end the maintenance.`,
  },
  "end-maintenance": {
    title: () => "End maintenance",
    fields: () => [
      input("Processes, a machine, a site, or witness", "targets", { value: latest.maintenance.map((it) => it.name).join(" ") }),
      html("p.muted", "This waits for up to a minute, until they are back and in sync."),
    ],
    async run(form) {
      // An empty list would end all maintenance.
      if (targetsOf(form).length === 0) throw new Error("Name what is back");
      const ended = await command("maintenance/end", { targets: targetsOf(form), timeout_ms: 60_000 });
      return ended.length ? `The maintenance of ${someOf(ended)} has ended.` : "There was no maintenance to end.";
    },
  },
};

const someOf = (names) => names.slice(0, 5).join(", ") + (names.length > 5 ? ` and ${names.length - 5} more` : "");

function ifOversized({ size_bytes }) {
  const index = latest.totals.largest_node_bytes.findIndex((it) => it !== null && it < size_bytes);
  return index < 0 ? "" : `\nIt is larger than any node of site ${"ab"[index]}. A volume lies on one node, so writes will fail before it is full.`;
}

async function beginMaintenance(form, dry_run) {
  const risk = await command("maintenance/begin", { targets: targetsOf(form), seconds: Math.round(form.hours * 3600), dry_run });
  const line = (names, noun, fate) => names.length > 0 && `${plural(names.length, noun)} ${fate}: ${someOf(names)}.`;
  const lines = [
    line(risk.stopped_groups, "group", "could stop"),
    line(risk.single_site_groups, "group", "would have new writes at one site only, and need the witness"),
    line(risk.degraded_groups, "group", "would lack a copy, and stay current at both sites"),
    risk.leaves_no_witness && "No group would survive a cut link or a lost site.",
    line(risk.open_volumes, "volume", "would lose an open connection; move the guests first"),
  ];
  const text = `Without ${someOf(risk.processes)}:\n${lines.filter(Boolean).join("\n") || "Nothing is at risk."}`;
  if (risk.stopped_groups.length > 0) throw new Error(`${text}\nThis maintenance is refused`);
  return text;
}

/** Resolves to the status and the body of the answer. It rejects if none has come from the manager. */
async function post(path, body, headers) {
  const options = { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(TIMEOUT_MS) };
  const response = await call(`/v1/${path}`, { ...options, headers: { "content-type": "application/json", ...headers } });
  const reply = await response.json();
  if (response.status === 502 || response.headers.has("twinsite-unsettled")) throw new Error(reply.error);
  return { ok: response.ok, reply };
}

async function command(path, body) {
  const ticket = await post("commands", { valid_for_seconds: TICKET_SECONDS }).catch(({ message }) => ({ reply: { error: message } }));
  if (!ticket.ok) throw new Error(`Nothing was changed: ${ticket.reply.error}`);
  const { id } = ticket.reply;
  const lapse = new Promise((resolve) => setTimeout(resolve, TICKET_SECONDS * 1020));
  const { ok, reply } = await post(path, body, { "twinsite-command": id }).catch(async () => {
    // Once its ticket has lapsed, the command can no longer begin.
    await lapse;
    throw new Error(`The outcome is unknown. Run \`twinsite command settle ${id}\` before you repeat this`);
  });
  if (!ok) throw new Error(reply.error);
  return reply;
}

const [dialog, form, go] = [byId("change"), byId("change-form"), byId("change-go")];
let latest, current;

export const button = (change, words, subject) => withAttributes(html("button", words), { "data-change": change, "data-subject": subject });

export function render(overview) {
  latest = overview;
  document.body.classList.toggle("may-change", overview.may_change);
  byId("end-maintenance").hidden = overview.maintenance.length === 0;
}

/** No change begins from a page that is not live. */
export const withdraw = () => document.body.classList.remove("may-change");

function say(tone, text) {
  show(byId("change-result"), text && html(`p.${tone}`, prose(text)));
}

function reset() {
  current.isPreviewed = false;
  go.textContent = current.change.preview ? "Preview" : "Confirm";
  say();
}

document.addEventListener("click", (event) => {
  const { change, subject } = event.target.closest("[data-change]")?.dataset ?? {};
  if (!change) return;
  current = { change: CHANGES[change], subject };
  byId("change-title").textContent = current.change.title(subject);
  byId("change-fields").replaceChildren(...current.change.fields(subject).flat());
  go.hidden = byId("change-fields").disabled = false;
  reset();
  dialog.showModal();
});
form.addEventListener("input", reset);
byId("change-close").addEventListener("click", () => dialog.close());
// The outcome of a change must not be missed.
dialog.addEventListener("cancel", (event) => go.disabled && event.preventDefault());

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const { change, subject, isPreviewed } = current;
  const [values, isPreview] = [Object.fromEntries(new FormData(form)), change.preview && !isPreviewed];
  const wait = (is) => (go.disabled = byId("change-close").disabled = byId("change-fields").disabled = is);
  wait(true);
  say("idle", "Waiting for the manager…");
  const outcome = await (isPreview ? change.preview : change.run)(values, subject).then(
    (text) => ({ text }),
    (error) => ({ error }),
  );
  wait(false);
  if (outcome.error) {
    reset();
    say("critical", `${outcome.error.message}.`);
  } else if (isPreview) {
    [current.isPreviewed, go.textContent] = [true, "Confirm"];
    say("warning", outcome.text);
  } else {
    go.hidden = byId("change-fields").disabled = true;
    say("good", outcome.text);
  }
  if (!dialog.open && document.body.classList.contains("may-change")) dialog.showModal();
});
