import { type Address, type Hash, type Hex, isHash, keccak256, type LocalAccount, stringToHex, toHex } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isForgotten, isOver, isReason, isReplaced, isTransient, KeelhaulError } from './errors.js'
import { isSpent } from './fates.js'
import type { Fees } from './fees.js'
import type { Gateways } from './gateways.js'
import type { Network } from './network.js'
import type { Request } from './options.js'
import { asUnknown, type Repeatable, UndecidableError, UnknownCalls, untagged, withBigints } from './outcome.js'
import { sleep, Turns } from './pacing.js'
import { Pipeline } from './pipeline.js'
import type { Receipt, Wire } from './receipt.js'
import type { SettlementRecord } from './record.js'
import { feeChoices, randomBelow, tagOf } from './tags.js'

/** The pause between two looks at a withdrawal grows, so that long waits leave the rate to other calls. */
const [firstPauseMs, maxPauseMs] = [200, 1_000]
/** How long a repeat waits for a final block to show who has its nonce. It outlasts the deadline of a promise. */
const finalBlockTimeoutMs = 60_000

/** A transaction with these fields moves its value to its sender's balance in the ledger. Any wallet can send it. */
export const withdrawalCall = { to: '0x4b65656c6861756c000000000000000000000002', data: stringToHex('withdraw'), gas: 21_320n } as const

export type WithdrawOptions = {
  /** The name of the chain that has the ether. */
  chain: string
  /** In wei. The transaction's fee comes on top. */
  amount: bigint
  /** The transaction's. It makes the call safe to repeat, since only one transaction can have it. @default the next */
  nonce?: bigint | number
  /** Beside `nonce`, that of the error which is repeated. Without it, an equal withdrawal of another client counts too. */
  tag?: bigint
  /** Beside `tag`, the hash of that error's `txs[0]`. It tells that the withdrawal was made even once its chain is pruned or removed. */
  txHash?: Hash
  /** The highest price per gas to pay, in wei. @default as in a call */
  maxGasPrice?: bigint
}

/** Ether on its way from a chain to its sender's balance in the ledger. */
export type Withdrawal = {
  chain: string
  account: Address
  nonce: bigint
  /** Tells equal withdrawals of different calls apart. Their transactions carry it in the unpaid part of their fees. */
  tag?: bigint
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
  /** The most that the account can take off the chain. Unless that has its own ether, all accounts share this amount. */
  available: bigint
  /** Is absent unless the chain has a surety. Any more than that waits until the operator renews the chain's cap. */
  allowance?: bigint
  /** Is absent unless the chain has its own ether. What is left of the payouts to the account; any more is held. */
  redeemable?: bigint
  /** Those that wait, and the latest 16 others, each newest first. */
  withdrawals: Withdrawal[]
  /** The last block whose withdrawals the record may no longer list. */
  prunedUpTo: bigint
}

/** What a call knows of its withdrawal. Only an earlier call may know the hash. */
type Wanted = Pick<Withdrawal, 'chain' | 'account' | 'nonce' | 'tag' | 'amount' | 'receipt'> & { txHash?: Hash }

type Services = { pool: EndpointPool; recordPool: EndpointPool; gateways: Gateways; fees: Fees; record: SettlementRecord }

/** Moves ether from the chains to the ledger. */
export class Withdrawer {
  private readonly turns = new Turns(4)
  /** Has the request that a withdrawal's last attempt has sent, while a copy of that may be on its way. */
  private readonly unknown = new UnknownCalls<Request>(['unknown_chain'])

  constructor(private readonly services: Services) {}

