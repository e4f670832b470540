# The tests that went between 0.3.0 and 0.4.0

A model that had written none of them read each test that `git diff 2b308c98 fd6c7876 -- tests/storage tests/cluster` removes or renames, beside the tests of today.
It found 61 names gone. Three more only moved to `test_shard_owner.py`.

42 are covered, 11 no longer apply, and 8 had a check that no test made any more. Those were brought back, and all passed, so they hid no bug.
"Covered" is a verdict by reading: the code was not broken on purpose to see the named test fail. Names are given without `test_`.

## cluster/test_lost_files.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_ledger_that_was_moved_removes_its_old_files_once_it_is_told` | No longer applies | `a_restored_copy_spares_and_names_the_files_of_an_original_that_is_down` | No mark can be removed any more. A moved ledger leaves the old files, and `delete` names them |
| `a_ledger_with_other_coordinators_removes_its_old_files` | Covered | `a_ledger_with_other_coordinators_removes_the_old_files_that_it_marked` | Files with no mark at all now stay, since they may be anybody's |
| `a_restored_copy_spares_the_files_of_an_original_that_is_down` | Covered | `a_restored_copy_spares_and_names_the_files_of_an_original_that_is_down` |  |
| `a_restored_copy_spares_the_files_of_an_original_that_was_never_upgraded` | Covered | `a_restored_copy_spares_and_names_the_files_of_an_original_that_is_down` | It was an expected failure, and now passes as the case `none` |
| `a_shard_folder_that_was_purged_is_locked_again` | No longer applies | None | Shard folders have no lock files |
| `an_agent_ends_though_the_mount_of_its_lock_file_hangs` | Brought back | `a_node_ends_with_the_cluster_though_its_shard_folder_hangs` | For any access to a shard folder |

## cluster/test_reboots.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_client_testifies_to_a_coordinator_that_has_rebooted` | Covered | `a_caller_on_a_dead_connection_testifies_to_the_rebooted_coordinator` | It was an expected failure |
| `a_coordinator_testifies_to_a_supervisor_that_has_rebooted` | No longer applies | `a_worker_that_comes_late_stops_a_lone_member_that_went_back` | Supervisors hear no witnesses. The leader does, whenever they come |
| `a_worker_testifies_to_a_coordinator_that_has_rebooted` | Covered | `a_caller_on_a_dead_connection_testifies_to_the_rebooted_coordinator` | With the usual timeouts. A witness may now be `silence_s` late, as the manual says |
| `fresh_calls_follow_a_name_and_outlast_a_lookup_that_hangs` | Brought back | `calls_follow_a_name_that_moves_while_another_lookup_hangs` | For the agent's ordinary calls, as it makes no fresh ones. Those may repeat a lookup that hangs, which the old test forbade |

## cluster/test_rollback.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_worker_knows_of_the_very_last_step_that_was_reported` | Covered | `a_worker_knows_of_the_very_last_step_that_was_reported` | It had been restored already, and now also demands the witness's name |

## cluster/test_slow_machines.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_long_step_is_started_again_with_a_spare` | Covered | `a_slow_machine_is_replaced_inside_a_long_step` | The case without a handover |

## storage/etcd/test_abandoned_folders.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `members_whose_growth_was_undone_are_not_read_in_place_of_the_restored_one` | Covered | `members_whose_growth_was_undone_are_read_only_with_a_doubt` | The refusal became the later steps with a doubt, for which the command still fails |

## storage/etcd/test_damaged_members.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_damaged_log_on_which_etcd_keeps_failing_is_copied_once` | Covered | `a_damaged_log_and_a_lost_disk_need_a_word_and_the_damaged_files_are_kept` |  |

## storage/etcd/test_every_interleaving.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `the_search_fails_if_a_proposal_counts_as_history` | No longer applies | `the_search_fails_if_a_majority_may_found_a_generation` | Its mutant changed code that is gone. The search has another |

