# Witnesses: membership changes that need no trust in etcd

## The problem

A new member counted once one earlier member had stored it. One member need not intersect a seal, which may lack two hosts. So
after a rollback of etcd a fenced owner added spares and served (L19), and a recovery had to count absent hosts across the
cluster (L7, L71): three absent hosts of 12 left 18 of 24 volumes unproven.

Three witnesses intersect every seal. They survive two failures only among five members, so a volume now has two spares.
[architecture.md](../docs/architecture.md#witnesses) has the rules.

## Options

| Option | Result |
|---|---|
| Take no lease from etcd, and change nothing else | A reviewer ran it: the fenced owner still read and wrote, through new spares. |
| Three previously *counted* members store each change | A reviewer's prototype. Safe in 500 seeds, but 26 did not converge. Its code was not kept, so the causes below are from analysis. |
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
- After a fourth member's removal, the quorum falls to two only once the other three have stored that. A host that is lost in between needs
  `host remove` (3 of 12,000 seeds). Lowering it in advance would leave every volume of four members unproven after two losses.
- With fewer than five domains, a write that a copy has missed may span two domains instead of three.

## G69

An owner stops counting a member before the swap that excludes or removes it, and cannot count it until etcd answers. Letting the witnesses
undo an exclusion was considered. But if the other two holders of a later write are then destroyed, a takeover trusts the record, and loses
that write without an error. The window is also no different from an outage that begins just after the swap. It stays, as part of the contract.