  async list(chain: string, account: Address, ...nonce: [] | [bigint]): Promise<Withdrawals> {
    const find = (network: Network) => [...network.chains, ...(network.removedChains ?? [])].find(({ name }) => name === chain)
    const chainId = find(await this.services.gateways.network((network) => !!find(network)))?.chainId
    if (chainId === undefined) throw new KeelhaulError('unknown_chain', `unknown_chain: the network has no chain ${chain}`)
    const parse = (all: Wire<Omit<Withdrawals, 'withdrawals'>> & { withdrawals: (Wire<Withdrawal> & { blockNumber: Hex })[] }) => ({
      available: BigInt(all.available),
      ...(all.allowance ? { allowance: BigInt(all.allowance) } : {}),
      ...(all.redeemable ? { redeemable: BigInt(all.redeemable) } : {}),
      prunedUpTo: BigInt(all.prunedUpTo),
      withdrawals: all.withdrawals.map(({ txHash, status, ...w }) => {
        const amounts = { amount: BigInt(w.amount), credited: BigInt(w.credited) }
        return { chain, account, nonce: BigInt(w.nonce), txHash, ...amounts, status, blockNumber: BigInt(w.blockNumber) }
      }),
    })
    return this.turns.take(() => this.services.recordPool.call({ name: 'keelhaul_getWithdrawals' }, parse, chainId, account, ...nonce))
  }

  /** Makes a withdrawal. An account's calls on one chain take turns, so that each gets a nonce of its own. */
  async withdraw(signer: LocalAccount, given: WithdrawOptions): Promise<Withdrawal> {
    const { chain, amount, nonce = 0, tag, txHash, maxGasPrice } = withBigints(given, 'tag')
    const isRepeat = given.nonce !== undefined
    if (typeof amount !== 'bigint' || amount <= 0n || !(typeof nonce === 'bigint' || Number.isSafeInteger(nonce)) || nonce < 0)
      throw new KeelhaulError('malformed', 'malformed: amount is a bigint above zero, and nonce a whole number')
    if (tag && (tag >= feeChoices || !isRepeat))
      throw new KeelhaulError('malformed', 'malformed: give a tag only with the nonce, both as an earlier withdrawal has told them')
    if (txHash !== undefined && !(tag && isHash(txHash)))
      throw new KeelhaulError('malformed', 'malformed: txHash has 32 bytes in hex, and goes only with the tag of its withdrawal')
    const fresh = callOf({ chain, account: signer.address, nonce: BigInt(nonce), amount, tag })
    return this.unknown.inTurn(fresh.account, async () => {
      const call = isRepeat ? this.unknown.recall(fresh, (earlier) => earlier.amount === amount) : { ...fresh, tag: 1n + randomBelow(feeChoices - 1n) }
      if (call.amount !== amount) throw new KeelhaulError('malformed', `malformed: the withdrawal with that nonce and tag is of ${call.amount} wei`)
      return this.unknown.attempt(call, () => this.attempt(signer, { chain, amount, isRepeat, txHash, maxGasPrice }, call))
    })
  }

  /** Makes one attempt of a call. It signs a transaction only once no earlier one of the call can get a promise. */
  private async attempt(signer: LocalAccount, given: Attempt, call: Repeatable<Request>): Promise<Withdrawal> {
    const { gateways, fees } = this.services
    const { chain, amount, isRepeat, txHash, maxGasPrice, isNextInRecord } = given
    const { available, redeemable, withdrawals: [listed] } = await this.list(chain, signer.address, call.nonce)
    if (!isRepeat && !isNextInRecord) call.nonce = BigInt(await gateways.heldNonces.free(chain, signer.address))
    const wanted: Wanted = { chain, account: signer.address, amount, nonce: call.nonce, ...(call.tag ? { tag: call.tag } : {}) }
    if (isRepeat && listed) {
      const isSent = txHash?.toLowerCase() === listed.txHash || call.sent?.txs.some((tx) => keccak256(tx) === listed.txHash) // Its chain need not be asked then.
      return this.asWanted(listed, isSent ? { ...wanted, txHash: listed.txHash } : wanted)
    }
    const awaitFinalBlock = () => {
      call.isInDoubt = false // The wait ends in a finding, or else in `outcome_unknown`.
      return this.until(wanted, () => true, { endMs: performance.now() + finalBlockTimeoutMs })
    }
    // A promise with any penalty makes the withdrawal.
    const made = (receipt: Receipt): Withdrawal => ({ ...wanted, txHash: receipt.promise.legs[0]?.txHash as Hash, credited: 0n, status: 'sent', receipt })
    const explain = (error: KeelhaulError) => {
      if (error.receipt && error.reason === 'already_known') return made(error.receipt)
      return isReason(error, 'already_included') || (isRepeat && isReason(error, 'nonce_too_low')) ? awaitFinalBlock() : Promise.reject(error)
    }
    if (call.sent) {
      const outcome = await gateways.promise({ ...call.sent, calledMs: performance.now() }).then(made, (error) => (isOver(error) ? undefined : explain(error)))
      if (outcome) return outcome
      call.sent = undefined
    }
    if (call.isInDoubt && (await gateways.nonce(chain, signer.address)) > call.nonce) return awaitFinalBlock()
    call.isInDoubt = performance.now() - (call.inheritedMs ?? -Infinity) < finalBlockTimeoutMs // Another client's copy may be on its way.
    if (redeemable !== undefined && !isNextInRecord) {
      await this.awaitEarlierNonces(wanted) // `available` counts only the final withdrawals and deposits.
      return this.attempt(signer, { ...given, isNextInRecord: true }, call)
    }
    if (amount > available)
      throw new KeelhaulError('insufficient_funds', `insufficient_funds: this account can withdraw only ${available} wei from ${chain}, whatever its balance`)
    // A repeat may sign the very transaction whose promise has broken.
    const options = isRepeat ? { salt: toHex(randomBelow(1n << 64n), { size: 32 }) } : {}
    const own = { nonces: [{ nonce: Number(call.nonce), tag: call.tag ?? 0n }], calledMs: performance.now() }
    return new Pipeline(gateways, fees, signer).send([{ chain, value: amount, maxGasPrice, ...withdrawalCall }], options, own).then(made, (error: KeelhaulError) => {
      if (isReason(error, 'outcome_unknown') && error.txs) call.sent = { ...options, txs: error.txs }
      return explain(error)
    }).catch((error: unknown) => {
      // What is wrong with this transaction, such as its fee, says nothing of another client's.
      throw call.isInDoubt && !isReason(error, 'unknown_chain') ? asUnknown(error) : error
    })
  }

