import { type Address, type Hash, type Hex, keccak256 } from 'viem'
import { max } from './amounts.js'
import { hasFixedEnd, type Naming, nameBlocks, unnamedChains } from './blocks.js'
import { bindingOf, isBound } from './bundle.js'
import { absoluteOptions, isRelative, SequencersClock } from './clock.js'
import { callTimeoutMs, type EndpointPool, type Listing, type Outcome, RpcCall } from './endpoint-pool.js'
import {
  asKeelhaulError,
  InvalidReceiptError,
  isOver,
  isReason,
  KeelhaulError,
  MayExpireError,
  NetworkReplacedError,
} from './errors.js'
import { estimateCalls, type Unestimated } from './estimate.js'
import { chainById, isSameNetwork, type Network, parseNetwork, parseSlot, type Slot, withChainsOf } from './network.js'
import { HeldNonces } from './nonces.js'
import { haveSameCover, haveSameLimits, type Options, type Request, unmetOption } from './options.js'
import { asUnknown, maxUnresolved } from './outcome.js'
import { hashBatch, parseQuantity, parseReceipt, type Receipt, requestId as requestIdOf, type Wire } from './receipt.js'
import { type NewReceipt, parseResults } from './results.js'
import { Turns } from './pacing.js'
import type { SettlementRecord } from './record.js'
import { signerOf } from './signer.js'
import { chainIdOf, explainSpentNonce, RecentRequests, rulesOutRequest, type SentCopies, unlessIncluded } from './unresolved.js'
import { type CurrentNetwork, checkFoundReceipt, checkNewReceipt, verifySigner } from './verify.js'

/**
 * How long the client trusts a list of signers. A key that has left the list still binds the operator for 30 s. Of
 * those 30 s, a gateway's copy of the list may use up 10 s, this limit 10 s, and the call that follows 10 s.
 */
const networkTtlMs = 10_000
/**
 * How many of the client's turns may go to looking transactions up on their chains. The others stay free, so that a
 * halted chain holds up no promise on another.
 */
const maxLookups = 32

/** For how long the client believes that a chain does not exist. */
const unknownChainTtlMs = 100

/**
 * A request, with the `performance.now()` at which it was made. Its relative options count from then, or have become
 * `absolute`. With `defersDelivery`, it asks for its receipt at the commit, although its options say 'delivered'.
 */
export type TimedRequest = Request & { calledMs: number; sender?: Address; absolute?: Options; defersDelivery?: boolean }

/** A request that is under way. */
type Sending = { request: TimedRequest; copies: SentCopies; call: RpcCall<Receipt> }

/** Asks the gateways for receipts, and checks every receipt before returning it. */
export class Gateways {
  private known?: CurrentNetwork
  private fetchedMs = 0
  private pendingRefresh?: Promise<CurrentNetwork>
  /** The requests that have ended in `outcome_unknown`. */
  private readonly unresolved = new RecentRequests()
  /** The bound requests that this client has signed, and that have failed. A repeat needs the blocks that they are bound to. */
  private readonly refusedBundles = new RecentRequests()
  /** By their bundle's hash, the terms of the bound requests that this client has signed with a beneficiary or a penalty. */
  private readonly covers = new Map<Hash, Options>()
  private readonly clock = new SequencersClock((options) => this.slots(options))
  readonly heldNonces = new HeldNonces(this, (request) => this.unresolved.find(request) !== undefined)
  private readonly lookupTurns = new Turns(maxLookups)

  constructor(
    private readonly pool: EndpointPool,
    private readonly record: SettlementRecord,
    readonly turns: Turns,
  ) {}

