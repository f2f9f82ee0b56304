# 4900. A gateway's stop could cut off the longest call

- **State:** fixed
- **Found by:** an independent review, which compared the manual's limits on time
- **How it showed:** Only by reading. A request may await a chain's restart for 3.5 s, and then take 9.5 s in the book. A stopping gateway answered for 12 s (G30).
- **Cause:** The bound on a stop had a constant of its own for the longest wait.
- **Fix:** It follows from the two waits, and is 16 s by default.
- **Cost:** A client that does not read its answers can delay a stop by 4 s more.
- **Test:** `TestAStopOutlastsARequestThatAwaitsARestartAndThenWaitsInTheBook`, which failed without the fix.
