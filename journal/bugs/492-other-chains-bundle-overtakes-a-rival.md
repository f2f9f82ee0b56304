# 492. A bundle for another chain overtakes its sender's earlier transaction

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 480
- **How it showed:** A batch at Ferrow had a refused nonce 0, a valid nonce 0, and a Quay bundle of that sender. The
  bundle got the lower sequence number, in 20 of 20 batches.
- **Cause:** Since the fix of bug 480, a bundle without a leg on the endpoint's chain waited for nothing.
- **Fix:** The fix of bug 466 is undone.
- **Cost:** Bug 466 is open again.
- **Test:** The tester's script passes. There is no test of its own, since the code that had this bug is gone.
