# 127. Reads of the pending nonce bypass the load shedder, and drive its capacity below zero

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a flood of such reads, an idle gateway refused every request for 10 to 21 s.
- **Cause:** The reads entered the backlog without passing the load shedder's rule, and the withheld capacity had no
  bound.
- **Fix:** Every query passes the rule and counts in its client's load. The capacity never falls below zero, so it
  returns within a tenth of a second.
- **Cost:** In overload, a read of the pending nonce can get `overloaded`.
- **Test:** `TestAReadOfThePendingNoncePassesTheLoadShedder` and `TestTheHeaviestClientLosesFirst`, which fail
  without the fix. The tester's script now passes.
