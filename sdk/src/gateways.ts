import type { Address, Hash, Hex } from 'viem'
import { callTimeoutMs, type EndpointPool, type Listing, type Outcome, RpcCall } from './endpoint-pool.js'
import { asKeelhaulError, InvalidReceiptError, isReason, KeelhaulError, MayExpireError } from './errors.js'
import { max } from './fees.js'
import { isSameNetwork, type Network, parseNetwork, parseSlot, type Slot } from './network.js'
import { parseQuantity, parseReceipt, type Receipt, requestId as requestIdOf, type Wire } from './receipt.js'
import { sleep, Turns } from './pacing.js'
import type { SettlementRecord } from './record.js'
import { explainSpentNonce, UnresolvedRequests } from './unresolved.js'
import { type CurrentNetwork, checkFoundReceipt, checkNewReceipt, type Request } from './verify.js'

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

/** Asks the gateways for receipts, and checks every receipt before returning it. */
export class Gateways {
  private known?: CurrentNetwork
  private fetchedMs = 0
  private pendingRefresh?: Promise<CurrentNetwork>
  private readonly unresolved = new UnresolvedRequests()
  private readonly lookupTurns = new Turns(maxLookups)

  constructor(
    private readonly pool: EndpointPool,
    private readonly record: SettlementRecord,
    private readonly turns: Turns,
  ) {}

  /**
   * Returns the network, which is fetched again if the copy is too old. This is called before a receipt is requested,
   * so that no receipt is accepted from a retired key, and so that a failure here cannot lose a receipt.
   */
  async network(): Promise<CurrentNetwork> {
    if (this.known && Math.abs(Date.now() - this.fetchedMs) < networkTtlMs) return this.known
    this.pendingRefresh ??= this.refresh().finally(() => {
      this.pendingRefresh = undefined
    })
    return this.pendingRefresh
  }

  /**
   * Sends the requests in order, as one JSON-RPC batch, and returns a receipt or an error for each. `areNew` says that
   * their transactions have never been sent before. The caller must hold one of the turns.
   */
  async promiseAll(requests: Request[], { areNew = false } = {}): Promise<Outcome<Receipt>[]> {
    const check = this.checker()
    const calls = requests.map((request) => {
      const { txs, maxBlocksAhead, minPenalty, salt } = request
      const accept = async (result: Wire<Receipt>, answeredMs: number) => {
        const receipt = parseReceipt(result)
        // A repeat gets its earlier promise whatever its `minPenalty`, so a lower penalty does not make it invalid.
        await check((network) => checkNewReceipt(network, receipt, { ...request, minPenalty: 0n }, answeredMs))
        return receipt
      }
      return new RpcCall([{ txs, maxBlocksAhead, minPenalty, salt }], accept, this.unresolved.has(request))
    })
    try {
      await this.network()
    } catch (cause) {
      const unknown = `outcome_unknown: the request could not be sent again: ${cause}`
      const { reason, message } = asKeelhaulError(cause)
      return calls.map(({ mayHaveRun }, i) => {
        const error = new KeelhaulError(mayHaveRun ? 'outcome_unknown' : reason, mayHaveRun ? unknown : message)
        return { error: Object.assign(error, { cause, txs: requests[i]?.txs }) }
      })
    }
    const sentMs = Date.now()
    const method = { name: 'keelhaul_promise', writes: true, mayRunLate: true }
    // No refusal of a halted chain settles a request that may have run, so such a call lends its turn while it waits.
    await this.pool.batch(method, calls, (ms) => this.turns.standAside(() => sleep(ms)))
    const needsLookup = (call: RpcCall<Receipt>) =>
      isReason(call.outcome.error, 'nonce_too_low') && (call.mayHaveRun || !areNew)
    const explainErrors = async () => {
      const lookups = { pool: this.pool, network: this.known as Network, endMs: Date.now() + callTimeoutMs }
      for (const [i, call] of calls.entries()) {
        const request = requests[i] as Request
        if (!call.outcome.error) call.outcome = checkMinPenalty(call.outcome.result, request)
        const error = call.outcome.error as KeelhaulError | undefined
        if (!error) continue
        const firstSentMs = this.unresolved.firstSentMs(request) ?? (areNew ? sentMs : 0)
        if (needsLookup(call))
          call.outcome = { error: await explainSpentNonce(lookups, request.txs, error, call.mayHaveRun, firstSentMs) }
        if (isReason(call.outcome.error, 'outcome_unknown')) this.unresolved.add(request, firstSentMs)
        if (call.outcome.error) Object.assign(call.outcome.error, { txs: request.txs })
      }
    }
    await (calls.some(needsLookup) ? this.inLookupTurn(explainErrors) : explainErrors())
    return calls.map((call) => call.outcome)
  }

