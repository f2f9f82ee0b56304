# 279. A chain that restarts near a deadline seals at once, without asking the sequencers for its legs

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A chain came back 20 to 30 s after its crash, and dropped the five legs that it lacked, although
  three healthy sequencers held them and the deadline was 8 blocks away.
- **Cause:** Since the fix of bug 4, a chain that hears no sequencer seals the legs that it holds once their deadline is
  near. If settlement's status came before the first Ping, it did so in that very tick.
- **Fix:** A chain gives up waiting only four settlement blocks before the deadline. In its first second it does so only with two left,
  which finality needs.
- **Cost:** A chain that starts that late seals at once with the legs that it holds.
- **Test:** `TestAChainThatRestartsNearADeadlineStillWaitsForTheFirstPings` and `TestAChainThatStartsJustBeforeADeadlineSealsAtOnce`.
