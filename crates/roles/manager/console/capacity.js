// The space of each site, of the fullest nodes and of the largest groups.

import { byId, html, show, withAttributes } from "./dom.js";
import { bytes, plural } from "./format.js";

export function render({ map, capacity: { sites, nodes, groups } }) {
  const silent = (index) => map.sites[index].nodes.filter((it) => it.condition === "silent").length;
  show(
    byId("space"),
    sites.map((it, index) => disk({ ...it, name: `Site ${it.site}`, silentNodes: silent(index) })),
    html("h2", "Fullest nodes"),
    nodes.map(disk),
    groups.length > 0 && html("h2", "Largest groups"),
    groups.map((it) => line(it.name, `${bytes(it.used_bytes)} of ${bytes(it.provisioned_bytes)}`)),
  );
}

const line = (name, figures) => html("p.spread", html("span", name), html("span.muted", figures));

function disk({ name, site, reporting, silentNodes, filling, capacity_bytes, used_bytes, free_bytes, provisioned_bytes, resync_bytes }) {
  const usable = used_bytes + free_bytes;
  const remarks = [
    reporting === false && (capacity_bytes ? "silent, and shown as it last reported" : "silent"),
    silentNodes > 0 && `${plural(silentNodes, "silent node")} may be missing or out of date here`,
    filling && "running out of space",
    `${bytes(provisioned_bytes)} provisioned`,
    usable > 0 && provisioned_bytes > usable && `${(provisioned_bytes / usable).toFixed(1)} times what fits`,
    resync_bytes > 0 && `a resync needs ${bytes(resync_bytes)}`,
  ];
  return html(
    `div.disk.${filling ? "warning" : site}`,
    line(name, capacity_bytes ? `${bytes(used_bytes)} used, ${bytes(free_bytes)} free` : "space unknown"),
    withAttributes(html("progress"), { value: used_bytes, max: usable || 1 }),
    html("p.muted", remarks.filter(Boolean).join(" · ")),
  );
}
