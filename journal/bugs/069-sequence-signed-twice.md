# 69. Restored sequencers sign a sequence number again if the chain that knows it starts late

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** All sequencers started from a backup, and one chain came up a few seconds later. Two valid receipts
  had sequence number 2, and 950 ether of the bond was burned.
- **Cause:** The leader gave up on silent chains after 1 s, even after a unanimous election among suspect replicas.
- **Fix:** Such an election now counts only once settlement and every chain have reported the highest sequence number
  that they know (`sequencer/witnesses.go`). A chain answers that question in any phase, and the sequencers pass the
  answers on to each other. The number alone was not enough; see bug 255.
- **Cost:** Availability: after most sequencers have restarted, nothing is served while any chain is down, until it is
  started or the operator overrides. Any chain may be the only witness of the last promise, so none can be left out; see
  bug 24. After a power cut, the election follows settlement's instead of overlapping it. The wire version is 7.
- **Test:** `TestRestoredSequencersWaitForTheOnlyChainThatKnowsALostPromise`, which fails without the fix. The tester's
  script now passes.
