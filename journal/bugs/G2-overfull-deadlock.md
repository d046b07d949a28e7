# G2: an overfull cluster deadlocked writes

**Found by** the case `83-None` of `test_space.py`; see [overfull-cluster.md](../overfull-cluster.md). An independent model
tester of the store made it deterministic.

**Symptom.** A volume outgrew two of its stores and continued on spares. Only one new copy found a target. Both incomplete
copies stayed on the full stores, and the overwrites of a neighbouring volume waited until an operator freed space.

**Cause.** A removal needed three other complete members. That is stricter than the invariant: the second incomplete copy
and a spare together held a third copy of every write.

**Fix.** The planner proposes each incomplete member of a full store in turn, with `counts_partial_copies`. The owner
stops counting it, reads the other members' coverage, and removes it only if every committed sequence is on three hosts in
every chunk. `volume show` counts copies with the same function. An owner of 0.4.0 ignores the field and refuses.

A spare's coverage cannot be taken as reported: a delayed trim may have counted the very member that is being removed.
So only full members count up to the highest trim that the epoch has sent.

The first planner rule also proposed a member while another was catching up, and so removed a local copy whose store was
full for one second. A simulator scenario showed that. The rule now waits while any fill can complete a third copy.

A temporary planner that proposed every incomplete member exercised the owner's rule in 3,000 simulator seeds. None of its
261 removals broke the invariant, but nine seeds crashed: a refusal left the removal's timer running.

**Second cause.** With the two earlier changes of placement undone, `83-None` still failed 7 of 28 runs. There,
one store has seven copies and fills, and the spares that stand in for it then fill the only store with five. No volume
gets a fourth full member, so none can leave.
From that state no removal keeps three copies of every write, so the seventh copy must be prevented.

The balancer made it. It compared written bytes, and its rule for a filling cluster applied only after usage had risen by 1%,
and for 10 s. In 1 of 24 unchanged runs it moved a copy before that, and four more moves passed the seventh copy on.
A migration's local copy has the same effect. Now, if the cluster can hold all volumes fully written, no move for the band
overcommits a store, and copies leave an overcommitted one while they are still small. That can copy a volume that would never have grown.
With two volumes written first, and copies then paused for 45 s, the case deadlocked in 2 of 4 runs before this change and in 0 of 8 after it.
A first version ignored requested copies, so two moves of one round together overcommitted their target.

**Still open.** The same dead end remains in a cluster that is overcommitted as a whole, or if guests fill a store before
its move ends. A fix must move a spare's writes to another host, or reserve a copy's space against spares. Neither was built.

Removing redundant spares by the same rule was tried and withdrawn. Stalled volumes added them again at once, in a loop, and
the case failed 1 of 10 runs with the placement changes in force.

The tester's case still deadlocks in some runs. The likely cause is that two full stores accept records in turn, so that each
holds third copies. An attempt sent a member no more data after a refusal, while a quorum had space. The case then passed
4 of 4 runs, against 2 of 4, which is too few to judge. The attempt sends more to spares and is not merged.
Later, the case passed 44 of 44 runs on a loaded machine without the attempt, so it could not show a benefit. Why it no longer failed
is unknown. The attempt changes which members receive a write, and stays out. In the state of
`StalledVolumeHasAStepIfSparesFillEveryTarget`, every member holds a third copy and no other host has space, so no step is safe.

**Cost.** One inspection of each member per attempt. While the owner refuses, an attempt runs every 1.6 s.

**Tests.** `PartialRemovalTest` for the owner's rule, `FullStoreTest` for the whole path, and the planner's scenarios. `OvercommitTest` for the second cause.

**More tests:** `full_store_test.cc`, `ProposesTheOtherIncompleteCopyAfterARefusal`, `membership_test.cc`.
