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
  (B10), and so the first gets it. A gateway knows the basis, but one that could stop an election
  could keep restarted sequencers down.

  We also tried holding each answer with a refusal until a chain had answered a ping with its basis. In the simulation,
  the request of the test below then got no answer instead of its refusal. But with all chains down and a new leader, so
  did every other request for the 30 s that we waited, even the repeat of a promise (G6), where the answers had taken 11
  and 25 ms. A new leader that reached the chains only through its followers answered nothing from its first refusal on.
  New fields in the chains' and followers' messages could cure that second case, and holding only the refusals could
  spare the repeats. Refusals would still end as `outcome_unknown` while the chains are down. And no hold can remove the
  bug: whichever disk has stored the basis may go back with the sequencers, as it does when all hosts are restored from
  snapshots, and the two histories are the same again. The only complete cure is never to refuse a request that a stall
  or a failover has delayed, which leaves its client with no answer that it can act on. So we dropped the attempt.
- **Cost:** A new field in a message. Such a backup needs an override, even if no promise has followed it.
- **Test:** `TestABackupThatWouldPromiseARefusedRequestDoesNotServe`, which fails without the fix. The tester's script
  now passes. `TestABackupDoesNotPromiseARequestWhoseRefusalNoWitnessHasHeardOf` is expected to fail.
- **Known issue:** If all sequencers go back to a backup that was taken during a stall, and no chain has heard from them
  since that stall, requests that were refused after it can become promises. These break, and are paid.
