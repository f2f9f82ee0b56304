import type { Address, Client, Hash, Hex, LocalAccount } from 'viem'
import { cloneSigned } from './bundle.js'
import { asKeelhaulError, KeelhaulError } from './errors.js'
import type { Filter, Judged, Recorded, Verdict } from './events.js'
import type { Fate } from './fates.js'
import { Fees } from './fees.js'
import { Gateways } from './gateways.js'
import { type AccountStatement, accountStatement, type OpenPromises, openPromises, type TransactionStatus, transactionStatus } from './history.js'
import { type Access, parseUrl, sharedAccess } from './link.js'
import type { Network, Slot } from './network.js'
import { UnknownCalls } from './outcome.js'
import { Turns } from './pacing.js'
import { Payer, type Payout, type PayoutOptions, type Payouts } from './payout.js'
import { cloneCalls, Pipeline } from './pipeline.js'
import { unlessExposed } from './plain-http.js'
import { prepareQuote, type Quote } from './quote.js'
import { type Call, cloneSendOptions, type SendOptions } from './sign.js'
import { reportSplit, type Split } from './split.js'
import type { Receipt } from './receipt.js'
import { SettlementRecord } from './record.js'
import { type Replacement, replacerOf, watchOf } from './replace.js'
import { type ResultsFilter, type ResultsUpdate, watchResults } from './result-stream.js'
import type { NewReceipt } from './results.js'
import { type SequencedFilter, sequenced } from './sequenced.js'
import { type Withdrawal, type Withdrawals, Withdrawer, type WithdrawOptions } from './withdraw.js'
import { EndpointPool } from './endpoint-pool.js'
import { cloneOptions, type Request, refuseUnknown } from './options.js'

/**
 * How many batches of requests a client works on at once. A slice of computing for each takes well under the time for
 * which a node may be silent.
 */
const maxBatches = 48
/**
 * How many calls of `getSlots` are under way at once. With `maxBatches` and the turns of the record, that makes 96
 * calls. A gateway closes an address's connections beyond 100, which may leave outcomes unknown.
 */
const slotTurns = 8
/** How many of `maxBatches` may go to look-ups and statements, which a dead chain or oracle can hold up. */
const historyTurns = 8
/** How many accounts' pipelines a client keeps, unless more have had open requests at once. */
const maxPipelines = 1024

/** The fields of `Access` apply to `gateways`, or to the gateway of the client's transport. Other nodes get only a `dispatcher`. */
export type KeelhaulConfig = Access & {
  /**
   * The gateways to call. A URL has the form `http://host:port`, may have a user, a password and a path for a reverse
   * proxy, and may end in `?key=API_KEY`.
   *
   * @default the gateway of the client's transport, with its `fetchOptions`, and with its hooks if the gateway needs them
   */
  gateways?: readonly string[]
  /**
   * The URLs of settlement members. With these, verdicts and claims depend on nothing that the operator runs.
   *
   * @default the gateways
   */
  settlement?: readonly string[]
}

/** The signed transactions that are to be canceled or replaced. */
type Originals = { txs: readonly Hex[]; account?: LocalAccount; signal?: AbortSignal }

/**
 * The methods of `client.keelhaul`. Every receipt that they return has been verified offline, and every failure of a
 * call is a `KeelhaulError`. When a gateway fails, stays silent or cannot tell the outcome, the same call goes to the
 * next gateway, for up to ten seconds. Of the calls of `promise` and `getReceipt`, and the batches of `send`, 48 are
 * under way at once, and so are 16 reads of verdicts, 256 claims, and 8 reads each of slots, balances and events. The
 * others wait for their turn, and their ten seconds start then.
 */
