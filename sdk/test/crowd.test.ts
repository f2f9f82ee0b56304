// A model of many clients that were all given the same gateways. client/crowd_test.go has the same for the Go client.
import './virtual-clock.js'
import assert from 'node:assert/strict'
import { test, type TestContext } from 'node:test'
import { callTimeoutMs, EndpointPool } from '../src/endpoint-pool.js'
import { sleep } from '../src/pacing.js'

const size = 150
const spacingMs = 250

/** `capacity` is how many calls a gateway serves in each `spacingMs`. */
type Gateway = { isDead?: boolean; distanceMs?: number; toLeaderMs?: number; refusal?: string; capacity?: number }

class Crowd {
  /** Has, for each client, the gateway that last served it. */
  private readonly at = new Array<number>(size).fill(0)
  private gateways: Gateway[] = []
  private readonly servedMs: number[][] = [[], [], []]
  tally = { calls: 0, attempts: 0, refused: 0, moves: 0 }

  constructor(t: TestContext) {
    t.mock.method(globalThis, 'fetch', (url: string, { body }: RequestInit) => this.answer(Number(new URL(url).port) - 1, body))
    t.after(() => (this.isOver = true))
  }

  private isOver = false

  private async answer(index: number, body: unknown): Promise<Response> {
    const { isDead, distanceMs, toLeaderMs = 0, refusal, capacity = Infinity } = this.gateways[index] ?? {}
    if (isDead) throw new Error('the gateway is dead')
    if (distanceMs) await sleep(distanceMs)
    const respond = (answer: object) => Response.json([{ id: 0, ...answer }], { headers: { 'Server-Timing': `leader;dur=${toLeaderMs}` } })
    if (!String(body).includes('"who"')) return respond({ result: [{ accepting: true }] })
    this.tally.attempts++
    const served = (this.servedMs[index] = this.servedMs[index]?.filter((ms) => Date.now() - ms < spacingMs) ?? [])
    const reason = served.length >= capacity ? 'overloaded' : refusal
    if (reason) return respond({ error: { message: reason, data: { reason } } })
    served.push(Date.now())
    if (toLeaderMs) await sleep(toLeaderMs)
    return respond({ result: index })
  }

  /** Starts the clients. They are given that many of the gateways, and the network lists the others. */
  start(given: number) {
    const gateways = [1, 2, 3].map((port) => `http://127.0.0.1:${port}/`)
    for (let client = 0; client < size; client++) {
      const pool = new EndpointPool(gateways.slice(0, given))
      pool.setListed({ gateways })
      void this.keepCalling(client, pool)
    }
  }

  private async keepCalling(client: number, pool: EndpointPool) {
    for (await sleep((spacingMs * client) / size); !this.isOver; await sleep(spacingMs)) {
      this.tally.calls++
      const gateway = await pool.call({ name: 'who', urgent: true, writes: true }, Number).catch(() => undefined)
      if (gateway === undefined) this.tally.refused++
      else if (gateway !== this.at[client]) this.tally.moves++
      this.at[client] = gateway ?? (this.at[client] as number)
    }
  }

  /** Sets the gateways, and counts anew for a while. */
  async run(ms: number, ...gateways: Gateway[]) {
    this.gateways = gateways
    this.tally = { calls: 0, attempts: 0, refused: 0, moves: 0 }
    await sleep(ms)
    return this.tally
  }

  /** Expects all clients at those gateways, and a third of an even share at each. */
  expectSpread(...used: number[]) {
    const counts = [0, 1, 2].map((gateway) => this.at.filter((at) => at === gateway).length)
    assert.ok(counts.every((count, gateway) => (used.includes(gateway) ? count >= size / used.length / 3 : count === 0)), `${counts}`)
  }
}

test('a crowd spreads at the start, and after a failure', async (t) => {
  const crowd = new Crowd(t)
  crowd.start(3)
  await crowd.run(3_000)
  crowd.expectSpread(0, 1, 2)
  assert.equal((await crowd.run(1_000, { isDead: true })).refused, 0)
  crowd.expectSpread(1, 2)
  assert.ok((await crowd.run(1_000)).moves < size / 4)
  await crowd.run(5_000)
  crowd.expectSpread(0, 1, 2)
})

test('a crowd leaves a limping gateway bit by bit, and not all for the nearest', async (t) => {
  const [crowd, gateways] = [new Crowd(t), [{ toLeaderMs: 100 }, {}, { distanceMs: 10 }]]
  crowd.start(1)
  const { moves } = await crowd.run(1_700, ...gateways)
  assert.ok(moves > 0 && moves < (size * 2) / 3, `${moves}`)
  await crowd.run(3_000, ...gateways)
  crowd.expectSpread(1, 2)
})

test('a crowd that is given all gateways leaves a limping one, and comes back', async (t) => {
  const crowd = new Crowd(t)
  crowd.start(3)
  await crowd.run(3_000)
  await crowd.run(8_000, { toLeaderMs: 40 })
  crowd.expectSpread(1, 2)
  await crowd.run(20_000)
  crowd.expectSpread(0, 1, 2)
})

test('a crowd settles at no distant gateway', async (t) => {
  const crowd = new Crowd(t)
  crowd.start(3)
  await crowd.run(5_000, {}, { distanceMs: 200 })
  crowd.expectSpread(0, 2)
})

test('a crowd leaves an overloaded gateway, and comes to rest', async (t) => {
  const [crowd, small] = [new Crowd(t), { capacity: size / 3 }]
  crowd.start(1)
  await crowd.run(5_000, small)
  crowd.expectSpread(0, 1, 2)
  const { refused, moves } = await crowd.run(10_000, small)
  assert.ok(refused < size / 10 && moves < size / 10, `${refused} refusals, and ${moves} moves`)
  await crowd.run(65_000)
  crowd.expectSpread(0)
})

test('a crowd does not amplify a flood or an outage', async (t) => {
  const crowd = new Crowd(t)
  const all = (refusal: string) => [{ refusal }, { refusal }, { refusal }]
  crowd.start(3)
  const flood = await crowd.run(3_000, ...all('overloaded'))
  assert.ok(flood.attempts <= flood.calls)
  const { attempts } = await crowd.run(callTimeoutMs, ...all('unavailable'))
  assert.ok(attempts <= 25 * 3 * size, `${attempts}`)
  await crowd.run(2_000) // The calls end before the gateways do.
})