  /**
   * Returns the network, which is fetched again if the copy is too old. This is called before a receipt is requested,
   * so that no receipt is accepted from a retired key, and so that a failure here cannot lose a receipt. A copy that
   * fails `hasChains` is fetched again much sooner, because a chain may be added at any time.
   */
  async network(hasChains: (network: Network) => boolean = () => true): Promise<CurrentNetwork> {
    const ttlMs = this.known && hasChains(this.known) ? networkTtlMs : unknownChainTtlMs
    if (this.known && Math.abs(Date.now() - this.fetchedMs) < ttlMs) return this.known
    this.pendingRefresh ??= this.refresh().finally(() => {
      this.pendingRefresh = undefined
    })
    return this.pendingRefresh
  }

  /** Runs `work`, which sends requests, in one of the client's turns. */
  inTurn<T>(work: () => Promise<T>): Promise<T> {
    return this.turns.take(work)
  }

  /** Whether `inTurn` would start its work at once. */
  get hasSpareTurn(): boolean {
    return this.turns.hasSpare
  }

  /** Is `promiseAll` for one request, in a turn of its own. */
  async promise(request: TimedRequest, isNew = false): Promise<Receipt> {
    const [outcome] = (await this.inTurn(() => this.promiseAll([request], { areNew: isNew }))) as [Outcome<Receipt>]
    if (outcome.error) throw outcome.error
    return outcome.result
  }

  /**
   * Sends the requests in order, as one JSON-RPC batch, and returns a receipt or an error for each. `areNew` says that
   * their transactions have never been sent before. The caller must hold one of the turns.
   */
  async promiseAll(requests: TimedRequest[], { areNew = false } = {}): Promise<Outcome<Receipt>[]> {
    const check = this.checker()
    const belowFloor = new Map<Receipt, InvalidReceiptError | undefined>()
    let sendings: Sending[]
    try {
      // A request's blocks need the times of its chains.
      const chainIds = requests.flatMap(({ txs }) => txs.map(chainIdOf)).filter((id) => id > 0n)
      await this.network((network) => chainIds.every((id) => chainById(network, id)))
      const prepare = async (request: TimedRequest): Promise<Sending> => {
        const earlier = this.unresolved.find(request)
        const copies = await this.planCopies(request, earlier, areNew)
        const sent = { ...copies.sent, txs: request.txs, ...(request.defersDelivery && { waitFor: undefined, result: undefined }) }
        const accept = async (result: Wire<Receipt>, answeredMs: number) => {
          const receipt: NewReceipt = parseReceipt(result)
          if (sent.result) receipt.results = parseResults(receipt, result)
          await check(async (network) => {
            belowFloor.set(receipt, await checkNewReceipt(network, receipt, { ...sent, sender: request.sender }, answeredMs))
          })
          return receipt
        }
        const call = new RpcCall([{ ...sent, acceptLowerPenalty: true }], accept, earlier !== undefined)
        call.isRuledOutBy = (error) => rulesOutRequest(error, this.known as Network, request.txs, copies)
        call.isNew = areNew
        call.requestId = () => requestIdOf(request.txs.map((tx) => keccak256(tx)), request.salt)
        return { request, copies, call }
      }
      sendings = await Promise.all(requests.map(prepare))
    } catch (cause) {
      return requests.map((request) => ({ error: this.notSent(request, cause) }))
    }
    const calls = sendings.map(({ call }) => call)
    const method = { name: 'keelhaul_promise', writes: true, mayRunLate: true, urgent: true, turns: this.turns }
    await this.pool.batch(method, calls)
    const isForgotten = (call: RpcCall<Receipt>) =>
      call.forgotten !== undefined && isReason(call.outcome.error, 'pruned', 'lost', 'outcome_unknown', 'unavailable')
    const needsLookup = (call: RpcCall<Receipt>) =>
      (isReason(call.outcome.error, 'nonce_too_low') || isForgotten(call)) && (call.mayHaveRun || !areNew)
    const explainErrors = async () => {
      const lookups = { pool: this.pool, network: this.known as Network, endMs: Date.now() + callTimeoutMs }
      for (const { request, copies, call } of sendings) {
        if (areNew) this.rememberCover(request)
        if (!call.outcome.error)
          call.outcome = checkOptions(lookups.network, call.outcome.result, { ...copies.sent, blocks: copies.wanted }, belowFloor.get(call.outcome.result))
        let error = call.outcome.error as KeelhaulError | undefined
        if (!error && request.defersDelivery) this.unresolved.add(request, copies) // No refusal of its repeat undoes the promise.
        else if (!error && request.waitFor === 'delivered') this.unresolved.remove(request)
        if (!error) continue
        if (needsLookup(call) && isForgotten(call))
          error = await unlessIncluded(this.pool, request.txs, error)
        else if (needsLookup(call))
          error = await explainSpentNonce(lookups, request.txs, error, call.mayHaveRun, copies.firstSentMs)
        if (error.reason === 'outcome_unknown') this.unresolved.add(request, copies)
        else if (error.reason === 'nonce_too_low' && call.mayHaveRun) this.unresolved.remove(request) // A final block has shown that.
        else if (isOver(error)) {
          this.unresolved.remove(request)
          this.clock.forget()
        }
        if (error.reason === 'outcome_unknown' && request.sender && areNew) this.heldNonces.hold(lookups.network, request.sender, request, copies.sent)
        if (areNew && request.txs.some(isBound)) this.refusedBundles.add(request, copies)
        call.outcome = { error: Object.assign(error, { txs: request.txs, options: copies.sent }) }
      }
    }
    await (calls.some(needsLookup) ? this.inLookupTurn(explainErrors) : explainErrors())
    return calls.map((call) => call.outcome)
  }

