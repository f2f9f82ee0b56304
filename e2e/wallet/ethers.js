// Usage: node ethers.js URL PRIVATE_KEY RECIPIENT
// This script sends 1,000 wei, and prints the transaction's hash.
import assert from 'node:assert/strict'
import { JsonRpcProvider, parseEther, Wallet, WebSocketProvider } from 'ethers'

const [url, key, to] = process.argv.slice(2)
const provider = new JsonRpcProvider(url, undefined, { pollingInterval: 200 })
const wallet = new Wallet(key, provider)

const receipt = await (await wallet.sendTransaction({ to, value: 1000n })).wait()
assert.equal(receipt.status, 1)
assert.equal(await provider.getBalance(wallet, receipt.blockNumber), parseEther('1000') - 1000n - receipt.fee)
const block = await provider.getBlock(receipt.blockNumber, true)
assert.equal(block.getPrefetchedTransaction(receipt.hash).from, wallet.address)

await assert.rejects(wallet.sendTransaction({ to, value: 1n, nonce: 0 }), { code: 'NONCE_EXPIRED' })
await assert.rejects(wallet.sendTransaction({ to, value: parseEther('1000'), nonce: 1 }), { code: 'INSUFFICIENT_FUNDS' })

// Over a WebSocket, ethers waits for a transaction with eth_subscribe.
const socket = new WebSocketProvider(url.replace('http', 'ws'))
const sent = await wallet.connect(socket).sendTransaction({ to, value: 0n, nonce: 1 })
assert.equal((await sent.wait()).status, 1)
await socket.destroy()

console.log(receipt.hash)
provider.destroy()
