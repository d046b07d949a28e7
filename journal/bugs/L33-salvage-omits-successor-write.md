# L33, N8: a salvage omitted a write that a survivor held, and exited with 0

**Found by** an independent model tester who followed up earlier leads. The manual admitted N8.

**Symptom.** An unprepared migration's destination wrote before etcd showed it, and died with all members but one. The
salvaged image lacked that write.

**Cause.** The survey accepted tail records only from the opened epoch and from a recorded successor's.

**Fix.** Every later epoch in a tail is a successor's, and extends the stream even if no survivor has the release.
An incomplete salvage keeps its copy, prints its report, and exits with 1.

**Cost.** A script that expects exit code 0 from an incomplete salvage must read `is_complete` instead.

**Tests.** `AppliesTheTailOfAnUnrecordedSuccessor`, and `run_incomplete_salvage()` in `test_salvage.py`.

**Wrong guess.** Using the successor that `find_stream_end()` returns is not enough: a spare can hold the write
without the release.
