import { type Address, type Hash, type Hex, type LocalAccount, stringToHex } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isReason, isTransient, KeelhaulError } from './errors.js'
import { isSpent } from './fates.js'
import type { Fees } from './fees.js'
import type { Gateways } from './gateways.js'
import type { Network } from './network.js'
import { sleep, Turns } from './pacing.js'
import { Pipeline } from './pipeline.js'
import type { Receipt, Wire } from './receipt.js'
import type { SettlementRecord } from './record.js'

const pollIntervalMs = 200

/** A transaction with these fields moves its value to its sender's balance in the ledger. Any wallet can send it. */
export const withdrawalCall = { to: '0x4b65656c6861756c000000000000000000000002', data: stringToHex('withdraw'), gas: 21_320n } as const

export type WithdrawOptions = {
  /** The name of the chain that has the ether. */
  chain: string
  /** In wei. The transaction's fee comes on top. */
  amount: bigint
  /** The transaction's. It makes the call safe to repeat, since only one transaction can have it. @default the next */
  nonce?: bigint | number
}

/** Ether on its way from a chain to its sender's balance in the ledger. */
export type Withdrawal = {
  chain: string
  account: Address
  nonce: bigint
  txHash: Hash
  amount: bigint
  /** The part of `amount` that has reached the ledger. */
  credited: bigint
  /**
   * `sent` means that no final block has it yet. With `waiting`, the record awaits its promise, or it exceeds what the chain
   * may give up now. Only the operator's refund can credit the rest of one that is `held`.
   */
  status: 'sent' | 'waiting' | 'credited' | 'held'
  /** The chain's final block that has it. */
  blockNumber?: bigint
  /** That of the transaction's promise, if this call has got it. */
  receipt?: Receipt
}

/** One account on one chain. Amounts are in wei. */
export type Withdrawals = {
  /** The most that all accounts together can take off the chain. */
  available: bigint
  /** Is absent unless the chain has a surety. Any more than that waits until the operator renews the chain's cap. */
  allowance?: bigint
  /** Those that wait, and the latest 16 others, each newest first. */
  withdrawals: Withdrawal[]
  /** The last block whose withdrawals the record may no longer list. */
  prunedUpTo: bigint
}

/** What a call knows of its withdrawal. Only an earlier call may know the hash. */
type Wanted = Pick<Withdrawal, 'chain' | 'account' | 'nonce' | 'amount' | 'receipt'> & { txHash?: Hash }

type Services = { pool: EndpointPool; recordPool: EndpointPool; gateways: Gateways; fees: Fees; record: SettlementRecord }

/** Moves ether from the chains to the ledger. */
export class Withdrawer {
  private readonly turns = new Turns(4)
  /** The end of the last call of each account that has calls under way. */
  private readonly lastCalls = new Map<Address, Promise<unknown>>()

  constructor(private readonly services: Services) {}

  async list(chain: string, account: Address, ...nonce: [] | [bigint]): Promise<Withdrawals> {
    const find = (network: Network) => [...network.chains, ...(network.removedChains ?? [])].find(({ name }) => name === chain)
    const chainId = find(await this.services.gateways.network((network) => !!find(network)))?.chainId
    if (chainId === undefined) throw new KeelhaulError('unknown_chain', `unknown_chain: the network has no chain ${chain}`)
    const parse = (all: Wire<Omit<Withdrawals, 'withdrawals'>> & { withdrawals: (Wire<Withdrawal> & { blockNumber: Hex })[] }) => ({
      available: BigInt(all.available),
      ...(all.allowance ? { allowance: BigInt(all.allowance) } : {}),
      prunedUpTo: BigInt(all.prunedUpTo),
      withdrawals: all.withdrawals.map(({ txHash, status, ...w }) => {
        const amounts = { amount: BigInt(w.amount), credited: BigInt(w.credited) }
        return { chain, account, nonce: BigInt(w.nonce), txHash, ...amounts, status, blockNumber: BigInt(w.blockNumber) }
      }),
    })
    return this.turns.take(() => this.services.recordPool.call({ name: 'keelhaul_getWithdrawals' }, parse, chainId, account, ...nonce))
  }

  /** Makes a withdrawal. An account's calls take turns, so that each gets a nonce of its own. */
  async withdraw(signer: LocalAccount, options: WithdrawOptions): Promise<Withdrawal> {
    const { amount, nonce = 0 } = options
    if (typeof amount !== 'bigint' || amount <= 0n || !(typeof nonce === 'bigint' || Number.isSafeInteger(nonce)) || nonce < 0)
      throw new KeelhaulError('malformed', 'malformed: amount is a bigint above zero, and nonce a whole number')
    const send = () => this.send(signer, options)
    const call = this.lastCalls.get(signer.address)?.then(send, send) ?? send()
    this.lastCalls.set(signer.address, call)
    return call.finally(() => this.lastCalls.get(signer.address) === call && this.lastCalls.delete(signer.address))
  }

