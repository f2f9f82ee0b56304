# 313. The TypeScript SDK sends a gateway more claims at once than it relays, and some expire

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Of 6,000 receipts that were claimed through gateways, 1,516 were never recorded. The Go client,
  which had no limit at all, lost 26.
- **Cause:** The fix of bug 289 sent up to 2,048 claims at once. A gateway has at most 2,048 calls in progress at
  other nodes, and passes a claim that waits for its block on to several members.
- **Fix:** A batch has 8 claims, so that the 32 turns hold 256. The Go client's `WaitVerdict` now takes the same turns.
  Bug 344 came of this, and changed it.
- **Cost:** A client makes about 256 claims in each block, also at a member. In an outage, waits queue for their turns.
- **Test:** "no more claims are under way than a gateway relays" in the SDK and `TestABacklogOfClaimsTakesTurns`, which
  fail without the fix. The tester's script now passes, also with the Go client in the SDK's place.
