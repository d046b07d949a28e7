# G54: `host patch` found no destination for a VM with three disks

**Found by** an independent model tester of the operator's tools. Five nearly empty hosts each ran one such VM.

**Cause.** The default of `--max-volumes-per-host` allowed two volumes above the mean, but a VM's disks move together.

**Fix.** The default allows at least the VM's number of disks above the mean. The error names the option.

**Test.** `MaintenancePlannerTest.DefaultVolumeLimitAdmitsAVmWithManyDisks`.
