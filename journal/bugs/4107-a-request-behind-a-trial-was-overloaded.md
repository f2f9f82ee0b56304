# 4107. A plain request behind one with `mustSucceed` got `overloaded` from an idle gateway

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A fake leader answered the first request of a batch after over 2 s, as a failover may.
- **Cause:** The time behind the trial counted as time in the queue. A second trial met the same, and also had only 1.5 s from the
  arrival.
- **Fix:** Lines and trials come after the queue, and have until half a second before the one deadline of their request. See
  [one-record-for-each-request.md](../one-record-for-each-request.md).
- **Cost:** Without a leader, such requests get `unavailable` after up to 4.5 s, and not 3 s.
- **Test:** `TestRequestsBehindATrialKeepTheirOrderAndOutlastAFailover`.
