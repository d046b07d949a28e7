# Tests that failed only on a loaded machine

| Test | Cause | Change |
|---|---|---|
| `test_resumption_starts_with_the_host_that_has_a_grant` | On five hosts, a volume created during a drain lacked a spare. After the undrain, that spare raced the plan: the two hosts then shared a volume, fell into two batches, and the hook waited for the second. | Six hosts, so no spare is missing. The second part drains two, and has the same four hosts as before. |
| `test_real_shape_drains_under_all_conditions` | While the rig's small stores fill and age, the planner can replace one of the database's spares, and the only free host is the drain's destination. My first guess, from reading, was a spare that stayed down during the restart for `cold`; the test then failed again, and its log showed the replacement before that restart. | The test was wrong to forbid an empty spare, which saves no copying, so earlier figures stand. It now requires that the destination had no data. The rig also stops the placement service during the restart. |
| `test_forced_attach_on_the_same_host_keeps_the_guest_of_an_unproven_attachment` | A bug of the product: [W138](bugs/W138-slow-member-waives-a-quorum.md). | The product. |
| The test of real-time priority in `test_cores.py` | From reading: it needed a busy machine, and had no load of its own. | It confines a daemon to one core, and loads that. |
| `test_status_reports_a_thread_that_shares_its_reserved_core` | Its eight competing processes were in the test run's session. Linux divides a session's weight among all its busy cores, so on a loaded machine the I/O thread waited 6 to 7% of the time, against a threshold of 5. More processes could not help. | Each has a session of its own, and the thread waits 27 to 29%. |

The third was the only failure among 887 integration tests of 0.5.0, with eight workers on six cores at a load average near 100.
The first was not reproduced.
