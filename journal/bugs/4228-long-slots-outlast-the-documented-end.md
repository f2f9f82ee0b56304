# 4228. On a chain with long slots, a request is admitted long after the documented 16 s

- **State:** fixed
- **Found by:** a tester of the clients
- **How it showed:** With slots of 12 s, a copy that a link had held for 30 s was promised.
- **Cause:** The last block was at least three of the chain's own blocks after the call's 10 s.
- **Fix:** It is as many blocks as three of the network's slots hold, and at least one.
- **Cost:** On such a chain, a request without limits accepts one or two blocks in place of three or four.
- **Test:** `TestTheClientNamesTheBlocksThatItsCallerLeavesOut` and `sdk/test/blocks.test.ts`, with the case "a slow chain".
