# 3362. A gateway that starts in a flood keeps the leader's queue long

- **State:** fixed
- **Found by:** the gateway's model
- **How it showed:** Light clients of all gateways waited 600 ms for as long as the flood lasted (G16).
- **Cause:** A cut leaves two usual round trips of work. A gateway took its first round trip for the usual one, although that was all queue.
- **Fix:** The first counts as at most 50 ms. A longer one is learned in a few calm seconds, as any rise is.
- **Cost:** Gateways that have had no calm seconds, at a round trip of 160 ms or more, fall under [bug 3363](3363-a-flood-behind-a-long-round-trip.md).
- **Test:** `TestAGatewayThatStartsInAFloodDoesNotKeepItsQueue`, which fails without the fix.
