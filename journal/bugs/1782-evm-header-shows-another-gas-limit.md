# 1782. An EVM chain's blocks do not show the gas limit that `set-chain` has set

- **State:** limit
- **Found by:** an independent check
- **How it showed:** After a change to 20 million, the named block and the next showed 2 billion.
- **Cause:** Every header has that limit, so that no block is over half full, and the base fee stays.
- **Fix:** None was kept. [A patch](../true-header-gas-limit.patch) puts the chain's limit into its headers, and was run
  against geth. With a limit of 20 million, geth rejected a header with 30 million, since it allows a change of under a
  1024th. So no header of an unmodified geth can follow `set-chain` at once. After a block that was nearly full, geth
  also built another header than the chain expects, as a rising base fee would cause. To change the figure only in the
  answer would give a header that does not match its hash.
- **Why steps do not help:** A header that shows what its block sells is over half full whenever that block is. Ethereum then raises the base fee by up to an eighth in each block, so about 140
  full blocks take it from 7 wei past the price of promised legs, which no block could then hold. So the header must show at least twice what is sold, however it gets there. And from 2
  billion to 20 million would take 4,700 steps. Only blocks that stock geth rejects could show the true limit. An independent check agrees that no header can show what is sold, but notes that one could come closer than 2 billion.
- **Cost:** none
- **Test:** `TestAHeadersGasLimitDoesNotFollowTheGasThatItsBlockSells`.
- **Limit:** It lies in geth, which takes no header whose limit differs by a 1024th from its parent's, and raises the base fee after a
  block that is over half full. `keelhaul_network` gives what a block sells.
