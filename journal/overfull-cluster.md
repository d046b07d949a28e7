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

## Not built

A store could accept every overwrite, however full it is. It learns only at a checkpoint which writes
were overwrites, so that would put a map lookup before each append.