  /** Waits until final blocks have all of an account's transactions before a nonce. */
  private async awaitEarlierNonces({ chain, account, nonce }: Wanted): Promise<void> {
    const endMs = performance.now() + finalBlockTimeoutMs
    for (let pauseMs = firstPauseMs; performance.now() < endMs; pauseMs = Math.min(1.125 * pauseMs, maxPauseMs)) {
      if (nonce === 0n || (await isSpent(this.services.pool, { chain, sender: account, nonce: Number(nonce) - 1, id: '' }))) return
      const next = await this.services.gateways.nonce(chain, account)
      if (next < nonce) throw new KeelhaulError('nonce_too_high', `nonce_too_high: the account's next nonce on ${chain} is ${next}`)
      await sleep(pauseMs)
    }
    throw new KeelhaulError('unavailable', `unavailable: the account's earlier transactions on ${chain} are not final yet, and may use up what it can withdraw`)
  }

  async wait(given: Withdrawal, signal?: AbortSignal): Promise<Withdrawal> {
    const withdrawal = withBigints(given, 'tag')
    if (typeof withdrawal.nonce !== 'bigint' || typeof withdrawal.amount !== 'bigint')
      throw new KeelhaulError('malformed', 'malformed: the nonce and the amount of a withdrawal are bigints')
    const ended = new AbortController()
    if (withdrawal.receipt) this.services.record.waitForVerdict(withdrawal.receipt, ended.signal).catch(() => {}) // Only its claim matters.
    const untilDone = () => this.until(withdrawal, ({ status }) => status !== 'waiting', { signal })
    const found = await this.unknown.wait(callOf(withdrawal), signal, untilDone).finally(() => ended.abort())
    if (found.status === 'credited') return found
    const advice = 'the rest is held in the vault; ask the operator for keelhaul collateral refund'
    throw new KeelhaulError('unsupported', `unsupported: only ${found.credited} wei of the withdrawal are credited, and ${advice}`)
  }

