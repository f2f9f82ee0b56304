# 2125. Without an oracle, a late request stops its sender for 10 s

- **State:** partly fixed
- **Found by:** an independent tester
- **Kind:** missed answer
- **In short:** While no oracle answers, a late request can get `unavailable` in place of `expired`.
- **Known issue:** While no oracle answers, a late request can get `unavailable` with `limitsPassed` in place of `expired`. A
  program that does not read that field keeps repeating it (G28).
- **Expected to fail:** `TestALateRequestExpiresWhileNoOracleAnswers`.
- **How it showed:** With both oracles killed, a request whose block had closed got `unavailable`, and the payments
  behind it became late too. Release 4 said `expired` at once.
- **Cause:** Since bug 1325, `expired` needs a search of the record. The clients repeat `unavailable` for 10 s, and hold
  the later requests meanwhile.
- **Fix:** The book notes when a promise last broke. With its filter of early promises, that rules out a broken promise,
  and `expired` then stands without an oracle. Otherwise the error has `limitsPassed`, which both clients take for
  `expired` if their request is new.
- **Cost:** A number in the book's checkpoint, and a flag on the wire.
- **Test:** `TestTheBookRulesOutABrokenPromiseOnlyIfItKnowsAll`, `TestARequestThatHasJustExpiredNeedsNoOracle`,
  `TestANewRequestExpiresAlthoughTheGatewayIsInDoubt`. For what is left,
  `TestALateRequestIsToldThatItsLimitsHavePassedWhileNoOracleAnswers`.
- **Later:** After an override, the book vouches again for a request whose `min` lies beyond the lost log.
- **Still open:** Only the record knows which promises broke before release 5, or which of the last grace period's was this request's. While no
  oracle answers, `expired` could be false there. The refusal is then `unavailable` with `limitsPassed`, which is as final.
- **Why it is no limit:** The members have the record too, and only lack an oracle's index of it. Nobody has tried to ask them.
