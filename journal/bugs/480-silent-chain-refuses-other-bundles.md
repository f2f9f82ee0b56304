# 480. A silent chain gets bundles refused that name only other chains

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 466
- **How it showed:** With Ferrow paused, a batch at `/chain/ferrow` resent a transaction, and then had a bundle of its
  sender for Quay and Tallis. The bundle got `unavailable`, against G26, even as a repeat of one that was promised.
- **Cause:** The first fix of bug 466 made a bundle wait for every earlier transaction of its senders, and a resend
  waits 5 s for its chain.
- **Fix:** Only a bundle's legs on the endpoint's own chain make it wait for transactions.
- **Cost:** A bundle for other chains can get its promise before an earlier transaction of its sender that needs a
  second request. The two share no nonce and no block.
- **Test:** `TestABundleForOtherChainsWaitsForNoResendToASilentChain`, which fails without the fix. The tester's script
  now passes.
