# A commit spans two domains

[L80](bugs/L80-one-domain-acknowledges.md) showed that the planner cannot keep a quorum out of one domain: migrations, repairs and emergency spares
all add members before any can leave. So the owner must enforce it. These options were compared by reasoning, not by measurement.

| When does a commit need a second domain or zone? | Consequence |
|---|---|
| Always | A cluster whose hosts were relabelled into one domain, or a `spread` volume in a single zone, never writes again. |
| If the cluster has one | `volume place --zones spread` stops writes until a member has moved, and for ever if the other zone is full. So would the upgrade. |
| If a reachable member is in one | A partition waives the rule exactly when it matters. |
| **If a listed member is in one** | A partition waives nothing. After a permanent loss, the ordinary replacement of the dead members ends the wait. |

**Not in `has_quorum()`.** That function also decides read leases, removals and whether a record is stored. With the rule there, the dead members of a
lost zone could never be removed, and reads would stop too.

**A takeover is exempt** if no other domain answers. It copies the previous epoch's tail, and only a serving owner removes members. So a failover into the
surviving one of two zones would never finish. An acknowledged record of that tail has been in two domains already.
The price: if a guest stays connected through such a takeover, its waiting writes that the takeover adopts complete on three hosts of one domain.

**The spare leaves after the copy is listed.** Removing it first would close the remaining window, but a prepared migration could then not start its copy, since
the preparation is one swap. The tester's random moves met this case in 22 of 34 moves with three racks.

**The takeover still waits for three missing members,** even if they share a domain. Using the rule there would also need it in the witnesses' quorum, and a
proof that no owner of an earlier release has written.
