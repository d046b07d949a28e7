# Recording deletions and generations

## Problem

A recovery inferred both. Each inference had a counterexample, and each fix added a condition:

| Inference | Counterexample |
|---|---|
| Two hosts have deleted their replicas and fewer than three copies can remain, so the volume was deleted. | Two replaced stores count as possible copies, and a confirmed deletion is undone (W83). |
| Some volume was deleted since the recovery, so this absent one was. | The recovery had omitted it, and its guest gets EPERM (G79). |
| No volume was deleted since the recovery, so this absent one was omitted. | It was deleted earlier, and its guest waits for ever (G45). |
| The replicas' promises have the generation's number, so the recovery has seen the store. | A second recovery repeats the number without the store. That fix formatted a last copy, and was reverted (G84). |

The first and the last have one cause. Volume markers were already explicit, but nobody could trust a comparison of revisions,
because two generations can have the same number. The count of copies was a guard against that.

## Design

- The recovery draws the generation's id before the seal. A directory's label keeps the id of each generation in which its store has
  served or was sealed, and which one sealed it last.
- A deletion is a volume id, a revision, and the ids of the generations that preceded it, taken from the label beside the marker.
  One deletion decides if it has a higher revision than every copy of the record, and names the generation of each.
  An unknown id restores the volume, which loses nothing.
- The tombstones of `volume delete` carry the revision, so a host that was down writes the marker when it deletes its replica.
- A guest's host ends an attachment only for evidence about that volume: its deletion key, a list in the generation, or having read
  its record in the current generation.

`model/recovery.pml` checks the rules in 6.0 million states, and finds a lost write without any one of them.

## Options

| Option | Verdict |
|---|---|
| Unique generation numbers | Rejected. They order revisions and epochs, and two recoveries that share no host cannot agree on an order. Clocks would become a safety assumption. |
| A terminal record on three members before the key is deleted, outranked only by a later opened epoch | Rejected. Epochs repeat with the generation's number, just as revisions do. It also needs a state in which a volume is neither usable nor deleted, and three members, which a forced deletion lacks. |
| The generation's id in the marker and in the volume record | Rejected. It changes the store's format, and one id is not enough: a stale replica may be from any earlier generation. |
| Trusting any deletion with a higher generation number | Rejected on paper. Hosts A and B pass through generations 1 and 2 and delete the volume. Host C alone then opens another generation 1, restores the volume and writes to it. |
| One deletion key per volume | Rejected. It grows without bound. The 16,384 shared keys matter only to a host that has missed both the deletion and a recovery. |
| The ids in the label | Chosen. No store format changes, and the label of 0.4.1 already has the last id. |

Wrong guess: that the id in the seal is enough for G84. A host can store the seal and lose its reply. The recovery then continues without
it and may omit its volume, under the very id that the label has. So the generation also records whether it lists every sealed replica.

Second wrong guess: that any sealed store may be formatted once its volumes are listed. Simulator seed 2492 unmounted an intact store just
after its seal. It returned without a watermark and was formatted, although that needs only two other copies. The rule now covers only rolled-back stores.

Found on the way: a running daemon compared only the generation's number. It now freezes the metadata for another id, as a booting one did.

## Forced deletions

The review took them for unavoidably ambiguous, because the members may all be down. But a marker needs no replica, so any store can hold
it. The command now asks other hosts until three have it.

What remains cannot be removed. If no host is up, etcd has the only record of the deletion. After its loss, every disk and backup is
exactly as if the command had never run, and that recovery must restore the volume. The same holds for a recovery without every store that has
the marker. Failing the command instead would not undo the deletion, and `--force` exists for clusters whose hosts do not return.

Smaller limits, all of which restore a deleted volume and none of which deletes a live one: an inventory has the newest 1,024 markers of each
store; a label has the last 32 generations; releases before 0.4.1 wrote no volume marker.
