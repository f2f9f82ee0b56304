// This file finds out which transaction a final block has for a nonce.
import { type Address, type Hash, type Hex, keccak256, parseTransaction, recoverTransactionAddress } from 'viem'
import type { TransactionSerialized } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isForgotten, KeelhaulError } from './errors.js'
import { chainById, type Network } from './network.js'
import { parseQuantity } from './receipt.js'

/** How far this machine's clock may be ahead of the sequencers'. It is twice what a receipt's check allows. */
const clockMarginMs = 60_000

/**
 * A transaction has `landed` in a final block, is `replaced` there by another with its nonce, or is still `open`. `pruned`
 * says that the nonce is used, and that the chain no longer knows by which transaction. On a chain that has been removed, one that has
 * not landed has `missed`.
 */
export type Fate = 'landed' | 'replaced' | 'open' | 'pruned' | 'missed'

/** What at most one transaction can have in a block. `id` is equal for equal uses. */
export type NonceUse = { chain: string; sender: Address; nonce: number; id: string; mayBeBrought?: boolean; firstBlock?: bigint }

export async function nonceOf(network: Network, tx: Hex): Promise<NonceUse> {
  const { chainId = 0, nonce = 0 } = parseTransaction(tx)
  const { name: chain, broughtState = false, firstBlock = 0n } = chainById(network, BigInt(chainId)) ?? {}
  if (chain === undefined) throw new KeelhaulError('unknown_chain', `unknown_chain: a transaction is for chain ${chainId}`)
  const sender = await recoverTransactionAddress({ serializedTransaction: tx as TransactionSerialized })
  return { chain, sender, nonce, id: `${chainId} ${sender} ${nonce}`, mayBeBrought: broughtState, firstBlock }
}

/**
 * Reports whether a final block has used a nonce. Call it before `blockOf`, so that a transaction that is included
 * meanwhile is not taken for another.
 */
export function isSpent(pool: EndpointPool, { chain, sender, nonce }: NonceUse): Promise<boolean> {
  const method = { name: 'eth_getTransactionCount', path: `chain/${chain}` }
  return pool.call(method, (next) => parseQuantity(next) > nonce, sender, 'finalized')
}

/** Returns the block that has a transaction, or null if the chain knows of none. */
export function blockOf(pool: EndpointPool, chain: string, hash: Hash): Promise<bigint | null> {
  const read = (included: { blockNumber: Hex } | null) => included && parseQuantity(included.blockNumber)
  return pool.call({ name: 'eth_getTransactionReceipt', path: `chain/${chain}` }, read, hash)
}

/**
 * Reports whether a chain still has every block since a Unix time that can have used a nonce. It answers for a pruned transaction,
 * or for one from before it joined, as for an unknown one.
 */
export async function hasHistorySince(pool: EndpointPool, use: NonceUse, sinceMs: number): Promise<boolean> {
  const [path, firstBlock] = [`chain/${use.chain}`, use.firstBlock ?? 0n]
  const read = (earliest: { number: Hex; timestamp: Hex }) => {
    const isFirst = parseQuantity(earliest.number) <= firstBlock + 1n
    return { isFirst, reachesBack: (isFirst && !use.mayBeBrought) || Number(parseQuantity(earliest.timestamp)) * 1000 + clockMarginMs <= sinceMs }
  }
  const { isFirst, reachesBack } = await pool.call({ name: 'eth_getBlockByNumber', path }, read, 'earliest', false)
  if (reachesBack || !isFirst) return reachesBack
  try {
    return await pool.call({ name: 'eth_getTransactionCount', path }, (first) => parseQuantity(first) <= use.nonce, use.sender, `0x${firstBlock.toString(16)}`)
  } catch (error) {
    if (isForgotten(error)) return false
    throw error
  }
}

/** Returns what the status of a transaction's newest promise says of it. One that has had none has `missed`. */
export function fateInRecord(pool: EndpointPool, hash: Hash): Promise<Fate> {
  type Status = { stage: string; legs?: Fate[]; receipt: { promise: { legs: { txHash: Hash }[] } } }
  const read = (status: Status | null): Fate => {
    if (status === null) return 'missed'
    if (status.stage === 'included' || status.stage === 'final') return 'landed'
    return status.legs?.[status.receipt.promise.legs.findIndex((leg) => leg.txHash === hash)] ?? 'open'
  }
  return pool.call({ name: 'keelhaul_getTransactionStatus' }, read, hash)
}

export type Watched = { tx: Hex; use: NonceUse; fate: Fate }

/** Follows transactions until final blocks have used their nonces. */
export class FateWatch {
  readonly all: Watched[] = []
  /** A Unix time at which each nonce was not spent yet, if one is known. */
  private readonly freeAtMs = new Map<string, number>()

  constructor(
    private readonly pool: EndpointPool,
    private readonly network: () => Promise<Network>,
  ) {}

  async add(network: Network, txs: readonly Hex[]) {
    for (const tx of txs) this.all.push({ tx, use: await nonceOf(network, tx), fate: 'open' })
  }

  /** Looks the open transactions up. A chain that does not answer leaves only its own open, and its error is thrown. */
  async refresh() {
    const failures = new Map<string, unknown>()
    const open = new Map(this.all.filter(({ fate }) => fate === 'open').map(({ use }) => [use.id, use]))
    for (const use of open.values())
      if (!failures.has(use.chain)) await this.refreshNonce(use).catch((error) => failures.set(use.chain, error))
    for (const error of failures.values()) throw error
  }

  /** Settles all the transactions with one nonce, or none. */
  private async refreshNonce(use: NonceUse) {
    const askedMs = Date.now()
    const rivals = () => this.all.filter((watched) => watched.use.id === use.id)
    const isUsed = await isSpent(this.pool, use).catch(async (error) => ((await this.isRemoved(use.chain)) ? undefined : Promise.reject(error)))
    if (isUsed === undefined) return this.refreshByRecord(rivals())
    if (isUsed) return this.refreshSpent(use, rivals())
    this.freeAtMs.set(use.id, askedMs)
  }

  async isRemoved(chain: string): Promise<boolean> {
    return (await this.network().catch(() => undefined))?.removedChains?.some(({ name }) => name === chain) ?? false
  }

  /** A removed chain has no node, and a transaction lands only under a promise. */
  private async refreshByRecord(rivals: Watched[]) {
    const unlessForgotten = (error: unknown) => (isForgotten(error) ? ('pruned' as const) : Promise.reject(error))
    const fates = await Promise.all(rivals.map(({ tx }) => fateInRecord(this.pool, keccak256(tx)).catch(unlessForgotten)))
    for (const [i, rival] of rivals.entries()) rival.fate = fates[i] as Fate
  }

  private async refreshSpent(use: NonceUse, rivals: Watched[]) {
    let winner: Hash | undefined
    let isPruned = false
    for (const hash of rivals.map(({ tx }) => keccak256(tx))) {
      try {
        if (!winner && (await blockOf(this.pool, use.chain, hash)) !== null) winner = hash
      } catch (error) {
        if (!isForgotten(error)) throw error
        isPruned = true
      }
    }
    const freeAtMs = this.freeAtMs.get(use.id) ?? 0
    const isKnown = winner !== undefined || (!isPruned && (await hasHistorySince(this.pool, use, freeAtMs)))
    for (const rival of rivals) rival.fate = keccak256(rival.tx) === winner ? 'landed' : isKnown ? 'replaced' : 'pruned'
  }
}
