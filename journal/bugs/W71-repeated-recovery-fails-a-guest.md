# W71: a repeated recovery failed the guest of an omitted volume

- **Found by** an independent model tester of the fixes. It was a regression from G45's fix.
- **Symptom:** a second recovery without `--lost` reported no unsurveyed host, and the guest's writes failed with EPERM.
- **Cause:** it forgot the hosts that the first one had lacked, and so declared every absent volume deleted.
- **Fix:** a host keeps its `omitted-volumes` key, and is reported, until it is surveyed or removed. The generation also records
  the host count whenever three hosts are unsurveyed, which covers those without a known name.
- **Cost:** while such a key exists, a recovery skips no host that fails during its seal if three are unsurveyed in all.
- **Tests:** `RepetitionKeepsTheHostsOfOmittedVolumesUntilTheyAreSurveyed`, `RepetitionCountsTheUnnamedHostsOfOmittedVolumes`.
