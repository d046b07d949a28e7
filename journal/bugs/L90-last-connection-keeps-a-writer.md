# L90 and K28: an available or evacuated volume kept its writer

- **Found by** an independent model tester of OpenStack, and a review of the assumptions about other software.
- **Symptom:** if the owner's connection ended before the other one of a migration, the owner wrote to an `available` volume. A leftover connection made every evacuation fail, unfenced.
- **Cause:** the driver inferred the owner from the last connection, and fenced only that host.
- **Fix:** the end of the last connection fences any owner. Before an evacuation, the Nova driver deletes the instance's other attachments of the volume, so the evacuation ends the last one.

Two concurrent deletions had the same effect: Cinder removes a row only after the driver has returned, so each call saw two connections. The driver now
marks an ended connection in its row's connector, under a lock for the volume. The lock also keeps a repeated fence from reaching a later connection.

**Tried and removed:** fencing the host of any ended connection if it is down. The rollback of a migration ends the destination's connection, and
that fence would detach a volume which the source's hook is about to take back. Cinder's state does not distinguish that from a leftover. It would not have
repaired the evacuation either: Cinder's `attachment_update` refuses while any other attachment has connection information.

**Limits:** Cinder does not tell the driver which attachment ends, so the Nova driver puts a random id in each connector. Two equal connectors, as 0.5.0
made on one host, are not marked. If both end at the same time, neither fences.
A host may still start the volume's last domain while the volume is detached, because hosts are trusted that far.

**Tests:** `test_end_of_the_last_connection_fences_every_host`, `test_leftover_connection_ends_while_the_owner_is_frozen`, `test_evacuation_deletes_the_attachment_that_a_migration_has_left`.
`test_only_the_last_connection_fences_its_host` had required the bug: that the end of the last connection leaves another host's writer.
