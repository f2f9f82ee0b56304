// This file holds what the client does about requests whose outcome it has not learned.
import { type Hash, type Hex, keccak256, parseTransaction, recoverTransactionAddress } from 'viem'
import type { TransactionSerialized } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isReason, KeelhaulError } from './errors.js'
import type { Network } from './network.js'
import { sleep } from './pacing.js'
import { parseQuantity, requestId } from './receipt.js'
import type { Request } from './verify.js'

/** How many such requests the client remembers: those of four full pipelines. */
const maxUnresolved = 65_536
const pollIntervalMs = 200

/** The latest requests that have ended in `outcome_unknown`. */
export class UnresolvedRequests {
  private readonly ids = new Set<Hash>()

  add(request: Request) {
    this.ids.add(idOf(request))
    const [oldest] = this.ids
    if (oldest && this.ids.size > maxUnresolved) this.ids.delete(oldest)
  }

  has(request: Request): boolean {
    return this.ids.size > 0 && this.ids.has(idOf(request))
  }
}

function idOf({ txs, salt }: Request): Hash {
  const hashes = txs.map((tx) => keccak256(tx))
  return requestId(hashes, salt)
}

/** Where to look transactions up, and until when. */
type Lookups = { pool: EndpointPool; network: Network; endMs: number }

/**
 * Returns the error of a request that was refused with `nonce_too_low`. That refusal does not say whose transaction has
 * the nonce, and it may be the request's own. If another transaction has only been promised the nonce, that promise may
 * break and free the nonce for a copy of the request. So if a gateway may hold a copy, this function waits until the
 * other transaction is final.
 */
export async function explainSpentNonce(
  lookups: Lookups,
  txs: readonly Hex[],
  refusal: KeelhaulError,
  mayHaveRun: boolean,
): Promise<KeelhaulError> {
  const unknown =
    'outcome_unknown: a nonce is taken, and the chain has not shown by which transaction; send the same request again'
  try {
    for (; Date.now() < lookups.endMs; await sleep(pollIntervalMs)) {
      if (await isReplaced(lookups, txs)) return refusal
      if (mayHaveRun) continue
      refusal.message =
        'nonce_too_low: that nonce is promised already; if you sent these transactions before, with another salt, ' +
        'they are the ones that have it, so do not repeat the payment'
      return refusal
    }
    return new KeelhaulError('outcome_unknown', unknown)
  } catch (cause) {
    return isReason(cause, 'already_included') ? cause : new KeelhaulError('outcome_unknown', unknown, { cause })
  }
}

/**
 * Reports whether another transaction has used the nonce of one of `txs` in a final block. It throws `already_included`
 * if one of `txs` is in a block.
 */
async function isReplaced({ pool, network }: Lookups, txs: readonly Hex[]): Promise<boolean> {
  let replaced = false
  for (const [i, tx] of txs.entries()) {
    const { chainId = 0, nonce = 0 } = parseTransaction(tx)
    const chain = network.chains.find((chain) => chain.chainId === BigInt(chainId))?.name
    const path = `chain/${chain}`
    const sender = await recoverTransactionAddress({ serializedTransaction: tx as TransactionSerialized })
    // The nonce is read first, so that a transaction that is included meanwhile is not taken for another.
    const readNonce = (count: Hex) => parseQuantity(count)
    const finalNonce = await pool.call({ name: 'eth_getTransactionCount', path }, readNonce, sender, 'finalized')
    const readBlock = (included: { blockNumber: Hex } | null) => included && parseQuantity(included.blockNumber)
    const block = await pool.call({ name: 'eth_getTransactionReceipt', path }, readBlock, keccak256(tx))
    if (block !== null) {
      const place = `transaction ${i} of the request, ${keccak256(tx)}, is in block ${block} of ${chain}`
      throw new KeelhaulError('already_included', `already_included: ${place}; do not repeat it`)
    }
    replaced ||= finalNonce > nonce
  }
  return replaced
}
