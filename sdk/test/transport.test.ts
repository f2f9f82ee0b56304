import './virtual-clock.js'
import { keelhaulTransport } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { json } from 'node:stream/consumers'
import { test } from 'node:test'
import { createWalletClient, fallback, type Hex, http, keccak256 } from 'viem'
import { serve } from './support.js'

test("the retry of a wallet's payment gets its hash, and an equal payment does not", async (t) => {
  const known = new Set<Hex>()
  const gateway = (losesAnswers: boolean) =>
    serve(t, async (request, response) => {
      const { id, params: [tx] } = (await json(request)) as { id: number; params: [Hex] }
      const error = { code: -32003, message: 'already known: an earlier call sent this transaction', data: { reason: 'already_known' } }
      const answer = known.has(tx) ? { id, error } : { id, result: keccak256(tx) }
      known.add(tx)
      if (losesAnswers) response.destroy()
      else response.setHeader('content-type', 'application/json').end(JSON.stringify(answer))
    })
  const wallet = createWalletClient({ transport: keelhaulTransport(fallback([http(await gateway(true)), http(await gateway(false))])) })
  const [first, equal] = await Promise.allSettled([1, 2].map(() => wallet.sendRawTransaction({ serializedTransaction: '0x02' })))
  assert.deepEqual([first, equal?.status], [{ status: 'fulfilled', value: keccak256('0x02') }, 'rejected'])
})
