// This file prices, binds and signs the calls of one request.
import { type Address, type Hex, type LocalAccount, parseTransaction } from 'viem'
import { max, min } from './amounts.js'
import { bindBundle, withBindingGas } from './bundle.js'
import { KeelhaulError } from './errors.js'
import { type Fees, maxAskedPrice, mayPay, type Pricing, uniqueFees } from './fees.js'
import { headerBaseFee, minGas } from './gas.js'
import type { Gateways } from './gateways.js'
import type { Network, Rollup } from './network.js'
import { cloneOptions, type Options, type Request } from './options.js'
import { feeChoices, missingTag, tagOf } from './tags.js'

/** A transaction that still lacks its nonce and signature. Here, "call" never means a JSON-RPC call. */
export type Call = Pricing & {
  /** The name of the chain, such as 'ferrow'. */
  chain: string
  to: Address
  value?: bigint
  data?: Hex
  /**
   * The gas limit, to which a binding adds its own. An estimate takes a round trip, and with `data` waits for the earlier legs to run.
   *
   * @default an estimate on an EVM chain, and otherwise the lowest valid limit, with the floor of EIP-7623
   */
  gas?: bigint
}

/** The options of a request that the client signs. */
export type SendOptions = Options & {
  /**
   * Whether the legs commit to each other and to the terms, so that nobody can send one alone or on other terms.
   *
   * @default true for several calls, or with `beneficiary`
   */
  bind?: boolean
  /**
   * Is called each time that the client has signed the request, before it sends that version. Keep the argument in order to
   * cancel, replace or repeat the request, also while it waits. If this throws, that version is not sent.
   */
  onSigned?: (request: Request) => void | Promise<void>
}

/** Is `cloneOptions` for a request of these calls, and says whether they are bound. */
export function cloneSendOptions({ bind, onSigned, ...rest }: SendOptions, calls: readonly Call[]) {
  if (typeof (bind ?? false) !== 'boolean') throw new KeelhaulError('malformed', 'malformed: bind is true or false')
  if (onSigned != null && typeof onSigned !== 'function') throw new KeelhaulError('malformed', 'malformed: onSigned is a function')
  const options = cloneOptions(rest)
  return { options, onSigned, isBound: bind ?? (calls.length > 1 || options.beneficiary !== undefined) }
}

/**
 * A call on its way to a signature. `gas` does not count a binding, `price` is that of the latest signature, `rivals` are what it
 * replaces, and a `tag` replaces the random choice of its fees.
 */
export type Draft = { call: Call; chain: Rollup; gas: bigint; nonce: number; price: bigint; rivals?: Hex[]; tag?: bigint }

/** Returns the drafts of some calls, without their nonces and prices, and the network that has their chains. */
export async function draftCalls(gateways: Gateways, calls: readonly Call[]) {
  const hasChains = ({ chains }: Network) => calls.every((call) => chains.some(({ name }) => name === call.chain))
  const network: Network = await gateways.network(hasChains)
  const drafts = calls.map((call): Draft => {
    const chain = network.chains.find((chain) => chain.name === call.chain)
    if (!chain) {
      const names = network.chains.map((chain) => chain.name).join(', ')
      throw new KeelhaulError('unknown_chain', `"${call.chain}" is none of ${names}`)
    }
    if (chain.engine === 'evm' && call.gas === undefined && (call.data ?? '0x') !== '0x')
      throw new KeelhaulError('malformed', `malformed: ${chain.name} runs contracts, so a call with data needs gas in a replacement, and in a quote without an account`)
    return { call, chain, gas: BigInt(call.gas ?? minGas(call.data)), nonce: 0, price: 0n }
  })
  return { network, drafts }
}

/** A request whose nonces and absolute options are fixed. */
export type DraftRequest = { network: Network; drafts: Draft[]; absolute: Options; isBound: boolean }

