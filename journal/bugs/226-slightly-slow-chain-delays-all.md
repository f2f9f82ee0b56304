# 226. One slightly slow chain delays the receipts of all chains

- **State:** open
- **Found by:** an independent tester
- **How it showed:** Quay got its legs 60 ms late. For as long as that lasted, the median latency of requests that named
  only other chains was 55 to 69 ms instead of 6 to 13, against G26 and G41. A lag of 200 ms delayed no other chain.
- **Cause:** The fix of bug 17. The leader signs only once every chain that answers within `silence_limit` has
  acknowledged all earlier legs, whichever chains a reply names, and it signs the replies in order.
- **Fix:** None. We tried waiting only for chains that answer within 15 ms. That passes this bug's test, but widens
  bug 17 to every chain that is 15 to 80 ms behind, and a broken receipt is worse than a late one. For the same reason
  the fix of bug 17 stays. Holding back only the replies that name the slow chain would not help under load, when most
  frames name every chain. A real fix must sign and answer the promises of one frame separately, and was not built.
- **Cost:** none
- **Test:** `TestASlightlySlowChainDelaysTheReceiptsOfOthers` is expected to fail. The tester's script still fails.
- **Known issue:** A chain that is slow by less than `silence_limit` (80 ms) delays the receipts of all chains by as
  much, for as long as it is slow. No promise breaks.
