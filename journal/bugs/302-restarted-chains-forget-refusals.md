# 302. Restored sequencers promise requests that they had refused, if the chains were restarted too

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** As in bug 287, five refused requests became promises for a sealed block, and were paid. The chains
  had been stopped and started on intact disks.
- **Cause:** The basis in a Ping reached a chain's disk only with its next legs or checkpoint.
- **Fix:** A chain writes that basis to a small file within about 250 ms of a change, and when it stops. A witness that
  crashes sooner has not heard of it, which is the case that bug 287 leaves open.
- **Cost:** A new file, `basis`, with one write after each election or stall of the sequencers.
- **Test:** `TestTheBasisOfAPingOutlivesARestart`, which fails if the chain does not note the basis, does not save it or
  does not load it. The tester's script now passes.
