# 31. A relayed call waits for its whole deadline if one server errs and the next is paused

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** By reading.
- **Cause:** A hedged call waited for every attempt, and could not tell a paused node from one that was working.
- **Fix:** Once one node has failed, the others are probed while the call waits. A node that does not answer a probe
  within 1.5 s is given up. A node that does may take until the deadline. In the same place, one node's `pruned` or
  internal error is no longer final while another node has not answered: the call is `unavailable`.
- **Cost:** While one oracle is down, history that the other has pruned gives `unavailable`, and a subscriber that has
  fallen into it waits.
- **Test:** `TestAfterOneServerHasFailedAHedgedCallWaitsForASlowServerButNotForASilentOne`, which fails without the fix.
