# 287. Sequencers restored from a backup make promises of requests that they had refused

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** A backup held five requests that were later placed anew and refused. After the restore they became
  promises for a sealed block, and were paid.
- **Cause:** The basis of bug 255 moved only with a promise, and travelled only with legs and statements.
- **Fix:** Pings give the chains a basis too: the last entry that placed requests anew, or had the first requests of a
  term. A log that ends before it wins no unanimous election. As with a promise, a witness must have heard of it: a
  chain does so within 25 ms, and stores it with its next legs or checkpoint. Bug 302 showed that this was not enough,
  and changed it. What is left is a refusal of which no disk has a trace: every chain is down or cut off from the
  refusal until the sequencers go back to the backup, or goes back with them. Take a backup that ends with the request.
  In one history, the request was then placed anew and refused. In another, it was signed, its legs did not reach their
  chain, and the sequencers died on just these disks. Every disk is the same in both. The second needs the promise
  (B10), and so the first gets it. To hold refusals back until a chain has stored their basis would leave the chains
  that go back too. A gateway knows the basis, but one that could stop an election could keep restarted sequencers down.
- **Cost:** A new field in a message. Such a backup needs an override, even if no promise has followed it.
- **Test:** `TestABackupThatWouldPromiseARefusedRequestDoesNotServe`, which fails without the fix. The tester's script
  now passes. `TestABackupDoesNotPromiseARequestWhoseRefusalNoWitnessHasHeardOf` is expected to fail.
- **Known issue:** If all sequencers go back to a backup that was taken during a stall, and no chain has heard from them
  since that stall, requests that were refused after it can become promises. These break, and are paid.
