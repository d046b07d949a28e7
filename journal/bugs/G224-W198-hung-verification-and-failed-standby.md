# G224, W198: a verification that never ended, and a reboot label that ignored a failed standby

**Found by** an independent model tester, on the real programs.

| Id | Steps and symptom | Cause | Fix | Test |
|---|---|---|---|---|
| G224, new with G165's fix | A member's device hangs, and another volume is verified every 10 s. `volume verify` never ends. | Any slice's reply on the host's channel extended the timeout. | Only a reply of the same store does. | `HungReadTimesOutWhileItsHostAnswersOtherVerifications` |
| W198 | The leader's host has a grant, and the only standby fails. The host stays safe to reboot. | Only `host maintenance` probed the standbys. | The status probes them too. | In `control_plane_guard_test.cc` |

Both first fixes caused a bug. An absolute timeout reported intact copies as unreadable ([W201](K29-verifications-saturate-the-leader.md)),
and two probes in series made the leader's metrics time out ([W203](W203-status-probes-in-series.md)).
