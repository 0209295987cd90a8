// What the tables and the details say alike of a group or a volume.

import { html, withAttributes } from "./dom.js";
import { byteRate, bytes, latency, rate } from "./format.js";

export const TONES = {
  unavailable: "critical",
  "single-site": "warning",
  resyncing: "warning",
  degraded: "warning",
  unknown: "idle",
  "in-sync": "good",
};

export const statePill = (state) => html(`span.pill.${TONES[state]}`, state);
export const used = (number) => (number === null ? "unknown" : bytes(number));
export const micros = (number) => (number === null ? "–" : latency(number / 1e6));

/** A link that opens the details of a `kind`, which is "group" or "volume". */
export const opener = (kind, name) =>
  withAttributes(html("a", name), { href: `#open_${kind}=${encodeURIComponent(name)}`, "data-open": kind });

/** The cells for writes, reads, throughput, and the p99 of writes and of reads. */
export function trafficCells({ requests_per_s, bytes_per_s: [written, read], p99_micros }) {
  const busy = (value, unit) => (value >= 0.05 ? unit(value) : "–");
  const all = [...requests_per_s.map((it) => busy(it, rate)), busy(Math.round(written + read), byteRate), ...p99_micros.map(micros)];
  return all.map((text) => html("td.number", text));
}

export function holder({ seat, gateway, host, guest, connected, cut_off }) {
  const who = guest ? ` by guest ${guest}` : host ? ` by ${host}` : "";
  const state = !connected ? " (disconnected)" : cut_off ? " (cut off)" : "";
  return (seat ? `seat ${seat} ` : "") + (gateway ? `held${who} at ${gateway}${state}` : "claimed");
}
