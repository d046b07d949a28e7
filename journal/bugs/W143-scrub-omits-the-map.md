# W143: a copy with a damaged page of the block map counted as durable

- **Symptom:** a corrupt page was found only when a request needed it, which could be the repair that relied on this copy.
- **Cause:** the scrub takes a segment's blocks and checksums from its summary, so it read no page.
- **Fix:** after the nth of N segments, the scrub reads the pages and history rows of the nth of N parts of each replica's chunks. That needs no stored position of its own, and bypasses the page cache. A corrupt page takes the store out of service, as in any read.
- **Not chosen:** looking up each scrubbed block would cost one page read for each block of an aged store, instead of one for 64.
- **Test:** `BitRotTest.ScrubFindsACorruptMapPageThatNoRequestReads`.
