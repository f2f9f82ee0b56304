// This file keeps a replacement without calls from sending legs that their sender has agreed to only together with others.
import { type Address, type Hash, type Hex, isAddressEqual, keccak256, parseTransaction } from 'viem'
import { bindingOf, bundleOf } from './bundle.js'
import { isTransient, KeelhaulError } from './errors.js'
import type { Gateways } from './gateways.js'
import type { TransactionStatus } from './history.js'
import type { Options } from './options.js'
import { unlessAborted } from './pacing.js'
import { attemptTimeoutMs } from './post.js'
import type { SendOptions } from './sign.js'
import { areMarkedWhole } from './tags.js'

type Lookups = { gateways: Gateways; findPromise: (hash: Hash) => Promise<TransactionStatus | null> }

export function partOfBundle(): KeelhaulError {
  const advice = 'bind and sign all its legs anew, or to send yours alone, give their calls'
  return new KeelhaulError('malformed', `malformed: these legs are or may be only a part of their bundle, so nothing was signed; ${advice}`)
}

/** Returns the options with which to send a sender's legs anew. It throws if that would take them out of their bundle. */
export async function renewalOptions(lookups: Lookups, sender: Address, txs: readonly Hex[], given: SendOptions): Promise<SendOptions> {
  const bound = txs.filter(bindingOf)
  if (bound.length === 0) return given
  const { beneficiary = sender, penalty, minPenalty } = await termsOfWholeBundle(lookups, bound, given)
  const options = { ...given, bind: given.bind ?? true }
  if (!isAddressEqual(beneficiary, sender)) options.beneficiary ??= beneficiary
  return given.penalty == null && given.minPenalty == null ? { ...options, penalty, minPenalty } : options
}

/**
 * Returns what is known of the terms of one sender's bound legs, or throws if their bundle has other legs that have not landed. Terms
 * that are given or remembered, the legs' fees or their promise must show that it has none.
 */
async function termsOfWholeBundle({ gateways, findPromise }: Lookups, txs: Hex[], { bind: _bind, onSigned: _onSigned, ...given }: SendOptions): Promise<Options> {
  const [bindings, hashes] = [txs.map(bindingOf), txs.map((tx) => keccak256(tx))]
  const { beneficiary, penalty, minPenalty } = given
  for (const terms of [{}, { beneficiary, penalty, minPenalty }, given, gateways.sentOptions({ txs }) ?? {}])
    if (keccak256(await bundleOf({ ...terms, txs }).catch(() => '0x' as const)) === bindings[0]) return terms
  const legs = txs.map((tx) => parseTransaction(tx))
  const isMarked = new Set(bindings).size === 1 && legs.every(({ type }) => type === 'eip1559') && areMarkedWhole(legs)
  const terms = gateways.coverOf(txs[0] as Hex)
  for (const [i, hash] of hashes.entries()) {
    if (bindings.indexOf(bindings[i]) < i) continue
    // An outage of the oracles must not hold marked legs up.
    const status = await unlessAborted(findPromise(hash), isMarked ? AbortSignal.timeout(attemptTimeoutMs) : undefined).catch((error) => {
      if (!isMarked && isTransient(error)) throw error
    })
    if (!status && isMarked) break
    if (!status?.promise.legs.every(({ txHash }, j) => hashes.includes(txHash) || status.legs?.[j] === 'landed')) throw partOfBundle()
    // The fees of all legs together have bought the penalty.
    if (status.promise.legs.some(({ txHash }) => !hashes.includes(txHash))) terms.penalty = terms.minPenalty = undefined
    terms.beneficiary ??= status.promise.beneficiary
  }
  return terms
}
