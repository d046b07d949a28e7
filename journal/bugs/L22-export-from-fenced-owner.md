# L22: an export that reaches a fenced owner mixes two instants

**Found by** an independent model tester that followed up leads from reading the code.

**Symptom.** A VM's host was partitioned and fenced during an export of two volumes. The export exited with 0. One image
had a write from the VM's next host, and the other lacked an earlier one.

**Cause.** An owner answers for its tap while it believes that it serves. The export took the last answer as proof that
the volume had no newer write.

**Fix.** After the tap's last answer, the export reads the volume's record, and starts another pass unless `opened_epoch`
is the tap's. A takeover records that field before it serves, and the source of a handover has stopped answering. A read
lease in the tap would also do, but would not protect against daemons of 0.4.0.

**Cost.** One more read of each record, so the end of every export needs the placement service and etcd.

**Test.** `ExportScenarioTest.DoesNotStopOnTheTapOfAFencedOwner`.
