import type { Address, Hash, Hex } from 'viem'
import { isPassing, isReason } from './errors.js'
import { hashPromise, parseStatement, type Receipt, type Statement, type Wire } from './receipt.js'
import { type Rota, sleep } from './rota.js'

const pollMs = 200
/** An honest promise is in the record after a settlement block or two. Claiming it anyway does no harm. */
const claimAfterMs = 3_000

/** The oracle's word on a promise. `unknown` is one that is not in the record yet. */
export type Verdict = {
  status: 'unknown' | 'pending' | 'honored' | 'broken'
  /** In wei; 0 unless broken. */
  paid: bigint
  missedLegs: number[]
  /** Where it was judged. */
  settlementBlock: bigint | null
}

/** A promise as it entered the record. */
export type Recorded = Statement & { promiseHash: Hash; settlementBlock: bigint }

/** A verdict, with the promise that it is about. */
export type Judged = Verdict & { sequence: bigint; promiseHash: Hash; beneficiary: Address }

export type Filter = {
  /** A sequence number for promises, a settlement block for verdicts. By default, what is still to come. */
  from?: bigint
  beneficiary?: Address
  signal?: AbortSignal
}

/** The settlement record, as gateways or settlement members show it. */
export class SettlementRecord {
  constructor(private readonly rota: Rota) {}

  async verdict({ promise }: Receipt): Promise<Verdict> {
    return parseVerdict(await this.rota.call({ name: 'keelhaul_getVerdict' }, promise.sequence, hashPromise(promise)))
  }

  claim(receipt: Receipt): Promise<Hash> {
    return this.rota.call({ name: 'keelhaul_claim', writes: true }, receipt)
  }

  async balance(address: Address): Promise<bigint> {
    return BigInt(await this.rota.call<Hex>({ name: 'keelhaul_getBalance' }, address))
  }

  async waitForVerdict(receipt: Receipt, signal?: AbortSignal): Promise<Verdict> {
    for (let claimAt = Date.now() + claimAfterMs, claimed = false; ; await sleep(pollMs)) {
      signal?.throwIfAborted()
      const verdict = await this.verdict(receipt).catch((error) => {
        // An operator could also hide a promise behind a sequence number that is long pruned.
        if (!isPassing(error) && !(isReason(error, 'pruned') && (!claimed || Date.now() < claimAt))) throw error
      })
      if (verdict?.status === 'honored' || verdict?.status === 'broken') return verdict
      if (verdict?.status === 'pending' || Date.now() < claimAt) continue
      claimed = (await this.claim(receipt).catch(unlessPassing)) !== undefined
      claimAt = Date.now() + claimAfterMs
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
      const page = await this.rota.call<Page>({ name: 'keelhaul_getEvents' }, topic, cursor).catch(unlessPassing)
      if (page) yield* page.items.map(parse)
      if (!page?.more) await sleep(pollMs)
      cursor = page?.next ?? cursor
    }
  }
}

function unlessPassing(error: unknown): undefined {
  if (!isPassing(error)) throw error
}

function parseVerdict({ status, paid, missedLegs, settlementBlock }: Wire<Verdict>): Verdict {
  return { status, paid: BigInt(paid), missedLegs: missedLegs.map(Number), settlementBlock: settlementBlock && BigInt(settlementBlock) }
}
