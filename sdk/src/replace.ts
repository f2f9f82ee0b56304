// Nothing can take a signed transaction back, but a chain uses each nonce once. So `cancel` and `replace` sign other
// transactions with the same nonces, and report which ones a final block has. See journal/cancel-and-replace.md.
import { type Hash, type Hex, isAddressEqual, type LocalAccount, parseTransaction, serializeTransaction } from 'viem'
import { max, min } from './amounts.js'
import { hasFixedEnd } from './blocks.js'
import { bindingGas, isBound } from './bundle.js'
import { isRelative } from './clock.js'
import type { EndpointPool } from './endpoint-pool.js'
import { asKeelhaulError, isOver, isReason, isTransient, KeelhaulError, type Reason } from './errors.js'
import { type Fate, FateWatch, type NonceUse, type Watched } from './fates.js'
import { defaultMaxGasPrice, type Fees } from './fees.js'
import { headerBaseFee, minGas } from './gas.js'
import type { Gateways } from './gateways.js'
import type { TransactionStatus } from './history.js'
import { chainById, type Network } from './network.js'
import { asUnknown, type Repeatable, type UnknownCalls } from './outcome.js'
import { sleep, unlessAborted } from './pacing.js'
import { cloneCalls, Pipeline } from './pipeline.js'
import { maxLegs, type Receipt } from './receipt.js'
import type { SettlementRecord } from './record.js'
import { partOfBundle, renewalOptions } from './renew.js'
import type { Call, SendOptions } from './sign.js'
import { feeChoices } from './tags.js'
import { chainIdOf } from './unresolved.js'

/** Outlasts the deadline of a promise that is made at the call. */
const timeoutMs = 60_000
/** The time between two looks at the chains, and between two attempts. */
const pauseMs = 500

/**
 * Says which transactions have used the nonces, in final blocks: the new ones, the originals, or `other` ones of the
 * account. It is `mixed` if the nonces have gone different ways, as after a bundle of which one leg has missed, and `pruned`
 * if the chains no longer know. It is `open` while some nonce is not known to be used, so that any transaction with it may
 * still land.
 */
export type Winner = 'replacement' | 'original' | 'other' | 'mixed' | 'pruned' | 'open'

/** The outcome of `cancel` or `replace`. */
export type Replacement = {
  winner: Winner
  /** The fate of each transaction that was given. */
  originals: Fate[]
  /** Every transaction that the call has signed, and the fate of each. */
  txs: Hex[]
  fates: Fate[]
  /** The receipt of the new transactions, if they got one. If their promise broke, it is paid as any other. */
  receipt: Receipt | null
}

/** Reports that the new transactions have not won, or not yet. */
export class NotReplacedError extends KeelhaulError {
  override name = 'NotReplacedError'

  constructor(
    reason: Reason,
    message: string,
    readonly replacement: Replacement,
    cause?: unknown,
  ) {
    super(reason, `${reason}: ${message}`, { cause })
  }
}

/** The parts of a client that a `Replacer` uses. `unknown` has the `performance.now()` at which each call's last attempt has ended. */
type Services = {
  pool: EndpointPool
  gateways: Gateways
  fees: Fees
  record: SettlementRecord
  findPromise: (hash: Hash) => Promise<TransactionStatus | null>
  unknown: UnknownCalls<number>
}

/** Returns the replacer of an account's transactions. */
export async function replacerOf(services: Services, account: LocalAccount, txs: readonly Hex[]): Promise<Replacer> {
  const calledMs = performance.now()
  const isRecent = ({ sent = 0 }: Repeatable<number>) => performance.now() - sent < timeoutMs
  const isInDoubt = txs.some((tx) => services.unknown.recall(repeatableOf(account, tx), isRecent).isInDoubt)
  const watch = await watchOf(services, txs).catch((error) => Promise.reject(isInDoubt ? asUnknown(error) : error))
  return new Replacer(services, account, watch, isInDoubt, calledMs)
}

