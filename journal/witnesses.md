# Witnesses: membership changes that need no trust in etcd

## The problem

A new member counted once one earlier member had stored it. One member need not intersect a seal, which may lack two hosts. So
after a rollback of etcd a fenced owner added spares and served (L19), and a recovery had to count absent hosts across the
cluster (L7, L71): three absent hosts of 12 left 18 of 24 volumes unproven.

Three witnesses intersect every seal. They survive two failures only among five members, so a volume now has two spares.
[replication.md](../docs/replication.md#witnesses) has the rules.

## Options

| Option | Result |
|---|---|
| Take no lease from etcd, and change nothing else | A model reviewer ran it: the fenced owner still read and wrote, through new spares. |
| Three previously *counted* members store each change | A model reviewer's prototype. Safe in 500 seeds, but 26 did not converge. Its code was not kept, so the causes below are from analysis. |
| A majority of all listed members | Not built. Dead members stay listed until a repair ends, and would count against it. |
| Three witnesses, recorded separately from exclusions | Chosen. The first version left 2 of 500 seeds unconverged, and 6 of 4,000. |

Counted members make bad voters, because an exclusion shrinks them to three. If one of those then fails, nothing can include the
others again, even with four of five hosts up (`ExcludedWitnessesVoteForTheirOwnInclusion`). A volume of three members could survive
no failure at all. So an excluded member keeps its vote until five others have one, and three witnesses have a quorum of two.

In the unconverged seeds that were examined, a cluster of four hosts had one wiped and one destroyed. With four witnesses the other two
intersect every quorum, so they now suffice. With three, the remaining one cannot know what the others did; the simulated operator now
replaces the host.

## What the model found

`model/witnesses.pml` came before the code: 10.7 million states with three changes, and 76 million with four. Both finds need a
swap that a takeover saw and its sender did not, followed by a rollback.

- Three witnesses that became five in one swap let a seal of three miss two of the original three. They now gain one at a time.
- A member whose removal had expired kept its vote, and completed a quorum that the takeover had not needed to seal. It is now announced anew.

The model restores only earlier states of one history. A second restore, into a history that the first had abandoned, is not modelled.

## Wrong guesses

- **"A lost store counts as a witness."** It may have voted for the other owner before it was lost. It is waived only once all others have voted.
- **"Then any number may be waived."** The model loses one store. An independent model tester replaced the three sealed disks one at a time,
  each with its repair, and then rolled etcd back: the fenced owner read old data. Three lost stores now need the operator.
- **"An exclusion restores the promise of `min_durable_copies`."** A dead spare stays a witness, so after two more losses the takeover waited.
  The figure now stays at 2 until the spare's substitute is a witness.

## Spares

A domain holds at most two members, so three domains give 2 + 2 + 1, and the loss of one leaves a quorum. That replaces the spare that a
slow copy used to get (P7). The stream used to send a late write to every spare. It now selects as few as complete a quorum, so the second
spare receives a write only if two members are late or dead.

## Costs

- One more heartbeat in four, and one more swap for each added or included member.
- Three silent members of five, or two of four, now need `host remove`; new spares used to end that wait. That includes the loss of two of three domains.
- With fewer than five domains, a write that a copy has missed may span two domains instead of three.

## L19 with three or four hosts

The first version let etcd alone confirm a reading owner in such clusters, so that reads survived two failures. But an owner that hears from
one host of three cannot tell two dead hosts from two that have taken over before a rollback of etcd. So it either waits or can be wrong. It now waits:
every seal, opening and lease needs a quorum, in a cluster of any size. That deleted the special cases, which the model never had.

| Special case | Decision |
|---|---|
| Two of four witnesses suffice once a third is lost, in a cluster of four hosts | Deleted. The number of hosts comes from etcd, and a rollback can hide a fifth. |
| Two lost stores of three are waived | With a fourth host they were a quorum that could commit, so they now need the operator. |
| The same in a cluster of three hosts | Kept, although it permits [L86](bugs/L86-two-lost-stores-of-three.md). Such a takeover has committed nothing, unless the rollback also hides a host. No record of it is left on any known host, so an operator's confirmation would add no evidence. |

The cost: with two of three or four hosts down, reads and takeovers wait for one of them, or for `host remove`. Three process tests and three
scenarios had used a takeover without a quorum as their set-up. They now require that it waits, or supply the quorum.

A command can still act on a rolled-back record, such as a detach that finds nothing to do. That serves no data, and the next freeze exposes it.

## G89: from four witnesses to three

Two of four witnesses prove a record, because a change needs three. So the quorum could fall to two only once the three remaining hosts had
stored the removal, and the loss of one of them in between stopped the volume. With four hosts, every relocation passes through that state.

| Option | Result |
|---|---|
| Always require three of four for a proof | Every volume of four members is unproven after two losses. |
| Let the removed member vote until the others have stored its removal | Its tombstone deletes the replica that holds the vote. |
| Demote the member in place | Avoids the state in a relocation, but not in a drain. |
| Mark the record as shrinking, wait until three have stored that, then remove and lower in one swap | Chosen. Only a marked record needs three for its proof. It costs one swap and one round of heartbeats. |

The model has 16.9 million states with it. A detach also waits up to 1 s for a third member, instead of failing while a new spare is being announced.

## G69

An owner stops counting a member before the swap that excludes or removes it, and cannot count it until etcd answers. Letting the witnesses
undo an exclusion was considered. But if the other two holders of a later write are then destroyed, a takeover trusts the record, and loses
that write without an error. The window is also no different from an outage that begins just after the swap. It stays, as part of the contract.
