// The space of each site, of the fullest nodes and of the largest groups.

import { byId, html, show, withAttributes } from "./dom.js";
import { bytes } from "./format.js";

export function render({ capacity: { sites, nodes, groups } }) {
  show(
    byId("space"),
    sites.map((it) => disk({ ...it, name: `Site ${it.site}` })),
    html("h2", "Fullest nodes"),
    nodes.map(disk),
    groups.length > 0 && html("h2", "Largest groups"),
    groups.map((it) => line(it.name, `${bytes(it.used_bytes)} of ${bytes(it.provisioned_bytes)}`)),
  );
}

const line = (name, figures) => html("p.spread", html("span", name), html("span.muted", figures));

function disk({ name, site, reporting, filling, used_bytes, free_bytes, provisioned_bytes, resync_bytes }) {
  const usable = used_bytes + free_bytes;
  const remarks = [
    reporting === false && "silent",
    filling && "running out of space",
    `${bytes(provisioned_bytes)} provisioned`,
    usable > 0 && provisioned_bytes > usable && `${(provisioned_bytes / usable).toFixed(1)} times what fits`,
    resync_bytes > 0 && `a resync needs ${bytes(resync_bytes)}`,
  ];
  return html(
    `div.disk.${filling ? "warning" : site}`,
    line(name, `${bytes(used_bytes)} used, ${bytes(free_bytes)} free`),
    withAttributes(html("progress"), { value: used_bytes, max: usable || 1 }),
    html("p.muted", remarks.filter(Boolean).join(" · ")),
  );
}
