# Proving a recovered record by its members

## Problem

A recovery must show that the newest record it has found is current. A membership change used to need any three hosts and one earlier
member, so the proof was "all members seen, or all hosts of the cluster but two". With 3 of 12 hosts absent, 18 of 24 volumes were unproven.
Counting the cluster's hosts without etcd also needed a count in every label, another in the generation, and three records of replaced
stores (L7, L57, L71), and it still missed a host that had joined unnoticed.

## Design

A change now needs a quorum of the earlier record's witnesses. A record is proven if its unseen witnesses are fewer than that quorum.
A replaced, formatted or rolled-back store is simply unseen, because the record names the store. Nothing else about the cluster matters, so the counts,
`replacement_revision`, `lost_store_digest`, the `replaced-store` keys and the exception for an intact etcd are gone.

With 3 of 12 hosts absent, 1 of 24 volumes was unproven in each of three runs: the one with members on all three.
The cost is in small clusters. If two of a volume's three stores are lost together with etcd, its data is now unproven, and the operator accepts it.

## What the review of the rule changed

| Case | Result |
|---|---|
| A lost store or a removed host counts as a witness of a change, and then returns with the old record. | It would pass for a seen witness. So the owner waives one only if every absent witness is lost or removed. |
| `--accept-unproven` ignores every unseen member that is excluded. | Rejected. It and two other unseen members can hold the only copies of old blocks. It is ignored only if a surveyed member is complete through the exclusion. |
| Five witnesses also prove the attachment. | Not used. The check that every seal includes a surveyed member costs nothing with three seen members, and holds below five hosts too. |
| A member with a deletion marker | Unseen: it may have witnessed a change before its removal. With two more absent, the volume is unproven, which the count of hosts would have proven. That lasts from a removal until the next heartbeat. |

## Records of earlier releases

They have no witnesses, so they need all members, until their next owner writes the field. Keeping the count of hosts for them was
rejected: it is the code that this design deletes, and it is wrong in L7's last case. The cost is that such a volume, if detached since the
upgrade, waits for one absent member or for `--accept-unproven`.