  /** Exchanges the caller's turn for one of the few in which a chain may be waited for. */
  private inLookupTurn(work: () => Promise<void>): Promise<void> {
    return this.turns.standAside(() => this.lookupTurns.take(() => this.turns.take(work)))
  }

  async receipt(requestId: Hash): Promise<Receipt | null> {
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
      return receipt
    }
    return this.pool.call({ name: 'keelhaul_getReceipt' }, accept, requestId, 'latest')
  }

  slots({ brief = false } = {}): Promise<Slot[]> {
    return this.pool.call({ name: 'keelhaul_slots', brief }, (slots: Wire<Slot>[]) => slots.map(parseSlot))
  }

  async nonce(chain: string, address: Address, { brief = false } = {}): Promise<number> {
    const method = { name: 'eth_getTransactionCount', path: `chain/${chain}`, brief }
    return Number(await this.pool.call(method, (nonce) => parseQuantity(nonce), address, 'pending'))
  }

  /**
   * Returns a function that runs a check against the client's copy of the network. If the check may have failed because
   * that copy is out of date, the function fetches the network again, at most once for all the receipts of a call. The
   * copy goes out of date when a signing key is rotated, and when an outage leaves the height of settlement behind the
   * clock. If no gateway describes the network, or its signers lag, the receipt may still be good, so the error says
   * nothing of it.
   *
   * An honest receipt looks too late to claim if an outage has delayed it, or if settlement's clock is slow. The
   * function accepts such a receipt once its promise is in the record, where it is judged without a claim.
   */
  private checker() {
    let refreshed: Promise<CurrentNetwork> | undefined
    let asksRecord = true // It turns false at the first miss, so that a batch of bad receipts waits only once.
    return async (check: (network: CurrentNetwork) => Promise<void>) => {
      try {
        await check(this.known as CurrentNetwork)
      } catch (error) {
        const flaw = error instanceof InvalidReceiptError ? error.flaw : undefined
        if (flaw !== 'signer' && flaw !== 'deadline') throw error
        refreshed ??= this.refresh().catch((cause) => {
          throw new Error(`a receipt cannot be checked (${error}) until keelhaul_network answers`, { cause })
        })
        const network = await refreshed
        await check(network).catch(async (error) => {
          if (network.signersLag && error instanceof InvalidReceiptError && error.flaw === 'signer')
            throw new Error(`a receipt cannot be checked (${error}) until the list of signers has caught up`)
          if (!(error instanceof MayExpireError)) throw error
          asksRecord &&= await this.record.isRecordedSoon(error.receipt)
          if (!asksRecord) throw error
        })
      }
    }
  }

  private async refresh(): Promise<CurrentNetwork> {
    const fetchedMs = Date.now()
    const accept = (described: Wire<Network> & Listing & { listedAt?: Hex; signersLag?: boolean }) => {
      const network = parseNetwork(described)
      if (this.known && !isSameNetwork(this.known, network))
        throw new Error('the gateway now describes another network; check its URL, and make a new client')
      this.pool.setListed(described)
      // A gateway that has lost sight of settlement names no recent block, and repeats its last list of signers.
      const listedAt = max(parseQuantity(described.listedAt ?? '0x0'), this.known?.listedAt ?? 0n)
      return { ...network, listedAt: network.settlement?.number ?? listedAt, signersLag: described.signersLag === true }
    }
    this.known = await this.pool.call({ name: 'keelhaul_network' }, accept)
    this.fetchedMs = fetchedMs
    return this.known
  }
}

/** Returns the outcome of a request that has got a valid receipt. */
function checkMinPenalty(receipt: Receipt, { minPenalty = 0n }: Request): Outcome<Receipt> {
  const { penalty } = receipt.promise
  if (penalty >= minPenalty) return { result: receipt }
  const message = `the request is promised, with a penalty of ${penalty} wei, which is below minPenalty; do not repeat it`
  return { error: Object.assign(new KeelhaulError('already_known', `already_known: ${message}`), { receipt }) }
}
