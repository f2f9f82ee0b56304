import {
  type Address,
  type Hex,
  hexToBigInt,
  isAddressEqual,
  keccak256,
  parseTransaction,
  recoverTransactionAddress,
  slice,
  type TransactionSerialized,
} from 'viem'
import { max, min } from './amounts.js'
import { InvalidReceiptError, MayExpireError } from './errors.js'
import { headerBaseFee, minGas } from './gas.js'
import { chainById, longestSlotMs, type Network, type Rollup, sealOf } from './network.js'
import { blocksAhead, blocksAheadCap, cloneRequest, type Options, type Request, unmetOption } from './options.js'
import { penaltyRange } from './penalty.js'
import { copyReceipt, hashBatch, hashPromise, maxLegs, type Receipt, requestId, rootOf } from './receipt.js'
import { signerOf } from './signer.js'

/** A network that the client has just fetched. Its signers were read at or after settlement block `listedAt`. */
export type CurrentNetwork = Network & { listedAt: bigint }

const halfCurveOrder = 0x7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0n
/** How far this machine's clock may differ from the clocks of the chains. */
export const maxClockSkewMs = 30_000n

/** A request, with the account that signed it if the client has done that. */
type OwnRequest = Request & { sender?: Address }

type Signers = Pick<Network, 'domain' | 'signers'> | Network

/**
 * Verifies offline that one of the network's signers made the promise, and returns that signer. Only a whole `Network`
 * is enough for the old receipt of a retired key. If the network has a settlement block, this function also checks that
 * the deadline is not before the promised blocks, or the promise might never be claimed.
 */
export async function verifyReceipt(network: Signers, receipt: Receipt): Promise<Address> {
  const signer = await verifySigner(network, receipt)
  if (await oldSignerOf(network, receipt)) return signer
  if (!('chains' in network && network.settlement)) return signer
  const { deadline } = receipt.promise
  const earliest = heightAt(network, lastSealOf(network, receipt)) - lostBlocks(network, receipt)
  const flaw = `its deadline is settlement block ${deadline}, and should be at least ${earliest}`
  if (deadline < earliest) throw new InvalidReceiptError('deadline', flaw, receipt)
  return signer
}

/** Says how far an offline check holds, since a saved `Network` cannot know what has happened since. */
export type Validity = {
  /** The settlement block whose list of signers the check has used, or an earlier one. */
  asOfBlock: bigint
  /**
   * Is set if the receipt's key may have been retired since, early enough that the receipt binds nobody. Without it, the
   * receipt binds whatever has happened to the key.
   */
  needsNewerNetwork: boolean
}

/** Is `verifyReceipt`, but returns how far its result holds. */
export async function verifyReceiptAsOf(network: Network, receipt: Receipt): Promise<Validity> {
  await verifyReceipt(network, receipt)
  return validityOf(network, receipt)
}

async function validityOf(network: Network, receipt: Receipt): Promise<Validity> {
  const asOfBlock = network.settlement?.number ?? 0n
  const { promise, batch, signature } = asSettlementReads(receipt)
  const signer = await signerOf(hashBatch(network.domain, batch), signature)
  const isListed = network.signers.some((listed) => signer && isAddressEqual(listed, signer))
  return { asOfBlock, needsNewerNetwork: isListed && promise.deadline > lastSureDeadline({ ...network, listedAt: asOfBlock }) }
}

/** Is `verifyReceipt` without the check of the deadline. */
export async function verifySigner(network: Signers, receipt: Receipt): Promise<Address> {
  const { promise, batch, proof, signature } = asSettlementReads(receipt)
  if (promise.legs.length === 0)
    throw new InvalidReceiptError('proof', `a promise has 1 to ${maxLegs} legs`, receipt)
  if (promise.sequence < batch.firstSequence || promise.sequence - batch.firstSequence >= batch.count)
    throw new InvalidReceiptError('proof', 'its sequence number lies outside its batch', receipt)
  if (rootOf(hashPromise(promise), proof) !== batch.root)
    throw new InvalidReceiptError('proof', "the proof does not lead from the promise to the batch's root", receipt)
  if (!/1[bc]$/.test(signature) || hexToBigInt(slice(signature, 32, 64)) > halfCurveOrder)
    throw new InvalidReceiptError('proof', 'a signature needs a low s, and v 27 or 28', receipt)
  const signer = await signerOf(hashBatch(network.domain, batch), signature)
  const signers = [...network.signers, ...('chains' in network ? retiredSignersFor(network, promise) : [])]
  if (signer && signers.some((known) => isAddressEqual(known, signer))) return signer
  const oldSigner = await oldSignerOf(network, receipt)
  if (oldSigner) return oldSigner
  // Without a settlement block, a retired key's genuine receipt fails once settlement has lost enough time in outages.
  const undecidable = 'chains' in network && !network.settlement ? (network.retiredSigners ?? []) : []
  const message = undecidable.some(({ address }) => signer && isAddressEqual(address, signer))
    ? 'its key is retired, and it cannot be checked without a settlement block; fetch the network again'
    : 'it is not signed by a signer of this network'
  throw new InvalidReceiptError('signer', message, receipt)
}

