# 2300. A flood of costly reads can shut a bystander out of a chain's reads

- **State:** open
- **Found by:** `TestNoFloodOnAnyPortBreaksAPromise`, on eight cores that other work shared
- **Kind:** attack
- **Known issue:** On a host that is short of cores, a flood of costly reads through a gateway can keep another client's reads
  of that chain `unavailable` for as long as it lasts (G44).
- **No test:** `TestNoFloodOnAnyPortBreaksAPromise` shows it only in some runs, on eight busy cores and with the race detector.
- **How it showed:** During the first flood, `eth_getBalance` got "the node of quay does not answer" for 90 s. That happened in
  one run of two at 3f7daad9, and in two of four after it. In the two timed runs that passed, the cheap reads took 3 s.
- **Cause:** Not known. A guess is that the read's wait for its turn at the gateway uses up its timeout.
- **Fix:** None yet.
