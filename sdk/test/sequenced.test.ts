import { keelhaulActions } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { createRequire } from 'node:module'
import { type TestContext, test } from 'node:test'
import { createClient, http, zeroHash } from 'viem'
import { sleep } from '../src/pacing.js'
import { toJson } from '../src/receipt.js'
import { clientOf, domain, network } from './mock-network.js'
import { scripted, serveBatches } from './support.js'

const limit = () => AbortSignal.timeout(30_000)

/** Returns a client of a gateway that is slow to start a stream, and that ends one with a `from` by naming that. */
async function slowGateway(t: TestContext, ifAsksForAge = 'pruned', changesOfBlock = (_tag: string) => ({})) {
  const timeMs = BigInt(Date.now() + 3_600_000)
  const block = { number: 80n, timeMs, settlementBlockMs: 1000n, firstSequence: 5n, statementCount: 2n }
  const sockets = new (createRequire(import.meta.url)('ws').WebSocketServer)({ noServer: true })
  const subscribe = (socket: WebSocket) =>
    socket.addEventListener('message', async ({ data }) => {
      const { from, ageMs } = JSON.parse(String(data)).params[1]
      if (ageMs) return socket.send(JSON.stringify({ error: { message: ageMs, data: { reason: ifAsksForAge } } }))
      await sleep(600)
      const message = from ? { error: { message: from, data: { reason: 'pruned' } } } : { params: { result: { next: '0x9' } } }
      socket.send(JSON.stringify(message))
    })
  const url = await serveBatches(
    t,
    ([{ id, method, params }], response) => {
      const result = method === 'keelhaul_network' ? network : { ...block, ...changesOfBlock(String(params[0])) }
      response.end(`[{"id":${id},"result":${toJson(result)}}]`)
    },
    (request, socket, head) => sockets.handleUpgrade(request, socket, head, subscribe),
  )
  return createClient({ transport: http(url) }).extend(keelhaulActions()).keelhaul
}

test('a stream of receipts that starts late skips none', async (t) => {
  await assert.rejects((await slowGateway(t)).sequenced({ signal: limit() }).next(), { message: '0x7' })
})

test('a stream of receipts that starts late needs no record', async (t) => {
  await assert.rejects((await slowGateway(t, 'unknown_chain')).sequenced({ signal: limit() }).next(), { reason: 'unknown_chain' })
})

test('a stream that began in a power cut finds its start', async (t) => {
  const keelhaul = await slowGateway(t, 'pruned', (tag) => (tag === 'latest' ? {} : { number: tag, timeMs: 1n, firstSequence: tag }))
  await assert.rejects(keelhaul.sequenced({ signal: limit() }).next(), { message: '0x51' }) // Block 79 ends there.
})

test('a stream of receipts ends when its key is revoked, or the network is replaced', async (t) => {
  const successor = { ...network, domain: { ...domain, salt: zeroHash } }
  for (const [later, message] of [['malformed', /malformed/], [successor, /another network/]] as const) {
    const keelhaul = await clientOf(t, { keelhaul_network: scripted(network, later) })
    await keelhaul.getNetwork()
    await assert.rejects(keelhaul.sequenced({ from: 9n, signal: limit() }).next(), { message })
  }
})

test('a stream of receipts ends if no WebSocket ever opens', async (t) => {
  await assert.rejects((await clientOf(t, {})).sequenced({ from: 9n, signal: limit() }).next(), /open no WebSocket/)
})
