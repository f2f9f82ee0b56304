// This script reports that the first of a bundle's transactions was included alone.
import { bundleOf, keelhaulActions } from '@keelhaul/sdk'
import { createClient, http } from 'viem'

const [gateway, penalty, ...txs] = process.argv.slice(2)
const { keelhaul } = createClient({ transport: http(gateway) }).extend(keelhaulActions())
await keelhaul.reportSplit({ tx: txs[0], bundle: await bundleOf({ txs, penalty: BigInt(penalty) }) })
