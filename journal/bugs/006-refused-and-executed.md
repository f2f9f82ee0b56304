# 6. A request is refused, and is executed all the same

- **State:** limit
- **Found by:** reading the journal and the documents
- **How it showed:** A gateway was paused for 4 s. Its clients gave up and were refused at the other gateway. The first
  then woke, and forwarded their requests.
- **Cause:** A request's time limits began when the gateway read it, however long it had waited in the socket. After a
  pause, the Forwarder sent before it looked for expired requests. It also sent the requests of clients that had gone.
- **Fix:** A request that is read just after a stall counts as having arrived when the stall began (`gateway/stall.go`),
  and expired requests end before anything is sent. Nothing is sent, or sent again, for a client whose connection is
  closed. A long backlog outlasted the first fix: see bugs 198, 228, 236 and 281. What remains is a copy that is delayed
  in the network. A book that remembers its refusals for 10 s, and meanwhile refuses the same request from any other
  gateway, was tried. It passes the test below, but was not kept: it refuses every honest retry at another gateway too,
  whatever has changed, against G10's "a refusal reserves nothing", and it only narrows the case. Closing it is
  costly, for two reasons. (1) Take two runs. In one, a client's first attempt is held up on its way to a gateway, its retry
  is refused, and then the first attempt arrives. In the other, the client's only attempt is refused, and it then tries
  again. Every node receives the same bytes at the same times in both, since a request names no attempt and no time, and
  a wallet's transaction cannot. So the nodes do the same in both. Admitting is this bug. Refusing means that a request
  that was refused once can never be admitted, for any delay is possible. (2) A gateway that is cut off must refuse a
  retry as `unavailable` within 3 s, and no other node hears of that, so the leader must admit the first copy like any
  request. Only the client knows of both attempts, and both of Keelhaul's clients report `outcome_unknown`. A copy that
  is delayed inside the network now dies with its attempt: each frame names the time, on the leader's clock, at which
  its gateway gives up its last request, and the leader drops it after that.
- **Cost:** After a stall of 2 s or more, a gateway refuses new requests as `overloaded` for 250 ms.
- **Test:** `TestARequestThatMayHaveWaitedThroughAStallIsNotForwarded`, `TestARequestThatExpiredDuringAStallIsNotSent`
  and `TestNothingIsSentForAClientThatHasGone`. For a request with an expiry,
  `TestACopyThatWasOnItsWayIsNotAdmittedAfterARefusalElsewhere` and `TestExpiredIsFinalWhateverALaterLeadersClockShows`.
  For a late frame, `TestAFrameThatItsGatewayHasGivenUpIsDropped` and
  `TestAFrameEndsOnTheLeadersClockWhenItsRequestsBecomeUnknown`.
  For a request without limits, `TestADelayedCopyIsNotAdmittedOnceItsNonceIsCancelled`.
- **Later:** Keelhaul's clients give every request a last block, so every doubt ends in a receipt or in a final
  refusal. Anyone can end it at once, by using the nonce; see [replacing-by-nonce.md](../replacing-by-nonce.md).
- **Limit:** A wallet's transaction names no time, so a delayed first copy and a new attempt are the same bytes. A node that refuses
  the one refuses the other, and no transaction could be sent again once it was refused, against G10 and G43. Ethereum's nodes
  have the same limit.
