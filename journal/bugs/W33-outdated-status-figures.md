# W33: the status page and `status` gave old, empty or wrong figures

Found by an independent model tester of the page, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A request rate long after the owner had died | The last sample was always shown | A failed reading clears it |
| "Does not answer", from the service that answers | One text for every error | The page shows the instance's own error, also while no leader is known |
| No latency after `metadata recover` | The hosts' addresses were cached by revision, and revisions had fallen | The cache ignores revisions |
| "Infinity%", and dead hosts in the totals | A host that is down kept its last report, or had none | Its space is unknown, and is not counted |
| "Healthy" in a hidden tab's title | A hidden page does not poll | The title then has no health |
| An estimate for a drain that only waits | The rate outlasts the last copy by 5 s | No rate while every volume is blocked and none is copied |
| Events without a date; no match for "nearly full" | | Earlier days have their date, and codes match with spaces |

Cost: the totals of `status` shrink while a host is down. Tests: `test_status_page.py` and `outdated_status_test.cc`.

**More tests:** `test_rate_is_shown_only_while_the_owner_reports_it`, `test_space_of_a_host_that_is_down_is_unknown`,
`test_names_frozen_metadata_and_shows_rates_after_the_recovery`, `test_dates_search_and_title_are_not_misleading`,
`test_names_a_dead_owner_after_the_repair`.

**More tests:** `DrainWithOnlyABlockedVolumeHasNoEstimate`.
