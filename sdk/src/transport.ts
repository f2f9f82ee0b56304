import { BaseError, type Hash, type Hex, keccak256, type Transport } from 'viem'

/** Says that a node has the very transaction that was sent. It is executed once, and `hash` finds it. */
export class AlreadySentError extends BaseError {
  // The texts avoid the words by which viem would take this error for a nonce that is too low.
  constructor(readonly hash: Hash) {
    super(`The transaction ${hash} is promised or in a block, so do not sign this payment again.`, {
      details: 'An earlier copy of this call has sent it, unless you have made an equal payment with the same nonce. It counts once.',
      name: 'AlreadySentError',
    })
  }
}

/**
 * Wraps a viem transport that may send a call twice, such as `fallback`, or one behind a retrying proxy. A node answers the second copy
 * of a transaction with "already known", for which viem advises a higher nonce. This transport throws an `AlreadySentError` instead. It
 * cannot return the hash, because an equal payment of another wallet client gets the same answer.
 *
 * @example
 * createWalletClient({ account, transport: keelhaulTransport(fallback([http(first), http(second)])) })
 */
export function keelhaulTransport<T extends Transport>(transport: T): T {
  const wrapped: Transport = (parameters) => {
    const inner = transport(parameters)
    const request = (call: { method: string; params: [Hex] }, options?: object) =>
      inner.request(call, options).catch((error) => {
        const isKnown = error instanceof BaseError && /^already[ _]known/.test(error.details)
        throw isKnown && call.method.startsWith('eth_sendRawTransaction') ? new AlreadySentError(keccak256(call.params[0])) : error
      })
    return { ...inner, request: request as typeof inner.request }
  }
  return wrapped as T
}
