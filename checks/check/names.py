"""What a group's volumes and snapshots are called. The recorder keeps this up to date, and the checker replays it from the record.

A volume's **key** is the name that it began with and a number, and never changes. A **step** is one command, as a `step` entry has it.
"""

import copy
from dataclasses import dataclass, field
from typing import Any

Step = dict[str, Any]


@dataclass
class Names:
    live: dict[str, str] = field(default_factory=dict)  # Names by key.
    deleted: dict[str, str] = field(default_factory=dict)
    snapshots: dict[str, set[str]] = field(default_factory=dict)  # The keys in each.
    locked: set[str] = field(default_factory=set)
    origins: dict[str, tuple[str, str]] = field(default_factory=dict)  # The key and the snapshot that each clone is from.

    def listing(self) -> dict[str, list[str]]:
        found = {"live": self.live.values(), "deleted": self.deleted.values(), "snapshots": self.snapshots, "locked": self.locked}
        return {kind: sorted(names) for kind, names in found.items()}

    def exports(self) -> dict[str, tuple[str, str | None]]:
        """The key and the snapshot behind each name that hosts can open."""
        found = {name: (key, None) for key, name in self.live.items()}
        for snapshot, keys in self.snapshots.items():
            found |= {f"{name}@{snapshot}": (key, snapshot) for key, name in self.live.items() if key in keys}
        return found

    def forbids(self, step: Step) -> bool:
        if step["op"] == "drop":
            cloned = {snapshot for key, (_, snapshot) in self.origins.items() if key in self.live}
            return step["snapshot"] in self.locked | cloned
        return step["op"] == "purge" and any(step["key"] in self.snapshots[name] for name in self.locked)

    def after(self, step: Step) -> "Names":
        it, op, key = copy.deepcopy(self), step["op"], step.get("key")
        if op in ("create", "clone", "rename", "undelete"):
            it.live[key] = step["name"]
            it.deleted.pop(key, None)
        if op == "clone":
            it.origins[key] = step["source"], step["snapshot"]
        elif op == "delete":
            it.deleted[key] = it.live.pop(key)
        elif op == "purge":
            del it.deleted[key]
            it.snapshots = {name: keys - {key} for name, keys in it.snapshots.items()}
            it.origins = {clone: origin for clone, origin in it.origins.items() if key not in (clone, origin[0])}
        elif op in ("snapshot", "rollback"):
            it.snapshots[step["name"]] = {*it.live, *it.deleted}
        elif op == "lock":
            it.locked.add(step["snapshot"])
        elif op == "drop":
            del it.snapshots[step["snapshot"]]
            it.locked.discard(step["snapshot"])
        return it
