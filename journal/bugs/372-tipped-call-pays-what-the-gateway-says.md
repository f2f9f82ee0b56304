# 372. A gateway that lies about the base fee takes the balance of a call that sets a tip

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A proxy raised `baseFee` in `keelhaul_network`. A transfer of 1 wei with a tip of 1 gwei then cost
  hundreds of ether, in both clients.
- **Cause:** Since the fix of bug 59, the signed tip had a random part of up to the base fee, which only the fee cap
  kept from being paid. Both numbers came from the gateway. And any later gateway could replace a chain's base fee or
  name.
- **Fix:** The random part is below 2^24 wei whatever the base fee, so the chain itself holds the price to its true base
  fee, the tip and that part. A client refuses a description of the network whose chains differ from those that it
  knows.
- **Cost:** Two equal calls with one nonce are the same transaction once in 17 million times, and no longer once in 100
  million. A lie about the base fee can still cost 0.017 gwei a gas, and the call ends in `outcome_unknown`, since its
  penalty looks wrong. The first gateway is still trusted for the chains' names.
- **Test:** `TestAnOverstatedBaseFeeDoesNotRaiseATip`, `TestALaterGatewayCannotChangeAChain` and their counterparts in
  the SDK, which fail without the fix.
