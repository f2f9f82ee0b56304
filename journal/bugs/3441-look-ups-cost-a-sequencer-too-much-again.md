# 3441. One address's look-ups take a quarter of a sequencer's core

- **State:** fixed
- **Found by:** the script of [bug 1406](1406-look-ups-storm-the-sequencers.md), run again
- **How it showed:** 450 calls of `keelhaul_getTransactionStatus` a second cost one sequencer 0.23 to 0.30 cores, in four runs. Release 5 took
  0.06 and 0.07 in turn with them. Public calls are to take at most 0.1.
- **Cause:** Since 8e6bfa5e, a round of look-ups may begin 5 ms after the one before, and not 40. Each round makes a handshake.
- **Fix:** Five rounds may begin quickly, but the mean stays at 25 a second. The script holds again.
- **Cost:** At a gateway with more look-ups than that, each waits up to 40 ms, as in release 5.
- **Test:** `TestAFewLookUpsWaitForNothingAndAStreamOfThemMakesFewTransfers`
