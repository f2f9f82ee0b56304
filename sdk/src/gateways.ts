import type { Address, Hash, Hex } from 'viem'
import { InvalidReceiptError } from './errors.js'
import { type Network, parseNetwork, parseSlot, type Slot } from './network.js'
import { parseReceipt, type Receipt, requestId as requestIdOf, type Wire } from './receipt.js'
import type { Outcome, EndpointPool } from './endpoint-pool.js'
import { checkReceipt, type Request, verifyReceipt } from './verify.js'

/**
 * How long the client trusts a list of signers. A key that has left the list still binds the operator for 30 s. Of
 * those 30 s, a gateway's copy of the list may use up 10 s, this limit 10 s, and the call that follows 10 s.
 */
const networkTtlMs = 10_000

/** Asks the gateways for receipts, and checks every receipt before returning it. */
export class Gateways {
  private known?: Network
  private fetchedMs = 0
  private pendingRefresh?: Promise<Network>

  constructor(private readonly pool: EndpointPool) {}

  /**
   * Returns the network, which is fetched again if the copy is too old. This is called before a receipt is requested,
   * so that no receipt is accepted from a retired key, and so that a failure here cannot lose a receipt.
   */
  async network(): Promise<Network> {
    if (this.known && Math.abs(Date.now() - this.fetchedMs) < networkTtlMs) return this.known
    this.pendingRefresh ??= this.refresh().finally(() => {
      this.pendingRefresh = undefined
    })
    return this.pendingRefresh
  }

  /** Sends the requests in order, as one JSON-RPC batch, and returns a receipt or an error for each. */
  async promiseAll(requests: Request[]): Promise<Outcome<Receipt>[]> {
    await this.network()
    const params = requests.map(({ txs, maxBlocksAhead, minPenalty, salt }) => [
      { txs, maxBlocksAhead, minPenalty, salt },
    ])
    const answers = await this.pool.batch<Wire<Receipt>>({ name: 'keelhaul_promise', writes: true }, params)
    const answeredMs = Date.now()
    const outcomes: Outcome<Receipt>[] = []
    for (const [i, answer] of answers.entries()) {
      const request = requests[i] as Request
      try {
        if (answer.error) throw answer.error
        const receipt = parseReceipt(answer.result)
        await this.check((network) => checkReceipt(network, receipt, request, answeredMs))
        outcomes.push({ result: receipt })
      } catch (error) {
        outcomes.push({ error: Object.assign(error as Error, { txs: request.txs }) })
      }
    }
    return outcomes
  }

  async receipt(requestId: Hash): Promise<Receipt | null> {
    await this.network()
    const found = await this.pool.call<Wire<Receipt> | null>({ name: 'keelhaul_getReceipt' }, requestId, 'latest')
    if (!found) return null
    const receipt = parseReceipt(found)
    // A plain transaction whose promise broke may have a newer one, with a salt.
    const { legs } = receipt.promise
    const plainId = legs.length === 1 ? requestIdOf(legs.map((leg) => leg.txHash)) : undefined
    if (![receipt.promise.requestId, plainId].includes(requestId.toLowerCase() as Hash))
      throw new InvalidReceiptError('request', 'it answers another request', receipt)
    await this.check((network) => verifyReceipt(network, receipt))
    return receipt
  }

  async slots({ brief = false } = {}): Promise<Slot[]> {
    const slots = await this.pool.call<Wire<Slot>[]>({ name: 'keelhaul_slots', brief })
    return slots.map(parseSlot)
  }

  async nonce(chain: string, address: Address): Promise<number> {
    const method = { name: 'eth_getTransactionCount', path: `chain/${chain}` }
    return Number(await this.pool.call<Hex>(method, address, 'pending'))
  }

  /**
   * Runs a check against the client's copy of the network. If the check may have failed because that copy is out of
   * date, it fetches the network and checks again. The copy goes out of date when a signing key is rotated, and when an
   * outage leaves the height of settlement behind the clock.
   */
  private async check(check: (network: Network) => Promise<unknown>) {
    try {
      await check(this.known ?? (await this.network()))
    } catch (error) {
      const flaw = error instanceof InvalidReceiptError ? error.flaw : undefined
      if (flaw !== 'signer' && flaw !== 'deadline') throw error
      await check(await this.refresh().catch(() => Promise.reject(error)))
    }
  }

  private async refresh(): Promise<Network> {
    const fetchedMs = Date.now()
    const described = await this.pool.call<Wire<Network> & { gateways?: string[] }>({ name: 'keelhaul_network' })
    const network = parseNetwork(described)
    if (this.known && this.known.domain.salt !== network.domain.salt)
      throw new Error('the gateways now describe another network; check their URLs, and make a new client')
    this.known = network
    this.pool.setListed(described.gateways ?? [])
    this.fetchedMs = fetchedMs
    return network
  }
}
