# 2125. Without an oracle, a late request stops its sender for 10 s

- **State:** partly fixed
- **Found by:** an independent tester
- **Kind:** slow or stopped
- **Known issue:** While no oracle answers, a late request can get `unavailable` instead of `expired`, as on an upgraded
  network. That holds up a client for 10 s, if it or the leader is of release 4.
- **How it showed:** With both oracles killed, a request whose block had closed got `unavailable`, and the payments
  behind it became late too. Release 4 said `expired` at once.
- **Cause:** Since bug 1325, `expired` needs a search of the record. The clients repeat `unavailable` for 10 s, and hold
  the later requests meanwhile.
- **Fix:** The book notes when a promise last broke. With its filter of early promises, that rules out a broken promise,
  and `expired` then stands without an oracle. Otherwise the error has `limitsPassed`, which both clients take for
  `expired` if their request is new.
- **What is left:** Other clients get `unavailable` while no oracle answers, for a grace period after a break, and for
  good after an override or an upgrade from release 4. The book does not know which earlier promises broke, so `expired`
  could be false there.
- **Cost:** A number in the book's checkpoint, and a flag on the wire.
- **Test:** `TestTheBookRulesOutABrokenPromiseOnlyIfItKnowsAll`, `TestARequestThatHasJustExpiredNeedsNoOracle`,
  `TestANewRequestExpiresAlthoughTheGatewayIsInDoubt`. `TestALateRequestNeedsNoOracleAfterAnUpgrade` is expected to fail.
