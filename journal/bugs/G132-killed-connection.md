# G132: a killed connection left an available volume attached

- **Found by** a model developer, by considering a kill at each step of the driver.
- **Symptom:** the volume could not be deleted, or used on another host.
- **Cause:** Cinder stores a connector only after the driver has returned, and deletes a reserved attachment without calling the driver.
- **Fix:** the driver stores the connector and the status `attaching` before it attaches the volume, if that is the volume's only attachment.

**Rejected:** detaching an owner without a libvirt domain whenever Cinder has no connection. After a restore of the database, that takes a volume from a client that uses it.

**Tests:** `test_killed_connection_leaves_no_owner`.
