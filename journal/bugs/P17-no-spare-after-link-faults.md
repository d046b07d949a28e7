# P17: a volume had no spare long after its link faults had ended

- **Found by** an independent model tester, as a lead: no spare for 80 s, with health ok and three idle hosts.
- **Cause:** a volume avoids a host on which its member took no writes, for a period that doubles up to 1,024 replacement
  delays. Only a repair or a stall overrode that.
- **Fix:** after a minute, such a host receives the spare if no other can. Copies still avoid it.
- **Cost:** while the fault lasts, a spare is added and removed once in each replacement delay plus a minute.
- **Test:** `SpareReturnsWithinAMinuteAfterRepeatedLinkFaults`.
