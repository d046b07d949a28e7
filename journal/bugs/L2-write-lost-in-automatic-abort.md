# L2: a write was acknowledged and never applied

**Found by** an independent model tester of the protocol. A write waited on a cut-off source, the destination took over,
and the resumed source got the volume back. The write then succeeded, but reads returned the old data.

**Cause.** A new epoch completed every waiting write up to its commit point, on the assumption that nobody else had
appended. The takeover had dropped the write, and the destination's release for the abort had taken its sequence.

**Fix.** When an abort starts, the source completes only the writes up to the predecessor's `release_sequence`, which is
where its own epoch ended, and queues the others again. An abort is the only way for an attachment to serve after
another has appended: a deputy appends nothing.

**Tests.** `ResumedGuestTest.WriteThatATakeoverDroppedRunsAgainAfterTheAbort`.