/**
 * Returns the retired keys that may have made a promise. Whoever has such a key can sign an old deadline for ever. So
 * that this cannot pass for a promise of a coming block, the blocks must seal before the deadline, as honest ones do.
 */
function retiredSignersFor(network: Network, { legs, deadline }: Receipt['promise']): Address[] {
  const sealsInTime = legs.every((leg) => {
    const chain = chainById(network, leg.chainId)
    return chain && heightAt(network, sealOf(network, chain, leg.blockNumber)) <= deadline
  })
  const registered = (network.retiredSigners ?? []).filter(({ lastDeadline }) => deadline <= lastDeadline)
  return sealsInTime ? registered.map(({ address }) => address) : []
}

/**
 * Returns the key of a predecessor that signed a receipt's batch, if there is one. The deadline of such a receipt counts
 * the blocks of that network, and means nothing in this one. So that an old key cannot promise a coming block, the
 * blocks must be ones that the predecessor can have promised.
 */
async function oldSignerOf(network: Signers, receipt: Receipt): Promise<Address | undefined> {
  if (!('chains' in network)) return undefined
  for (const { domain, signers, endMs } of network.predecessors ?? []) {
    const { promise, batch, signature } = asSettlementReads(receipt)
    const signer = await signerOf(hashBatch(domain, batch), signature)
    const key = signers.find(({ address }) => signer && isAddressEqual(address, signer))
    const latestSealMs = endMs + BigInt(blocksAheadCap) * longestSlotMs(network, promise.legs) + maxClockSkewMs
    if (key && promise.deadline <= key.lastDeadline && lastSealOf(network, receipt) <= latestSealMs) return signer
  }
  return undefined
}

/** Returns the time at which the last of a receipt's blocks seals. */
function lastSealOf(network: Network, receipt: Receipt): bigint {
  const seals = asSettlementReads(receipt).promise.legs.map((leg) => {
    const chain = chainById(network, leg.chainId)
    if (!chain) throw new InvalidReceiptError('request', 'it names a chain of another network', receipt)
    return sealOf(network, chain, leg.blockNumber)
  })
  return seals.reduce(max)
}

/** Returns a receipt as settlement would read it in a claim. The caller may have built it without `parseReceipt`. */
function asSettlementReads(receipt: Receipt): Receipt {
  try {
    return copyReceipt(receipt)
  } catch (error) {
    throw new InvalidReceiptError('proof', `it is malformed: ${error}`, receipt)
  }
}

/**
 * Rejects a deadline for which a listed key may no longer bind the operator, because the key may be a retired one. The
 * bound is counted in settlement blocks from `listedAt`, so it holds however long settlement is down, and however old
 * the list is. An honest deadline is far below it.
 */
function checkSignerLasts(network: CurrentNetwork, receipt: Receipt) {
  const { deadline } = receipt.promise
  const last = lastSureDeadline(network)
  const flaw = `its deadline is settlement block ${deadline}, and its signer is known to bind only up to ${last}`
  const advice = 'check it against a newer network before you pay again'
  if (deadline > last) throw new InvalidReceiptError('deadline', `${flaw}; ${advice}`, receipt)
}

/** Returns how far the record's rules let a key's registration reach beyond its listing. */
function lastSureDeadline(network: CurrentNetwork): bigint {
  const inBlocks = (ms: bigint) => (ms + network.settlementBlockMs - 1n) / network.settlementBlockMs
  return network.listedAt + 2n * network.graceBlocks + inBlocks(15n * network.slotMs) + inBlocks(120_000n)
}