## storage/etcd/test_identity.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_copy_at_other_addresses_does_not_start_and_says_why` | Covered | `a_copy_at_other_addresses_goes_on_by_itself_beside_its_original` | The copy now starts. Its original must still be unharmed |
| `a_growth_that_stops_with_one_newcomer_added_and_one_proposed_heals` | No longer applies | `a_power_cut_during_a_growth_heals` | A growth adds no members one by one, but founds a generation |
| `a_lone_member_does_not_start_behind_what_its_node_saw` | Brought back | `a_lone_members_own_node_notices_that_its_etcd_went_back` | The other tests had only workers and clients as witnesses of a lone member |
| `a_lone_member_does_not_start_from_a_snapshot_that_has_its_cluster_file_too` | Covered | `a_client_follows_a_growth_and_the_added_nodes_hold_back_the_lone_snapshot` | Its etcd may start, but its coordinator is held back |
| `a_lone_member_without_a_seat_grows_to_three` | Covered | `members_of_an_early_release_that_recorded_no_seats_are_upgraded_to_three` |  |
| `a_power_cut_before_the_seats_show_that_three_have_become_five_heals` | Covered | `a_power_cut_during_a_growth_heals` |  |
| `a_power_cut_just_after_a_lone_member_has_added_a_second_heals` | Covered | `a_power_cut_during_a_growth_heals` |  |
| `a_survivor_whose_seat_still_has_a_removed_member_is_revived` | Covered | `a_survivor_whose_log_has_removed_a_member_goes_on` |  |
| `members_without_seats_start_though_etcd_has_one_more_than_the_file` | Brought back | `members_start_though_their_etcd_had_one_more_than_the_cluster_file` |  |

## storage/etcd/test_member.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_member_is_revived_at_the_first_try_beside_one_that_hangs` | Covered | `a_generation_is_founded_at_the_first_try_beside_a_member_that_hangs` |  |
| `a_member_is_revived_only_once_the_survivor_has_loaded_its_log` | No longer applies | None | No empty member takes an old identity |
| `a_member_that_no_peer_can_reach_gives_way_to_the_third` | Covered | `a_member_that_no_peer_can_reach_holds_up_no_cold_start` |  |
| `a_member_that_the_others_went_on_without_never_serves_its_old_log` | Covered | `a_member_that_was_left_out_brings_its_steps_but_never_serves_its_log` | Its steps must now come back too |
| `an_operators_word_works_though_a_start_outlasts_the_first_generations` | Covered | `an_operators_word_works_though_a_start_outlasts_the_timeouts` | Only renamed |
| `the_longest_log_is_waited_for_though_no_peer_can_reach_it` | Covered | `a_member_that_no_peer_can_reach_holds_up_no_cold_start` | That log must now be imported |

## storage/etcd/test_old_folders.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `an_undone_shrink_with_a_third_old_member_is_not_taken_for_a_split` | Covered | `an_undone_shrink_with_a_third_old_member_goes_on_by_itself` | It was an expected failure |
| `members_without_a_quorum_hold_back_one_that_has_its_lone_cluster_file` | Covered | `a_client_follows_a_growth_and_the_added_nodes_hold_back_the_lone_snapshot` | Beside the other place in the file, in `test_old_folders.py` |
| `offline_reading_does_not_choose_between_a_restored_folder_and_the_old` | Covered | `a_restored_folder_and_the_old_one_are_never_taken_for_each_other` | It refuses only if the histories differ, and otherwise doubts. The old folder is moved, and no longer also copied |
| `offline_reading_names_the_lack_of_room_for_a_second_copy` | Covered | `the_lack_of_room_to_apply_a_log_is_named` |  |
| `only_lists_that_could_have_gone_on_side_by_side_make_the_members_wait` | No longer applies | `both_sides_of_a_fork_are_kept` | Both sides of a split are imported, so nobody waits |
| `the_later_log_of_a_member_that_led_alone_does_not_displace_the_others` | Covered | `a_snapshot_that_leads_alone_with_its_old_cluster_file_costs_no_step` |  |

