# 3302. A team cannot leave from a copy without the operator's directory

- **State:** fixed
- **Found by:** an independent check, which did the rollup team's job from the manual alone
- **How it showed:** `leave --data BACKUP/copies/skerry`, with the configuration that `pack` had shipped, said that skerry is no EVM chain of the network.
- **Cause:** A copy does not describe a chain that was added later, and `pack` left `chains.json` out.
- **Fix:** `pack` ships it.
- **Cost:** none
- **Test:** `TestAHostIsShippedTheListOfChains`
