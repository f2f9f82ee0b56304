import assert from 'node:assert/strict'
import { test } from 'node:test'
import { zeroHash } from 'viem'
import { Payer } from '../src/payout.js'
import { signer } from './mock-network.js'

test('a tag that has been through JSON still finds its payout', async () => {
  const { address } = signer
  const made = { hash: zeroHash, account: address, to: address, nonce: '0x0', chainId: '0x1', amount: '0x9', tag: '0x2a' }
  const account = { balance: '0x0', paidOut: '0x9', nonce: '0x1', release: '0x5', payouts: [{ ...made, blockNumber: '0x1' }] }
  const pool = {
    call: async ({ name }: { name: string }, accept: (result: unknown) => unknown) => accept(name === 'keelhaul_slots' ? [] : account),
  }
  const payer = new Payer(pool as never, pool as never, { network: () => ({ chains: [{ name: 'quay', chainId: 1n }] }) } as never)
  const repeat = (tag: unknown) => payer.payout(signer, { chain: 'quay', nonce: 0, tag: tag as bigint })
  for (const tag of [42n, 42, '42', '0x2a', null]) {
    const payout = await repeat(tag)
    assert.equal((await payer.wait({ ...payout, nonce: 0, tag } as never)).tag, 42n)
  }
  await assert.rejects(repeat(43), { reason: 'nonce_too_low' })
  for (const tag of ['', '42n', 1.5, 2 ** 60, -1, [42]]) await assert.rejects(repeat(tag), { reason: 'malformed' })
})