## storage/etcd/test_rejoin.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_bare_majority_never_counts_a_copy` | Covered | `without_a_member_only_an_operators_word_lets_the_others_start` | A bare majority now counts nothing |
| `a_cluster_is_founded_only_when_all_members_are_known_to_be_empty` | Covered | `losing_most_disks_needs_an_operators_word` | With the test of a first start that lacks a member |
| `a_generation_continues_just_the_logs_that_it_holds` | Covered | `only_folders_that_go_beyond_the_record_are_imported` |  |
| `a_generation_in_which_nothing_was_written_outranks_no_log` | Covered | `a_power_cut_during_a_cold_start_costs_nothing_though_it_takes_a_disk` |  |
| `a_list_of_three_is_outgrown_only_while_the_cluster_file_has_five` | No longer applies | `a_changed_cluster_serves_only_once_it_can_lose_a_member` | A generation's members never change in number |
| `a_log_that_the_cluster_went_on_without_is_never_started_again` | Covered | `beside_a_quorum_only_an_own_disk_of_its_generation_keeps_its_identity` |  |
| `a_member_that_cannot_start_holds_up_nobody_who_has_its_entries` | Covered | `a_member_whose_disk_takes_no_writes_holds_up_no_cold_start` |  |
| `a_restored_database_that_is_ahead_of_every_log_is_not_started` | No longer applies | `a_database_outranks_the_logs_that_end_before_it` | Only beside a quorum does etcd run on old files, and never on restored ones |
| `a_waiting_member_of_another_ledger_stops_no_running_one` | Covered | `the_disk_of_another_ledger_waits_unless_it_is_to_be_merged` |  |
| `a_whole_cluster_restored_from_copies_starts` | Covered | `a_cluster_is_restored_from_a_backup` |  |
| `an_operators_word_founds_a_cluster_without_a_member_but_empties_no_disk` | Brought back | `a_word_on_an_empty_member_empties_no_other_disk` | The other tests gave the word to the member that has the files |
| `beside_a_quorum_only_an_own_disk_keeps_its_identity` | Covered | `beside_a_quorum_only_an_own_disk_of_its_generation_keeps_its_identity` |  |
| `empty_members_never_outnumber_what_a_survivor_needs` | No longer applies | `an_operators_word_founds_nothing_with_a_minority` | No empty member takes an old identity |
| `majorities_are_of_etcds_own_members_and_not_of_the_files` | Covered | `majorities_are_of_the_old_generations_members_that_still_have_sound_files` |  |
| `no_quorum_is_begun_until_the_nodes_are_heard_and_none_objects` | No longer applies | `a_worker_that_comes_late_stops_a_lone_member_that_went_back` | A quorum no longer waits for witnesses. The manual gives the limit: a ledger that went back serves until one connects |
| `no_quorum_starts_behind_what_was_witnessed` | Covered | `a_node_whose_member_lags_knows_of_the_later_steps_and_is_named` | The leader refuses in its place |
| `of_rival_generations_the_one_that_was_written_in_outlives_a_lost_disk` | Covered | `a_generation_is_imported_before_those_that_it_has_imported` | All rivals are imported |
| `offline_reading_prefers_a_longer_log_to_an_abandoned_generation` | Brought back | `offline_reading_loses_no_step_to_an_abandoned_generation` | At each of the five points of a cold start |
| `peers_share_a_key_only_within_a_generation_of_one_ledger_at_the_same_addresses` | Covered | `peers_share_a_key_only_within_a_generation_at_the_same_addresses` | A generation's token is random, so it tells ledgers apart |
| `the_disk_of_another_ledger_waits` | Covered | `the_disk_of_another_ledger_waits_unless_it_is_to_be_merged` |  |
| `the_first_quorum_always_holds_the_newest_log` | Covered | `no_order_of_decisions_and_crashes_loses_a_confirmed_entry` | For three members. The next row but one has five |
| `the_newest_log_is_not_outvoted_because_its_member_fails_or_hangs` | Covered | `a_member_that_no_peer_can_reach_holds_up_no_cold_start` |  |
| `three_old_logs_of_five_do_not_outvote_a_fourth` | Brought back | `three_old_folders_of_five_do_not_outvote_a_fourth` | With real members |

## storage/etcd/test_voting.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_copy_that_the_ledger_went_on_with_is_a_source_after_a_restart` | Brought back | `a_copy_that_an_earlier_release_went_on_with_holds_up_no_start` | Its case of an earlier release. The other is in `test_voting.py` |

## storage/test_envelope.py

| Old test | Verdict | Test today | Remark |
| --- | --- | --- | --- |
| `a_reader_of_format_3_refuses_a_new_run` | Covered | `a_reader_of_format_5_refuses_a_new_run` | It follows the format |

## Damaged snapshots

`--offline` used to doubt any member whose snapshot files were damaged. It now doubts only if it needs them, which is when the database is behind the log.
That is sound, since a database that has applied the whole log lacks nothing. `test_a_log_that_is_needed_and_cannot_be_loaded_gives_a_doubt` has the other case.
