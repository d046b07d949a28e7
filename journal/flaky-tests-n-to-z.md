# Races in the integration tests, `test_n*` to `test_z*`

A model ran these files in shuffled loops at load averages of 200 to 380 on 32 cores. Some passes also delayed CLI commands by up to 1.5 s,
stopped random daemons for up to 0.45 s, or hung one host's log for 1.5 s from each attach.

| Test | Cause | Change |
|---|---|---|
| `test_names_stay_text_and_an_outage_is_visible` | A bug of the product: [G248](bugs/G248-late-http-request.md). | The product. |
| Two tests of `test_store_erasure.py`, and `test_thin_volume_is_salvaged_and_deleted_after_the_loss_of_three_members` | They need the data on host0, but a write commits on any three members. All three failed when host0's log hung during the attach. | They wait for complete copies and trimmed spares. |
| `test_volume_is_salvaged_if_only_its_owner_survives` | With a hung log, the owner's copy was empty after `wait_for_complete_copies`. From reading: `volume show` takes the commit point from the members, which learn it after the guest, and at a commit point of 0 each is complete. | The same wait. Other callers of `wait_for_complete_copies` keep that gap. |
| `test_served_volume_is_neither_salvaged_nor_deleted`, and six others that salvage after a detach | A member that is 300 ms behind at a detach causes an internal attachment, whose release aborts a salvage. The first test failed so with a hung log. | `wait_until_unowned` reads etcd's record, because no command shows that attachment. |
| `test_clone_survives_the_loss_of_the_zone_of_its_image` | With a hung log, `copies pause` preceded the image's repair, and the awaited condition never appeared. Presumably the status named the incomplete copy instead. | The same wait, before the pause. |
| `test_resize_during_a_copy_a_prepared_migration_and_an_outage` | From reading: the copy was partial for only 2 s, or never if the spare still held the writes. | It waits for the spare's trim, and a limit keeps the copy partial for 8 s. |
| `test_spare_leaves_space_in_its_store` | From reading: its wait raised `TypeError` on a status without a wait reason. | It continues to wait. |

Another pass stopped etcd for up to 1.6 s at a time, for half of the time. A `volume create` then expired once, as its deadline requires.