  private async send(signer: LocalAccount, { chain, amount, nonce: given }: WithdrawOptions): Promise<Withdrawal> {
    const { gateways, fees } = this.services
    const isRepeat = given !== undefined
    const { available, withdrawals: [earlier] } = await this.list(chain, signer.address, BigInt(given ?? 0))
    const wanted = { chain, account: signer.address, amount, nonce: BigInt(given ?? (await gateways.nonce(chain, signer.address))) }
    if (isRepeat && earlier) return asWanted(earlier, wanted)
    if (amount > available)
      throw new KeelhaulError('insufficient_funds', `insufficient_funds: all accounts of ${chain} together can withdraw only ${available} wei`)
    try {
      const own = { nonces: [{ nonce: Number(wanted.nonce), rivals: [] }], calledMs: performance.now() }
      const receipt = await new Pipeline(gateways, fees, signer).send([{ chain, value: amount, ...withdrawalCall }], {}, own)
      return { ...wanted, txHash: receipt.promise.legs[0]?.txHash as Hash, credited: 0n, status: 'sent', receipt }
    } catch (error) {
      // Only a final block tells whether an earlier call has used the nonce.
      if (isReason(error, 'already_included') || (isRepeat && isReason(error, 'nonce_too_low'))) return this.until(wanted, () => true)
      throw isReason(error, 'outcome_unknown') ? Object.assign(error, { expectedNonce: Number(wanted.nonce) }) : error
    }
  }

  async wait(withdrawal: Withdrawal, signal?: AbortSignal): Promise<Withdrawal> {
    if (typeof withdrawal.nonce !== 'bigint' || typeof withdrawal.amount !== 'bigint')
      throw new KeelhaulError('malformed', 'malformed: the nonce and the amount of a withdrawal are bigints')
    const ended = new AbortController()
    if (withdrawal.receipt) this.services.record.waitForVerdict(withdrawal.receipt, ended.signal).catch(() => {}) // Only its claim matters.
    const found = await this.until(withdrawal, ({ status }) => status !== 'waiting', signal).finally(() => ended.abort())
    if (found.status === 'credited') return found
    const advice = 'the rest is held in the vault; ask the operator for keelhaul collateral refund'
    throw new KeelhaulError('unsupported', `unsupported: only ${found.credited} wei of the withdrawal are credited, and ${advice}`)
  }

  /** Waits until a final block has a withdrawal, and `isEnough` holds of it. */
  private async until(wanted: Wanted, isEnough: (found: Withdrawal) => boolean, signal?: AbortSignal): Promise<Withdrawal> {
    const { chain, account, nonce } = wanted
    // `wasSpent` is about a block that was final before the record was read.
    for (let wasSpent = false, isPromised = true; isPromised; await sleep(pollIntervalMs)) {
      signal?.throwIfAborted()
      try {
        const { withdrawals: [listed], prunedUpTo } = await this.list(chain, account, nonce)
        if (listed) {
          const found = asWanted(listed, wanted)
          if (isEnough(found)) return found
        } else if (wasSpent && prunedUpTo >= (wanted.receipt?.promise.legs[0]?.blockNumber ?? 1n)) {
          throw new KeelhaulError('pruned', `pruned: nonce ${nonce} is used, and the record no longer lists all withdrawals; see the account's statement`)
        } else if (wasSpent) {
          throw nonceIsTaken(nonce)
        } else {
          isPromised = (await this.services.gateways.nonce(chain, account)) > nonce
          wasSpent = await isSpent(this.services.pool, { chain, sender: account, nonce: Number(nonce), id: '' })
        }
      } catch (error) {
        if (!isTransient(error)) throw error
      }
    }
    const unknown = new KeelhaulError('outcome_unknown', `outcome_unknown: the withdrawal has no promise now; repeat it with nonce ${nonce}`)
    throw Object.assign(unknown, { expectedNonce: Number(nonce) })
  }
}

/** Returns the withdrawal that the record has for a call's nonce, if it is the one that the call describes. */
function asWanted(found: Withdrawal, { amount, txHash = found.txHash, receipt }: Wanted): Withdrawal {
  if (found.amount !== amount || found.txHash !== txHash) throw nonceIsTaken(found.nonce)
  return receipt ? { ...found, receipt } : found
}

function nonceIsTaken(nonce: bigint): KeelhaulError {
  return new KeelhaulError('nonce_too_low', `nonce_too_low: another transaction had nonce ${nonce}, so this withdrawal was not made`)
}
