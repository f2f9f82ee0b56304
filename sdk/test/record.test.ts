import { keelhaulActions, parseReceipt } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { describe, test } from 'node:test'
import { createClient, type Hex, http, toHex, zeroHash } from 'viem'
import { sleep } from '../src/pacing.js'
import { clientOf, domain, good } from './mock-network.js'
import { scripted, serveMethods } from './support.js'

describe('the record', { concurrency: true }, () => {
  const receipt = parseReceipt(good)
  const honored = { status: 'honored', paid: 0n, missedLegs: [], settlementBlock: 1n }

  test('a wrong argument is malformed, and an abort keeps its reason', async (t) => {
    const keelhaul = await clientOf(t, {})
    const malformed = { name: 'KeelhaulError', reason: 'malformed' }
    await assert.rejects(keelhaul.waitForVerdict({ receipt: null as never }), malformed)
    await assert.rejects(keelhaul.waitForVerdict(undefined as never), malformed)
    await assert.rejects(keelhaul.getBalance(undefined as never), malformed)
    await assert.rejects(keelhaul.watchVerdicts({ from: -1n }).next(), malformed)
    await assert.rejects(keelhaul.watchPromises({ signal: {} as never }).next(), malformed)
    await assert.rejects(keelhaul.watchVerdicts({ signal: {} as never }).next(), malformed)
    await assert.rejects(keelhaul.watchVerdicts({ signal: AbortSignal.abort() }).next(), { name: 'AbortError' })
    await assert.rejects(keelhaul.waitForVerdict({ receipt, signal: AbortSignal.abort() }), { name: 'AbortError' })
  })

  test('an abort ends a wait and a stream whose reads are under way', async (t) => {
    const aborter = new AbortController()
    const { signal } = aborter
    const outage = () => {
      aborter.abort()
      return 'unavailable'
    }
    const keelhaul = await clientOf(t, { keelhaul_getVerdict: outage, keelhaul_getEvents: outage })
    const calls = [keelhaul.waitForVerdict({ receipt, signal }), keelhaul.watchVerdicts({ signal }).next()]
    const ends = calls.map((call) => call.catch((error) => error.name))
    await once(signal, 'abort')
    assert.deepEqual(await Promise.race([Promise.all(ends), sleep(100)]), ['AbortError', 'AbortError'])
  })

  test('a stream ends when a successor answers', async (t) => {
    const pageOf = (genesis: Hex) => ({ items: [], next: { from: '0x9' }, more: true, genesis })
    const events = (_: string, { from }: { from: Hex }) => pageOf(from === '0x1' ? zeroHash : domain.salt)
    const keelhaul = await clientOf(t, { keelhaul_getEvents: events })
    await assert.rejects(keelhaul.watchVerdicts({ from: 1n }).next(), /another network/)
  })

  test("one member's failure is not final", async (t) => {
    for (const failure of ['pruned', 'unavailable', {}]) {
      const scripts = [scripted(failure), scripted('unavailable', honored)]
      const settlement = await Promise.all(scripts.map((script) => serveMethods(t, { keelhaul_getVerdict: script })))
      const { keelhaul } = createClient({ transport: http(settlement[0]) }).extend(keelhaulActions({ settlement }))
      assert.deepEqual(await keelhaul.getVerdict({ receipt }), honored)
    }
  })

  test('a refused claim is not final while the verdict cannot be read', async (t) => {
    let claimed = false
    const keelhaul = await clientOf(t, {
      keelhaul_getVerdict: () => (claimed ? honored : 'overloaded'),
      keelhaul_claim() {
        claimed = true
        return 'claim_expired'
      },
    })
    assert.deepEqual(await keelhaul.waitForVerdict({ receipt }), honored)
  })

  test('a stream starts where it was opened', async (t) => {
    // The stream opens after block 10. No node answers until blocks 11 and 12 have followed, and the clock has
    // stepped ahead before both. The stated interval is so long that the speed of this machine does not matter.
    let firstCallMs: number
    const keelhaul = await clientOf(t, {
      keelhaul_getSettlementBlock(tag: string) {
        const number = tag === 'latest' ? 12n : BigInt(tag)
        const timeMs = number * 1_000_000n + (number > 10n ? (number - 10n) * 9_000_000n : 0n)
        return { number, timeMs, settlementBlockMs: 1_000_000n, firstSequence: 1n, statementCount: 0n }
      },
      keelhaul_getEvents(_: string, { from = '0xd' }) {
        firstCallMs ??= Date.now()
        if (Date.now() - firstCallMs < 850) return 'unavailable'
        return { items: [{ ...honored, sequence: 1n, settlementBlock: from }], next: { from: BigInt(from) + 1n } }
      },
    })
    assert.equal((await keelhaul.watchVerdicts().next()).value.settlementBlock, 11n)
  })

  /** Fakes `keelhaul_getEvents` at a node that has had block 12 for `ageMs`. */
  const verdictsFrom =
    (ageMs: bigint) =>
    (_: string, { from = '0xd' }) => {
      return { items: [{ ...honored, sequence: 1n, settlementBlock: from }], next: { from: BigInt(from) + 1n }, ageMs }
    }

  test('a reader of the record turns to a listed gateway', { timeout: 60_000 }, async (t) => {
    const listed = await serveMethods(t, { keelhaul_getEvents: verdictsFrom(0n), keelhaul_getVerdict: () => honored })
    const failing = {
      keelhaul_network: () => ({ gateways: [listed] }),
      keelhaul_getEvents: () => 'unavailable',
      keelhaul_getVerdict: () => 'unavailable',
    }
    await (await clientOf(t, failing)).watchVerdicts({ from: 1n, signal: t.signal }).next()
    await (await clientOf(t, failing)).waitForVerdict({ receipt, signal: t.signal })
  })

  const emptyBlock = { timeMs: 0n, firstSequence: 1n, statementCount: 0n, settlementBlockMs: 1_000_000n }

  test('a stream goes back by every interval that it has waited', async (t) => {
    // The stream opens after block 1,000, and no node answers until eight more have followed. A slow machine only
    // makes it start earlier.
    let firstCallMs: number
    const keelhaul = await clientOf(t, {
      keelhaul_getSettlementBlock(tag: string) {
        return { ...emptyBlock, number: tag === 'latest' ? 1008n : BigInt(tag), settlementBlockMs: 100n }
      },
      keelhaul_getEvents(topic: string, { from = toHex(1009) }) {
        firstCallMs ??= performance.now()
        return performance.now() - firstCallMs < 800 ? 'unavailable' : verdictsFrom(0n)(topic, { from })
      },
    })
    const { settlementBlock } = (await keelhaul.watchVerdicts().next()).value
    assert.ok(settlementBlock <= 1001n, `the stream skips block 1001, and starts at block ${settlementBlock}`)
  })

  test('a stream goes back only for a block that may have come since it was opened', async (t) => {
    for (const [ageMs, first] of [[0n, 11n] as const, [3_600_000n, 13n] as const]) {
      const keelhaul = await clientOf(t, {
        keelhaul_getEvents: verdictsFrom(ageMs),
        keelhaul_getSettlementBlock: (tag: string) => ({ ...emptyBlock, number: tag === 'latest' ? 12n : BigInt(tag) }),
      })
      assert.equal((await keelhaul.watchVerdicts().next()).value.settlementBlock, first)
    }
  })

  test('a stream that waited through an outage is pruned only if it missed blocks', async (t) => {
    // Settlement went down an hour ago, after block 11, and has just made block 12.
    for (const oldest of [11n, 12n]) {
      const keelhaul = await clientOf(t, {
        keelhaul_getEvents: verdictsFrom(0n),
        keelhaul_getSettlementBlock(tag: string) {
          const number = tag === 'latest' ? 12n : BigInt(tag)
          const timeMs = BigInt(Date.now() - (number < 12n ? 3_600_000 : 0))
          return number < oldest ? 'pruned' : { ...emptyBlock, number, timeMs }
        },
      })
      const first = keelhaul.watchVerdicts().next()
      if (oldest === 12n) await assert.rejects(first, { reason: 'pruned' })
      else assert.equal((await first).value.settlementBlock, 12n)
    }
  })
})
