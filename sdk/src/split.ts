import { type Hash, type Hex, keccak256, parseTransaction, toHex } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isReason, KeelhaulError } from './errors.js'
import type { TransactionStatus } from './history.js'
import { chainById, type Network } from './network.js'

/** The report that a bound transaction is in a final block without its bundle, or on other terms. */
export type Split = {
  /** The signed transaction. */
  tx: Hex
  /** What it is bound to, from `bindBundle` or `bundleOf`. */
  bundle: Hex
  /** A transaction that was promised in place of one of the bundle's. It is needed only if nothing else was wrong. */
  otherTx?: Hex
  /**
   * Needed only if an override of the sequencers has lost the promise. `otherTx` is then a leg of the bundle that has not
   * landed, and this is the signed transaction in a final block that has taken its nonce.
   */
  replacement?: Hex
}

/** Finds the promise that has a transaction as a leg. */
type FindPromise = (hash: Hash) => Promise<TransactionStatus | null>

/** Asks a gateway where the transactions are, and reports the split to one of the record's nodes. */
export async function reportSplit(gateways: EndpointPool, record: EndpointPool, network: Network, find: FindPromise, split: Split) {
  const replacement = split.replacement && (await locate(gateways, network, find, split.replacement))
  const report = { ...split, ...(await locate(gateways, network, find, split.tx)), replacement }
  await record.call({ name: 'keelhaul_reportSplit', writes: true }, () => undefined, report)
}

/** Returns a transaction with its position, as a report has them. */
async function locate(gateways: EndpointPool, network: Network, find: FindPromise, tx: Hex) {
  const chain = chainById(network, BigInt(parseTransaction(tx).chainId ?? 0))
  if (!chain) throw new KeelhaulError('unknown_chain', "unknown_chain: the transaction's chain is not of this network")
  const hash = keccak256(tx)
  const lookup = { name: 'eth_getTransactionReceipt', path: `chain/${chain.name}` }
  const accept = (receipt: { blockNumber: Hex; transactionIndex: Hex } | null) => receipt
  const included = await gateways.call(lookup, accept, hash).catch(returnIfPruned)
  if (included && !(included instanceof KeelhaulError)) return { tx, blockNumber: included.blockNumber, position: included.transactionIndex }
  // An archive has a transaction's promise for longer than its chain has the block.
  const status = await find(hash).catch(returnIfPruned)
  const leg = status instanceof KeelhaulError ? undefined : status?.promise.legs.find(({ txHash }) => txHash === hash)
  if (!leg) throw included ?? new KeelhaulError('no_split', `no_split: the transaction is in no block of ${chain.name}`)
  return { tx, blockNumber: toHex(leg.blockNumber), position: toHex(leg.position) }
}

function returnIfPruned(error: unknown) {
  if (isReason(error, 'pruned')) return error
  throw error
}
