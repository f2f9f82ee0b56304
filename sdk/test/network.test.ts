import { InvalidReceiptError, parseReceipt, serializeReceipt } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { zeroAddress } from 'viem'
import { clientOf, connect, domain, good, hasFlaw, network, signer, txs } from './mock-network.js'
import { scripted, sign } from './support.js'

test('a retired signer is forgotten', async (t) => {
  t.mock.timers.enable({ apis: ['Date'], now: Date.now() })
  const [promiseClient, lookupClient] = [await connect(t, [good]), await connect(t, [good])]
  const calls = [
    () => promiseClient.promise({ txs }),
    () => lookupClient.getReceipt({ requestId: good.promise.requestId }),
  ]
  for (const call of calls) await call()
  const { signers } = network
  t.after(() => Object.assign(network, { signers }))
  network.signers = [signer.address]
  t.mock.timers.tick(10_000)
  for (const call of calls) await assert.rejects(call, hasFlaw('signer'))
})

test('a later gateway cannot change a chain', async (t) => {
  t.mock.timers.enable({ apis: ['Date'], now: Date.now() })
  const lie = { ...network, chains: network.chains.map((chain) => ({ ...chain, baseFee: 1n << 55n })) }
  const keelhaul = await clientOf(t, { keelhaul_network: scripted(network, lie, network) })
  await keelhaul.getNetwork()
  t.mock.timers.tick(10_000)
  assert.deepEqual((await keelhaul.getNetwork()).chains, network.chains)
})

test('a new client accepts a receipt in a short outage of settlement', async (t) => {
  const { promise } = parseReceipt(good)
  const legs = promise.legs.map((leg) => ({ ...leg, blockNumber: 151n }))
  const receipt = await sign(signer, domain, { ...promise, legs, deadline: 332n })
  const keelhaul = await clientOf(t, {
    keelhaul_network: () => ({ ...network, genesisTimeMs: BigInt(Date.now() - 300_000), settlement: null, listedAt: 295n }),
    keelhaul_promise: () => serializeReceipt(receipt),
  })
  assert.deepEqual(await keelhaul.promise({ txs }), receipt)
})

test('a receipt is not called invalid by a list of signers that lags', async (t) => {
  const lagging = { ...network, signers: [zeroAddress] }
  const lookUp = async (proven: unknown) => {
    const keelhaul = await clientOf(t, {
      keelhaul_network: (asked?: { signer: string }) => (asked?.signer ? proven : lagging),
      keelhaul_getReceipt: scripted(good, 'pruned'),
    })
    return keelhaul.getReceipt({ requestId: parseReceipt(good).promise.requestId })
  }
  assert.deepEqual(await lookUp(network), parseReceipt(good))
  // An invalid receipt would rule its gateway out, so that the second answer would not be asked for.
  await assert.rejects(lookUp('overloaded'), { reason: 'pruned' })
  await assert.rejects(lookUp(lagging), (error: Error) => error.cause instanceof InvalidReceiptError)
})

test('a deadline that a retired key may not reach is rejected while settlement is down', async (t) => {
  // The keys that are listed at block 0 bind for deadlines up to block 210. By the clock, settlement would be at 300.
  const stalledMs = BigInt(Date.now() - 300_000)
  const { promise } = parseReceipt(good)
  const legs = promise.legs.map((leg) => ({ ...leg, blockNumber: 151n }))
  const receipt = serializeReceipt(await sign(signer, domain, { ...promise, legs, deadline: 332n }))
  for (const settlement of [{ number: 0n, timeMs: stalledMs }, null]) {
    const keelhaul = await clientOf(t, {
      keelhaul_network: () => ({ ...network, genesisTimeMs: stalledMs, settlement }),
      keelhaul_promise: () => receipt,
      keelhaul_getReceipt: () => receipt,
    })
    await assert.rejects(keelhaul.promise({ txs }), hasFlaw('deadline'))
    await assert.rejects(keelhaul.getReceipt({ requestId: promise.requestId }), hasFlaw('deadline'))
  }
})

test('the offset of a chain that has kept its numbers is that of its block 0', async (t) => {
  const chains = network.chains.map((chain) => ({ ...chain, offsetMs: 6000n, slotMs: 2000n, firstBlock: 700_000_000n }))
  const keelhaul = await clientOf(t, { keelhaul_network: () => ({ ...network, chains }) })
  assert.equal((await keelhaul.getNetwork()).chains[0]?.offsetMs, 6000n - 700_000_000n * 2000n)
})
