# 263. A leader whose link from the gateways lags keeps the lead, and no request is answered

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A follower with 6 s of delay from the gateways won an election. Every request then ended in
  `outcome_unknown`, while two healthy sequencers stood by.
- **Cause:** The fix of bug 109 counted any acknowledgement of a heartbeat, however old.
- **Fix:** An acknowledgement names its heartbeat. If a follower's heartbeat takes over 1 s, that gateway does not count
  as reached until one is quick again. So such a replica hands over as soon as it leads. A lag that begins at the leader
  is noticed by its silence, as before. A leader's own late acknowledgements do not count against it, because overload
  delays them too, and an election would not help (G16). So a delay that grows at the leader with no gap of 200 ms is
  taken for overload. Bug 285 has since bounded that, and bugs 283 and 284 have corrected the count.
- **Cost:** New fields in two messages.
- **Test:** `TestASuccessorWhoseLinksFromTheGatewaysLagHandsOver`, which fails without the fix, and
  `TestTheLeadStaysWhenTheLeadersOwnLoadDelaysTheGateways`. The tester's script now passes.
