# 301. After a chain's restart, ethers is still told "not admitted" of a payment that is made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Of 24 wallets on WebSockets, 2 to 4 paid twice, in 6 of 10 runs with a restart and then a pause of
  the chain.
- **Cause:** The fix of bug 248 kept a processor turn while it paused between attempts, so other calls waited seconds
  for theirs. And it looked for the companion send around the call's first turn, which by then was too late.
- **Fix:** The pause gives the turn up, and the companion is sought around the arrival of the call's message. A call
  that waits to be read, because its connection has too many under way, can still miss its companion. It then fails
  sooner, but with `outcome_unknown` (bug 248).
  Since bug 353, the call waits whether or not it has a companion.
- **Cost:** none
- **Test:** `TestAReadThatWaitsForTheChainGivesUpItsTurn`, which fails without the fix. The tester's script passed in 4
  runs of 4.
