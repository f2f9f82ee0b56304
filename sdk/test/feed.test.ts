import { hashPromise, parseReceipt } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { toHex } from 'viem'
import { Feed } from '../src/feed.js'
import { toJson } from '../src/receipt.js'
import { clientOf, good } from './mock-network.js'

test('many waits need no poll, and claim only what is hidden', { timeout: 60_000 }, async (t) => {
  // The operator hides the first promise, and has published another under its sequence number.
  const base = parseReceipt(good)
  const promiseOf = (i: number) => ({ ...base.promise, sequence: BigInt(i), beneficiary: toHex(i >> 1, { size: 20 }) })
  const receipts = Array.from({ length: 40 }, (_, i) => ({ ...base, promise: promiseOf(i) }))
  const recorded = receipts.map(({ promise }, i) => {
    const published = i === 0 ? { ...promise, deadline: 1n } : promise
    return { ...published, promiseHash: hashPromise(published), settlementBlock: 1n }
  })
  const honored = { status: 'honored', paid: 0n, missedLegs: [], settlementBlock: 2n }
  const broken = { ...honored, status: 'broken' }
  const hiddenHash = hashPromise(promiseOf(0))
  const judged = [...recorded.map((r) => ({ ...r, ...honored })), { ...broken, sequence: 0n, promiseHash: hiddenHash }]
  // Claims are refused, and so repeated. The verdicts come once only the hidden promise is still being claimed.
  let hiddenClaimsInARow = 0
  const keelhaul = await clientOf(t, {
    keelhaul_getVerdict: () => 'rate_limited',
    keelhaul_claim(wire: never) {
      hiddenClaimsInARow = parseReceipt(wire).promise.sequence === 0n ? hiddenClaimsInARow + 1 : 0
      return 'rate_limited'
    },
    keelhaul_getEvents(topic: string, _cursor: unknown, beneficiaries: string[]) {
      const verdicts = hiddenClaimsInARow >= 3 ? judged : []
      const events = topic === 'promises' ? recorded : verdicts
      const items = beneficiaries.length === receipts.length / 2 ? events : []
      return JSON.parse(toJson({ items, next: { from: 1n }, ageMs: 1e9 }))
    },
  })
  const verdicts = await Promise.all(receipts.map((receipt) => keelhaul.waitForVerdict({ receipt, signal: t.signal })))
  assert.deepEqual(verdicts, [broken, ...Array(39).fill(honored)])
})

test('a feed repeats its reads slowly in an outage', async (t) => {
  let reads = 0
  const keelhaul = await clientOf(t, {
    keelhaul_getVerdict: () => 'rate_limited',
    keelhaul_getEvents: () => ++reads && 'unavailable',
  })
  const [receipt, signal, beganMs] = [parseReceipt(good), AbortSignal.timeout(1500), performance.now()]
  await Promise.allSettled(Array.from({ length: 32 }, () => keelhaul.waitForVerdict({ receipt, signal })))
  const readsOfEach = Math.ceil((performance.now() - beganMs) / 2000)
  assert.ok(reads <= 2 * readsOfEach, `its two streams made ${reads} reads`)
})

test('old waits keep no feed going', (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] })
  const signals: AbortSignal[] = []
  async function* silent({ signal }: { signal: AbortSignal }) {
    signals.push(signal)
    await new Promise(() => {})
  }
  const feed = new Feed({ promises: silent, verdicts: silent } as never)
  const { promise } = parseReceipt(good)
  for (let sequence = 0n; sequence < 32n; sequence++)
    feed.join({ ...promise, sequence }, { noteRecorded() {}, noteJudged() {} })
  const running = () => signals.filter(({ aborted }) => !aborted).length
  assert.equal(running(), 2)
  t.mock.timers.tick(8000)
  assert.equal(running(), 0)
})
