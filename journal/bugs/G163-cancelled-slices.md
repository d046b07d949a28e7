# G163: a catch-up from busy sources stopped for good

- **Found by** an independent model tester, in the fix of [P24](P24-hung-source.md). No release had it.
- **Symptom:** 27 volumes caught up from sources at 1 MiB/s. After 29 of 108 MiB they made no more progress.
- **Cause:** a fill cancelled each request after 5 s of silence, although the source was only busy with other fills and still served it. The timeout doubled for each pass, but a new pass started at 5 s again. So the sources served only cancelled requests.
- **Fix:** silence cancels a request only while another source's last slice took under 2 s, and no request has waited that long for it since. Only a reply renews that evidence, so a fill without progress stops cancelling.
- **Cost:** a fill that has had no data from another source waits 60 s for a hung one, as before.
- **Test:** `FillTest.NoSliceIsCancelledWhileAllSourcesAreBusy`.
