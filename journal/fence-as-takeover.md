# A fence is a deputy's takeover

`host fence` used a forced claim, which ignores a release. So the placement service first tried to find out whether the source had
released: from the destination's report ([W91](bugs/W91-fence-of-a-source-ends-its-destination.md)), then from the members
([W94](bugs/W94-G80-restarted-destination.md)). Each check raced with the switchover, or took silence for the absence of a release.
Only a seal answers the question, and the takeover has one.

The fence now claims as a deputy, and names the fenced host in the record. Whoever finishes the takeover follows the release as
usual, and then removes what is on that host. The command reads the record until it shows that. The same takeover fences a destination.

| Question | Options | Choice |
|---|---|---|
| May the fenced host claim? | It would be safe, since its own takeover removes it. But a host that reaches etcd and no member would supersede every deputy. | No |
| What replaces the fenced attachment? | A detached volume is attached without a lease wait, so the fenced host could serve a stale read. | The deputy, as an internal attachment |
| A prepared destination without a release | Always detaching ends a guest that already waits for a dead source. Always passing the volume on, or whenever a client is connected, blocks the VM's restart after a source has died in precopy. A preparation on a detached volume would be a new state for every command. | Detach only if the destination answers that no switchover has begun |

A destination that has lost its unrecorded epoch needs the same seal before it can read (G80). So a deputy starts without the
replacement delay when a down source has a destination that is up. The members must still agree that the owner is gone, which takes 5 s.

**Cost.** A destination that serves but is not recorded loses its epoch, and takes over again. Its guest waits for etcd and for a lease.

**Model.** The fence took `ownership.pml` from 9.5 to 12.2 million states. The first property, that a destination which has served
always keeps the volume, was wrong: a forced attach that precedes the fence has ended it. The model also let a successor use one
reply to its release twice, which no earlier takeover had exposed.
The first guard against that
also hid the violation of another rule.

**Mistakes that the simulator found.**

| Symptom | Cause | Fix |
|---|---|---|
| A fenced destination still read | The source authorized forwarded reads by a record whose swap etcd had applied, but not answered | They wait while such a swap runs |
| The fence passed the volume to a destination that had ended its guest | A failed preparation ended the attachment, although etcd had recorded it | Only the record ends it |
| A volume was deleted during a fence | The deletion took a fenced attachment for none, but a destination may have the right to the volume | It needs `--force` until the fence has finished |
