# Seven regressions of the claims that the gateway keeps

An independent review under real libvirt found six in [that change](../claims-at-the-gateway.md) and in [the one to sharing](new-change-of-access-revives-a-writer.md). The test of the package found the first. None was released.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| The kernel's client could not write. | `nbd-client` passes its socket on and ends, and the gateway then ended its paths. | A process has not gone while a connection of its is open. | `a_connection_that_its_process_has_passed_on_outlives_that` |
| A guest that had been given another's disk by mistake overwrote it after that one's migration. | Any older guest passed for the migration's source. | It does not if the holder was there after it came. | The model of a guest's life, which now has such a guest |
| An anonymous client could write once sharing had ended. | The old holder was removed, and nobody was seated. | It stays, fenced, until the writer asks for the seat. | `a_holder_that_has_idled_while_a_newer_guest_shared_its_volume_does_not_get_that_back` |
| The end of sharing fenced a migrated guest. | Only the holder's lock counted. | So does the heir's. | `a_migrated_guest_keeps_its_lock_through_a_shared_spell` |
| No guest could write a disk that had been plugged in, after its site was lost, or after an unplugging that the gateway missed. These are two. | It had a lock, but its successor makes no claim. | That lock yields to another guest of the hook. To drop it would have brought back G2's loss. | `the_lock_of_a_disk_that_was_plugged_in_yields_only_to_the_next_guest_that_is_given_it` |
| A restored guest lost its disks when its gateway went back. | Only the new gateway ignores the grant in its names. | The hook removes it at `restore`. | `a_restored_guest_has_plain_names` |

The last remains for a start from a definition with a grant, whose XML the hook cannot change. To leave that grant in force until the upgrade is finalised would keep G1's loss until then.

The mark of a lock that yields at first shared a field with the heir's wait. A second review found that it outlived its holder and then refused a later handover. It now has a field of its own: `a_guest_that_was_once_given_the_disk_does_not_hinder_a_later_handover`.

That review also showed another guest writing a migrated guest's plugged disk, which had only been read. The log cannot tell it from the source, so both are refused again, as in 0.4: `no_other_guest_writes_through_the_lock_that_a_migration_has_given_a_plugged_disk`.

## Five more
| What happened | Cause | Fix | Test |
|---|---|---|---|
| A claimed name from a guest's definition could not be plugged in again. | The start had replaced its grant. | For that guest it counts as a plain name. | `a_name_whose_grant_a_start_has_replaced_can_be_plugged_in_again` |
| A frozen gateway delayed the start of a guest with no volume by 20 s. | The hook announces every guest. | With nothing to claim it waits for 2 s. | `a_guest_with_nothing_to_claim_does_not_wait_out_a_frozen_gateway` |

Three are refusals that stay, because to undo their causes would bring back a loss.

| What happens | What undoing it would lose |
|---|---|
| A disk that is unplugged while it has no connection keeps its lock. | The gateway gets nothing from that guest or from an idle one. The idle one would have no lock after a restart (G2). |
| After a site's loss, the lock of a plugged disk keeps out a guest that the hook has not announced. | That guest looks like a stray tool, which would overwrite a plugged disk (G2). |
| A guest with a grant in its definition loses its disks when its gateway goes back. | Its start would not fence its former self (G1). |
