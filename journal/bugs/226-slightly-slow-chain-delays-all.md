# 226. One slightly slow chain delays the receipts of all chains

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Quay got its legs 60 ms late. For as long as that lasted, the median latency of requests that named
  only other chains was 55 to 69 ms instead of 6 to 13, against G26 and G41. A lag of 200 ms delayed no other chain.
- **Cause:** The fix of bug 17. The leader signs only once every chain that answers within `silence_limit` has
  acknowledged all earlier legs, whichever chains a reply names, and it signs the replies in order.
- **Fix:** A reply that awaits only slow chains leaves in parts. The batch is signed once. The first answer defers the
  receipts that name such a chain, and a late answer follows as each chain catches up. That also covers a leader that is
  cut from one chain, whose acknowledgements then come through a follower.
- **Cost:** One more answer for each frame and slow chain. When a chain turns slow, other receipts wait up to 15 ms
  until the leader has measured that. A repeat whose batch must be signed again waits for the whole of its frame.
- **Test:** `TestASlowChainDelaysOnlyTheReceiptsThatNameIt` and
  `TestALeaderThatIsCutFromAChainDelaysNoReceiptOfAnother`, which fail without the fix. The tester's script now passes:
  the median on the other chains is 3 to 9 ms.
