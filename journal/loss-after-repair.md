# A salvage after a finished repair

## Problem

Two hosts and etcd were lost a second or two after a repair. `min_durable_copies` had been 3, yet the volume needed a salvage. An
independent model tester saw it once ([W97](bugs/W97-salvage-of-an-unfinished-restore.md)), and an audit in 1 of 16 attempts.

## Cause

The placement service removes the dead member shortly after the repair. Until then the member is listed, and excluded. A takeover ignores
an excluded member, and so did `min_durable_copies`. A recovery did not: with the two destroyed hosts it counted three unseen
members, for which `--accept-unproven` has no effect.

`test_loss_after_repair.py` stops the placement service during the copy, which holds that state. Against 0.4.1 it fails
with four, five and seven hosts.

## Fix

- `--accept-unproven` ignores an excluded member if a surveyed one has every write that counted it. The operator must still accept,
  because three unseen hosts may have changed the owner.
- An exclusion that only etcd has does not survive etcd. That state lasts while the owner misses the swap's reply. So
  `min_durable_copies` is 3 only once three hosts have stored the exclusion.

## Rejected

- Reporting 3 only after the removal hides the window, but the volume would still need a salvage.
- The first guess was that a small repair ends before the exclusion's 2 s. `volume show` already covered that.
