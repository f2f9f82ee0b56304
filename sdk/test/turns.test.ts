import { keelhaulActions, type Reason } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createRequire } from 'node:module'
import { text } from 'node:stream/consumers'
import { test } from 'node:test'
import { createClient, type Hex, http, toHex, zeroAddress, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { sleep } from '../src/pacing.js'
import { Pipeline } from '../src/pipeline.js'
import { toJson } from '../src/receipt.js'
import { clientOf, connect, good, network, signer, txs } from './mock-network.js'
import { scripted, serve } from './support.js'

test('a burst from many accounts takes turns', async (t) => {
  let [signing, most] = [0, 0]
  const keelhaul = await clientOf(t, { eth_getTransactionCount: () => 0n })
  const sends = Array.from({ length: 100 }, () => {
    const account = privateKeyToAccount(generatePrivateKey())
    account.signTransaction = async () => {
      most = Math.max(most, ++signing)
      await new Promise((resolve) => setTimeout(resolve, 1000))
      signing--
      throw new Error('the signer declines')
    }
    const call = { chain: network.chains[0]?.name as string, to: account.address, tip: 0n }
    return assert.rejects(keelhaul.send({ account, calls: [call] }), /the signer declines/)
  })
  await Promise.all(sends)
  assert.ok(most <= 48, `${most} accounts signed at once`)
})

test("a bundle's nonces are asked for at once", async (t) => {
  let [asked, release] = [0, () => {}]
  const allAsked = new Promise<void>((resolve) => (release = resolve))
  const nonce = async () => {
    if (++asked === 3) release()
    await allAsked
    return 0n
  }
  const keelhaul = await clientOf(t, { eth_getTransactionCount: nonce })
  const account = { ...signer, signTransaction: () => Promise.reject(new Error('the signer declines')) }
  const calls = ['1', '2', '3', '1'].map((chain) => ({ chain, to: zeroAddress, tip: 0n }))
  await assert.rejects(keelhaul.send({ account, calls, bind: false }), /the signer declines/)
  assert.equal(asked, 3)
})

test('the client forgets accounts that have long been idle', async (t) => {
  const keelhaul = await clientOf(t, { eth_getTransactionCount: () => 0n })
  const account = { ...signer, signTransaction: () => Promise.reject(new Error('the old signer')) }
  const calls = [{ chain: '1', to: zeroAddress, tip: 0n }]
  await assert.rejects(keelhaul.send({ account, calls }), /the old signer/)
  await sleep(0)
  for (let i = 0; i < 1024; i++)
    await assert.rejects(keelhaul.send({ account: { ...account, address: toHex(i, { size: 20 }) }, calls: [] }))
  const again = { ...signer, signTransaction: () => Promise.reject(new Error('the new signer')) }
  await assert.rejects(keelhaul.send({ account: again, calls }), /the new signer/)
})

test('a burst from very many accounts does not look at all of them for each', async (t) => {
  const isIdle = t.mock.getter(Pipeline.prototype, 'isIdle', () => false)
  const keelhaul = await clientOf(t, {})
  const accounts = Array.from({ length: 1100 }, (_, i) => ({ ...signer, address: toHex(i, { size: 20 }) }))
  await Promise.all(accounts.map((account) => assert.rejects(keelhaul.send({ account, calls: [] }))))
  assert.ok(isIdle.mock.callCount() < 20 * accounts.length, `it looked at ${isIdle.mock.callCount()} pipelines`)
})

test('look-ups on a halted chain leave turns for other calls', async (t) => {
  let isHalted = true
  const keelhaul = await clientOf(t, {
    keelhaul_promise: () => 'nonce_too_low',
    keelhaul_getReceipt: () => null,
    eth_getTransactionCount: () => (isHalted ? 'unavailable' : '0x1'),
    eth_getTransactionReceipt: () => ({ blockNumber: 7n }),
  })
  const resend = () => assert.rejects(keelhaul.promise({ txs }), { reason: 'already_included' })
  const resends = Promise.all(Array.from({ length: 64 }, resend))
  await keelhaul.getReceipt({ requestId: zeroHash }) // If this waits for a look-up to end, that resend fails.
  isHalted = false
  await resends
})

test('resends for a halted chain leave turns for other calls', async (t) => {
  let answer: Reason = 'outcome_unknown'
  const keelhaul = await clientOf(t, { keelhaul_promise: () => answer, keelhaul_getReceipt: () => null })
  await assert.rejects(keelhaul.promise({ txs }), { reason: 'outcome_unknown' })
  answer = 'chain_lagging'
  const resend = () => assert.rejects(keelhaul.promise({ txs }), { reason: 'malformed' })
  const resends = Promise.all(Array.from({ length: 64 }, resend))
  await keelhaul.getReceipt({ requestId: zeroHash }) // If this waits for a resend to end, that resend fails.
  answer = 'malformed'
  await resends
})

test('first attempts for a halted chain leave turns for other calls', async (t) => {
  let answer: Reason = 'chain_lagging'
  const seen = new Set<Hex>()
  const promise = ({ salt }: { salt: Hex }) => (seen.has(salt) ? answer : seen.add(salt) && 'outcome_unknown')
  const keelhaul = await clientOf(t, { keelhaul_promise: promise, keelhaul_getReceipt: () => null })
  const pay = (salt: Hex) => assert.rejects(keelhaul.promise({ txs, salt }), { reason: 'malformed' })
  const payments = Promise.all(Array.from({ length: 64 }, (_, i) => pay(toHex(i, { size: 32 }))))
  await keelhaul.getReceipt({ requestId: zeroHash }) // If this waits for a payment to end, that payment fails.
  answer = 'malformed'
  await payments
})

test('resends for a halted chain leave the rate to other calls', async (t) => {
  const keelhaul = await connect(t, ['outcome_unknown', 'chain_lagging', 'chain_lagging', good])
  const beganMs = performance.now()
  await keelhaul.promise({ txs })
  assert.ok(performance.now() - beganMs >= 2_000)
})

test("a resend for a healthy chain does not wait for a halted chain's", async (t) => {
  let answer: Reason = 'chain_lagging'
  const seen = new Set<Hex>()
  const healthy = scripted('outcome_unknown', 'chain_lagging', good)
  const halted = (salt: Hex) => (seen.has(salt) ? answer : seen.add(salt) && 'outcome_unknown')
  const keelhaul = await clientOf(t, { keelhaul_promise: ({ salt }: { salt?: Hex }) => (salt ? halted(salt) : healthy()) })
  const pay = (salt: Hex) => assert.rejects(keelhaul.promise({ txs, salt }), { reason: 'malformed' })
  const payments = Promise.all(Array.from({ length: 64 }, (_, i) => pay(toHex(i, { size: 32 }))))
  await keelhaul.promise({ txs }) // If this waits for a payment to end, that payment fails.
  answer = 'malformed'
  await payments
})

test('requests that wait in the book hold up no others', async (t) => {
  const salts = Array.from({ length: 192 }, (_, i) => toHex(i + 1, { size: 32 }))
  const [seen, connections, book] = [new Set<Hex>(), new Set<unknown>(), new EventTarget()]
  const allHaveArrived = once(book, 'full')
  let connectionsThen = 0
  const answer = async (body: string) => {
    const [{ id, method, params }] = JSON.parse(body)
    if (method === 'keelhaul_network') return `[{"id":${id},"result":${toJson(network)}}]`
    if (method === 'keelhaul_slots') return `[{"id":${id},"result":[]}]`
    if (seen.add(params[0].salt).size === salts.length) book.dispatchEvent(new Event('full'))
    await allHaveArrived
    connectionsThen ||= connections.size
    return JSON.stringify([{ id, error: { message: params[0].salt, data: { reason: 'gas_too_low' } } }])
  }
  const sockets = new (createRequire(import.meta.url)('ws').WebSocketServer)({ noServer: true })
  const answerEach = (socket: WebSocket) =>
    socket.addEventListener('message', async ({ data }) => socket.send(await answer(String(data))))
  const url = await serve(
    t,
    async (request, response) => {
      connections.add(response.once('close', () => connections.delete(response)))
      response.end(await answer(await text(request)))
    },
    (...upgrade) => sockets.handleUpgrade(...upgrade, answerEach),
  )
  const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
  const blocks = [{ chainId: BigInt(good.promise.legs[0].chainId), min: 42n }]
  const ask = (salt: Hex, i: number) => keelhaul.promise({ txs, salt, blocks: i % 2 ? blocks : undefined })
  await Promise.all(salts.map((salt, i) => assert.rejects(ask(salt, i), { reason: 'gas_too_low', message: salt })))
  assert.ok(connectionsThen < 100, `the requests had ${connectionsThen} connections`)
})