function repeatableOf({ address }: LocalAccount, tx: Hex): Repeatable<number> {
  const { chainId, nonce = 0 } = parseTransaction(tx)
  return { account: `${chainId} ${address}`, nonce: BigInt(nonce) }
}

/** Returns a watch that has these transactions. */
export async function watchOf({ pool, gateways }: Services, txs: readonly Hex[]): Promise<FateWatch> {
  const copies = [...txs]
  const watch = new FateWatch(pool, () => gateways.network())
  await watch.add(await gateways.network((network) => copies.every((tx) => chainById(network, chainIdOf(tx)))), copies)
  return watch
}

/** Does one call of `cancel` or `replace`. */
class Replacer {
  private readonly originals: readonly Watched[]
  /** For each of the account's nonces, the first original that has it. */
  private readonly targets: Watched[] = []
  /** The new call for each target. */
  private calls: readonly Call[] = []
  private receipt: Receipt | null = null
  /** Is set once new transactions have or may have a promise. */
  private mayLand = false
  /** The refusal of the latest request, with which that can be sent again. */
  private refusal: KeelhaulError | undefined
  /** Is set once the balance has not covered transactions that outbid the originals in full. It returns what to outbid instead. */
  private lesserRivals: ((tx: Hex) => Hex[]) | undefined

  /** `watch` has the originals. `isInDoubt` is set if the transactions of an earlier call with one of the nonces may still land. */
  constructor(
    private readonly services: Services,
    private readonly account: LocalAccount,
    private readonly watch: FateWatch,
    private readonly isInDoubt: boolean,
    private readonly calledMs: number,
  ) {
    this.originals = [...watch.all]
    for (const original of this.originals) {
      const isNew = this.targets.every(({ use }) => use.id !== original.use.id)
      if (isNew && isAddressEqual(original.use.sender, account.address)) this.targets.push(original)
    }
    if (this.targets.length === 0 || this.targets.length > maxLegs)
      throw new KeelhaulError('malformed', `malformed: give transactions with 1 to ${maxLegs} nonces of ${account.address}`)
  }

  cancel(maxGasPrice: bigint | undefined, signal: AbortSignal | undefined): Promise<Replacement> {
    this.calls = this.targets.map(({ use }) => ({ chain: use.chain, to: use.sender, maxGasPrice }))
    return this.run({ options: { bind: false }, mayBePartial: true }, signal)
  }

  async replace(given: readonly Call[] | undefined, { maxGasPrice, ...asked }: RenewalOptions, signal: AbortSignal | undefined): Promise<Replacement> {
    if (given && maxGasPrice !== undefined) throw new KeelhaulError('malformed', 'malformed: with calls, give maxGasPrice in each call')
    const calls = cloneCalls(given ?? this.targets.map((target) => ({ ...callOf(target), maxGasPrice })))
    let options: SendOptions = asked
    if (calls.length !== this.targets.length || calls.some(({ chain }, i) => chain !== this.targets[i]?.use.chain)) {
      const advice = 'give one call for each nonce of the originals, in their order and on the same chain'
      throw new KeelhaulError('malformed', `malformed: ${advice}`)
    }
    this.calls = calls
    const hasOtherSenders = this.originals.some(({ use }) => !isAddressEqual(use.sender, this.account.address))
    try {
      // The chains refuse only a nonce of the account, and not a bundle of which another sender's leg has landed.
      if (hasOtherSenders) await this.watch.refresh()
      if (hasOtherSenders && (!given || this.hasOthersLegLanded())) throw partOfBundle()
      if (!given) options = await renewalOptions(this.services, this.account.address, this.targets.map(({ tx }) => tx), options)
      if (options.penalty != null && asked.penalty == null && maxGasPrice === undefined) await this.keepPrices()
      else if (!given && !asked.penalty && maxGasPrice === undefined) await this.keepPricesOfCover()
    } catch (error) {
      // A leg that has landed matters more than the error. Any that is not looked up stays open.
      if (!hasOtherSenders) await this.watch.refresh().catch(() => {})
      return this.outcome(error)
    }
    return this.run({ options, mayBePartial: false }, signal)
  }

