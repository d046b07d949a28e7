# G118: `snapshot send` did not time out without the placement service

- **Found by** an independent model tester.
- **Symptom:** with all hosts and the placement service down, it still ran after 25 minutes.
- **Cause:** it counted polls of 100 ms, each of which could include a lookup that blocked for 5 s. Exports of snapshots and clones, and the salvage of a clone, share that code.
- **Fix:** it counts elapsed time, but at most 30 s for one poll, so that a suspension alone causes no timeout. The error includes the lookup's.
- **Test:** `test_send_times_out_without_hosts_and_placement`.
