import { type Hex, keccak256, parseTransaction } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { KeelhaulError } from './errors.js'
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

/** Asks a gateway where the transactions are, and reports the split to one of the record's nodes. */
export async function reportSplit(gateways: EndpointPool, record: EndpointPool, network: Network, split: Split) {
  const replacement = split.replacement && (await locate(gateways, network, split.replacement))
  const report = { ...split, ...(await locate(gateways, network, split.tx)), replacement }
  await record.call({ name: 'keelhaul_reportSplit', writes: true }, () => undefined, report)
}

/** Returns a transaction with its position, as a report has them. */
async function locate(gateways: EndpointPool, network: Network, tx: Hex) {
  const chain = chainById(network, BigInt(parseTransaction(tx).chainId ?? 0))
  if (!chain) throw new KeelhaulError('unknown_chain', "unknown_chain: the transaction's chain is not of this network")
  const lookup = { name: 'eth_getTransactionReceipt', path: `chain/${chain.name}` }
  const accept = (receipt: { blockNumber: Hex; transactionIndex: Hex } | null) => receipt
  const included = await gateways.call(lookup, accept, keccak256(tx))
  if (!included) throw new KeelhaulError('no_split', `no_split: the transaction is in no block of ${chain.name}`)
  return { tx, blockNumber: included.blockNumber, position: included.transactionIndex }
}