  /** Limits the calls to what outbids their originals. Nothing tells the originals' limits, and a penalty lifts the default one. */
  private async keepPrices() {
    const network = await this.services.gateways.network()
    this.calls = this.targets.map(({ tx }, i) => ({ ...(this.calls[i] as Call), maxGasPrice: pricePaid(network, tx) + 1n }))
  }

  /**
   * Lifts the default limit of each call whose original has paid more for its cover, so that it outbids that. A price far beyond
   * what the largest penalty needs may be a mistake, and is not paid again. A named penalty lifts the limit by itself.
   */
  private async keepPricesOfCover() {
    const network = await this.services.gateways.network()
    this.calls = this.targets.map(({ use }, i) => {
      const limit = this.originals.reduce((most, rival) => (rival.use.id === use.id ? max(most, pricePaid(network, rival.tx) + 1n) : most), 0n)
      const buysCover = limit > defaultMaxGasPrice && (limit / 2n) * minGas(undefined) * network.penaltyMultiple <= network.maxPenalty
      return { ...(this.calls[i] as Call), ...(buysCover ? { maxGasPrice: limit } : {}) }
    })
  }

  /** Sends the calls until they have a promise or cannot get one, and waits for the winner. */
  private async run(plan: Plan, signal: AbortSignal | undefined): Promise<Replacement> {
    const limit = AbortSignal.timeout(Math.max(0, Math.ceil(this.calledMs + timeoutMs - performance.now())))
    const ending = signal ? AbortSignal.any([limit, signal]) : limit
    let failure: unknown
    // Nothing can be signed for a removed chain, and its nonces are decided.
    const areRemoved = await Promise.all(this.targets.map(({ use }) => this.watch.isRemoved(use.chain)))
    if (areRemoved.includes(true)) await this.watch.refresh().catch((error) => (failure = error))
    for (let isHopeless = false; !ending.aborted && this.winner() === 'open'; await sleep(pauseMs)) {
      if (!this.receipt) {
        failure = await unlessAborted(this.send(plan, ending), ending).catch(() => {
          this.mayLand ||= this.watch.all.length > this.originals.length // The attempt that is left may be on its way.
        })
        isHopeless = !this.receipt && !mayPass(failure, plan.options)
      }
      if (this.receipt) {
        const verdict = await this.services.record.waitForVerdict(this.receipt, ending).catch((error) => void (failure = error))
        if (verdict?.status === 'broken') failure = new Error('the promise of the new transactions has broken')
        isHopeless = verdict?.status !== 'honored'
      }
      await unlessAborted(this.watch.refresh(), ending).catch((error) => (failure ??= ending.aborted ? undefined : error))
      if (isHopeless || this.winner() !== 'open' || (await unlessAborted(this.isBlocked(plan), ending).catch(() => true))) break
    }
    return this.outcome(failure ?? new KeelhaulError('unavailable', `unavailable: gave up after: ${ending.reason}`))
  }

