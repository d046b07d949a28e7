# G165: expired slices starve catch-ups

- **Found by** an independent model tester. It is older than the copies' worker threads.
- **Trigger:** four hosts, of which three have `copy_rate_min` and `copy_rate_max` of 1 MiB. While the fourth is down, 128 KiB change in each of 32 chunks of its 107 volumes. It then returns.
- **Symptom:** the rate halves after 60 s, and is zero from 125 s on, at 184 of 428 MiB. 63 volumes stay at two copies. With 54 volumes the catch-up ends.
- **Cause:** each fill has up to 32 slices in flight, and nothing bounds their sum. Once a source's queue exceeds `kSliceTimeout`, each request expires and is
  repeated, while the source still serves the expired ones. By that estimate, 144 volumes need about 80 Mbit/s.
- **Fix:** a slice's timeout counts from the last slice that its channel has received. No slice is repeated while its source makes progress, wherever the queue is.
  A source that dropped old slices would restart long chunks, and a bound for each target would not bound the sum of several.
- **Tests:** `FillTest.CompletesAlthoughTheSourcesQueueOutlastsTheTimeout` and `ChannelTest.SliceTimesOutOnlyOnceTheServerAnswersNoOtherSlice`.
