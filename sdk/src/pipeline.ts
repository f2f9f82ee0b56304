import { type Hex, isAddress, isHex, type LocalAccount } from 'viem'
import { max } from './amounts.js'
import { hasFixedEnd } from './blocks.js'
import type { Outcome } from './endpoint-pool.js'
import { isTransient, isReason, KeelhaulError } from './errors.js'
import { type Fees, withHeadroom } from './fees.js'
import type { Gateways, TimedRequest } from './gateways.js'
import { type Options, refuseUnknown } from './options.js'
import { asUnknown } from './outcome.js'
import { pacer, sleep } from './pacing.js'
import { maxLegs, type Receipt } from './receipt.js'
import { type Call, cloneSendOptions, type Draft, draftCalls, type DraftRequest, highestDemand, type SendOptions, signDrafts } from './sign.js'

/** The most requests that may wait in a pipeline. */
const maxQueued = 16_384
/** The most requests in one JSON-RPC batch. It equals the most that a gateway forwards in one frame. */
const maxBatch = 256
/**
 * A JSON-RPC batch takes no further request once it has this many hex digits of call data (4 MiB). The last request may
 * add 4 MiB more, for 16 transactions of 128 KiB. The sum is about half of the 16 MiB that a gateway accepts.
 */
const maxBatchData = 4 << 20
/** The size of the largest transaction that a gateway accepts, so no call can have more data. */
const maxDataBytes = 128 << 10
/** How long the signing of a batch may take before it is blamed for an expiry, and one signature before it lends its turn. */
const slowSigningMs = 2_000

/** Makes a request take given nonces, which other transactions may have. Its relative options count from `calledMs`. */
type Replacing = { nonces: Pick<Draft, 'nonce' | 'rivals' | 'tag'>[]; calledMs: number }

type Queued = {
  calls: readonly Call[]
  options: Options
  isBound: boolean
  onSigned: SendOptions['onSigned']
  calledMs: number
  nonces?: Replacing['nonces']
  resolve(receipt: Receipt): void
  reject(error: unknown): void
}

/** Requests that are linked by their chains, and the number of hex digits in their call data. */
type Batch = { requests: Queued[]; chains: Set<string>; dataSize: number }

/** `namedMs` is when a bound request's last blocks were chosen. It is unset if the caller has given them, or after a second choice. */
type SignedRequest = Queued & DraftRequest & { txs: Hex[]; namedMs?: number | undefined }

/**
 * Assigns nonces to one account's requests, signs them and sends those of each chain in order. Requests that are queued
 * while a JSON-RPC batch is under way on one of their chains are sent together in the next. A request may wait in the
 * sequencers' book for seconds, so requests share a batch, or wait for one, only if nonces link them.
 *
 * A request that is refused as underpriced is signed again at a higher price, and is sent again together with the later
 * requests on its chains. A call keeps its nonce, so at most one of its signatures can be included in a block. No call
 * is ever signed with a second nonce, because a gateway may still hold the first signature and both could be included.
 *
 * After `outcome_unknown`, later requests on its chains wait until it has a promise or has expired, so that none lands before it.
 * Every request gets transactions of its own, so an equal call is another payment, even if it gets the same nonce.
 */
export class Pipeline {
  private queue: Queued[] = []
  private nonces = new Map<string, number>()
  /** The chains whose nonces date from before the pipeline was last idle, when the account may have sent otherwise. */
  private outdated = new Set<string>()
  /** The chains that have a batch under way. */
  private readonly busy = new Set<string>()
  private isDispatchDue = false

  constructor(
    private readonly gateways: Gateways,
    private readonly fees: Fees,
    private readonly account: LocalAccount,
  ) {}

  get isIdle(): boolean {
    return this.busy.size === 0 && this.queue.length === 0
  }

  send(calls: readonly Call[], options: SendOptions, replacing?: Replacing): Promise<Receipt> {
    return new Promise((resolve, reject) => {
      if (this.queue.length === maxQueued)
        throw new KeelhaulError('overloaded', 'the pipeline is full; wait for earlier requests')
      const calledMs = performance.now()
      const queued = { calls: cloneCalls(calls), ...cloneSendOptions(options, calls), calledMs, ...replacing, resolve, reject }
      if (this.isIdle) this.outdated = new Set(this.nonces.keys())
      this.queue.push(queued)
      if (this.isDispatchDue || usesAny(queued, this.busy)) return
      this.isDispatchDue = true
      queueMicrotask(() => this.dispatch())
    })
  }