  /** Asks for a promise for the calls whose nonces are free, and returns the error. It repeats a request that can still serve. */
  private async send(plan: Plan, ending: AbortSignal): Promise<unknown> {
    const { options, mayBePartial } = plan
    const { gateways, fees } = this.services
    const legs = this.targets
      .map(({ use }, i) => ({ use, call: this.calls[i] as Call }))
      .filter(({ use }) => !mayBePartial || this.winnerOf(use) === 'open')
    const onSigned: SendOptions['onSigned'] = async (signed) => {
      await options.onSigned?.(signed)
      await this.watch.add(await gateways.network(), signed.txs)
      ending.throwIfAborted() // The call has ended without this version.
    }
    const nonces = legs.map(({ use }) => ({
      nonce: use.nonce,
      rivals: this.originals.filter((original) => original.use.id === use.id).flatMap(({ tx }) => this.lesserRivals?.(tx) ?? [tx]),
    }))
    const repeated = this.refusal?.txs?.length === legs.length && !isOver(this.refusal) ? this.refusal.txs : undefined
    try {
      const { calledMs } = this
      const signAnew = () =>
        new Pipeline(gateways, fees, this.account).send(legs.map(({ call }) => call), { ...options, onSigned }, { nonces, calledMs })
      this.receipt = await (repeated ? gateways.promise({ ...this.refusal?.options, txs: repeated, calledMs }, true) : signAnew())
    } catch (error) {
      this.refusal = asKeelhaulError(error)
      this.receipt = this.refusal.receipt ?? null
      if (repeated && this.refusal.minGasPrice) {
        this.refusal = undefined
        return this.send(plan, ending)
      }
    }
    this.mayLand ||= this.receipt !== null || isReason(this.refusal, 'outcome_unknown')
    const isShort = !this.receipt && !this.lesserRivals && isReason(this.refusal, 'insufficient_funds')
    const network = isShort && (await gateways.network().catch(() => undefined))
    if (network && (mayBePartial || nonces.some(({ rivals }) => rivals.some((tx) => hasSpareFeeCap(network, tx))))) {
      // A replacement keeps the price, which buys its cover. A cancellation needs none.
      this.lesserRivals = (tx) => (mayBePartial ? [] : [withoutSpareFeeCap(network, tx)])
      this.refusal = undefined
      return this.send(plan, ending)
    }
    return this.receipt ? undefined : this.refusal
  }

  private winnerOf({ id }: NonceUse): Winner {
    const decisive = this.watch.all.find(({ use, fate }) => use.id === id && fate !== 'replaced' && fate !== 'missed')
    if (!decisive) return 'other'
    if (decisive.fate === 'open' || decisive.fate === 'pruned') return decisive.fate
    return this.originals.includes(decisive) ? this.winnerIfLanded(decisive) : 'replacement'
  }

  /**
   * Returns the winner of the nonce that a given transaction has used. The first one with that nonce is the original. A
   * later one that does what this call does comes from an earlier call like it.
   */
  private winnerIfLanded({ tx, use }: Watched): Winner {
    const i = this.targets.findIndex((target) => target.use.id === use.id)
    const effect = effectOf(parseTransaction(tx))
    const first = (this.targets[i] as Watched).tx
    if (tx !== first && effect === effectOf(this.calls[i] as Call)) return 'replacement'
    return effect === effectOf(parseTransaction(first)) ? 'original' : 'other'
  }

  private winner(): Winner {
    const winners = new Set(this.targets.map(({ use }) => this.winnerOf(use)))
    if (this.hasOthersLegLanded()) winners.add('original')
    return winners.has('open') ? 'open' : winners.size > 1 ? 'mixed' : ([...winners][0] as Winner)
  }

  private hasOthersLegLanded(): boolean {
    return this.originals.some(({ use, fate }) => fate === 'landed' && !isAddressEqual(use.sender, this.account.address))
  }

  /** Reports whether a spent nonce keeps the calls from being sent, and no promise can still decide the others. */
  private async isBlocked({ mayBePartial }: Plan): Promise<boolean> {
    const free = this.targets.filter(({ use }) => this.winnerOf(use) === 'open')
    if (mayBePartial || this.mayLand || free.length === this.targets.length) return false
    for (const { use } of free)
      if ((await this.services.gateways.nonce(use.chain, use.sender).catch(() => Infinity)) > use.nonce) return false
    return true
  }

