# W75: under a placement leader of 0.4.0, the hook released nothing

**Found by** an independent model tester of clients. A stopped domain kept its volumes, and a migrated one left an unwritten disk
on its source, while the hook reported success. Hosts that also run the placement service meet this order in an upgrade.

**Cause.** That leader lists neither attachment ids nor domains. The hook took every attachment for another's, and every host for silent.

**Fix.** With such a listing the hook decides as 0.4.0 did: the host identifies an attachment, connections show a VM, and a
refused abort shows a write.

**Cost.** The checks that need ids or domains, such as L37's, apply only once the leader is upgraded.

**Test.** `test_hook_releases_volumes_under_the_previous_placement_service`.