  /** Starts the batches that need not wait. */
  private dispatch() {
    this.isDispatchDue = false
    const { batches, rest } = splitIntoBatches(this.queue, this.busy)
    this.queue = rest
    for (const batch of batches) void this.run(batch)
  }

  private async run({ requests, chains }: Batch) {
    for (const chain of chains) this.busy.add(chain)
    const sent = this.gateways.inTurn(() => this.sendBatch(requests))
    await sent.catch((error) => {
      for (const queued of requests) this.fail(queued, error)
    })
    for (const chain of chains) this.busy.delete(chain)
    this.dispatch()
  }

  /** Rejects a request. The nonces on its chains must then be asked for again. */
  private fail(request: Queued, error: unknown) {
    for (const { chain } of request.calls) this.nonces.delete(chain)
    request.reject(error)
  }

  private async sendBatch(batch: Queued[]) {
    const pace = pacer()
    let pending: SignedRequest[] = []
    // The promised state may have what a replacement replaces. So only its payments are estimated.
    const toEstimate = batch.map(({ calls, nonces }) => (nonces ? calls.filter(({ data = '0x' }) => data === '0x') : calls))
    const unestimated = await this.gateways.estimate(this.account.address, toEstimate)
    for (const [i, queued] of batch.entries()) {
      await pace()
      if (unestimated[i]) {
        queued.reject(unestimated[i])
        continue
      }
      try {
        pending.push(await this.sign(queued))
      } catch (error) {
        // A transient error means that no gateway answered a query that signing needs, such as for a nonce. The whole
        // JSON-RPC batch then fails, because each further request would wait through the same retries.
        if (isTransient(error)) throw error
        queued.reject(error)
      }
    }
    // `floors` holds the lowest gas price to offer on each chain. A further round happens only if a refusal demanded
    // more than a call offered, and the floor then becomes that demand plus half. A call is not sent again once the
    // demand exceeds its maxGasPrice, so the rounds end.
    const floors = new Map<bigint, bigint>()
    while (pending.length > 0) {
      pending = await this.sendRound(pending, floors)
      // A refusal as underpriced shows that the cached price suggestions are stale, so they are fetched again.
      if (pending.length > 0) this.fees.forget()
      for (const request of pending.splice(0)) {
        await pace()
        // An error here is this request's alone. Others of the batch may have their promises, and wait for their delivery.
        await this.signDrafts(request, floors).then((txs) => pending.push(Object.assign(request, { txs })), (error) => this.fail(request, error))
      }
    }
  }

  /**
   * Asks for promises, and resolves or rejects every request that it does not return. It returns the requests that were
   * underpriced and may pay more, and those that were refused only because the former left a gap in the nonces. It
   * raises `floors`, the lowest price to offer for each chain ID, to what the refusals demanded plus headroom.
   */
  private async sendRound(requests: SignedRequest[], floors: Map<bigint, bigint>): Promise<SignedRequest[]> {
    const sender = this.account.address
    const params = requests.map(({ options, calledMs, absolute, txs }) => {
      return { ...options, calledMs, sender, absolute, txs, defersDelivery: options.waitFor === 'delivered' }
    })
    const undelivered = new Map<string, [Queued, TimedRequest, Receipt][]>() // by their chains
    const sentMs = performance.now()
    const outcomes = await this.gateways.promiseAll(params, { areNew: true })
    const again: SignedRequest[] = []
    const chainsWithGap = new Set<bigint>()
    for (const [i, outcome] of outcomes.entries()) {
      const request = requests[i] as SignedRequest
      if (!outcome.error) {
        const chains = `${[...new Set(request.calls.map(({ chain }) => chain))].sort()}`
        const sent = params[i] as TimedRequest
        if (!sent.defersDelivery) request.resolve(outcome.result)
        else undelivered.set(chains, [...(undelivered.get(chains) ?? []), [request, { ...sent, defersDelivery: false }, outcome.result]])
        continue
      }
      const { chainId = 0n, minGasPrice = 0n } = outcome.error as KeelhaulError
      const namesPrice = isReason(outcome.error, 'underpriced') || isReason(outcome.error, 'account_limit')
      const paysMore = namesPrice && mayAnyPay(request, chainId, minGasPrice)
      const isBehindGap = isReason(outcome.error, 'nonce_too_high') && chainsWithGap.has(chainId)
      if (paysMore) floors.set(chainId, max(floors.get(chainId) ?? 0n, withHeadroom(minGasPrice)))
      // A signer may be slow, as one that asks a person is. The blocks of a bound request were named before that.
      const signingMs = sentMs - (request.namedMs ?? sentMs)
      const wasSignedLate = isReason(outcome.error, 'expired') && signingMs > slowSigningMs
      if (wasSignedLate) {
        request.namedMs = undefined
        request.absolute = await this.named(request.options, request.drafts, 2 * signingMs)
      }
      if (paysMore || isBehindGap || wasSignedLate) {
        again.push(request)
        for (const { chain } of request.drafts) chainsWithGap.add(chain.chainId)
      } else {
        this.fail(request, outcome.error)
      }
    }
    for (const sameChains of undelivered.values()) void this.awaitDelivery(sameChains)
    return again
  }