/**
 * Verifies offline that the receipt binds the operator and that it answers the request. The promise must have the
 * request's transactions as its legs, the beneficiary that `Options` describes, a fair penalty and deadline,
 * and must meet the request's options. `answeredMs` is the time at which the receipt arrived. Without it, this function
 * does not check how far ahead the blocks are, or how much of the claim window is left. With it, the network's settlement
 * block, if it has one, must be so recent that the receipt binds even if its key has been retired since. The result says
 * how far the check holds.
 */
export async function checkReceipt(network: Network, receipt: Receipt, request: Request, answeredMs?: number): Promise<Validity> {
  if (answeredMs !== undefined) network = { ...network, predecessors: [] } // They answer no request any more.
  request = cloneRequest(request)
  const belowFloor = await checkTerms(network, receipt, request)
  const { promise } = asSettlementReads(receipt)
  const unmet = unmetOption(network, promise, request)
  if (unmet) {
    const flaw = promise.penalty < (request.minPenalty ?? request.penalty ?? 0n) ? 'penalty' : 'request'
    const advice = 'the request is promised all the same, so do not repeat the payment'
    throw new InvalidReceiptError(flaw, `${unmet}; ${advice}`, receipt)
  }
  if (belowFloor) throw belowFloor
  if (await oldSignerOf(network, receipt)) return validityOf(network, receipt)
  if (answeredMs !== undefined && network.settlement)
    checkSignerLasts({ ...network, listedAt: network.settlement.number }, receipt)
  checkTimes(network, receipt, request, { answeredMs, lost: lostBlocks(network, receipt) })
  return validityOf(network, receipt)
}

/** Returns how many blocks settlement may have lost in outages, if the network was saved long before a promise. */
function lostBlocks(network: Network, receipt: Receipt): bigint {
  const lastSureHeight = (network.settlement?.number ?? 0n) + network.graceBlocks
  return max(0n, heightAt(network, lastSealOf(network, receipt)) - lastSureHeight)
}

/**
 * Is `checkReceipt` for a receipt that has just arrived, against a network that the client has just fetched. It returns
 * what `checkTerms` does.
 */
export async function checkNewReceipt(network: CurrentNetwork, receipt: Receipt, request: OwnRequest, answeredMs: number) {
  const listed = { ...network, retiredSigners: [], predecessors: [] }
  const belowFloor = await checkTerms(listed, receipt, request, request.sender)
  checkSignerLasts(network, receipt)
  checkTimes(network, receipt, request, { answeredMs, lost: 0n })
  return belowFloor
}

/** Is `checkNewReceipt` for a receipt that was looked up, so that its request is not known. */
export async function checkFoundReceipt(network: CurrentNetwork, receipt: Receipt, answeredMs: number) {
  await verifySigner({ ...network, predecessors: [] }, receipt)
  checkLegsFollow(receipt)
  checkSignerLasts(network, receipt)
  checkTimes(network, receipt, { maxBlocksAhead: blocksAheadCap }, { answeredMs, lost: 0n })
}

/**
 * Checks all but the times of a receipt, and the options. It only returns the flaw of a penalty that is too low, since
 * the promise binds, and is honest if an earlier copy of the request named that penalty.
 */
async function checkTerms(network: Network, receipt: Receipt, request: Request, sender?: Address) {
  await verifySigner(network, receipt)
  checkLegsFollow(receipt)
  const { promise } = asSettlementReads(receipt)
  const hashes = request.txs.map((tx) => keccak256(tx))
  if (promise.requestId !== requestId(hashes, request.salt) || promise.legs.length !== hashes.length)
    throw new InvalidReceiptError('request', 'it answers another request', receipt)
  let fees = 0n
  let baseFees = 0n
  for (const [i, leg] of promise.legs.entries()) {
    const tx = parseTransaction(request.txs[i] as Hex)
    const chain = chainById(network, leg.chainId)
    if (!chain || leg.txHash !== hashes[i] || leg.chainId !== BigInt(tx.chainId ?? 0))
      throw new InvalidReceiptError('request', "its legs are not the request's transactions", receipt)
    fees += feeOf(tx, chain)
    baseFees += chain.baseFee * paidGas(tx, chain)
  }
  const serializedTransaction = request.txs[0] as TransactionSerialized
  const beneficiary = request.beneficiary ?? sender ?? (await recoverTransactionAddress({ serializedTransaction }))
  if (!isAddressEqual(beneficiary, promise.beneficiary))
    throw new InvalidReceiptError('request', `its beneficiary is not ${beneficiary}`, receipt)
  const due = penaltyRange(network, { fees, baseFees }).most
  // If the penalty that the fees buy is not on sale, a request gets a lower one. unmetOption checks the request's minimum.
  const least = min(due, penaltyRange(network, { fees, baseFees }, { penalty: request.penalty, minPenalty: 0n }).least)
  const flaw = `its penalty is ${promise.penalty} wei, and should be from ${least} to ${due}`
  if (promise.penalty > due) throw new InvalidReceiptError('penalty', flaw, receipt)
  return promise.penalty < least ? new InvalidReceiptError('penalty', flaw, receipt) : undefined
}

