# 449. A client's feeds use up the rate that its payments need

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 386
- **How it showed:** With the public limits, a Go client made 450 payments a second from 16 accounts, and waited for
  every tenth verdict. After about 25 s, 5 to 9% of its payments got `rate_limited`. With 528 waits on a halted chain,
  16% of 480 payments a second on another chain did. Before the fix of bug 386, none did. The SDK had the same design.
- **Cause:** A feed's calls are charged like payments, and a feed ran for as long as enough waits were open. Waits pile
  up when polls starve or a chain halts, so 16 feeds took 64 units a second, which was more than they saved.
- **Fix:** Only waits that began in the last 4 s count. A feed begins at 32 of them and ends at 16, which is how many
  calls it makes in that time. Neither case has a refusal now. Nor do 300 or 450 payments a second from one account,
  with a wait for each. Later, one feed for all beneficiaries replaced the 16 (bug 386), and a wait now counts for 8 s.
  The first case still has no refusal, and its slowest verdict takes 4 s instead of 24 s.
- **Cost:** Waits that begin more slowly, and those left 8 s after a burst, need a poll each, as before the fix of bug
  386.
- **Test:** `TestOldWaitsKeepNoFeedGoing`, and "old waits keep no feed going" in the SDK, which fail without the fix.
