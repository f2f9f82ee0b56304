# 6. A request is refused, and is executed all the same

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A gateway was paused for 4 s. Its clients gave up and were refused at the other gateway. The first
  then woke, and forwarded their requests.
- **Cause:** A request's time limits began when the gateway read it, however long it had waited in the socket. After a
  pause, the Forwarder sent before it looked for expired requests. It also sent the requests of clients that had gone.
- **Fix:** A request that is read just after a stall counts as having arrived when the stall began (`gateway/stall.go`),
  and expired requests end before anything is sent. Nothing is sent, or sent again, for a client whose connection is
  closed. No gateway can recall a copy that is already on its way to the log, so after silence a refusal at another
  gateway still speaks of that attempt alone, as G10 says. It is for the client to treat that as an unknown outcome. A
  long backlog outlasted the 250 ms: see bugs 198, 228 and 236. No server can fix the rest. Let the first gateway's copy
  be in the network, and the second gateway be cut off from all other nodes. The second cannot tell the retry from a
  first attempt, which it must refuse as `unavailable` within 3 s. The leader cannot tell the copy from a request that
  was never retried, which it must admit. Neither hears of the other. So a book that remembered its own refusals would
  only narrow the case, and only the client, which made both attempts, can know. Both of Keelhaul's clients do report
  `outcome_unknown`.
- **Cost:** After a stall of 2 s or more, a gateway refuses new requests as `overloaded` for 250 ms.
- **Test:** `TestARequestThatMayHaveWaitedThroughAStallIsNotForwarded`, `TestARequestThatExpiredDuringAStallIsNotSent`
  and `TestNothingIsSentForAClientThatHasGone`, which fail without the fix. An independent tester's script now passes.
  `TestACopyThatWasOnItsWayIsNotAdmittedAfterARefusalElsewhere` is expected to fail.
- **Known issue:** If a request got no answer or `outcome_unknown`, a copy of it may still be on its way, and can be
  executed after a retry was refused. Treat the outcome as unknown, and send the same request again rather than a new
  one.
