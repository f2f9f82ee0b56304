// Through viem's own transport, calls end as they do on the direct way.
import { keelhaulActions } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { type Address, createClient, type Hex, http, keccak256 } from 'viem'
import { signer } from './mock-network.js'
import { connect, endOf, TinyNetwork } from './tiny-network.js'

const to: Address = `0x${'01'.repeat(20)}`

/** Returns a client that reaches a gateway only through viem. `answer` may replace the gateway's. */
function throughViem(gateway: string, answer: (method: string) => Response | undefined) {
  const fetchFn = async (_: unknown, init?: RequestInit) => {
    const call = JSON.parse(init?.body as string)
    const [, method = call.method, params = call.params] = call.method === 'keelhaul_readChain' ? call.params : []
    const forward = () => fetch(gateway, { ...init, body: JSON.stringify([{ ...call, method, params }]) }).then((response) => response.json())
    return answer(method) ?? Response.json(((await forward()) as unknown[])[0])
  }
  const denied = async () => new Response('who are you?', { status: 401 })
  return createClient({ account: signer, transport: http(gateway, { fetchFn, retryCount: 0 }) }).extend(keelhaulActions({ fetchFn: denied })).keelhaul
}

const objection = () =>
  Response.json({ jsonrpc: '2.0', id: null, error: { code: -32602, message: 'malformed: the key is unknown', data: { reason: 'malformed' } } }, { status: 401 })

test('a refused API key leaves an unknown outcome unknown', async (t) => {
  const network = new TinyNetwork()
  network.isLossy = true
  const keelhaul = throughViem(await network.serve(t), () => (network.landed.length > 0 ? objection() : undefined))
  const error = await endOf(keelhaul.send({ calls: [{ chain: '1', to }] }))
  assert.deepEqual([error?.reason, network.landed.length], ['outcome_unknown', 1])
})

test('a withdrawal whose transaction cannot be read is not called pruned', async (t) => {
  const network = new TinyNetwork()
  const gateway = await network.serve(t)
  const { nonce, tag } = await connect(gateway).withdraw({ chain: '1', amount: 1n })
  let isRefused = true
  const keelhaul = throughViem(gateway, (method) => (isRefused && method === 'eth_getTransactionByHash' ? objection() : undefined))
  const repeat = () => keelhaul.withdraw({ chain: '1', amount: 1n, nonce, tag: tag as bigint })
  const error = await endOf(repeat())
  assert.equal(error?.reason, 'outcome_unknown')
  assert.match(error.message, /the key is unknown/)
  isRefused = false
  assert.equal((await repeat()).status, 'credited')
})

test("a withdrawal's hash tells that it was made once its chain has forgotten it", async (t) => {
  const network = new TinyNetwork()
  network.isLossy = true
  const gateway = await network.serve(t)
  const lost = await endOf(connect(gateway).withdraw({ chain: '1', amount: 1n }))
  const forgotten = (method: string) => (method === 'eth_getTransactionByHash' ? Response.json({ jsonrpc: '2.0', id: 1, result: null }) : undefined)
  const repeat = (txHash: Hex) => throughViem(gateway, forgotten).withdraw({ chain: '1', amount: 1n, nonce: 0, tag: lost?.tag as bigint, txHash })
  assert.equal((await repeat(keccak256(lost?.txs?.[0] as Hex))).status, 'credited')
  assert.match(String(await endOf(repeat(keccak256('0x')))), /no longer tells whose it is/)
})

test('a payout with a tag and no nonce is refused', async (t) => {
  const network = new TinyNetwork()
  const error = await endOf(connect(await network.serve(t)).payout({ chain: '1', amount: 1n, tag: 7n }))
  assert.deepEqual([error?.reason, network.payouts.length], ['malformed', 0])
})
