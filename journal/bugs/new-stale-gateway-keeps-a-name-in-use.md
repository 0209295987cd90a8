# Two volumes could not get their names back

**Found by** the promise check, in `names_change_behind_a_gateway` with seed 9601 on `38bcd1ba`.

**How it showed.** Two volumes swapped their names while a gateway was cut off from the manager, and the catalog then forgot the swap, so it listed both under their ids. `volume rename` refused both true names, since "a gateway serves another volume" by each.

**Cause.** The manager keeps what each gateway listed when it first called. That gateway had the names from before the swap, and it came back after the catalog had dropped them.

**Fix.** A listing from before a volume's last renaming keeps no name in use, because the log refuses whoever goes by it.

**Test.** `a_gateway_that_has_missed_a_forgotten_renaming_keeps_no_name_in_use`.
