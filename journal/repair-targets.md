# Where a device's repairs go

## Problem

A device's repair took 3.3 h at 600 hosts, and a whole host's only 1.8 h. A third of a device's copies are local ones. Each repair preferred the guest's host,
which is the host of the failed device, and four copies then shared its 160 MiB/s.

The floor is the largest volume at one host's rate: 18 minutes for the 173 GiB of the model with 139 volumes on each host, and 53 minutes for 500 GiB.

## Options

Simulated with `remora-fleet --hosts 1800 --domains 45 --volumes-per-host 139 device-loss`, one run each. The second also had [groups](domain-groups.md) of three domains.

| Option | Three copies again | All copies local again | Copied |
|---|---|---|---|
| The guest's host while it has fewer than four repairs | 64 min, 98 volumes | 5.2 h | 11.5 TiB |
| **A host without another repair first; no other copy starts to a host with a repair** | 22 min, 102 volumes | 5.3 h | 11.5 TiB |
| A limit of one repair for each host | Not built. A small cluster, or a lost domain, has no idle host, and one slow copy would hold a host's whole rate. | | |

I expected more copying, because a local copy that is repaired elsewhere must be copied again. But the old rule already sent most of them elsewhere: it only delayed the four that stayed.
The second half of the rule keeps those later copies from slowing the guest host's own repair. The halves were not measured separately.

A volume above 280 GiB still takes over 30 minutes. Only splitting one repair over several targets would change that, and a replica lives in one store.

## Repairs with 600 and 1,000 hosts before this change

Simulated time until every volume has three online copies. The last two include the replacement delay.

| Loss | 600 hosts | 1,000 hosts |
|---|---|---|
| A device | 3.3 h for 35 volumes, 7.9 TiB | 4.3 h for 37 volumes, 9.6 TiB |
| A host | 1.8 h for 147 volumes, 29.5 TiB | 1.6 h for 144 volumes, 29.2 TiB |
| A domain | 8.1 h for 5,790 volumes, 1,163 TiB | 8.9 h for 9,546 volumes, 1,982 TiB |
