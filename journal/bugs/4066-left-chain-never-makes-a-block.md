# 4066. After `keelhaul leave`, the printed geth command never makes a block

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Geth logged "chain rewind interrupted calculation of finalized block hash". The script that showed it stops the network first, so
  it now needs `--lose-chain-blocks` (bug 3242), and was run with that.
- **Cause:** `geth --dev` needs the last block whose number is a multiple of 32, and the copy of the state was later.
- **Fix:** If that block is missing, `leave` adds empty blocks up to the next such number.
- **Cost:** Up to 31 empty blocks, a second apart.
- **Test:** `TestAChainThatHasPrunedLeavesWithWhatItServes`.
