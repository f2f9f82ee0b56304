import type { Address, Client, Hash, LocalAccount } from 'viem'
import { Fees } from './fees.js'
import { Gateways } from './gateways.js'
import type { Network, Slot } from './network.js'
import { type Call, Pipeline } from './pipeline.js'
import type { Receipt } from './receipt.js'
import { type Filter, type Judged, type Recorded, SettlementRecord, type Verdict } from './record.js'
import { type Outcome, Rota } from './rota.js'
import type { Options, Request } from './verify.js'

export type KeelhaulConfig = {
  /** URLs like `http://host:port`, which may end in `?key=API_KEY`. @default the gateway of the client's transport */
  gateways?: readonly string[]
  /** Settlement members, for verdicts and claims that need nothing that the operator runs. @default the gateways */
  settlement?: readonly string[]
}

/**
 * Every receipt that these return has been verified offline, and every failure of a call is a `KeelhaulError`. When a
 * gateway dies, falls silent or cannot tell the outcome, the same call goes to the next, for up to ten seconds.
 */
export type KeelhaulActions = {
  /** The network as the gateways last described it. To trust none, also call `checkReceipt` with one of your own. */
  getNetwork(): Promise<Network>
  /** Each chain's open block, its prices, and the largest penalty on offer. */
  getSlots(): Promise<Slot[]>
  /** Asks for one promise over signed transactions. The same request gets the same promise for at least a minute. */
  promise(request: Request): Promise<Receipt>
  /**
   * Numbers and signs 1 to 16 calls, and asks for one promise over them. An account's requests keep the order in which
   * they were made, so there is no need to await one before the next. One that is `underpriced` is signed again at a
   * higher price, up to its calls' `maxGasPrice`. When one is refused for good, those right behind it on its chains end
   * in `nonce_too_high`, and later ones go on from the nonce that the network expects.
   */
  send(parameters: Options & { calls: readonly Call[]; account?: LocalAccount }): Promise<Receipt>
  /** The receipt of a recent request, such as a wallet's plain transaction. See `requestId`. */
  getReceipt(parameters: { requestId: Hash }): Promise<Receipt | null>
  getVerdict(parameters: { receipt: Receipt }): Promise<Verdict>
  /** Waits, also through outages, until it is honored or broken. Claims a promise that stays out of the record. */
  waitForVerdict(parameters: { receipt: Receipt; signal?: AbortSignal }): Promise<Verdict>
  /** Returns the promise's hash once it is in the record, whether or not the operator had published it. */
  claim(parameters: { receipt: Receipt }): Promise<Hash>
  /** The penalties that have been paid to an address, in wei. */
  getBalance(parameters: { address: Address }): Promise<bigint>
  /** The promise log in order, as it enters the record. See `watchVerdicts`. */
  watchPromises(filter?: Filter): AsyncGenerator<Recorded>
  /**
   * Verdicts as they are reached. It reads at the pace of the loop over it, neither skips nor repeats one when it moves
   * to another node, and waits through outages. It throws `pruned` if the loop has fallen too far behind.
   */
  watchVerdicts(filter?: Filter): AsyncGenerator<Judged>
}

/**
 * Adds `client.keelhaul` to a viem client.
 *
 * @example
 * const client = createWalletClient({ account, transport: http(`${gateway}/chain/ferrow`) }).extend(keelhaulActions())
 */
export function keelhaulActions(config: KeelhaulConfig = {}) {
  return (client: Pick<Client, 'account' | 'transport'>): { keelhaul: KeelhaulActions } => {
    const rota = new Rota(config.gateways ?? [gatewayOf(client.transport.url)])
    const gateways = new Gateways(rota)
    const fees = new Fees(gateways)
    const record = new SettlementRecord(config.settlement ? new Rota(config.settlement) : rota)
    const pipelines = new Map<Address, Pipeline>()
    const keelhaul: KeelhaulActions = {
      getNetwork: () => gateways.network(),
      getSlots: () => gateways.slots(),
      async promise(request) {
        const [outcome] = (await gateways.promiseAll([request])) as [Outcome<Receipt>]
        if (outcome.error) throw outcome.error
        return outcome.result
      },
      async send({ calls, account = client.account, ...options }) {
        if (account?.type !== 'local') throw new TypeError('send needs a local account; with any other, use sendTransaction and getReceipt')
        const pipeline = pipelines.get(account.address) ?? new Pipeline(gateways, fees, account)
        pipelines.set(account.address, pipeline)
        return pipeline.send(calls, options)
      },
      getReceipt: ({ requestId }) => gateways.receipt(requestId),
      getVerdict: ({ receipt }) => record.verdict(receipt),
      waitForVerdict: ({ receipt, signal }) => record.waitForVerdict(receipt, signal),
      claim: ({ receipt }) => record.claim(receipt),
      getBalance: ({ address }) => record.balance(address),
      watchPromises: (filter = {}) => record.promises(filter),
      watchVerdicts: (filter = {}) => record.verdicts(filter),
    }
    return { keelhaul }
  }
}

function gatewayOf(transportUrl: unknown): string {
  if (typeof transportUrl !== 'string') throw new TypeError("the client's transport is not HTTP, so give keelhaulActions the gateways")
  return transportUrl.replace(/\/chain\/[^/?]+\/?/, '/')
}
