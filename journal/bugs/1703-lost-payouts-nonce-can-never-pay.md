# 1703. A payout that a successor had lost could never be repeated

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A later payout of the account had survived, and `payout --nonce 0` called the lost one settled.
- **Cause:** The account's nonce moved past nonces that no disk had.
- **Fix:** The account keeps those nonces as unused. The rules, the gateway and both clients take them.
- **Cost:** An optional item in the checkpoint, and `unusedNonces` in `keelhaul_getPayouts`.
- **Test:** `TestAPayoutThatASuccessorHasLostCanBeRepeatedAfterALaterOneHasSurvived`
- **Limit:** If a chain has credited payouts that no disk names, any of them may be this one, and the repeat gets `pruned`.