  /**
   * Ends requests that have their promise, once their legs are delivered. A JSON-RPC batch is answered as a whole, and later requests
   * wait for it. So if these had waited in their own batch, one chain could hold up the receipts of others.
   */
  private async awaitDelivery(requests: [Queued, TimedRequest, Receipt][]) {
    const repeats = requests.map(([, repeat]) => repeat)
    const outcomes = await this.gateways.inTurn(() => this.gateways.promiseAll(repeats)).catch((error) => repeats.map(() => ({ error: asUnknown(String(error)) })))
    for (const [i, [request, , undelivered]] of requests.entries()) {
      const outcome = outcomes[i] as Outcome<Receipt>
      if (outcome.error) request.reject(Object.assign(outcome.error, { undelivered }))
      else request.resolve(outcome.result)
    }
  }

  /** Signs the calls of one request. It uses up a nonce for each call, or no nonce at all if it fails. */
  private async sign(queued: Queued): Promise<SignedRequest> {
    const { network, drafts } = await draftCalls(this.gateways, queued.calls)
    const nonces = await this.firstNonces(drafts.filter((_, i) => !queued.nonces?.[i]).map(({ chain }) => chain.name))
    for (const [i, draft] of drafts.entries()) {
      const replaced = queued.nonces?.[i]
      draft.rivals = replaced?.rivals
      draft.tag = replaced?.tag
      draft.nonce = replaced?.nonce ?? (nonces.get(draft.chain.name) as number)
      nonces.set(draft.chain.name, draft.nonce + 1)
    }
    const wanted = await this.gateways.absolute(queued.options, queued.calledMs, chainIdsOf(drafts))
    // Any other request gets its blocks when it is sent.
    const absolute = queued.isBound ? await this.named(wanted, drafts, 0) : wanted
    const namedMs = queued.isBound && !hasFixedEnd(wanted) ? performance.now() : undefined
    const request = { ...queued, network, drafts, absolute, namedMs }
    const txs = await this.signDrafts(request)
    for (const [chain, nonce] of nonces) this.nonces.set(chain, nonce)
    return { ...request, txs }
  }

  /** Returns the options of a new request that will be sent after a delay, with all its blocks. */
  private named(options: Options, drafts: Draft[], delayMs: number): Promise<Options> {
    return this.gateways.named(options, { chainIds: chainIdsOf(drafts), delayMs, isDated: true })
  }

  private async signDrafts(request: Queued & DraftRequest, floors?: Map<bigint, bigint>): Promise<Hex[]> {
    const { account, gateways: { turns } } = this
    const signTransaction: LocalAccount['signTransaction'] = (tx) => turns.awaitUser(account.signTransaction(tx), slowSigningMs)
    const txs = await signDrafts({ address: account.address, signTransaction }, this.fees, request, floors)
    if (request.onSigned) await turns.awaitUser(request.onSigned({ ...structuredClone(request.absolute), txs: [...txs] }))
    return txs
  }

  /**
   * Is `firstNonce` for several chains, at once as far as the client has turns to spare. It leaves no question open, whose
   * answer could change a later batch's count.
   */
  private async firstNonces(chains: string[]): Promise<Map<string, number>> {
    let inOwnTurn: Promise<unknown> = Promise.resolve()
    const answers = [...new Set(chains)].map((chain, i) => {
      const ask = async () => [chain, await this.firstNonce(chain)] as const
      if (i > 0 && this.gateways.hasSpareTurn) return this.gateways.inTurn(ask)
      const answer = inOwnTurn.then(ask)
      inOwnTurn = answer
      return answer
    })
    await Promise.allSettled(answers)
    return new Map(await Promise.all(answers))
  }

