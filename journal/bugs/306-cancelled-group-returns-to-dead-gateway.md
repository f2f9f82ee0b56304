# 306. Cancelling a group of calls sends the Go client back to a silent gateway

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A job cancelled 200 calls at once. A quarter of the other payments then took 2 s, or ended in
  `outcome_unknown`.
- **Cause:** The fix of bug 291 added up the waits of attempts that ran at the same time.
- **Fix:** Time that several attempts have waited counts once.
- **Cost:** A lock at the end of each attempt. A call that is cancelled after 250 ms in which no other was answered
  still moves the client on.
- **Test:** `TestCallersThatGiveUpTogetherCountTheirWaitOnce`, which fails without the fix. The tester's script now
  passes.
