# W111, W112, W119 and W122: wrong figures in `status` and `volume show`

**Found by** independent model testers of the protocol, the store and the operator's tools.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| W111 | No durable copy of a working volume | Excluded members counted as silent. | The takeover's rule: hosts of counted members, and the record's `committed_sequence`. | `ExcludedMembersHideNoWrite` |
| W112 | Degraded after a detach beside an offline spare | `needs_repair` also stands for a spare. | The detach records `complete_copies_epoch`. An epoch, unlike a flag, is outdated by an owner of 0.5.0 that does not know it. | `test_detach_beside_an_offline_spare_leaves_the_copies_complete` |
| W119 | The overcommit rose with a new leader | Only reports had capacities. | The host's record has them, once the host has started with this version. | `NewLeaderCountsTheCapacityOfAHostThatIsDown` |
| W119 | It was 0 without usable capacity | A division was guarded with 0. | It is infinite, and null in JSON. | `OvercommitIsInfiniteWithoutThreeDomains` |
| W122 | A mistyped entry of `domain_groups` was ignored | Nothing compared the entries with the hosts. | The condition `domain_group_unused`. It does not change health, since a domain may be listed before its hosts join. | `NamesAnEntryOfDomainGroupsWithoutAHost` |
