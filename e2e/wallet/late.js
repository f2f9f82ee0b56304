// This script waits for the verdict on a receipt that the operator has hidden, and prints it.
import { keelhaulActions, parseReceipt } from '@keelhaul/sdk'
import { createClient, http } from 'viem'

const [gateway, receipt] = process.argv.slice(2)
const { keelhaul } = createClient({ transport: http(gateway) }).extend(keelhaulActions())
console.log((await keelhaul.waitForVerdict({ receipt: parseReceipt(JSON.parse(receipt)) })).status)
