# 373. In the SDK, a call for a healthy chain uses up its time in the queue behind a halted chain's resends

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** While 64 payments were being resent for a halted chain, a payment on another chain lost an answer
  and was refused once. It ended in `outcome_unknown` after 17 s, without another attempt.
- **Cause:** Since the fix of bug 311, all such calls queued for 32 turns, which each kept for ten seconds.
- **Fix:** Resends have no queue of their own any more. A call lends its turn to others during the pause of bug 371, and
  always makes an attempt after that pause.
- **Cost:** The number of requests that are being resent is no longer limited. A call's last attempt can begin 1 s after
  its ten seconds.
- **Test:** "a resend for a healthy chain does not wait for a halted chain's" in the SDK, which fails without the fix.
