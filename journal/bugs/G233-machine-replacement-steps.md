# G233: the steps of "Replace the machine" failed

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** on the new machine, neither `join host` nor `cluster install` accepted the output of `cluster renew` and `cluster export`.
- **Cause:** devices.md named the wrong commands. An export updates a machine that has joined, and `join` needs the output of `cluster issue`.
- **Fix:** the row names `cluster issue host`, and the update of etcd's machines that completes the revocation.
- **Test:** `test_machine_is_replaced_as_devices_md_describes` follows the new steps. The programs are unchanged, so it passes on earlier commits too.