/**
 * Checks that a promise's legs on each chain have consecutive positions in one block. The oracle judges each leg by its
 * position alone, so it would honor a promise that reorders or splits a bundle.
 */
function checkLegsFollow(receipt: Receipt) {
  const lastOnChain = new Map<bigint, { blockNumber: bigint; position: number }>()
  for (const leg of asSettlementReads(receipt).promise.legs) {
    const last = lastOnChain.get(leg.chainId)
    if (last && (leg.blockNumber !== last.blockNumber || leg.position !== last.position + 1))
      throw new InvalidReceiptError('request', 'its legs on one chain do not follow each other in one block', receipt)
    lastOnChain.set(leg.chainId, leg)
  }
}

function feeOf(tx: ReturnType<typeof parseTransaction>, chain: Rollup): bigint {
  const price = tx.gasPrice ?? min(tx.maxFeePerGas ?? 0n, headerBaseFee(chain) + (tx.maxPriorityFeePerGas ?? 0n))
  return price * paidGas(tx, chain)
}

/** Returns the gas for which a transaction surely pays, and which therefore buys its penalty. */
function paidGas(tx: ReturnType<typeof parseTransaction>, chain: Rollup): bigint {
  return chain.engine === 'evm' ? minGas(tx.data) : (tx.gas ?? 0n)
}

/** `lost` is how many blocks settlement may have lost in outages that the network's settlement block does not show. */
type Times = { answeredMs: number | undefined; lost: bigint }

/** Rejects a deadline that is so late that the promise is worthless, or so early that it cannot be claimed. */
function checkTimes(network: Network, receipt: Receipt, options: Options, { answeredMs, lost }: Times) {
  const sealMs = lastSealOf(network, receipt)
  const unfair = (flaw: string) => new InvalidReceiptError('deadline', flaw, receipt)
  const { deadline } = receipt.promise
  // An honest deadline is graceBlocks after the seal. The client allows an error of graceBlocks in either direction.
  const earliest = network.settlement ? heightAt(network, sealMs) - lost : 0n
  const latest = max(heightAt(network, sealMs), network.settlement?.number ?? 0n) + 2n * network.graceBlocks
  const expected = `its deadline is settlement block ${deadline}, and should be from ${earliest} to ${latest}`
  if (deadline > latest) throw unfair(expected)
  const nowMs = answeredMs === undefined ? undefined : BigInt(Math.floor(answeredMs))
  const slotMs = longestSlotMs(network, receipt.promise.legs)
  if (nowMs !== undefined && sealMs - nowMs > blocksAhead(options) * slotMs + maxClockSkewMs)
    throw unfair("its last block is further ahead than was asked; if that cannot be, set this machine's clock")
  if (deadline < earliest) throw new MayExpireError('deadline', expected, receipt)
  if (nowMs === undefined || !network.settlement) return
  const late = "most of its claim window has passed; if it is new, set this machine's clock"
  if (heightAt(network, nowMs - maxClockSkewMs) - lost > deadline + network.claimWindow / 2n)
    throw new MayExpireError('deadline', late, receipt)
}

/** Estimates settlement's height at a time. Settlement does not make up for an outage, so this is an upper bound. */
function heightAt(network: Network, ms: bigint): bigint {
  const known = network.settlement ?? { number: 0n, timeMs: network.genesisTimeMs }
  return known.number + (ms - known.timeMs) / network.settlementBlockMs
}