  /** Returns the options with which this client has sent a request that has ended in an error, if it remembers them. */
  sentOptions(request: Request): Options | undefined {
    return (this.refusedBundles.find(request) ?? this.unresolved.find(request))?.sent
  }

  /** Returns the beneficiary and the penalties with which this client has signed a bound transaction, if it remembers any. */
  coverOf(tx: Hex): Options {
    return { ...this.covers.get(bindingOf(tx) ?? '0x') }
  }

  private rememberCover({ txs: [first], beneficiary, penalty, minPenalty }: Request) {
    const binding = first && (beneficiary ?? penalty ?? minPenalty) != null && bindingOf(first)
    if (!binding) return
    this.covers.set(binding, { beneficiary, penalty, minPenalty })
    const [oldest] = this.covers.keys()
    if (oldest && this.covers.size > maxUnresolved) this.covers.delete(oldest)
  }

  /** Returns how a request is sent. If an earlier call with the same options is remembered, it keeps that one's limits. */
  private async planCopies(request: TimedRequest, earlier: SentCopies | undefined, isNew: boolean): Promise<SentCopies> {
    const { txs, calledMs, sender: _, defersDelivery: _defers, absolute, ...asked } = request
    const repeated = asRepeatOf(earlier ?? this.refusedBundles.find(request), asked)
    if (repeated) return { ...repeated, haveOtherTerms: earlier && (earlier.haveOtherTerms || !haveSameCover(earlier.sent, asked)) }
    const chainIds = txs.map(chainIdOf)
    const wanted = absolute ?? (await this.absolute(asked, calledMs, chainIds))
    const naming = { chainIds, isDated: isNew || !hasFixedEnd(asked) }
    const sent = txs.some(isBound) ? wanted : await this.named(wanted, naming) // A bound leg is admitted with no other terms.
    const firstSentMs = earlier?.firstSentMs ?? (isNew ? Date.now() : 0)
    return { firstSentMs, asked, sent, wanted: wanted.blocks, haveOtherLimits: earlier !== undefined }
  }

  /** Returns what a request's options mean for every copy. The client must know the request's chains. */
  async absolute(options: Options, calledMs: number, chainIds: bigint[]): Promise<Options> {
    if (!isRelative(options)) return options
    const origin = { chainIds, calledMs }
    const network = this.known as Network
    return absoluteOptions(network, await this.clock.read(network, origin), origin, options)
  }

