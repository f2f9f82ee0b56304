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
}

/** Asks a gateway where the transaction is, and reports the split to one of the record's nodes. */
export async function reportSplit(gateways: EndpointPool, record: EndpointPool, network: Network, split: Split) {
  const chain = chainById(network, BigInt(parseTransaction(split.tx).chainId ?? 0))
  if (!chain) throw new KeelhaulError('unknown_chain', "unknown_chain: the transaction's chain is not of this network")
  const lookup = { name: 'eth_getTransactionReceipt', path: `chain/${chain.name}` }
  const accept = (receipt: { blockNumber: Hex; transactionIndex: Hex } | null) => receipt
  const included = await gateways.call(lookup, accept, keccak256(split.tx))
  if (!included) throw new KeelhaulError('no_split', `no_split: the transaction is in no block of ${chain.name}`)
  const report = { ...split, blockNumber: included.blockNumber, position: included.transactionIndex }
  await record.call({ name: 'keelhaul_reportSplit', writes: true }, () => undefined, report)
}
