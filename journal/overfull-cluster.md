# A cluster that is fuller than the sizing rule allows

## Problem

Six hosts held twelve volumes, under random overwrites and migrations. Reads and discards always completed.

| Stores | Used | Fault | Writes |
|---|---|---|---|
| 512 MiB | 83% | None | Never waited |
| 512 MiB | 76% | One host off for 70 s | Some waited until it returned; five hosts cannot hold that much |
| 256 MiB | 74% | The same | All twelve volumes stayed stalled after it had returned |
| 256 MiB | 69% | One volume grows to 160 MiB | Five of its eight neighbours stayed stalled, beside stores at 49% and 59% |

Each rule that protected a full store also blocked a step that would have freed space in one.

| Rule | Consequence | Now |
|---|---|---|
| A nearly full store takes no fill | The returned member could not catch up, although it lacked only overwrites. So no spare was trimmed. | A catch-up may use the margin |
| All spares receive while a member is missing | A spare past its limit of 79% kept growing while another had space, to 86% | It gets nothing while a quorum has space |
| A removal needs three other members that accept writes | With two of four copies on full stores, neither could go | Complete ones suffice if the removal frees space |
| The copy that a move replaces goes first | It could not while another was on a full store, and that one was kept | The copy on the full store goes first |
| A spare is removed before its host gets a moved copy, and no volume with surplus members moves | A stalled volume has a spare on every host that has space | The move promotes the spare |
| Relief moves the largest copy | The growing volume filled the next store, and its old one counted as relieved | The smallest moves, and a blocked move is cancelled |
| Admission counts percentages | It counted a promoted spare's bytes twice, and started copies that a small store blocks | It also uses the store's own limit |

The first three and the last were changed together, so the effect of each alone is known only from its unit test,
where it has one. The fourth came from a later failure of the same test.

## Uneven initial placement

In one run at 83%, two stores had seven copies each and filled while the volumes were first written. Two volumes had
a copy on both. They went on through their spares, so both copies fell behind, and the cluster had space to replace
only one of each volume. With two complete copies nothing could be removed, and nine volumes stayed stalled.

The load gave a spare the same 256 MiB as a copy, so it balanced members and not copies. A new volume's copies now go
to the hosts with the lowest load without spares, which gives each host six. The case at 83% had failed about once in
six runs; it then passed 24 of 24, and the two cases at 76% passed 8 of 8 each.

## The remaining cause

That removes one cause of the deadlock, which volumes that outgrow two of their stores could still reach. With a
replacement delay of 2 s, the balancer also moves copies while the volumes are first written, and stores still refuse
writes briefly. The case then failed again on a loaded machine. So while the cluster's usage is rising, a move
must now also leave its target with no more provisioned bytes than its source had.

Stopping a volume's writes while two of its copies are on full stores would keep them complete. But its guest would
then wait for a whole copy in every cluster, also one with space. The fix is to let an incomplete member go once the
others and the spares hold each of its writes three times, which changes the owner's rule for a removal:
see [G2](bugs/G2-overfull-deadlock.md).

## Not built

A store could accept every overwrite, however full it is. It learns only at a checkpoint which writes
were overwrites, so that would put a map lookup before each append.
