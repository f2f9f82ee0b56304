import type { Address, Hash, Hex } from 'viem'
import { InvalidReceiptError } from './errors.js'
import { type Network, parseNetwork, parseSlot, type Slot } from './network.js'
import { parseReceipt, type Receipt, type Wire } from './receipt.js'
import type { Outcome, Rota } from './rota.js'
import { checkReceipt, type Request, verifyReceipt } from './verify.js'

/**
 * How long a list of signers is believed. A key that has left the list binds for another 30 s. A gateway's list may be
 * 10 s old, and the call that follows may take 10 more.
 */
const networkLifeMs = 10_000

/** Asks the gateways for receipts, and returns none that it has not checked. */
export class Gateways {
  private known?: Network
  private askedMs = 0
  private renewal?: Promise<Network>

  constructor(private readonly rota: Rota) {}

  /** Comes before a receipt is asked for, so that none is accepted from a retired key, and a failure loses none. */
  async network(): Promise<Network> {
    if (this.known && Math.abs(Date.now() - this.askedMs) < networkLifeMs) return this.known
    this.renewal ??= this.refresh().finally(() => {
      this.renewal = undefined
    })
    return this.renewal
  }

  /** Asks in order, and gives each request a receipt or an error. */
  async promiseAll(requests: Request[]): Promise<Outcome<Receipt>[]> {
    await this.network()
    const params = requests.map(({ txs, maxBlocksAhead, minPenalty, salt }) => [{ txs, maxBlocksAhead, minPenalty, salt }])
    const answers = await this.rota.batch<Wire<Receipt>>({ name: 'keelhaul_promise', writes: true }, params)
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
    const found = await this.rota.call<Wire<Receipt> | null>({ name: 'keelhaul_getReceipt' }, requestId)
    if (!found) return null
    const receipt = parseReceipt(found)
    if (receipt.promise.requestId !== requestId.toLowerCase())
      throw new InvalidReceiptError('request', 'it answers another request', receipt)
    await this.check((network) => verifyReceipt(network, receipt))
    return receipt
  }

  async slots({ brief = false } = {}): Promise<Slot[]> {
    const slots = await this.rota.call<Wire<Slot>[]>({ name: 'keelhaul_slots', brief })
    return slots.map(parseSlot)
  }

  async nonce(chain: string, address: Address): Promise<number> {
    return Number(await this.rota.call<Hex>({ name: 'eth_getTransactionCount', path: `chain/${chain}` }, address, 'pending'))
  }

  /**
   * Asks for the network again if the fault may be with what it knows: the signers change when a key is rotated, and
   * settlement's height falls behind the clock in an outage.
   */
  private async check(check: (network: Network) => Promise<unknown>) {
    try {
      await check(this.known ?? (await this.network()))
    } catch (error) {
      if (!(error instanceof InvalidReceiptError) || (error.flaw !== 'signer' && error.flaw !== 'deadline')) throw error
      await check(await this.refresh().catch(() => Promise.reject(error)))
    }
  }

  private async refresh(): Promise<Network> {
    const askedMs = Date.now()
    const described = await this.rota.call<Wire<Network> & { gateways?: string[] }>({ name: 'keelhaul_network' })
    const network = parseNetwork(described)
    if (this.known && this.known.domain.salt !== network.domain.salt)
      throw new Error('the gateways now describe another network; check their URLs, and make a new client')
    this.known = network
    this.rota.learn(described.gateways ?? [])
    this.askedMs = askedMs
    return network
  }
}
