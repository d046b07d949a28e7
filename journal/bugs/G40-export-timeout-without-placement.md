# G40: an export hung while the placement service or etcd was down

Found by an independent model tester of the fixes: an export still ran after 600 s. The 60 s timeout was counted in
polls, and no poll runs during the 5 s for which each failed lookup blocks the event loop.

The duration of a failed lookup now counts, up to 30 s each, so that one suspension of the process causes no timeout.
The export still needs the placement service in order to finish (L22).

Test: `test_export_times_out_without_the_placement_service`, which waits for the real timeout.
