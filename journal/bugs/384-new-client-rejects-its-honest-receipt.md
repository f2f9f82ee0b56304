# 384. In the first 10 s without oracles and settlement, a new client pays, and then calls the honest receipt invalid

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On a network over 180 blocks old, `keelhaul send` and the SDK ended in `outcome_unknown`, because
  the receipt's "signer is known to bind only up to 210". The payments were made.
- **Cause:** The gateway served its last list of signers without any settlement block, so a client that knew no earlier
  one counted from block 0.
- **Fix:** `keelhaul_network` states the block of its list as `listedAt`, also while `settlement` is null. Both clients
  count from it.
- **Cost:** One more field in the answer.
- **Test:** `TestTheListOfAShortOutageSaysItsBlock`, `TestANewClientAcceptsAReceiptInAShortOutageOfSettlement` and its
  counterpart in the SDK. The clients' tests fail without the fix.