/** Sets the price of each draft, and signs them. `floors` has the lowest price to offer for some chain IDs. */
export async function signDrafts(account: Pick<LocalAccount, 'address' | 'signTransaction'>, fees: Fees, request: DraftRequest, floors?: Map<bigint, bigint>) {
  const { drafts, absolute, isBound } = request
  for (const draft of drafts) {
    const floor = floors?.get(draft.chain.chainId)
    draft.price = await fees.price(draft.call, draft.chain, floor && min(floor, highestDemand(request, draft)))
  }
  if (absolute.penalty) raisePrices(request, absolute.penalty)
  const legs = drafts.map(({ call: { to, value, data }, chain, nonce, gas }, i) => ({
    from: account.address,
    tx: { chainId: Number(chain.chainId), nonce, to, value, data, gas, ...feesOf(drafts[i] as Draft) },
  }))
  const [last, others] = [legs.at(-1), legs.slice(0, -1).map(({ tx }) => tx)]
  if (isBound && last && others.length > 0) Object.assign(last.tx, feesOf({ ...(drafts.at(-1) as Draft), tag: missingTag(others) }))
  const signed: Hex[] = []
  for (const tx of isBound ? bindBundle(legs, absolute).txs : legs.map((leg) => leg.tx))
    signed.push(await account.signTransaction(tx))
  return signed
}

/** Returns a draft's tip and fee cap. They are above those of its rivals, unless its call may not pay that. */
function feesOf({ call, chain, price, rivals, tag }: Draft) {
  const fees = uniqueFees(price, chain, tag)
  if (!rivals) return fees
  let { maxFeePerGas, maxPriorityFeePerGas } = fees
  for (const rival of rivals.map((tx) => parseTransaction(tx))) {
    maxFeePerGas = max(maxFeePerGas, (rival.maxFeePerGas ?? rival.gasPrice ?? 0n) + 1n)
    maxPriorityFeePerGas = max(maxPriorityFeePerGas, (rival.maxPriorityFeePerGas ?? rival.gasPrice ?? 0n) + 1n)
  }
  const paid = min(maxFeePerGas, headerBaseFee(chain) + maxPriorityFeePerGas)
  if (!mayPay(call, paid)) return fees
  // The tag stays if it can at this price, since it keeps two calls from signing the same transaction, and marks a whole bundle.
  const spare = (feeChoices + tagOf(fees.maxPriorityFeePerGas, fees.maxFeePerGas) - tagOf(maxPriorityFeePerGas, maxFeePerGas)) % feeChoices
  if (paid === headerBaseFee(chain) + maxPriorityFeePerGas) maxFeePerGas += spare
  else maxPriorityFeePerGas += spare % max(1n, maxFeePerGas - maxPriorityFeePerGas + 1n)
  return { maxFeePerGas, maxPriorityFeePerGas }
}

/** Returns the penalty that each wei of a draft's price buys. */
export function penaltyPerWei(network: Network, { call, chain, gas }: Draft, isBound: boolean): bigint {
  const limit = isBound ? withBindingGas(gas) : gas
  return network.penaltyMultiple * (chain.engine === 'evm' ? minGas(call.data) : limit)
}

/**
 * Returns the highest price that a refusal can make a draft pay. A penalty lifts the default limit to the price at which the legs
 * on that chain alone buy it, since the book asks that beside a chain's own ether.
 */
export function highestDemand({ network, drafts, isBound, absolute: { penalty } }: DraftRequest, { call, chain }: Draft): bigint {
  if (call.maxGasPrice !== undefined || !penalty || penalty > network.maxPenalty) return maxAskedPrice(call, chain)
  const onItsChain = drafts.filter((draft) => draft.chain.chainId === chain.chainId)
  const perWei = onItsChain.reduce((sum, draft) => sum + penaltyPerWei(network, draft, isBound), 0n)
  return max(maxAskedPrice(call, chain), perWei && (penalty + perWei - 1n) / perWei)
}

/** Raises the drafts' prices evenly until their fees buy a penalty, as far as their calls allow. */
export function raisePrices({ network, drafts, isBound }: Omit<DraftRequest, 'absolute'>, penalty: bigint) {
  if (penalty > network.maxPenalty) return
  const weight = (draft: Draft) => penaltyPerWei(network, draft, isBound)
  // Each round buys the penalty, or takes a draft to its limit.
  for (let round = 0; round < drafts.length; round++) {
    const missing = drafts.reduce((rest, draft) => rest - weight(draft) * draft.price, penalty)
    const raisable = drafts.filter(({ call, price }) => call.tip === undefined && price !== call.maxGasPrice)
    const perWei = raisable.reduce((sum, draft) => sum + weight(draft), 0n)
    if (missing <= 0n || perWei === 0n) return
    for (const draft of raisable) {
      const raised = draft.price + (missing + perWei - 1n) / perWei
      draft.price = min(raised, draft.call.maxGasPrice ?? raised)
    }
  }
}
