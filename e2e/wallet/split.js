// This script reports that the first of a bundle's two transactions was included alone. A third is the other's replacement.
import { bundleOf, keelhaulActions } from '@keelhaul/sdk'
import { createClient, http } from 'viem'

const [gateway, penalty, ranges, tx, otherTx, replacement] = process.argv.slice(2)
const { keelhaul } = createClient({ transport: http(gateway) }).extend(keelhaulActions())
const blocks = JSON.parse(ranges).map(({ ChainID, Min, Max }) => ({ chainId: BigInt(ChainID), min: BigInt(Min), max: BigInt(Max) }))
const bundle = await bundleOf({ txs: [tx, otherTx], penalty: BigInt(penalty), blocks })
await keelhaul.reportSplit(replacement ? { tx, bundle, otherTx, replacement } : { tx, bundle })
