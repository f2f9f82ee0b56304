// Usage: node viem.js URL PRIVATE_KEY RECIPIENT
// This script sends 1,000 wei twice, and prints the first transaction's hash.
import assert from 'node:assert/strict'
import { createWalletClient, http, NonceTooLowError, publicActions } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

const [url, key, to] = process.argv.slice(2)
const account = privateKeyToAccount(key)
const client = createWalletClient({ account, transport: http(url), pollingInterval: 200 }).extend(publicActions)

// The second transaction is sent before the first is included, so it needs the pending nonce.
const hash = await client.sendTransaction({ to, value: 1000n })
const second = await client.sendTransaction({ to, value: 1000n, data: '0xc0ffee', type: 'legacy' })
assert.equal((await client.waitForTransactionReceipt({ hash: second })).status, 'success')

const receipt = await client.waitForTransactionReceipt({ hash })
assert.equal(receipt.status, 'success')
assert.equal((await client.getTransaction({ hash })).value, 1000n)
const block = await client.getBlock({ blockHash: receipt.blockHash })
assert.equal(block.transactions[receipt.transactionIndex], hash)

await assert.rejects(client.sendTransaction({ to, value: 1n, nonce: 0 }), (error) => error.cause instanceof NonceTooLowError)
console.log(hash)