export type KeelhaulActions = {
  /**
   * Returns the network as the gateways last described it. To avoid trusting the gateways, also call `checkReceipt`
   * with a `Network` that you have filled in yourself.
   */
  getNetwork(): Promise<Network>
  /** Returns each chain's open block, its prices, and the largest penalty on offer. */
  getSlots(): Promise<Slot[]>
  /**
   * Asks for one promise over signed transactions. The same request gets the same promise for at least a minute. Later,
   * it gets `already_included` if its transactions are in a block.
   *
   * A gateway that was silent may still forward its copy of a request. So once an attempt has had no clear answer, this
   * client reports every refusal of the request as `outcome_unknown`, in later calls too, until no copy can be
   * admitted: the request is wrong, or another transaction has used one of its nonces in a final block. `expired`
   * settles it too, if every call had the same options. All those calls have the limits of the first.
   */
  promise(request: Request): Promise<NewReceipt>
  /**
   * Assigns nonces to 1 to 16 calls, signs them, and asks for one promise that covers them. An account's requests keep
   * the order in which they were made, so there is no need to await one request before making the next.
   *
   * A request that is refused as `underpriced` is signed again at a higher price, up to the `maxGasPrice` of its calls.
   * When a request is finally refused, the requests right behind it on its chains end in `nonce_too_high`, and later
   * requests continue from the nonce that the network expects. After `outcome_unknown`, do not send the calls again:
   * pass the error's `txs` to `promise`. Later requests on its chains wait until it has a promise or has expired.
   *
   * The arguments are copied. While no `send` of an account is open, the account may also use `sendTransaction`.
   */
  send(parameters: SendOptions & { calls: readonly Call[]; account?: LocalAccount }): Promise<NewReceipt>
  /**
   * Signs calls with the nonces that the account has used in `txs`, asks for one promise for them, and waits until final
   * blocks have used those nonces. At most one transaction lands for each nonce, whatever fails. There is one call for each
   * nonce, in their order and on the same chain; by default, what the originals do. `txs` may include other senders' legs,
   * and several versions with one nonce. `send` tells them to its `onSigned`. A call without a `tip` outbids them by a wei
   * if its `maxGasPrice` allows, which takes it past an original that waits on the same connection.
   *
   * Without `calls`, no part of a bundle is sent alone, unless the rest has landed. So the error is `malformed` if another sender's
   * leg is given, if the promise of bound legs has others that have not landed, or if nothing shows that bound legs are a whole
   * bundle. Bound legs are bound again, and keep the beneficiary of their promise. A whole bundle keeps the penalty that was asked for it
   * if this client has signed it. For that, a leg pays at most a wei more than its original, unless `maxGasPrice` is given, which goes only
   * without `calls`. The rest of a bundle gets the penalty that its fees buy.
   *
   * A promise cannot be withdrawn, so originals that have one win unless it breaks. This returns only if the new
   * transactions have won. Otherwise it throws a `NotReplacedError`: with `already_included` if an original has landed, and
   * with `outcome_unknown` if the new ones may still land after a minute, or once `signal` aborts. After that error, do not
   * pay anew with other nonces. Pass the originals and its `replacement.txs` to `getFates`, or to `replace` or `cancel` again.
   */
  replace(parameters: SendOptions & Originals & { calls?: readonly Call[]; maxGasPrice?: bigint }): Promise<Replacement>
  /**
   * Is `replace` with transfers of nothing to the account itself, for which only the fees are paid. It also cancels what is
   * left of a bundle of which some legs have landed.
   */
  cancel(parameters: Originals & { maxGasPrice?: bigint }): Promise<Replacement>
  /** Says of each signed transaction whether it has landed in a final block, can never land, or neither yet. */
  getFates(parameters: { txs: readonly Hex[] }): Promise<Fate[]>
  /** Returns the blocks and prices of the request that `send` would make. It ignores limits on blocks or time, and estimates gas for the client's account. */
  quote(parameters: SendOptions & { calls: readonly Call[] }): Promise<Quote>
  /**
   * Returns the receipt of a recent request, such as a wallet's plain transaction. `requestId` computes the ID. `result` is the
   * option of `promise`.
   */
  getReceipt(parameters: { requestId: Hash; result?: boolean }): Promise<NewReceipt | null>
  /** Returns the present status of a promise, without waiting for it to be judged. */
  getVerdict(parameters: { receipt: Receipt }): Promise<Verdict>
  /**
   * Waits until the promise is honored or broken, also through outages. Unless the promise is seen in the settlement
   * record within three seconds, this method claims it. A claim may be possible only for minutes, so wait for all your
   * receipts at the same time, and not for one after another.
   */
  waitForVerdict(parameters: { receipt: Receipt; signal?: AbortSignal }): Promise<Verdict>
  /**
   * Submits a receipt to settlement, so that its promise is judged even if the operator has not published it. Returns
   * the promise's hash once the promise is in the record.
   */
  claim(parameters: { receipt: Receipt }): Promise<Hash>
  /** Reports a bound transaction that was included without its bundle, and returns once the penalty is paid. */
  reportSplit(parameters: Split): Promise<void>
  /** Returns the penalties that have been paid to an address, less its payouts, in wei. */
  getBalance(parameters: { address: Address }): Promise<bigint>
  /**
   * Moves ether that the ledger has paid to the account onto a chain, and returns once the payout is in the record. After
   * `outcome_unknown`, repeat the call with the error's `expectedNonce` as its `nonce`, and with its `tag`.
   */
  payout(parameters: PayoutOptions & { account?: LocalAccount }): Promise<Payout>
  /**
   * Waits, also through outages, until a payout can be spent. If its chain closes first, this throws `unknown_chain`, and
   * the amount is back in the ledger.
   */
  waitForPayout(parameters: { payout: Payout; signal?: AbortSignal }): Promise<Payout>
  /** Returns an address's balance in the ledger, and its latest payouts. */
  getPayouts(parameters: { address: Address }): Promise<Payouts>
  /**
   * Takes ether off a chain, to the account's balance in the ledger, from which `payout` takes it to any chain. It returns once
   * the transaction has a promise. After `outcome_unknown`, repeat the call with the error's `expectedNonce` as its `nonce`, and
   * with its `tag`. No `send` of the account may be open on that chain meanwhile.
   */
  withdraw(parameters: WithdrawOptions & { account?: LocalAccount }): Promise<Withdrawal>
  /**
   * Waits, also through outages, until the ledger has credited a withdrawal, and claims its promise if the record lacks that.
   * It throws `outcome_unknown` if the transaction has missed its block or the wait ends without a finding, and `unsupported` if the withdrawal is `held`.
   */
  waitForWithdrawal(parameters: { withdrawal: Withdrawal; signal?: AbortSignal }): Promise<Withdrawal>
  /** Returns an address's withdrawals in a chain's final blocks, and how much can leave that chain. */
  getWithdrawals(parameters: { chain: string; address: Address }): Promise<Withdrawals>
  /** Finds the newest promise that has a transaction as a leg, for as long as the oracles keep the record. */
  getTransactionStatus(parameters: { hash: Hash }): Promise<TransactionStatus | null>
  /**
   * Returns the promises of which an address has signed a leg, and that have no verdict. A program that restarts learns from it
   * what it has in flight. Every receipt that any gateway gave before the call is in the result, or has its verdict.
   */
  getOpenPromises(parameters: { sender: Address }): Promise<OpenPromises>
  /** Returns an address's promises, verdicts and payments since a time, or all that the oracles keep. */
  getStatement(parameters: { beneficiary: Address; since?: Date }): Promise<AccountStatement>
  /**
   * Yields the receipt of everybody's promises, in order, as they are made. It neither skips nor repeats one when it
   * fails over, and waits through outages. It throws `pruned` if the loop is over a minute behind, or the operator has
   * overridden the log. It also throws once the gateways refuse the API key, or serve another network.
   */
  sequenced(filter?: SequencedFilter): AsyncGenerator<Receipt>
  /**
   * Yields what everybody's legs do on an EVM chain, in order, as they are executed. Its first update comes at once, and a later one
   * with each change. It neither skips nor repeats a result when it fails over, and waits through outages.
   */
  watchResults(filter: ResultsFilter): AsyncGenerator<ResultsUpdate>
  /** Yields the promises in the order in which they enter the record. It behaves as `watchVerdicts` does. */
  watchPromises(filter?: Filter): AsyncGenerator<Recorded>
  /**
   * Yields verdicts as the oracles reach them. It reads only as fast as the caller's loop runs, neither skips nor
   * repeats a verdict when it fails over to another node, and waits through outages. It throws `pruned` if the loop has
   * fallen too far behind.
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
  refuseUnknown(config, ['gateways', 'settlement', 'fetchOptions', 'fetchFn', 'webSocketFn'])
  return (client: Pick<Client, 'account' | 'transport'>): { keelhaul: KeelhaulActions } => {
    const { transport } = client
    const access = config.gateways ? config : { ...config, fetchOptions: config.fetchOptions ?? transport.fetchOptions }
    const urls = unlessExposed(config.gateways ?? [gatewayOf(transport.url)])
    const pool = new EndpointPool(urls, access, config.gateways ? undefined : transport)
    const recordPool = config.settlement ? new EndpointPool(config.settlement, sharedAccess(access)) : pool
    const record = new SettlementRecord(recordPool)
    const turns = new Turns(maxBatches)
    const slotReads = new Turns(slotTurns)
    const historyReads = new Turns(historyTurns)
    const readHistory = <T>(work: () => Promise<T>) => historyReads.take(() => turns.take(work))
    const gateways = new Gateways(pool, record, turns)
    const payer = new Payer(recordPool, pool, gateways)
    const fees = new Fees(gateways)
    const pipelines = new Map<Address, Pipeline>()
    let forgetAtSize = maxPipelines
    const localAccount = (given: LocalAccount | undefined, advice: string) => {
      const account = given ?? client.account
      if (account?.type !== 'local') throw new KeelhaulError('malformed', advice)
      return account
    }
    const findPromise = (hash: Hash) => readHistory(() => transactionStatus(pool, gateways, hash))
    const services = { pool, gateways, fees, record, findPromise, unknown: new UnknownCalls<number>() }
    const withdrawer = new Withdrawer({ ...services, recordPool })
    const replacer = (txs: readonly Hex[], account: LocalAccount | undefined) =>
      replacerOf(services, localAccount(account, 'cancel and replace need a local account'), txs)
    const keelhaul: KeelhaulActions = {
      getNetwork: () => gateways.network(),
      getSlots: () => slotReads.take(() => gateways.slots()),
      promise: withReason((request) => gateways.promise({ ...cloneSigned(request), calledMs: performance.now() })),
      send: withReason(async ({ calls, account: given, ...options }) => {
        const account = localAccount(given, 'send needs a local account; with any other, use sendTransaction and getReceipt')
        const pipeline = pipelines.get(account.address) ?? new Pipeline(gateways, fees, account)
        if (pipelines.size >= forgetAtSize) forgetAtSize = forgetIdle(pipelines)
        pipelines.set(account.address, pipeline)
        return pipeline.send(calls, options)
      }),
      cancel: withReason(
        async ({ txs, account, maxGasPrice, signal }) => (await replacer(txs, account)).cancel(maxGasPrice, signal),
        ['txs', 'account', 'maxGasPrice', 'signal'],
      ),
      replace: withReason(async ({ txs, account, calls: given, signal, maxGasPrice, ...rest }) => {
        const calls = given && cloneCalls(given)
        const { options, onSigned } = cloneSendOptions(rest, [])
        return (await replacer(txs, account)).replace(calls, { ...options, onSigned, bind: rest.bind, maxGasPrice }, signal)
      }),
      getFates: withReason(async ({ txs }) => {
        const watch = await watchOf(services, txs)
        await readHistory(() => watch.refresh())
        return watch.all.map(({ fate }) => fate)
      }, ['txs']),
      quote: withReason((parameters) => turns.take(prepareQuote(pool, gateways, parameters, client.account?.address))),
      getReceipt: withReason(
        ({ requestId, result }) => turns.take(() => gateways.receipt(requestId, cloneOptions({ result }).result)),
        ['requestId', 'result'],
      ),
      getVerdict: withReason(({ receipt }) => record.verdict(receipt), ['receipt']),
      waitForVerdict: withReason((p) => record.waitForVerdict(p.receipt, p.signal), ['receipt', 'signal']),
      claim: withReason(({ receipt }) => record.claim(receipt), ['receipt']),
      reportSplit: withReason(async (p) => reportSplit(pool, recordPool, await gateways.network(), findPromise, p), ['tx', 'bundle', 'otherTx', 'replacement']),
      getBalance: withReason(({ address }) => record.balance(address), ['address']),
      payout: withReason(
        ({ account, ...options }) => payer.payout(localAccount(account, 'payout needs a local account'), options),
        ['account', 'chain', 'to', 'amount', 'nonce', 'tag'],
      ),
      waitForPayout: withReason((p) => payer.wait(p.payout, p.signal), ['payout', 'signal']),
      getPayouts: withReason(({ address }) => payer.payouts(address), ['address']),
      withdraw: withReason(
        ({ account, ...options }) => withdrawer.withdraw(localAccount(account, 'withdraw needs a local account; any other can send withdrawalCall'), options),
        ['account', 'chain', 'amount', 'nonce', 'tag', 'txHash', 'maxGasPrice'],
      ),
      waitForWithdrawal: withReason((p) => withdrawer.wait(p.withdrawal, p.signal), ['withdrawal', 'signal']),
      getWithdrawals: withReason(({ chain, address }) => withdrawer.list(chain, address), ['chain', 'address']),
      getTransactionStatus: withReason(({ hash }) => findPromise(hash), ['hash']),
      getOpenPromises: withReason(({ sender }) => readHistory(() => openPromises(pool, gateways, sender)), ['sender']),
      getStatement: withReason((p) => readHistory(() => accountStatement(pool, p.beneficiary, p.since)), ['beneficiary', 'since']),
      sequenced: (filter = {}) => streamWithReason(sequenced(pool, gateways, record, filter), filter, ['chainId', 'verify']),
      watchResults: (filter) => streamWithReason(watchResults(pool, gateways, filter), filter, ['chainId', 'fromBlock', 'addresses']),
      watchPromises: (filter = {}) => streamWithReason(record.promises(filter), filter),
      watchVerdicts: (filter = {}) => streamWithReason(record.verdicts(filter), filter),
    }
    return { keelhaul }
  }
}

/**
 * Drops the oldest idle pipelines beyond `maxPipelines`. An idle pipeline asks for its nonces again anyway. Returns the
 * size at which to do so again: when the excess has doubled, so that a burst does not look at all pipelines for each.
 */
function forgetIdle(pipelines: Map<Address, Pipeline>): number {
  for (const [address, pipeline] of pipelines) {
    if (pipelines.size < maxPipelines) return maxPipelines
    if (pipeline.isIdle) pipelines.delete(address)
  }
  return 2 * pipelines.size - maxPipelines
}

/**
 * Returns an action that fails only with a `KeelhaulError` or its signal's reason, whatever arguments it is given. It
 * refuses any field but `fields`. Without that list, the action must check its fields by itself.
 */
function withReason<P extends object, R>(action: (parameters: P) => Promise<R>, fields?: string[]) {
  return async (parameters: P, ...surplus: unknown[]): Promise<R> => {
    try {
      // Array.map passes an index and the array, which are no options.
      if (surplus.some((argument) => argument && typeof argument === 'object' && !Array.isArray(argument)))
        throw new KeelhaulError('malformed', 'malformed: put all options into the first argument')
      if (fields) refuseUnknown(parameters, fields)
      return await action(parameters)
    } catch (error) {
      throw failureOf(error, parameters)
    }
  }
}

/** Does for a stream what `withReason` does for an action. */
async function* streamWithReason<T>(stream: AsyncGenerator<T>, filter: object, fields = ['beneficiary']): AsyncGenerator<T> {
  try {
    refuseUnknown(filter, ['from', ...fields, 'signal'])
    yield* stream
  } catch (error) {
    throw failureOf(error, filter)
  }
}

/** Returns what a call with these parameters throws for an error. */
function failureOf(error: unknown, parameters: unknown): unknown {
  const { signal } = (parameters ?? {}) as { signal?: AbortSignal }
  return signal?.aborted && error === signal.reason ? error : asKeelhaulError(error)
}

/** Returns the URL of a gateway, given the URL of one of its chain endpoints. */
function gatewayOf(transportUrl: unknown): string {
  if (typeof transportUrl !== 'string')
    throw new TypeError("the client's transport is not HTTP, so give keelhaulActions the gateways")
  const url = parseUrl(transportUrl)
  url.pathname = url.pathname.replace(/\/chain\/[^/]+(\/early)?\/?$/, '/')
  return url.href
}
