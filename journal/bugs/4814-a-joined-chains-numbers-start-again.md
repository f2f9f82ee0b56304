# 4814. A joined chain's block numbers start at 0 again

- **State:** open
- **Kind:** loss
- **Known issue:** A chain that joins with a state counts its blocks from 0 again, so what a contract has locked until some block stays locked for longer. The import names such contracts, and refuses without `--restart-numbers` (G46).
- **Found by:** an independent review of [the decision](../evm-moving.md)
- **How it showed:** By reading. A contract that has stored the block 5,000,000 as the end of a lock sees block 1 next.
- **Cause:** The brought state is that of block 0.
- **Fix:** None. The import no longer lets it happen unawares.
- **Cost:** An import with such contracts needs a new flag.
- **Test:** `TestADumpNamesTheContractsThatReadTheTimeOrTheNumber`. `TestNoContractSeesItsBlockNumberGoBack` is expected to fail.
