# 4038. A payment that landed just before its chain joined is said to be replaced

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `getFates` said `replaced`, and `keelhaul cancel` that the payment could never land.
- **Cause:** Both clients, the chain's node and the gateway took a chain that has block 1, or a complete record, to know every transaction. A joined
  chain begins with used nonces.
- **Fix:** `keelhaul_network` gives such a chain `broughtState`. A nonce below the sender's at block 0 is `pruned`, in both clients and for a wallet's
  resend.
- **Cost:** Once such a chain has pruned the state of block 0, an old nonce that cannot be placed is `pruned` too.
- **Test:** `TestAChainJoinsAndLeavesWithItsState`, and two cases of `replacements.json` in both clients.
