# 4615. One member's key can give a successor any ledger

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a test, a snapshot that one member had made up lay on a chain's disk, and the successor took its balances with no word. A member can
  put it there itself, since a chain stores the pages of whichever member sends them.
- **Cause:** A recovery took the newest page that any listed member had signed.
- **Fix:** A page beyond the surviving record needs the signatures of two members. Otherwise the plan stops, and asks for `--trust-pages` or
  `--ignore-pages`. So that an honest recovery is not asked, a chain's node gathers two signatures before it stores a page. It reads only the start of the
  transfer of pages from each member, so members of release 6 supply them too. It renews them at its start and every 10 minutes.
  The wait ends after 750 ms, and the node asks again later. To wait for good would stop payouts and rebuilds while one member is in reach. Not to wait
  would let any power cut under load end in that question.
- **Cost:** For each page, a chain's node opens one more connection to each member, and writes one more small file. While only one member answers, a
  payout can be 750 ms later. The rule holds from release 7 on, since older disks have one signature.
- **Test:** `TestOneMemberAloneCannotGiveASuccessorItsLedger`, `TestAChainHasTwoMembersSignEachPageAndWaitsOnlyBrieflyForThat`. The simulation's
  operator now answers that question with `--trust-pages`, and counts how often.
- **Elsewhere:** A hostile member's own disk can still hold a false checkpoint, as in bug 1512. And one member still says how long the last page stayed the
  last, so a lie can end the claims of the predecessor's last receipts. Both need blocks that several members sign.
