import { type AccessList, type Address, concat, type Hash, type Hex, isAddressEqual, keccak256, numberToHex } from 'viem'
import { getTransactionType, parseTransaction, recoverTransactionAddress, serializeTransaction, zeroHash } from 'viem'
import type { TransactionSerializable, TransactionSerializableEIP1559, TransactionSerialized } from 'viem'
import { max, min } from './amounts.js'
import { KeelhaulError } from './errors.js'
import { cloneOptions, cloneRequest, type Options, type Request } from './options.js'
import { maxLegs, parseData } from './receipt.js'
import { areAnyMarkedWhole } from './tags.js'

/** Marks the entry of an access list that binds a transaction. It spells "Keelhaul.BoundBundle". */
export const bindingAddress = '0x4b65656c6861756c2e426f756e6442756e646c65'
/** What Ethereum charges for that entry. */
export const bindingGas = 4300n
/** The highest gas limit of a transaction. */
const maxGas = 1n << 24n

/** A transaction that `from` has yet to sign. */
export type UnsignedLeg = { from: Address; tx: TransactionSerializableEIP1559 & { gas: bigint } }

/** Adds the gas of a binding to a limit, as far as a transaction may ask for it. */
export function withBindingGas(gas: bigint): bigint {
  return max(gas, min(gas + bindingGas, maxGas))
}

/**
 * Commits each leg to all the legs, in this order, and to the terms in `options`. Once signed, a leg gets
 * `bundle_required` in any other request, so it is safe to give to a counterparty. `send` does this by itself. Call
 * `bindBundle` when the legs have several senders: each calls it with the same arguments, and signs its own of `txs`.
 *
 * Each of `txs` has one more entry in its access list, and `bindingGas` more gas. Every other field must be final, and
 * the options must be absolute. Keep `bundle` for `reportSplit`.
 */
export function bindBundle(legs: readonly UnsignedLeg[], options: Options = {}): { txs: UnsignedLeg['tx'][]; bundle: Hex } {
  if (legs.some(({ tx }) => tx.accessList?.some(isBinding)))
    throw new KeelhaulError('malformed', 'malformed: give legs that are not bound yet')
  // A counterparty's draft has passed no compiler. A legacy transaction would drop its binding, and a gas price has no tag.
  if (legs.some(({ tx }) => getTransactionType(tx as TransactionSerializable) !== 'eip1559'))
    throw new KeelhaulError('malformed', 'malformed: only legs of the type eip1559 can be bound; give maxFeePerGas, and no gasPrice')
  const senders = new Set(legs.map(({ from }) => from.toLowerCase()))
  const legsOf = (sender: string) =>
    legs.filter(({ from }) => from.toLowerCase() === sender).map(({ tx }) => parseTransaction(serializeTransaction(tx)))
  if (senders.size > 1 && legs.length > maxLegs) throw new KeelhaulError('malformed', `malformed: a bundle has at most ${maxLegs} legs`)
  if (senders.size > 1 && [...senders].some((sender) => areAnyMarkedWhole([], legsOf(sender))))
    throw new KeelhaulError('malformed', "malformed: by their fees, one sender's legs would pass for a whole bundle; change a fee by a wei")
  const bundle = pack(legs.map(({ from, tx }) => ({ from, tx: boundTo(zeroHash, tx) })), options)
  const hash = keccak256(bundle)
  return { txs: legs.map(({ tx }) => boundTo(hash, tx)), bundle }
}

/** Returns what a request's transactions commit to, if they are bound to it. Its options must be absolute. */
export async function bundleOf({ txs, ...options }: Request): Promise<Hex> {
  const blank = async (signed: Hex) => {
    const tx = { ...parseTransaction(signed), r: undefined, s: undefined, v: undefined, yParity: undefined }
    const binding = tx.accessList?.find(isBinding)
    if (binding) Object.assign(binding, { storageKeys: [zeroHash] })
    const from = await recoverTransactionAddress({ serializedTransaction: signed as TransactionSerialized })
    return { from, tx: tx as TransactionSerializable }
  }
  return pack(await Promise.all(txs.map(blank)), options)
}

/** Packs a bundle of unsigned transactions, whose bindings have zeros for a key. */
function pack(legs: { from: Address; tx: TransactionSerializable }[], options: Options): Hex {
  const o = cloneOptions(options)
  if (!legs[0]) throw new KeelhaulError('malformed', 'malformed: a bundle needs a leg')
  const word = (n: bigint | number | undefined, size: number) => numberToHex(n ?? 0, { size })
  const terms = [o.beneficiary ?? legs[0].from, word(o.penalty, 32), word(o.minPenalty || o.penalty, 32), word(o.expiresAtMs, 8)]
  const packed = legs.flatMap(({ from, tx }) => {
    const range = o.blocks?.find(({ chainId }) => BigInt(chainId) === BigInt(tx.chainId ?? 0))
    if (o.expiresInMs || (o.maxBlocksAhead && !range?.max))
      throw new KeelhaulError('malformed', "malformed: a bundle's terms cannot be relative; give blocks or expiresAtMs")
    return [parseData(from, 20), keccak256(serializeTransaction(tx)), word(range?.min, 8), word(range?.max, 8)]
  })
  return concat([...terms, ...packed]).toLowerCase() as Hex
}

/** Reports whether a signed transaction is bound. One that cannot be decoded is not, and a gateway says what is wrong. */
export function isBound(tx: Hex): boolean {
  return bindingOf(tx) !== undefined
}

/** Returns the hash of the bundle to which a signed transaction is bound, if it is. */
export function bindingOf(tx: Hex): Hash | undefined {
  try {
    const binding = parseTransaction(tx).accessList?.find(isBinding)
    return binding && (binding.storageKeys[0] ?? zeroHash)
  } catch {
    return undefined
  }
}

function isBinding({ address }: AccessList[number]): boolean {
  return isAddressEqual(address, bindingAddress)
}

function boundTo(bundleHash: Hash, tx: UnsignedLeg['tx']): UnsignedLeg['tx'] {
  const accessList: AccessList = [...(tx.accessList ?? []), { address: bindingAddress, storageKeys: [bundleHash] }]
  return { ...tx, accessList, gas: withBindingGas(tx.gas) }
}

/** Is `cloneRequest` for what may repeat a `send`, and so still have its options for signing, which the signatures have settled. */
export function cloneSigned({ bind, onSigned: _, ...request }: Request & { bind?: boolean; onSigned?: unknown }): Request {
  if (bind && !request.txs.every(isBound))
    throw new KeelhaulError('malformed', 'malformed: a signed transaction cannot be bound any more')
  return cloneRequest(request)
}
