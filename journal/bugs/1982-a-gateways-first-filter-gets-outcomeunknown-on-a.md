# 1982. A gateway's first filter gets `outcome_unknown` on a healthy network

- **State:** fixed
- **Found by:** `TestEVMChains`
- **How it showed:** viem's first poll of a new filter failed once.
- **Cause:** By reading: the fix of bug 1835 restores a gateway's filters to each node when the first is made. That copy
  could overtake the filter's own, and the node then held it as restored.
- **Fix:** A node holds a filter as restored only if it had lost it.
- **Cost:** none
- **Test:** `TestOnlyANodeThatLostAFilterHoldsItAsRestored`, which failed without the fix.
