# An EVM chain joins and leaves with its state

**Problem.** A rollup had to start empty, and its contracts ended when it left. Nobody adopts a sequencer on those terms.

## Joining

**Choice.** The brought state is that of block 0. The record holds only its root, and the digest of its table of accounts.

| question | choice | why not the other |
| --- | --- | --- |
| Block 0, or the old chain's next number | Block 0 | Contracts that store `block.number` would be safer with the old number. But every store takes a chain to begin at 0, and `BLOCKHASH` would need the old headers. That was [done later](bugs/4814-a-joined-chains-numbers-start-again.md). |
| `geth dump`, or `geth snapshot dump` | The first, though it needs preimages | The book keeps accounts by address, and the second has only hashes. |
| How the sequencers get a million accounts | By the import that follows an override | The record would carry them for ever, and the import exists. |
| How the nodes get the state | A checkpoint and [a copy](evm-for-ever.md) in the configuration | A command that filled data directories would miss a standby, another host and an empty disk. |

After the first final block the node writes its own checkpoint and copy, and the members take those. Until then their copies do not count as whole.

**Its ether.** The chain is unfunded, so the ledger never redeems more than it has paid there. That left one way to the escrow, which we saw only later: fees buy penalties,
and a chain's own ether may cost nothing. Its team could bet on outages of the sequencers, or on any other chain in a bundle, and neither is charged to a surety. So such a chain
always needs a surety, which repays what no other has. The book sells no more penalties than it covers. For the same reason only such a chain may keep over half of its fees.

**A million accounts**, and 200,000 slots, once, on a machine with a load of over 100 on 32 cores. Geth's dump had 345 MB, and the copy 55 MB. `add-chain` took 62 s and 1 GB until the chain
gave promises. An engine on an empty disk was back after 14 s, and `leave` took 15 s.

**Code with a known key.** At first the table left contracts out, so once such an account was paid, the book promised a leg that Ethereum rejects
([3123](bugs/3123-brought-code-with-a-key-stops-its-chain.md)). Nobody can tell which address has a key, so the import cannot refuse it.

| option | verdict |
| --- | --- |
| The engine skips Ethereum's check | Stock geth would reject the block, and the code could spend promised ether. |
| A list of contracts beside the table | It needs a way of its own into every checkpoint, import and successor. |
| The highest nonce in the table, seen by all | The book would say `nonce_too_low`, which tells a client that it may have paid. |
| That nonce in the stored state alone, read as `BroughtCode` | Chosen. Digests and copies carry it with no new format. Each brought contract takes a row, and counts towards the limit on accounts. |

The import refuses what else could make a block fail. We found those by reading, and ran none of them on an engine.

## Leaving

**Choice.** `keelhaul leave` salvages one disk as a recovery would, and has a new engine catch up. The engine's directory is in geth's own format.

- The filler has 79 billion ether and a public key, and only the book had kept that safe. So a last block burns it.
- Stock geth's `--dev` refused a database without a list of the genesis' accounts, though it uses none. A joined chain's database has an empty one.
- `remove-chain` moved balances to the ledger, where they would have been spent a second time. `--keeps-state` moves none.

There is no command for the public blocks alone. `TestEVMChains` shows that stock geth imports them, as long as none is pruned.
