import type { Address, Hash, Hex } from 'viem'
import { isTransient, isReason } from './errors.js'
import { hashPromise, parseStatement, type Receipt, type Statement, type Wire } from './receipt.js'
import { type EndpointPool, sleep } from './endpoint-pool.js'

const pollIntervalMs = 200
/**
 * How long a promise may stay out of the record before the client claims it. An honest operator publishes a promise
 * within a settlement block or two, and claiming a published promise does no harm.
 */
const claimDelayMs = 3_000

/** The oracle's judgment of a promise. The status `unknown` means that the promise is not in the record yet. */
export type Verdict = {
  status: 'unknown' | 'pending' | 'honored' | 'broken'
  /** What the beneficiary received, in wei. It is 0 unless the promise is broken. */
  paid: bigint
  /** The indexes of the legs that were not included as promised. */
  missedLegs: number[]
  /** The settlement block at which the promise was judged, or null until then. */
  settlementBlock: bigint | null
}

/** A promise, with the settlement block in which it entered the record. */
export type Recorded = Statement & { promiseHash: Hash; settlementBlock: bigint }

/** A verdict, with the promise that it is about. */
export type Judged = Verdict & { sequence: bigint; promiseHash: Hash; beneficiary: Address }

/** Restricts a subscription. */
export type Filter = {
  /** Where to start: a sequence number for promises, a settlement block for verdicts. @default only future events */
  from?: bigint
  beneficiary?: Address
  signal?: AbortSignal
}

/** Gives access to the settlement chain's published blocks, through gateways or settlement members. */
export class SettlementRecord {
  constructor(private readonly pool: EndpointPool) {}

  async verdict({ promise }: Receipt): Promise<Verdict> {
    return parseVerdict(await this.pool.call({ name: 'keelhaul_getVerdict' }, promise.sequence, hashPromise(promise)))
  }

  claim(receipt: Receipt): Promise<Hash> {
    return this.pool.call({ name: 'keelhaul_claim', writes: true }, receipt)
  }

  async balance(address: Address): Promise<bigint> {
    return BigInt(await this.pool.call<Hex>({ name: 'keelhaul_getBalance' }, address))
  }

  async waitForVerdict(receipt: Receipt, signal?: AbortSignal): Promise<Verdict> {
    let claimAt = Date.now() + claimDelayMs
    let claimed = false
    for (;;) {
      signal?.throwIfAborted()
      const verdict = await this.verdict(receipt).catch((error) => {
        // An operator could hide a promise by giving it a sequence number that was pruned long ago. So `pruned` is
        // final only after the promise has been claimed, and the claim has had time to take effect.
        const claimMayHelp = !claimed || Date.now() < claimAt
        const mayBeHidden = isReason(error, 'pruned') && claimMayHelp
        if (!isTransient(error) && !mayBeHidden) throw error
      })
      if (verdict?.status === 'honored' || verdict?.status === 'broken') return verdict
      if (verdict?.status !== 'pending' && Date.now() >= claimAt) {
        claimed = (await this.claim(receipt).catch(ignoreIfTransient)) !== undefined
        claimAt = Date.now() + claimDelayMs
      }
      await sleep(pollIntervalMs)
    }
  }

  promises(filter: Filter): AsyncGenerator<Recorded> {
    return this.subscribe('promises', filter, (item: Wire<Recorded>) => ({
      ...parseStatement(item),
      promiseHash: item.promiseHash,
      settlementBlock: BigInt(item.settlementBlock),
    }))
  }

  verdicts(filter: Filter): AsyncGenerator<Judged> {
    return this.subscribe('verdicts', filter, (item: Wire<Judged>) => ({
      ...item,
      ...parseVerdict(item),
      sequence: BigInt(item.sequence),
    }))
  }

  private async *subscribe<T>(topic: string, { signal, ...start }: Filter, parse: (item: Wire<T>) => T) {
    type Page = { items: Wire<T>[]; next: object; more: boolean }
    for (let cursor: object = start; ; ) {
      signal?.throwIfAborted()
      const page = await this.pool.call<Page>({ name: 'keelhaul_getEvents' }, topic, cursor).catch(ignoreIfTransient)
      if (page) yield* page.items.map(parse)
      if (!page?.more) await sleep(pollIntervalMs)
      cursor = page?.next ?? cursor
    }
  }
}

function ignoreIfTransient(error: unknown): undefined {
  if (!isTransient(error)) throw error
}

function parseVerdict({ status, paid, missedLegs, settlementBlock }: Wire<Verdict>): Verdict {
  return {
    status,
    paid: BigInt(paid),
    missedLegs: missedLegs.map(Number),
    settlementBlock: settlementBlock && BigInt(settlementBlock),
  }
}
