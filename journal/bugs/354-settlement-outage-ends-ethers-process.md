# 354. An outage of settlement ends a process that waits with ethers

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With two members paused for 12 s, ethers' polls for a receipt and for the `finalized` block got
  `unavailable`, and each became an unhandled rejection.
- **Cause:** That of bug 330. A chain refuses both reads while its blocks do not reach settlement.
- **Fix:** The gateway makes these reads wait through the outage, for up to four minutes. What remains of ethers'
  unhandled rejections is bug 330.
- **Cost:** See bug 330.
- **Test:** `TestAWalletsPollsOutlastAnOutage`, which fails without the fix.
