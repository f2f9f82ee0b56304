# 4082. After a stall, a request that waited was answered and admitted later than its limit

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With the sequencers stopped for 3 s, a request with a `min` got its receipt after 10.8 s. G10 says 8.5 s, and
  G16 9.5 s.
- **Cause:** The wait counted from the book's first sight of the request, and the gateway moved its own limit to match.
- **Fix:** Each request carries its arrival on the leader's clock, and the book takes its age off the longest wait. The gateway's
  limit never passes 9.5 s from the arrival. A hold for a chain's restart comes on top, as documented.
- **Cost:** Seven bytes for each request in the log, which is about 1%. The book's part starts at `finish-upgrade`.
- **Test:** `TestTheLongestWaitCountsFromTheArrivalAtTheGateway` and `TestAWaitThatBeginsLateEndsByTheRequestsLatestTime`.