  /** Returns absolute options with a first and a last block on each of a request's chains, if it is sent after the delay. */
  async named(options: Options, { delayMs = 0, ...naming }: Omit<Naming, 'sentMs'> & { delayMs?: number }): Promise<Options> {
    const network = this.known as Network
    const chainIds = unnamedChains(network, options, naming.chainIds)
    if (chainIds.length === 0) return options
    const reading = await this.clock.readRoughly(chainIds)
    return nameBlocks(network, reading, options, { ...naming, chainIds, sentMs: performance.now() + delayMs })
  }

  /** Returns the error of a request that could not be sent. */
  private notSent(request: TimedRequest, cause: unknown): KeelhaulError {
    const { reason, message } = asKeelhaulError(cause)
    const { txs, calledMs: _called, sender: _sender, defersDelivery: _defers, absolute, ...asked } = request
    const earlier = this.unresolved.find(request)
    const error = earlier ? asUnknown(String(cause)) : new KeelhaulError(reason, message)
    return Object.assign(error, { cause, txs, options: asRepeatOf(earlier, asked)?.sent ?? absolute ?? asked })
  }

  /** Exchanges the caller's turn for one of the few in which a chain may be waited for. */
  private inLookupTurn(work: () => Promise<void>): Promise<void> {
    return this.turns.standAside(() => this.lookupTurns.take(() => this.turns.take(work)))
  }

  async receipt(requestId: Hash, withResults = false): Promise<NewReceipt | null> {
    await this.network()
    const check = this.checker()
    const accept = async (found: Wire<Receipt> | null, answeredMs: number) => {
      if (found === null) return null
      const receipt = parseReceipt(found)
      // A plain transaction whose promise broke may have a newer one, with a salt.
      const { legs } = receipt.promise
      const plainId = legs.length === 1 ? requestIdOf(legs.map((leg) => leg.txHash)) : undefined
      if (![receipt.promise.requestId, plainId].includes(requestId.toLowerCase() as Hash))
        throw new InvalidReceiptError('request', 'it answers another request', receipt)
      await check((network) => checkFoundReceipt(network, receipt, answeredMs))
      return withResults ? { ...receipt, results: parseResults(receipt, found) } : receipt
    }
    return this.pool.call({ name: 'keelhaul_getReceipt' }, accept, requestId, 'latest', ...(withResults ? [true] : []))
  }

  /** Verifies that the operator has signed a receipt, whoever asked for it and whenever. */
  async verifySigned(receipt: Receipt) {
    await this.network()
    await this.checker()(async (network) => void (await verifySigner(network, receipt)))
  }

  async slots({ brief = false } = {}): Promise<Slot[]> {
    const method = { name: 'keelhaul_slots', brief, urgent: true }
    const slots = await this.pool.call(method, (slots: Wire<Slot>[]) => slots.map(parseSlot))
    this.clock.note(structuredClone(slots))
    return slots
  }

  /** Is `estimateCalls`. A chain that is unknown is left to the signing. */
  async estimate(from: Address, requests: (readonly Unestimated[])[]): Promise<unknown[]> {
    const names = [...new Set(requests.flat().map(({ chain }) => chain))]
    const network = await this.network(({ chains }) => names.every((name) => chains.some((chain) => chain.name === name)))
    return estimateCalls(this.pool, network, from, requests)
  }

  /** The address must have a key. Unless it is told so, an EVM chain first executes all promised legs, which might create a contract there. */
  async nonce(chain: string, address: Address, { brief = false } = {}): Promise<number> {
    const method = { name: 'eth_getTransactionCount', path: `chain/${chain}`, brief, urgent: true }
    const isEvm = this.known?.chains.some(({ name, engine }) => name === chain && engine === 'evm')
    const block = isEvm ? { blockNumber: 'pending', isSender: true } : 'pending'
    return Number(await this.pool.call(method, (nonce) => parseQuantity(nonce), address, block))
  }

