# 1399. One `eth_createAccessList` every 5 s made other clients' estimates fail

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** Three or four of five estimates got `unavailable`.
- **Cause:** geth applies its time limit only to `eth_call`, and the chain set none.
- **Fix:** The chain ends each call, estimate, access list and proof after 2 s, with the error that geth gives for
  `eth_call`.
- **Cost:** An estimate that needs over 2 s of geth fails. Others can still wait 2 s for their turn.
- **Test:** `TestAReadThatGethWouldNeverEndGivesUpItsTurn`.
