# G100: an owner that lost its links to three members waited without end

- **Found by** an independent model tester, as a regression of 0.5.0. All members were up, and reached the other hosts.
- **Cause:** a new spare counts once a quorum of witnesses has stored its record, and the owner asked them only directly.
- **Fix:** while a new member waits and no quorum is reachable, a serving owner also sends each failed witness its heartbeat through every streaming remote member.
  The witness cannot tell that from a direct heartbeat, and applies the same rules, so `model/witnesses.pml`, which has no links, is unchanged.
  The reply counts only toward the announcement. The owner then excludes the three, and the new spares become witnesses.
- **Limits:** the relays are members, so one of them must reach the witnesses, and a host of 0.5.0 relays nothing. A takeover still needs direct links, because it reads the members' tails.
- **Not built:** a relay for all of a link's traffic. It would hide the failure, and put a second hop into each write.
- **Tests:** `OwnerThatLosesItsLinksToThreeMembersContinues`, `OwnerThatLosesItsLinksToAllMembersContinues`; the mutation `relay_awaits_the_witness`.
