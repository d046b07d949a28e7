# W206: a scrape had a series twice

- **Found by** an independent model tester of the operator's tools. The rest of W172.
- **Symptom:** a grant that was unsafe for a volume and for etcd gave two equal series, and its host counted twice.
- **Cause:** two checks each added a `maintenance_unsafe` condition, and `MetricSet` accepted any sample. By reading, two `writes_lost` conditions of one host did the same.
- **Fix:** the second check appends its reason to the first condition. `MetricSet` keeps one sample for each name and set of labels, so no metric can have a duplicate.
- **Tests:** `GrantThatIsUnsafeForAVolumeAndEtcdHasOneCondition`, `LaterSampleOfASeriesReplacesTheEarlierOne`.
