import { keelhaulActions, type KeelhaulError, requestId, serializeReceipt } from '@keelhaul/sdk'
import type { TestContext } from 'node:test'
import { type Address, createClient, type Hash, type Hex, http, keccak256, parseTransaction } from 'viem'
import { sleep } from '../src/pacing.js'
import { domain, network, signer } from './mock-network.js'
import { type Methods, serveMethods, sign } from './support.js'

export const chainId = domain.chainId + 1n

export const connect = (...gateways: string[]) =>
  createClient({ account: signer, transport: http(gateways[0]) }).extend(keelhaulActions({ gateways })).keelhaul

/** Returns the error of a call, if it has one. */
export const endOf = (call: Promise<unknown>) => call.then(() => undefined, (error: KeelhaulError) => error)

/** Returns an answer that takes a second, so that a call makes few attempts. */
// oxlint-disable-next-line unicorn/no-thenable
export const slowly = (answer: unknown) => ({ then: (give: (answer: unknown) => void) => sleep(1_000).then(() => give(answer)) })

/** Plays a gateway for one account on one chain. What it admits is final at once. */
export class TinyNetwork {
  /** The answer of each method that fails now. That of '*' holds for every method. */
  refusals: Record<string, unknown> = {}
  /** Makes it answer `outcome_unknown` to what it admits. */
  isLossy = false
  /** Replaces that of its promises. */
  penalty?: bigint
  readonly asked: Hex[] = []
  readonly landed: Hex[] = []
  readonly payouts: Record<string, unknown>[] = []

  /** Makes it answer every request and payout with a refusal, or with none. */
  refuseWrites(answer?: unknown) {
    this.refusals = { keelhaul_promise: answer, keelhaul_payout: answer }
  }

  find(hash: Hash) {
    return this.landed.find((tx) => keccak256(tx) === hash)
  }

  async promise({ txs, salt, beneficiary = signer.address }: { txs: [Hex]; salt?: Hash; beneficiary?: Address }) {
    const { nonce = 0 } = parseTransaction(txs[0])
    this.asked.push(...txs)
    if (nonce === this.landed.length) this.landed.push(...txs)
    else if (nonce > this.landed.length) return 'nonce_too_high'
    else if (this.landed[nonce] !== txs[0]) return 'nonce_too_low'
    if (this.isLossy) return 'outcome_unknown'
    const hashes = txs.map((tx) => keccak256(tx))
    const blockNumber = (BigInt(Date.now()) - network.genesisTimeMs) / network.slotMs + 1n
    const legs = hashes.map((txHash, position) => ({ chainId, blockNumber, position, txHash }))
    const penalty = this.penalty ?? txs.reduce((sum, tx) => sum + network.penaltyMultiple * 10n ** 8n * (parseTransaction(tx).gas ?? 0n), 0n)
    const promise = { sequence: 1n, requestId: requestId(hashes, salt), beneficiary, penalty, deadline: 2n * blockNumber + 30n, legs }
    return serializeReceipt(await sign(signer, domain, promise))
  }

  private payOut(order: { nonce: Hex }, _: boolean, tag?: Hex) {
    if (Number(order.nonce) === this.payouts.length) this.payouts.push({ ...order, hash: '0x', status: 'credited', tag })
    if (tag && this.payouts[Number(order.nonce)]?.tag !== tag) return 'already_known'
    return this.isLossy ? 'outcome_unknown' : true
  }

  private withdrawals(_chain: Hex, _account: Address, nonce: Hex) {
    const listed = (tx: Hex) => ({ txHash: keccak256(tx), nonce, amount: parseTransaction(tx).value, credited: 0n, status: 'credited', blockNumber: 41n })
    return { available: 100n, prunedUpTo: 0n, withdrawals: this.landed.slice(Number(nonce), Number(nonce) + 1).map(listed) }
  }

  /** Returns the gateway's URL. `more` adds to its methods, or replaces some. */
  serve(t: TestContext, more: Methods = {}): Promise<string> {
    const settlement = () => ({ number: (BigInt(Date.now()) - network.genesisTimeMs) / 1000n, timeMs: BigInt(Date.now()) })
    const methods: Methods = {
      keelhaul_network: () => ({ ...network, settlement: settlement() }),
      keelhaul_slots: () => [],
      keelhaul_promise: this.promise.bind(this),
      keelhaul_payout: this.payOut.bind(this),
      keelhaul_getWithdrawals: this.withdrawals.bind(this),
      keelhaul_getPayouts: () => ({ balance: 100n, paidOut: 0n, nonce: BigInt(this.payouts.length), payouts: this.payouts }),
      keelhaul_getVerdict: () => ({ status: 'honored', paid: 0n, missedLegs: [], settlementBlock: 90n }),
      keelhaul_getTransactionStatus: () => null,
      eth_getBlockByNumber: () => ({ number: 0n, timestamp: 0n }),
      eth_getTransactionCount: () => BigInt(this.landed.length),
      eth_getTransactionByHash: (hash: Hash) => (this.find(hash) ? parseTransaction(this.find(hash) as Hex) : null),
      eth_getTransactionReceipt: (hash: Hash) => (this.find(hash) ? { blockNumber: 41n } : null),
      ...more,
    }
    const unlessRefused = ([name, method]: [string, Methods[string]]) =>
      [name, (...params: never[]) => this.refusals[name] ?? this.refusals['*'] ?? method(...params)] as const
    return serveMethods(t, Object.fromEntries(Object.entries(methods).map(unlessRefused)))
  }
}
