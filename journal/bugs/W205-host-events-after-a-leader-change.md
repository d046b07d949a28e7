# W205: no `host up` event after a change of the leader

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a host's last event stayed `host down`. A host that failed together with the leader had neither event.
- **Cause:** a new leader ignored a host until it answered, and then assumed that it had been up.
- **Fix:** after its first polls, and once the event log is loaded, a leader continues from each host's last event in the log.
- **Limit:** an instance logs no `host down` for a host that it has never reached, not even as a standby. That host may just have registered, and a new cluster would log false failures.
- **Test:** `HostEventsAlternateAcrossAChangeOfTheLeader`.
