# 1832. After a pause of its gateway, viem lost a filter's changes

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After a pause of 13 s, 14 of 20 clients had lost all blocks of the pause, with no error.
- **Cause:** The poll that viem had given up still ran, and raced with its repeat. A poll's age counted from when the gateway
  read it, and a call goes on for half a second after its client has hung up.
- **Fix:** The age includes the stall, as that of a request for a promise does. A poll that has waited through a stall also
  waits until a hang-up would have ended it.
- **Cost:** Such a poll takes 1 s longer, and after a stall of over 8 s it leaves its changes to the next. A pause that
  begins while the gateway moves the filter on still counts as a lost answer; see 424.
- **Test:** `TestAPollThatHasWaitedThroughALongStallOfItsGatewayTakesNoChanges`,
  `TestAPollWhoseClientHasLeftDuringAStallTakesNoChanges`