  /**
   * Waits until a final block has a withdrawal, and `isEnough` holds of it. Its error is `outcome_unknown` unless another transaction
   * has the nonce, or may have.
   */
  private async until(wanted: Wanted, isEnough: (found: Withdrawal) => boolean, { signal, endMs = Infinity }: Limits): Promise<Withdrawal> {
    const { chain, account, nonce } = wanted
    const unknown = (fact: string) => new KeelhaulError('outcome_unknown', `outcome_unknown: the withdrawal ${fact}; repeat it with nonce ${nonce}`)
    const ignoreOutage = (error: unknown) => {
      const isOutage = isTransient(error) || isReason(error, 'sender_recovering', 'chain_lagging')
      if (!isOutage || isReplaced(error)) throw asUnknown(error)
      return undefined
    }
    let wasSpent = false // by a block that was final before the record was read
    for (let pauseMs = firstPauseMs; performance.now() < endMs; pauseMs = Math.min(1.125 * pauseMs, maxPauseMs)) {
      signal?.throwIfAborted()
      const known = await this.list(chain, account, nonce).catch(ignoreOutage)
      if (known?.withdrawals[0]) {
        const found = await this.asWanted(known.withdrawals[0], wanted).catch((error) => {
          if (error instanceof UndecidableError || !isTransient(error)) throw error
        })
        if (found && isEnough(found)) return found
        wanted = found ?? wanted
      } else if (known && wasSpent) {
        if (known.prunedUpTo < (wanted.receipt?.promise.legs[0]?.blockNumber ?? 1n)) throw nonceIsTaken(nonce)
        throw new KeelhaulError('pruned', `pruned: nonce ${nonce} is used, and the record no longer lists all withdrawals; see the account's statement`)
      } else if (known) {
        const next = await this.services.gateways.nonce(chain, account).catch(ignoreOutage)
        if (next !== undefined && next <= nonce) throw unknown('has no promise now')
        const use = { chain, sender: account, nonce: Number(nonce), id: '' }
        wasSpent = next !== undefined && (await isSpent(this.services.pool, use).catch(ignoreOutage)) === true
      }
      await sleep(pauseMs)
    }
    throw unknown('is in no final block yet')
  }

  /** Returns the withdrawal that the record has for a call's nonce, if it is the one that the call describes. */
  private async asWanted(found: Withdrawal, { amount, tag, txHash, receipt }: Wanted): Promise<Withdrawal> {
    const isSent = found.txHash === txHash
    const isOwn = found.amount === amount && (isSent || (tag ? (await this.tagOfIncluded(found)) === tag : !txHash))
    if (!isOwn) throw nonceIsTaken(found.nonce)
    return { ...found, ...(tag ? { tag } : {}), ...(receipt && isSent ? { receipt } : {}) }
  }

  /** Returns the tag of a withdrawal in a block, unless it can have none. It throws if the withdrawal may be of any call. */
  private async tagOfIncluded({ chain, txHash, nonce }: Withdrawal): Promise<bigint | undefined> {
    const read = (tx: { maxFeePerGas?: Hex; maxPriorityFeePerGas?: Hex } | null) =>
      tx && (tx.maxFeePerGas && tx.maxPriorityFeePerGas ? tagOf(BigInt(tx.maxPriorityFeePerGas), BigInt(tx.maxFeePerGas)) : undefined)
    const tag = await this.services.pool.call({ name: 'eth_getTransactionByHash', path: `chain/${chain}` }, read, txHash).catch((error) => {
      if (isForgotten(error)) return null
      throw isTransient(error) ? error : asUnknown(error)
    })
    if (tag === 0n) throw untagged(nonce)
    if (tag !== null) return tag
    const advice = 'do not repeat the withdrawal unless your own records show that it was not made'
    throw new UndecidableError(`an equal withdrawal, ${txHash}, has nonce ${nonce}, and its chain no longer tells whose it is; ${advice}`)
  }
}

/** `isRepeat` is set if the caller has named the nonce, and `isNextInRecord` once the account's earlier transactions are known to be final. */
type Attempt = { chain: string; amount: bigint; isRepeat: boolean; txHash: Hash | undefined; maxGasPrice: bigint | undefined; isNextInRecord?: true }

/** A wait ends once `signal` aborts, or `performance.now()` reaches `endMs`. */
type Limits = { signal?: AbortSignal | undefined; endMs?: number }

function callOf({ chain, account, nonce, tag, amount }: Wanted): Repeatable<Request> {
  return { account: `${chain} ${account}`, nonce, tag, amount }
}

function nonceIsTaken(nonce: bigint): KeelhaulError {
  return new KeelhaulError('nonce_too_low', `nonce_too_low: another transaction had nonce ${nonce}, so this withdrawal was not made`)
}
