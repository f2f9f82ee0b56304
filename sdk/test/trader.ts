// Pipelines transfers on Quay until its input ends, while `go test ./e2e/wallet` kills nodes. It prints a line when it
// has begun, and at the end its address and the number of its promises that were honored.
import { KeelhaulError, keelhaulActions, type Receipt } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { setTimeout as sleep } from 'node:timers/promises'
import { createWalletClient, http } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'

const gateways = process.argv.slice(2)
const account = privateKeyToAccount(generatePrivateKey())
const { keelhaul } = createWalletClient({ account, transport: http(gateways[0]) }).extend(keelhaulActions({ gateways }))
const receipts: Receipt[] = []

async function send() {
  try {
    const receipt = await keelhaul.send({ calls: [{ chain: 'quay', to: account.address }] })
    receipts.push(receipt)
    if (receipts.length === 1) console.log('begun')
  } catch (error) {
    assert.ok(
      error instanceof KeelhaulError && error.reason !== 'outcome_unknown' && error.reason !== 'invalid_receipt',
      error as Error,
    )
  }
}

process.stdin.resume()
while (!process.stdin.readableEnded) await Promise.all([send(), send(), send(), sleep(20)])
const before = receipts.length
while (receipts.length === before) await send()

let honored = 0
const open = new Set(receipts.map(({ promise }) => promise.sequence))
for await (const { sequence, status } of keelhaul.watchVerdicts({ from: 1n, beneficiary: account.address })) {
  assert.ok(open.delete(sequence), `promise ${sequence} is judged twice, or has no receipt`)
  if (status === 'honored') honored++
  if (open.size === 0) break
}
console.log(account.address, honored)
