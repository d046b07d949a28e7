# W123, and smaller wrong reports

**Found by** independent model testers of the status page and of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The search denied labels, hosts and states that the rows showed | It compared only names | The leader compares what a row shows, and labels | `SearchFindsLabelsStatesHostsAndConditions`, `test_clone_is_found_by_its_label_and_names_its_inherited_chunks` |
| A dead host's attached volume was not listed for it | The filter knew only members | It includes the guest's host | `RelatedHostIncludesAnOwnerWithoutAMember` |
| A clone was "100% local", and its inherited data "unwritten" | The map has only its own chunks | The page says so | The browser test above |
| "0% local" had no reason | The planner has no step that waits | `volume show` asks the planner's rule for a store | `NamesTheHostThatHasNoRoomForItsGuestsData` |
| A rate stood beside "the owner is down" | The last sample stayed while the next request waited | A sample expires after 2 s | `test_rate_is_not_shown_beside_a_silent_owner` |
| A drain's bar was full while VMs remained; a host was both draining and drained; a finished drain vanished in an outage | The bar counted only bytes, and the tiles ignored the drain's state | They share it | `test_shows_a_drain_and_the_chunks_becoming_local`, `test_outdated_data_gives_no_advice_to_reboot` |
| Long names looked equal; a snapshot's time was ambiguous | Truncation; a numeric date without a zone | Names wrap, and the time has its month's name and zone | `test_long_names_fit_numbers_sort_and_a_filter_shows_the_first_page` |
| The health was ok with an etcd member down | Only etcd as a whole was probed | Each member is, unless its host has a grant: `etcd_member_down`. A hung member delays `status` by 2 s. | `FailedEtcdMemberDegradesTheHealthUnlessItsHostHasAGrant` |
| A drained host with the only standby placement instance was safe to reboot beside the leader's grant (W105) | The leader does not know its standbys' addresses | While the leader's host has a grant, every host needs one | `DrainedHostWithAServiceIsSafeToRebootOnlyWithAGrant` |
| `volume verify` exited with 0 after comparing two copies | A member that was replaced meanwhile was omitted | It repeats once, and then fails | `VerificationOfTwoCopiesFails` |
| `requests_blocked` always advised `remora-activate` | One fixed text | Only a libvirt domain's volume gets that advice, and a clone names its parent | `test_status_names_a_volume_whose_request_does_not_complete` |
| Two usage errors exited with 1 | They were checked after the parse | The parser checks them | `UsageErrorsNameTheCause` |

On a narrow screen, wide tables still scroll sideways.