  /**
   * Returns a function that runs a check against the client's copy of the network. If the check may have failed because
   * that copy is out of date, the function fetches the network again, at most once for each signer. The copy goes out
   * of date when a signing key is rotated, a chain is added, or an outage leaves settlement behind the clock. The
   * fetch names the signer, so the gateway either lists that key or proves its list current. If no gateway can, the
   * receipt may still be good, so the error says nothing of it.
   *
   * An honest receipt looks too late to claim if an outage has delayed it, or if settlement's clock is slow. The
   * function accepts such a receipt once its promise is in the record, where it is judged without a claim.
   */
  private checker() {
    const fetchedFor = new Map<Address, CurrentNetwork>()
    let outage: Error | undefined
    let asksRecord = true // It turns false at the first miss, so that a batch of bad receipts waits only once.
    return async (check: (network: CurrentNetwork) => Promise<void>) => {
      const checked = this.known as CurrentNetwork
      try {
        await check(checked)
      } catch (error) {
        if (!(error instanceof InvalidReceiptError)) throw error
        const { promise, batch, signature } = error.receipt
        const hasChains = promise.legs.every(({ chainId }) => chainById(checked, chainId))
        if (hasChains && error.flaw !== 'signer' && error.flaw !== 'deadline') throw error
        const signer = await signerOf(hashBatch((this.known as Network).domain, batch), signature)
        if (!signer) throw error
        if (outage && !fetchedFor.has(signer)) throw outage
        const failure = (cause: unknown) => {
          outage = new Error(`a receipt cannot be checked (${error}) until keelhaul_network answers`, { cause })
          throw outage
        }
        const network = fetchedFor.get(signer) ?? (await this.refresh({ signer }).catch(failure))
        fetchedFor.set(signer, network)
        await check(network).catch(async (error) => {
          if (!(error instanceof MayExpireError)) throw error
          asksRecord &&= await this.record.isRecordedSoon(error.receipt)
          if (!asksRecord) throw error
        })
      }
    }
  }

  private async refresh(...params: unknown[]): Promise<CurrentNetwork> {
    const fetchedMs = Date.now()
    const accept = (described: Wire<Network> & Listing & { listedAt?: Hex }) => {
      const network = parseNetwork(described)
      if (this.known && !isSameNetwork(this.known, network)) throw new NetworkReplacedError()
      this.pool.setListed(described)
      // A gateway that has lost sight of settlement names no recent block, and repeats its last list of signers.
      const listedAt = max(parseQuantity(described.listedAt ?? '0x0'), this.known?.listedAt ?? 0n)
      return { ...withChainsOf(network, this.known), listedAt: network.settlement?.number ?? listedAt }
    }
    this.known = await this.pool.call({ name: 'keelhaul_network', urgent: true }, accept, ...params)
    this.fetchedMs = fetchedMs
    return this.known
  }
}

/**
 * Returns the outcome of a request that has got a valid receipt. A repeat gets its earlier promise whatever its options,
 * so an unmet option does not make the receipt invalid.
 */
function checkOptions(network: Network, receipt: Receipt, options: Options, belowFloor?: Error): Outcome<Receipt> {
  const unmet = unmetOption(network, receipt.promise, options) ?? (belowFloor && 'with less cover than its fees buy')
  if (!unmet) return { result: receipt }
  const message = `already_known: the request is promised, but ${unmet}; do not repeat it`
  return { error: Object.assign(new KeelhaulError('already_known', message, belowFloor && { cause: belowFloor }), { receipt }) }
}

/** Returns the copies of a call that asks for an earlier call's limits, as those were given or as they were sent. */
function asRepeatOf(earlier: SentCopies | undefined, asked: Options): SentCopies | undefined {
  if (!earlier || !(haveSameLimits(asked, earlier.asked) || haveSameLimits(asked, earlier.sent))) return undefined
  const { minPenalty, penalty, beneficiary, waitFor, result, mustSucceed } = asked
  return { ...earlier, sent: { ...earlier.sent, minPenalty, penalty, beneficiary, waitFor, result, mustSucceed } }
}
