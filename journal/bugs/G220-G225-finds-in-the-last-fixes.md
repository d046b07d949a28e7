# Open bugs that testers found in the last fixes

**Found by** two independent model testers, on the real programs. None loses data, and none has a test in the tree.

| Id | Steps and symptom | Cause | Fix |
|---|---|---|---|
| G220, new with L146's partial fix | The hook's watcher stalls for 0.2 s at `virsh suspend`, and `virsh save` starts 2.5 s later. Its image is refused. | The watcher replaces the id in its file before the domain's metadata has it. | Untried |
| G224, new with G165's fix | A member's device hangs, and another volume is verified every 10 s. `volume verify` never ends. | Any slice's reply on the host's channel extends the timeout. | See below |
| W198 | The leader's host has a grant, and the only standby fails. The host stays safe to reboot. | Only `host maintenance` probes the standbys. | See below |
| W195 | A member returns during a salvage, which calls a healthy volume wholly outdated (9 of 4,232 runs). | By reading: a later report raises the end above the earlier ones' coverage. | Untried |
| G225 | A host with an empty disk and `listen_address = "[0:0:0:0:0:0:0:1]:7400"` refuses to start. | `duplicate_host_check.cc` compares that text with the canonical address. | Untried |
| P62 | Without placement or etcd, a stall of 0.5 s delays `snapshot send` by 5 to 7 s. | By reading: G213's reload of the record blocks the command's loop. | Untried |

The fixes of G224 and W198 are in the history with their tests, but not applied: "placement: time out a verification's hung read, and probe the standbys
behind the reboot label (G224, W198)". They have had no full test run.

One tester judged `test_only_the_save_after_a_restart_of_the_hook_is_restored` weaker than required: it suspends the domain first, which drops the running case.
