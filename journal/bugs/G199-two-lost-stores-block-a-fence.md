# G199, W182: `host fence` and `volume detach` after two lost stores of three; a salvage's error code

**Found by** independent model testers.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| G199 | On three hosts with two lost stores, `host fence` never finished. | Lost stores are awaited because they may have fenced the record's guest, and only an attach waived them. | They are not awaited while that guest is being fenced. Nothing is recorded, so a migration's destination still needs its own waiver. |
| G199 | `volume detach` timed out without a remedy. | The error lacked the volume's wait reason. | It has it, and so names `attach --force`. |
| W182 | `volume salvage` failed with the code `internal` when a member's device failed. | A member reported a failed device with that code. | The code is `unavailable`. |

**Tests.** `FenceFinishesAfterTheLossOfTwoStoresOfThree`, `DetachAfterTheLossOfTwoStoresOfThreeNamesTheRemedy`, `FailedDeviceIsUnavailable`.
