# 1334. A waiting request with a first block lost its last

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `{min: N}` with `maxBlocksAhead: 1` waited for a credit, and was promised block N+1.
- **Cause:** The waiting room stored no last blocks for a request that named any `min`.
- **Fix:** Admission and the waiting room ask one function, `Book.lastBlockFor`.
- **Cost:** None. The rule starts at `finish-upgrade`.
- **Test:** `TestARequestWithAFirstBlockKeepsItsLastWhileItWaits`
