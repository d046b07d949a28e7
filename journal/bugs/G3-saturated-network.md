# G3: guests that saturated the network stalled each other

**Found by** an independent model tester under stress. With 48 guests on a link of 1 Gbit/s, 119 MiB/s were sent and 8 acknowledged.

**Cause.** A heartbeat queues behind the appends of all volumes, and timed out after 3 s. The owner then forgot the acknowledgements
that were still to come, and sent every uncommitted record again, which kept the queue above 3 s.

**Fix.** A heartbeat's timeout starts again while earlier calls on its connection are being answered and no later one has been. A
silent peer still fails the connection, and a hung disk still lets the heartbeat time out.

The queue is still bounded only per volume, so a guest's latency on a saturated link grows with the number of busy volumes.

**Test.** `ChannelTest.HeartbeatTimesOutOnlyOnceTheQueueBeforeItHasStoppedAdvancing`.
