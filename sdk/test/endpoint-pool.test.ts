import './virtual-clock.js'
import { keelhaulActions } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createClient, http, zeroHash } from 'viem'
import { callTimeoutMs, EndpointPool } from '../src/endpoint-pool.js'
import { sleep } from '../src/pacing.js'
import { isFitBeside, limpsBeside, type Way } from '../src/limp.js'
import { Turns } from '../src/pacing.js'
import { readCases, scripted, serve, serveMethods } from './support.js'

test('a client turns to a listed gateway, with its API key, when its own has gone', async (t) => {
  const asked: (string | undefined)[] = []
  const added = await serve(t, (request, response) => {
    asked.push(request.url)
    response.end('[{"id":0,"result":[]}]')
  })

  const numbers = [
    'genesisTimeMs',
    'slotMs',
    'settlementBlockMs',
    'penaltyMultiple',
    'maxPenalty',
    'graceBlocks',
    'claimWindow',
  ]
  const network = {
    ...Object.fromEntries(numbers.map((name) => [name, '0x1'])),
    domain: { chainId: '0x9', salt: zeroHash },
    signers: [],
    chains: [],
    settlement: null,
    gateways: [added],
  }
  let gone = false
  const first = await serve(t, (_, response) =>
    gone ? response.destroy() : response.end(JSON.stringify([{ id: 0, result: network }])),
  )

  const gateways = [`${first}?token=of-a-proxy&key=k`]
  const client = createClient({ transport: http(first) }).extend(keelhaulActions({ gateways }))
  await client.keelhaul.getNetwork()
  gone = true
  await client.keelhaul.getSlots()
  assert.deepEqual(asked, ['/?key=k'])
})

test("a proxy's refusal is named even if the last attempt gets no answer", async (t) => {
  t.mock.timers.enable({ apis: ['Date'] })
  let attempts = 0
  const proxy = await serve(t, (_, response) => {
    if (++attempts === 1) return void response.writeHead(401).end()
    t.mock.timers.tick(callTimeoutMs)
    response.destroy()
  })
  await assert.rejects(new EndpointPool([proxy]).call({ name: 'who' }, String), /answered 401 Unauthorized/)
})

test('a slow link is not taken for silence', async (t) => {
  const link = await serve(t, async (_, response) => {
    for (let i = 0; i < 30; i++) {
      await sleep(100)
      response.write(' '.repeat(2048))
    }
    response.end('[{"id":0,"result":[]}]')
  })
  assert.deepEqual(await createClient({ transport: http(link) }).extend(keelhaulActions()).keelhaul.getSlots(), [])
})

test('an inconclusive answer sends no later call to a dead node', async (t) => {
  // The first call goes from the dead node to the working one and back. While it waits there, a second call is made.
  let deadCalls = 0
  const dead = await serve(t, async ({ method }, response) => {
    if (method === 'POST' && ++deadCalls === 2) await keelhaul.getSlots() // A probe is no call.
    response.destroy()
  })
  const gateways = [dead, await serveMethods(t, { keelhaul_slots: scripted('unavailable', []) })]
  const { keelhaul } = createClient({ transport: http(dead) }).extend(keelhaulActions({ gateways }))
  await keelhaul.getSlots()
  assert.equal(deadCalls, 2)
})

test('a burst of calls opens no more connections than it has turns', async (t) => {
  const connections = new Set<unknown>()
  const url = await serve(t, (request, response) => {
    connections.add(request.socket)
    response.end('[{"id":0,"result":"0x1"}]')
  })
  const [pool, turns] = [new EndpointPool([url]), new Turns(4)]
  await Promise.all(Array.from({ length: 40 }, () => turns.take(() => pool.call({ name: 'read' }, String))))
  assert.ok(connections.size <= 4, `it opened ${connections.size}`)
})

test('a client leaves a silent gateway as soon as another answers a probe, and comes back', async (t) => {
  const answerOf = (name: string) => JSON.stringify([{ id: 0, result: [{ name, accepting: true }] }])
  let isPaused = true
  const own = await serve(t, (_, response) => isPaused || response.end(answerOf('own')))
  const asked: (string | undefined)[] = []
  const other = await serve(t, (request, response) => {
    asked.push(request.method)
    response.end(answerOf('other'))
  })
  const pool = new EndpointPool([own, other])
  const who = () => pool.call({ name: 'who', urgent: true }, ([slot]) => slot.name)
  assert.equal(await who(), 'other')
  assert.deepEqual(asked, ['GET', 'POST'])
  isPaused = false
  for (const end = Date.now() + 60_000; (await who()) !== 'own'; await sleep(50)) assert.ok(Date.now() < end)
})

test('a forgotten chain leaves an unknown outcome unknown', async (t) => {
  const pool = new EndpointPool([await serveMethods(t, { write: scripted('outcome_unknown', 'pruned') })])
  for (const reason of ['outcome_unknown', 'pruned'])
    await assert.rejects(pool.call({ name: 'write', writes: true }, String), { reason })
})

test('which gateway limps', () => {
  type Row = Record<keyof Way, bigint>
  const wayOf = (row: Row) => ({ toGatewayMs: Number(row.toGatewayMs), toLeaderMs: Number(row.toLeaderMs) })
  for (const c of readCases<{ about: string; own: Row; other: Row; limps: boolean; isFit: boolean }>('limps.json')) {
    assert.equal(limpsBeside(wayOf(c.own), wayOf(c.other)), c.limps, c.about)
    assert.equal(isFitBeside(wayOf(c.own), wayOf(c.other)), c.isFit, c.about)
  }
})

test('a client leaves a limping gateway, and comes back', async (t) => {
  const timings = { own: 'proxy;dur=1, leader;dur=60000', other: 'leader;dur=0.4' }
  const gateway = (name: keyof typeof timings) =>
    serve(t, async (_, response) => {
      await sleep(10)
      response.setHeader('Server-Timing', timings[name])
      response.end(JSON.stringify([{ id: 0, result: [{ name, accepting: true }] }]))
    })
  const pool = new EndpointPool([await gateway('own')])
  pool.setListed({ gateways: [await gateway('other')] })
  const awaitAnswerOf = async (name: string) => {
    const end = Date.now() + 60_000
    const write = { name: 'who', urgent: true, writes: true }
    while ((await pool.call(write, ([slot]) => slot.name)) !== name) assert.ok(Date.now() < end)
  }
  await awaitAnswerOf('other')
  timings.own = timings.other
  await awaitAnswerOf('own')
})
