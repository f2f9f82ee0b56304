# 2125. Without an oracle, a late request stops its sender for 10 s

- **State:** open
- **Found by:** an independent tester
- **How it showed:** With both oracles killed, a request whose block had closed got `unavailable`, and the payments
  behind it became late too. Release 4 said `expired` at once.
- **Cause:** Since bug 1325, `expired` needs a search of the record. The clients repeat `unavailable` for 10 s, and hold
  the later requests meanwhile.
- **Fix:** None was built. The book's word could do for limits that have only just passed. But its filter of broken
  promises lacks those of release 4, so `expired` could then be false after an upgrade.
- **Test:** `TestARequestThatHasJustExpiredNeedsNoOracle` is expected to fail.
