# 1570. `pending` ignored promises on an EVM chain, and cannot always be spent on a slow one

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** slow or stopped
- **In short:** On a slow chain, a request that spends a pending credit can get `unavailable`.
- **Known issue:** No request waits over 8.5 s. So on a slow chain, one that spends a pending credit can get
  `unavailable`.
- **How it showed:** The documents stated both.
- **Cause:** An EVM chain read `pending` as `latest`. No request waits over 8.5 s, whatever the chain's slot.
- **Fix:** An EVM chain's pending balance is the latest one, plus the values of the open legs that pay it, less the most
  that its own can cost.
- **Cost:** Such a read waits for a heartbeat of the leader.
- **Test:** `TestEVMChains`
- **Still open:** With slots over 4 s, a request that spends a pending credit can get `unavailable`. An attempt scaled the wait to
  the longest slot, and the book then admitted the request. It was dropped, because a wait of up to 28 s
  breaks the 9.5 s of G16, on which the timeouts of clients rest. `TestACreditCanBeSpentOnASlowChain` is expected to fail.
