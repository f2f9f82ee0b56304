# 261. A burst from many accounts makes the TypeScript SDK time out its own calls

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On a healthy network, nearly all of 5,000 payments from as many accounts failed. So did 5,000 reads
  of verdicts.
- **Cause:** The fix of bug 87 paced each account's loop by itself. Thousands of calls still opened a connection each,
  and kept the event loop busy for seconds while their timers ran.
- **Fix:** A client works on 64 batches of requests at once, and on 32 claims and reads of verdicts. The others wait for
  their turn, and their timeouts start only then.
- **Cost:** In an outage, or behind 64 slow signers, the calls that wait for a turn take longer than ten seconds, as
  those in one account's queue already did. A waiting `waitForVerdict` sees its abort signal only at its turn. The turns
  held up claims, and promises behind a halted chain, until bugs 289 and 290 were fixed.
- **Test:** "a burst from many accounts takes turns" and "a burst of reads of verdicts takes turns" in the SDK, which
  fail without the fix. The tester's script now passes.
