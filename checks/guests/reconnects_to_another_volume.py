#!/usr/bin/env python3
"""A volume is deleted under an idle guest, and its name goes to another guest's new volume. A clean restart of the gateway makes
the first guest connect again. It must neither read nor write the new volume, nor fence its owner."""

from guests import FIRST, NEW, OLD, Guest, Lab, block, run, strict


def stage():
    lab = Lab()
    lab.make()
    strict(lab, "a-gateway-0", "b-gateway-0")

    def attach():
        for site in "ab":
            lab.ts("volume", "attach", "v", "--host", f"{site}-gateway-0")
            block(lab, site)

    attach()
    old = Guest(lab, "a")
    assert old.write(FIRST)
    assert "--force" in lab.ts("volume", "delete", "v", "--yes", check=False).stderr
    lab.ts("volume", "delete", "v", "--yes", "--force")
    lab.ts("volume", "create", "v", "--group", "g", "--size", "1GiB")
    attach()
    owner = Guest(lab, "b")
    assert owner.write(NEW)
    lab.term("a-gateway-0")
    lab.lab("start", "a-gateway-0")
    assert block(lab, "a") == NEW
    # QEMU waits for 60 s for a connection that is refused, and only then takes the next command.
    harm = {"read": old.reads(0, NEW, 70), "wrote": old.write_at(0, OLD, 20)}
    harm.update(overwrote=block(lab, "b") != NEW, fenced_the_owner=not owner.write_at(1 << 20, NEW))
    return any(harm.values()), f"the deleted volume's guest: {harm}"


run(stage)