  /** Returns the nonce of a request's first call on a chain. */
  private async firstNonce(chain: string): Promise<number> {
    const counted = this.nonces.get(chain)
    const { heldNonces, turns } = this.gateways
    if (counted === undefined || (this.outdated.has(chain) && heldNonces.has(chain, this.account.address))) {
      this.outdated.delete(chain)
      return heldNonces.free(chain, this.account.address, (ms) => turns.standAside(() => sleep(ms)))
    }
    if (!this.outdated.delete(chain)) return counted
    // If no gateway tells the nonce, the pipeline's own count is worth a try: at worst it is refused.
    const nonce = await this.gateways.nonce(chain, this.account.address, { brief: true }).catch(() => counted)
    this.nonces.set(chain, nonce)
    return nonce
  }
}

/**
 * Returns the batches that can be sent while the busy chains have one under way, and the requests that must wait. No two
 * batches share a chain.
 */
function splitIntoBatches(queue: Queued[], busy: Set<string>): { batches: Batch[]; rest: Queued[] } {
  const blocked = new Set(busy)
  const rest: Queued[] = []
  let batches: Batch[] = []
  for (const queued of queue) {
    const chains = queued.calls.map((call) => call.chain)
    const linked = batches.filter((batch) => usesAny(queued, batch.chains))
    const count = linked.reduce((sum, batch) => sum + batch.requests.length, 0)
    const dataSize = linked.reduce((sum, batch) => sum + batch.dataSize, 0)
    if (usesAny(queued, blocked) || count >= maxBatch || dataSize >= maxBatchData) {
      for (const chain of chains) blocked.add(chain)
      rest.push(queued)
      continue
    }
    batches = batches.filter((batch) => !linked.includes(batch))
    batches.push({
      requests: [...linked.flatMap((batch) => batch.requests), queued],
      chains: new Set([...linked.flatMap((batch) => [...batch.chains]), ...chains]),
      dataSize: queued.calls.reduce((sum, { data = '' }) => sum + data.length, dataSize),
    })
  }
  return { batches, rest }
}

const chainIdsOf = (drafts: Draft[]) => drafts.map(({ chain }) => chain.chainId)

function usesAny({ calls }: Queued, chains: Set<string>): boolean {
  return calls.some((call) => chains.has(call.chain))
}

/** Returns a copy of the calls. It refuses a request that could make a gateway refuse the whole JSON-RPC batch. */
export function cloneCalls(calls: readonly Call[]): Call[] {
  if (!Array.isArray(calls) || calls.length === 0) throw new KeelhaulError('malformed', 'a request needs a call')
  return calls.map((call: Call) => {
    // In a call that comes from JSON, null stands for a field that is left out.
    const { chain, to, value, data, gas, tip, maxGasPrice } = call
    const fields = { chain, to, value, data, gas, tip, maxGasPrice }
    refuseUnknown(call, Object.keys(fields))
    const clone = Object.fromEntries(Object.entries(fields).filter(([, value]) => value !== null)) as Call
    if (!isHex(clone.data ?? '0x') || (clone.data ?? '').length % 2)
      throw new KeelhaulError('malformed', "a call's data must be whole bytes in 0x-hex")
    if ([Number.NaN, '', false].includes(clone.value as never)) throw new KeelhaulError('malformed', "a call's value is no number")
    // Without a recipient, a call creates a contract from its data. If that is only a memo, the value is lost.
    if (!clone.to && (clone.value || (clone.data ?? '0x') === '0x'))
      throw new KeelhaulError('malformed', 'a call needs an address as its `to`')
    // One wrong call would fail the estimates of its whole batch.
    if (clone.to && !isAddress(clone.to)) throw new KeelhaulError('malformed', "a call's `to` is no address, or has a wrong checksum")
    if (!fitsIn(clone.value, 256) || !fitsIn(clone.gas, 64))
      throw new KeelhaulError('malformed', "a call's value and gas are whole numbers, which are neither negative nor too large")
    if (calls.length > maxLegs || (clone.data ?? '').length > 2 * maxDataBytes)
      throw new KeelhaulError('too_large', `send at most ${maxLegs} calls, each within 128 KiB`)
    return clone
  })
}

function fitsIn(number: bigint | undefined, bits: number): boolean {
  try {
    return BigInt.asUintN(bits, BigInt(number ?? 0)) === BigInt(number ?? 0)
  } catch {
    return false
  }
}

/**
 * Reports whether some call offered less than `minGasPrice` on that chain, and is allowed to offer that much. A refusal
 * does not say which leg was underpriced, so a leg that may not pay more can be one that need not.
 */
function mayAnyPay(request: DraftRequest, chainId: bigint, minGasPrice: bigint): boolean {
  const tooCheap = request.drafts.filter(({ chain, price }) => chain.chainId === chainId && price < minGasPrice)
  return tooCheap.some((draft) => draft.call.tip === undefined && minGasPrice <= highestDemand(request, draft))
}
