# The tests that guard older bugs

The first scripts for these bugs cannot stage their fault on 0.4, since messages, files or commands have changed. Each was matched, by its description, to a test that runs in CI.
Names with no module or crate are scripts of `checks/guests`.

| Bug | First script | Test |
|---|---|---|
| L8 | `late_write_queued_in_gateway` | `late_writes::so_are_those_that_fill_the_socket_and_hide_the_close`, `fences::takeovers::a_held_write_of_the_former_holder_does_not_land` |
| L8 | `late_write_same_gateway` | `two_guests_behind_one_address`, `fences::takeovers::clients_with_one_address_behind_one_gateway_are_told_apart` |
| | `late_write_moved_host` | `late_writes::a_write_that_a_cut_has_held_up_at_its_host_does_not_land_on_a_running_connection`, `late_writes::nor_does_one_that_a_cut_has_held_up_at_its_gateway` |
| L9 | `detached_host_writes_on` | `write_outlives_its_detachment` |
| L10 | `fenced_client_retries`, `fenced_qemu_returns_after_reset` | `replaced_client_reconnects`, `fences::reconnecting::a_replaced_client_stays_fenced_however_its_connection_ends` |
| L10 | `first_write_after_going_back` | `fences::takeovers::nor_does_that_of_a_host_that_has_gone_back_to_the_writers_gateway` |
| L10 | `probe_erases_lost_session` | `fences::reconnecting::so_does_one_whose_connection_ended_before_it_was_replaced` |
| L10 | `promotion_forgets_writer` | `fences::promotions::a_writer_that_only_the_lost_survivor_knew_does_not_take_the_volume_back` |
| L10 | `set_exclusive_while_gateway_down` | `fences::reconnecting::so_does_one_whose_gateway_was_down_when_the_volume_became_exclusive` |
| L18 | `failed_delete_runs_later` | `catalog::tests::a_deletion_whose_commit_failed_between_its_syncs_is_not_ordered_after_a_restart` |
| L31 | `backup_bit_flip_hides_window` | `catalog::a_backup_with_a_flipped_bit_is_refused` |
| S9 | `catalog_disk_full_says_ok` | `manager::tests::the_catalog_is_shown_as_down_while_commits_fail_or_hang` |
| H21 | `rotten_index_leaks_space` | `the_blocks_of_damaged_pages_are_freed_even_if_the_search_is_interrupted`, in the storage crate |
| X2 | `node_destroys_other_groups` | `forgeries::a_chunk_beyond_the_largest_volume_costs_its_sender_the_connection` |
| X2 | `node_erases_other_volume` | `forgeries::a_resync_cannot_delete_the_volume_of_another_group` |
| X4 | `node_hangs_manager` | `hostile::a_configuration_of_impossible_size_is_not_kept` |
| X4 | `node_hangs_witness` | `forgeries::a_witness_does_not_save_a_configuration_of_impossible_size` |
| X5 | `node_crashes_gateway` | `forgeries::a_reply_that_does_not_fit_its_request_costs_the_node_its_connection` |
| X6 | `gateway_swells_manager` | `hostile::a_call_cannot_take_much_more_memory_than_an_honest_one` |
| X7 | `given_up_world_readable` | `only_the_owner_may_read_what_is_written`, in the `extents` crate |
