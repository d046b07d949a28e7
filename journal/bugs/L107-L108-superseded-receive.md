# L107, L108: an earlier full receive damaged the volume of a later one

An independent model tester **found** both before a release had them. Since the fix of [G119](G119-killed-receive.md), a full receive reuses an `importing` volume.
The earlier command may still be running, and the volume's id no longer tells it that the volume is another's.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| L107 | A receive or import was suspended between its creation and its attach. A second receive completed the volume. The first then succeeded too, and its volume and snapshot mixed both streams. | It assumed that the volume was still empty. | Once attached, every import refuses a volume that is complete or has a snapshot, and zeroes one whose epoch shows an earlier attachment. That covers `restore --overwrite` as the second command too. |
| L108 | A receive's input stalled, so the operator detached the volume and repeated it. Later an incremental was interrupted, and the first input ended. Its cleanup deleted the volume with all snapshots. | The cleanup required only `importing`. | The placement service also requires that there is no snapshot. A check in the command would not be atomic. |

**Cost:** one more request in each import. A full receive that fails after it has created its snapshot leaves the volume, which a repetition completes.

**Tests:** `test_full_receive_does_not_mix_with_one_that_overtakes_it`, `test_failure_of_a_superseded_full_receive_keeps_later_snapshots`.
