# L45: a disconnected client's write overwrites a later one

- **Found by** an independent model tester of the fixes.
- **Symptom:** an isolated destination's NBD client sends a write and disconnects. After the partition the destination
  takes the volume, and that write replaces a later, acknowledged one of the source.
- **Cause**, from reading: a closed connection's waiting write keeps the handover request active.
- **Open.**
- **Test:** `test_write_of_a_disconnected_destination_client_is_dropped`.
