import { AlreadySentError, keelhaulTransport } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { json } from 'node:stream/consumers'
import { test } from 'node:test'
import { type BaseError, createWalletClient, fallback, type Hex, http, keccak256 } from 'viem'
import { mainnet } from 'viem/chains'
import { signer } from './mock-network.js'
import { serve } from './support.js'

test("the retry of a wallet's payment is neither confirmed twice nor told to raise its nonce", async (t) => {
  const known = new Set<Hex>()
  const gateway = (losesAnswers: boolean) =>
    serve(t, async (request, response) => {
      const { id, method, params: [tx] } = (await json(request)) as { id: number; method: string; params: [Hex] }
      if (!method.startsWith('eth_sendRaw')) return void response.end(JSON.stringify({ id, error: { code: -32601, message: 'no such method' } }))
      const error = { code: -32003, message: 'already known: an earlier call sent this transaction', data: { reason: 'already_known' } }
      const answer = known.has(tx) ? { id, error } : { id, result: keccak256(tx) }
      known.add(tx)
      if (losesAnswers) response.destroy()
      else response.setHeader('content-type', 'application/json').end(JSON.stringify(answer))
    })
  const transport = keelhaulTransport(fallback([http(await gateway(true)), http(await gateway(false))]))
  const wallet = createWalletClient({ account: signer, chain: mainnet, transport })
  const payment = { to: signer.address, nonce: 0, gas: 21_000n, maxFeePerGas: 1n, maxPriorityFeePerGas: 1n }
  for (const send of [wallet.sendTransaction, wallet.sendTransactionSync])
    await assert.rejects(send(payment), (error: BaseError) => {
      const sent = error.walk((cause) => cause instanceof AlreadySentError) as AlreadySentError
      assert.deepEqual([sent.hash], [...known].map((tx) => keccak256(tx)))
      return /do not sign/.test(error.shortMessage) && !/increasing the nonce/.test(error.message)
    })
})