  /** Returns or throws the result of the call. `failure` says why there may be no winner. */
  private outcome(failure: unknown): Replacement {
    const signed = this.watch.all.slice(this.originals.length)
    const [originals, fates] = [this.originals.map(({ fate }) => fate), signed.map(({ fate }) => fate)]
    const result = { winner: this.winner(), originals, txs: signed.map(({ tx }) => tx), fates, receipt: this.receipt }
    const error = (reason: Reason, message: string) => new NotReplacedError(reason, message, result, failure)
    const advice = 'do not repeat those that have landed'
    if (result.winner === 'replacement') return result
    if (result.winner === 'open' && this.mayLand)
      for (const { tx } of this.targets) this.services.unknown.note({ ...repeatableOf(this.account, tx), sent: performance.now() }, true)
    if (result.winner === 'open' && (this.mayLand || (this.isInDoubt && !originals.includes('landed'))))
      throw error('outcome_unknown', `either the originals or the new transactions may still land (${failure})`)
    if (originals.includes('landed')) throw error('already_included', `of the given transactions, each is ${originals}; ${advice}`)
    if (result.winner === 'open') throw error(asKeelhaulError(failure).reason, `the originals may still land (${failure})`)
    if (originals.includes('pruned')) throw error('outcome_unknown', 'a nonce is used, and the chain no longer knows by which transaction')
    if (fates.includes('landed')) throw error('already_included', `of the new transactions, each is ${fates}; ${advice}`)
    if (originals.includes('missed')) throw error('unknown_chain', 'a chain has been removed, and no original has landed')
    throw error('nonce_too_low', 'other transactions of the account have used the nonces')
  }
}

function pricePaid(network: Network, tx: Hex): bigint {
  const { gasPrice = 0n, maxFeePerGas = gasPrice, maxPriorityFeePerGas = gasPrice } = parseTransaction(tx)
  const chain = network.chains.find(({ chainId }) => chainId === chainIdOf(tx))
  return chain ? min(maxFeePerGas, headerBaseFee(chain) + maxPriorityFeePerGas) : maxFeePerGas
}

/** Reports whether a transaction's fee cap is further above the price that it pays than a tag takes it. */
function hasSpareFeeCap(network: Network, tx: Hex): boolean {
  return (parseTransaction(tx).maxFeePerGas ?? 0n) - pricePaid(network, tx) > feeChoices
}

/** Returns a stand-in for a transaction, with its tip, and the price that it pays for a fee cap. */
function withoutSpareFeeCap(network: Network, tx: Hex): Hex {
  const { chainId = 1, gasPrice, maxPriorityFeePerGas = gasPrice } = parseTransaction(tx)
  return serializeTransaction({ type: 'eip1559', chainId, maxPriorityFeePerGas, maxFeePerGas: pricePaid(network, tx) })
}

type RenewalOptions = SendOptions & { maxGasPrice?: bigint }

/** `mayBePartial` is set if some of the calls may be sent without the others. */
type Plan = { options: SendOptions; mayBePartial: boolean }

/**
 * Reports whether it is worth waiting after a request's error: for the cause to end, or for a transaction that has been
 * promised one of the nonces to land or miss.
 */
function mayPass(error: unknown, options: SendOptions): boolean {
  const isTaken = isReason(error, 'nonce_too_low', 'sender_recovering', 'chain_lagging', 'already_included')
  return isTaken || isTransient(error) || (isOver(error) && !hasFixedEnd(options) && !isRelative(options))
}

/** Returns a text that is the same for calls that do the same. */
function effectOf({ to, value = 0n, data = '0x' }: { to?: Hex | null; value?: bigint; data?: Hex }): string {
  return `${to} ${value} ${data}`.toLowerCase()
}

/** Returns what a transaction does. */
function callOf({ tx, use }: Watched): Call {
  const { to, value, data, gas = 0n } = parseTransaction(tx)
  if (!to) throw new KeelhaulError('malformed', 'malformed: a transaction that creates a contract cannot be signed anew as a call')
  return { chain: use.chain, to, value, data, gas: isBound(tx) ? max(minGas(data), gas - bindingGas) : gas }
}
