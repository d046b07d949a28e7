# G5: a deputy fenced a live owner

**Found by** an independent model tester of earlier leads.

**Cause.** The deputy asked only its own replica for signs of an owner, and took a failed probe for none.

**Fix.** It asks every member that counts. It claims only if none has heard from an owner, and the silent ones are on
fewer than three hosts. With three silent ones, its takeover could not finish anyway.

**Tests.** `OwnerChangeTest.DeputyDoesNotFenceAnOwnerThatItsOwnHostCannotReach`.
