# Where a drain's time goes

## Questions for separate machines

The rig has one kernel, a round trip of 21 µs and modelled devices, and drains one host. It cannot say:

1. How far a drain is from the hardware's limit on real disks and round trips, with jitter, and what the machines do meanwhile.
2. Whether a copy control that works on the rig also works there. 21 hosts with three drains answer these two.
3. What limits 36 drains among 600 hosts, once the copies no longer do.
