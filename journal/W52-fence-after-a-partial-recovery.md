# W52: `host fence` succeeded although the host may have had a volume

- **Found by** a review of L7's fix, and reproduced on real processes.
- **Symptom:** after a recovery without three hosts, `host fence` of one of them detached nothing and succeeded.
- **Cause:** it trusts the records. An unproven one may name the wrong host, and an omitted volume has none.
- **Fix:** after its detaches, the command fails while any volume is unproven, or if the last recovery has marked the
  host as one of three or more that it lacked after a loss of data.
- **Cost:** those failures last until the volumes are resolved, or a recovery lacks fewer than three hosts.
- **Remains:** an omitted volume's guest on a surveyed host without a replica. The command does not see it.
- **Test:** `test_fence_fails_for_a_host_that_may_serve_omitted_volumes`.
