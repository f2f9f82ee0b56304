import {
  type Address,
  concat,
  type Hash,
  type Hex,
  hexToBigInt,
  isAddressEqual,
  keccak256,
  parseTransaction,
  recoverAddress,
  recoverTransactionAddress,
  slice,
  type TransactionSerialized,
} from 'viem'
import { InvalidReceiptError } from './errors.js'
import type { Network, Rollup } from './network.js'
import { hashBatch, hashPromise, type Receipt, requestId } from './receipt.js'

/** Restricts the promise that a request accepts. */
export type Options = {
  /**
   * How many of each chain's next open blocks the request accepts. With 1, it accepts only the first block that is
   * still open.
   *
   * @default 3
   */
  maxBlocksAhead?: number
  /** The lowest penalty that the request accepts, in wei. */
  minPenalty?: bigint
  /** Part of the request ID. Use a new salt to get a new promise for transactions whose promise was broken. */
  salt?: Hash
}

/** A request for one promise that covers 1 to 16 signed transactions, on any of the chains. */
export type Request = Options & { txs: readonly Hex[] }

const maxLegs = 16
const defaultBlocksAhead = 3
/** A gateway reads a larger `maxBlocksAhead` as this value. */
const blocksAheadCap = 8
const maxProofLength = 32
const halfCurveOrder = 0x7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0n
/** How far this machine's clock may differ from the clocks of the chains. */
const maxClockSkewMs = 30_000n

/** Verifies offline that one of the network's signers made the promise, and returns that signer. */
export async function verifyReceipt(network: Pick<Network, 'domain' | 'signers'>, receipt: Receipt): Promise<Address> {
  const { promise, batch, proof, signature } = receipt
  if (promise.legs.length < 1 || promise.legs.length > maxLegs)
    throw new InvalidReceiptError('proof', `a promise has 1 to ${maxLegs} legs`, receipt)
  if (promise.sequence < batch.firstSequence || promise.sequence - batch.firstSequence >= batch.count)
    throw new InvalidReceiptError('proof', 'its sequence number lies outside its batch', receipt)
  // Settlement refuses a longer proof or a hash of another length, so such a receipt could not be claimed.
  const wellFormed = proof.length <= maxProofLength && proof.every((sibling) => /^0x[0-9a-f]{64}$/i.test(sibling))
  if (!wellFormed || proof.reduce(hashPair, hashPromise(promise)) !== batch.root.toLowerCase())
    throw new InvalidReceiptError('proof', "the proof does not lead from the promise to the batch's root", receipt)
  if (!/^0x[0-9a-f]{128}1[bc]$/i.test(signature) || hexToBigInt(slice(signature, 32, 64)) > halfCurveOrder)
    throw new InvalidReceiptError('proof', 'a signature needs a low s, and v 27 or 28', receipt)
  const signer = await recoverAddress({ hash: hashBatch(network.domain, batch), signature }).catch(() => undefined)
  if (!signer || !network.signers.some((known) => isAddressEqual(known, signer)))
    throw new InvalidReceiptError('signer', 'it is not signed by a signer of this network', receipt)
  return signer
}

function hashPair(a: Hash, b: Hash): Hash {
  return keccak256(concat(hexToBigInt(a) < hexToBigInt(b) ? [a, b] : [b, a]))
}

/**
 * Verifies offline that the receipt binds the operator and that it answers the request. The promise must have the
 * request's transactions as its legs, the first transaction's sender as its beneficiary, the full penalty and a fair
 * deadline. `answeredMs` is the time at which the receipt arrived. Without `answeredMs`, this function does not check
 * how far ahead the blocks are, or how much of the claim window is left.
 */
export async function checkReceipt(network: Network, receipt: Receipt, request: Request, answeredMs?: number) {
  await verifyReceipt(network, receipt)
  const { promise } = receipt
  const hashes = request.txs.map((tx) => keccak256(tx))
  if (promise.requestId !== requestId(hashes, request.salt) || promise.legs.length !== hashes.length)
    throw new InvalidReceiptError('request', 'it answers another request', receipt)
  let fees = 0n
  let sealMs = 0n
  for (const [i, leg] of promise.legs.entries()) {
    const tx = parseTransaction(request.txs[i] as Hex)
    const chain = network.chains.find(({ chainId }) => chainId === leg.chainId)
    if (!chain || leg.txHash !== hashes[i] || leg.chainId !== BigInt(tx.chainId ?? 0))
      throw new InvalidReceiptError('request', "its legs are not the request's transactions", receipt)
    fees += feeOf(tx, chain)
    sealMs = max(sealMs, network.genesisTimeMs + chain.offsetMs + leg.blockNumber * network.slotMs)
  }
  const sender = await recoverTransactionAddress({ serializedTransaction: request.txs[0] as TransactionSerialized })
  if (!isAddressEqual(sender, promise.beneficiary))
    throw new InvalidReceiptError('request', "its beneficiary is not the first transaction's sender", receipt)
  const due = min(fees * network.penaltyMultiple, network.maxPenalty)
  if (promise.penalty !== due || due < (request.minPenalty ?? 0n))
    throw new InvalidReceiptError('penalty', `its penalty is ${promise.penalty} wei, of ${due} that are due`, receipt)
  const flaw = findUnfairTime(network, promise.deadline, sealMs, request, answeredMs)
  if (flaw) throw new InvalidReceiptError('deadline', flaw, receipt)
}

function feeOf(tx: ReturnType<typeof parseTransaction>, chain: Rollup): bigint {
  const price = tx.gasPrice ?? min(tx.maxFeePerGas ?? 0n, chain.baseFee + (tx.maxPriorityFeePerGas ?? 0n))
  return price * (tx.gas ?? 0n)
}

/**
 * Returns what is unfair about a promise's times, if anything is. A deadline may be so late that the promise is
 * worthless, or so early that the promise cannot be claimed.
 */
function findUnfairTime(network: Network, deadline: bigint, sealMs: bigint, options: Options, answeredMs?: number) {
  // Settlement does not make up for time lost in an outage, so an estimate from the genesis is only an upper bound.
  const known = network.settlement ?? { number: 0n, timeMs: network.genesisTimeMs }
  const heightAt = (ms: bigint) => known.number + (ms - known.timeMs) / network.settlementBlockMs
  // An honest deadline is graceBlocks after the seal. The client allows an error of graceBlocks in either direction.
  const earliest = network.settlement ? heightAt(sealMs) : 0n
  const latest = max(heightAt(sealMs), known.number) + 2n * network.graceBlocks
  if (deadline < earliest || deadline > latest)
    return `its deadline is settlement block ${deadline}, and should be from ${earliest} to ${latest}`
  if (answeredMs === undefined) return
  const nowMs = BigInt(Math.floor(answeredMs))
  const blocksAhead = Math.min(options.maxBlocksAhead ?? defaultBlocksAhead, blocksAheadCap)
  if (sealMs - nowMs > BigInt(blocksAhead) * network.slotMs + maxClockSkewMs)
    return "its last block is further ahead than was asked; if that cannot be, set this machine's clock"
  if (network.settlement && heightAt(nowMs - maxClockSkewMs) > deadline + network.claimWindow / 2n)
    return "most of its claim window has passed; if it is new, set this machine's clock"
}

const min = (a: bigint, b: bigint) => (a < b ? a : b)
const max = (a: bigint, b: bigint) => (a > b ? a : b)
