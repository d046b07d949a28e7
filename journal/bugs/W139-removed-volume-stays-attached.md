# W139: `domain remove-volume` fails, and its repetition reports a false success

**Found by** an independent model tester of clients and connectors.

**Symptom.** Long after a migration, its source was stopped. `remove-volume` of a volume that the guest had not written failed with
`unwritten since its migration`. The repetition succeeded, but the volume stayed attached.

**Cause.** The hook's background process had seen the source's exit, but recorded nothing, so the release asked that host again. And the failed
release removed the domain's claim, as after a stop, so the repetition found nothing to do.

**Fix.** The claims record that the source is excluded ([L104](L104-hot-plug-beside-a-running-source.md)), and a release does not wait for such a
source. That also covers the stop of a domain that has written nothing. `remove-volume` keeps the claim and the links until the volume is detached.

Clearing the record's predecessor was rejected: it needs a new command, and the claims last as long as the domain does.

**Cost.** No background process repeats a failed `remove-volume`. Its repetition or the domain's stop detaches the volume.

**Tests.** `test_source_that_has_confirmed_its_exit_may_be_down` and `test_remove_volume_fails_until_the_volume_is_detached`.
