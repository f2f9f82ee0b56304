# 4782. A filter's poll whose answer is lost takes its changes with it

- **State:** limit
- **Found by:** an independent review
- **How it showed:** By reading the manual, which says so.
- **Cause:** `eth_getFilterChanges` has only the filter's ID, and HTTP acknowledges no answer.
- **Limit:** Take two runs in which a gateway writes an answer, and the client polls again. In one the answer has arrived, and in the other a proxy
  has dropped it. Every node gets the same bytes at the same times. So it skips the changes in the second run, or repeats them in the first, and
  then in every poll. Ethereum's nodes skip too. `eth_getLogs` and the stream of results have a position that the client keeps.
