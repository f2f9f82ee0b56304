// These tests use the SDK, viem and ethers on one route.
import { FetchRequest, JsonRpcProvider, Wallet, WebSocketProvider } from 'ethers'
import assert from 'node:assert/strict'
import { describe, test } from 'node:test'
import { inspect } from 'node:util'
import { createWalletClient, http, type HttpTransportConfig, publicActions } from 'viem'
import { generatePrivateKey } from 'viem/accounts'
import { WebSocket as NodeSocket } from 'ws'
import { type KeelhaulActions, type KeelhaulConfig, keelhaulActions } from '../../sdk/src/index.js'
import { agent, ferrow, fetchOptions, friend, gateway, newAccount, withoutLogin } from './route.js'

const { url, authorization } = withoutLogin(ferrow)
const openSocket = (url: string, headers: Record<string, string>) => new NodeSocket(url, { headers, agent })
const webSocketFn = agent && (openSocket as unknown as KeelhaulConfig['webSocketFn'])

function connect(url: string, transport: HttpTransportConfig, config: KeelhaulConfig = {}) {
  const client = createWalletClient({ account: newAccount(), transport: http(url, transport), pollingInterval: 200 })
  return client.extend(publicActions).extend(keelhaulActions(config))
}

/** Sends several bundles at once, and follows the last to its verdict. */
async function trade(keelhaul: KeelhaulActions) {
  const calls = ['ferrow', 'quay'].map((chain) => ({ chain, to: friend, value: 1n }) as const)
  const earlier = Promise.all([keelhaul.send({ calls }), keelhaul.send({ calls })])
  const [receipt] = await Promise.all([keelhaul.send({ calls }), earlier])
  await keelhaul.claim({ receipt })
  assert.equal((await keelhaul.waitForVerdict({ receipt })).status, 'honored')
  const { reason, txs } = await keelhaul.send({ calls, expiresAtMs: 1 }).catch((error) => error)
  assert.equal(reason, 'expired')
  assert.equal((await keelhaul.cancel({ txs })).winner, 'replacement')
  return receipt
}

async function tradeAndFollow(keelhaul: KeelhaulActions) {
  const { promise } = await trade(keelhaul)
  for await (const first of keelhaul.sequenced({ from: promise.sequence })) return assert.deepEqual(first.promise, promise)
}

describe('behind proxies', { concurrency: true }, () => {
  test("the SDK takes the URL and the options of viem's transport", async () => {
    await tradeAndFollow(connect(ferrow, { fetchOptions }, { webSocketFn }).keelhaul)
  })

  test('the SDK takes the URL of a gateway', async () => {
    await tradeAndFollow(connect(url, {}, { gateways: [gateway], fetchOptions, webSocketFn }).keelhaul)
  })

  const fetchFn: typeof fetch = (input, init) =>
    fetch(input, { ...init, ...fetchOptions, headers: { ...init?.headers, authorization } })
  const onFetchRequest = (_: Request, init: RequestInit) => ({ ...init, headers: { ...init.headers, authorization } })
  test("the SDK gets through with viem's fetchFn", async () => void (await trade(connect(url, { fetchFn }).keelhaul)))
  test("the SDK gets through with viem's onFetchRequest", async () => {
    await trade(connect(url, { fetchOptions, onFetchRequest }).keelhaul)
  })
  test('the SDK gets through with a fetchFn of its own', async () => void (await trade(connect(url, {}, { fetchFn }).keelhaul)))

  test("the SDK's error names the proxy's refusal, and no secret", async () => {
    const { keelhaul } = connect(`${ferrow.replace('desk', 'sesame')}?key=sesame`, { fetchOptions })
    const error = await keelhaul.getNetwork().catch((error) => error)
    assert.match(error.message, /answered 401 Unauthorized/)
    assert.doesNotMatch(inspect(error, { depth: null }), /sesame/)
  })

  test('viem pays', async () => {
    const client = connect(ferrow, { fetchOptions })
    const hash = await client.sendTransaction({ to: friend, value: 1n, chain: null })
    assert.equal((await client.waitForTransactionReceipt({ hash })).status, 'success')
  })

  test('ethers pays, over HTTP and on a WebSocket', async () => {
    const request = new FetchRequest(url)
    request.setHeader('authorization', authorization)
    request.getUrlFunc = FetchRequest.createGetUrlFunc({ agent })
    const socket = openSocket(url.replace('http', 'ws'), { authorization })
    for (const provider of [new WebSocketProvider(socket), new JsonRpcProvider(request, undefined, { pollingInterval: 200 })]) {
      const sent = await new Wallet(generatePrivateKey(), provider).sendTransaction({ to: friend, value: 1n })
      assert.equal((await sent.wait())?.status, 1)
      await provider.destroy()
    }
  })
})
