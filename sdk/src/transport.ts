import { BaseError, type Hash, type Hex, keccak256, type Transport } from 'viem'
import { maxUnresolved } from './outcome.js'

/**
 * Wraps a viem transport that may send a call twice, such as `fallback`, or one behind a retrying proxy. A node answers the second copy
 * of a transaction with "already known", for which viem advises a higher nonce. This transport returns the hash then, once for each
 * transaction, so that two equal payments are still not taken for one.
 *
 * @example
 * createWalletClient({ account, transport: keelhaulTransport(fallback([http(first), http(second)])) })
 */
export function keelhaulTransport<T extends Transport>(transport: T): T {
  /** Tells for each recent transaction whether a call has returned its hash. */
  const confirmations = new Map<Hash, Promise<boolean>>()
  const sendOnce = (hash: Hash, send: () => Promise<unknown>) => {
    const earlier = confirmations.get(hash) ?? Promise.resolve(false)
    const sent = earlier.then((wasConfirmed) => send().catch((error) => (!wasConfirmed && isAlreadyKnown(error) ? hash : Promise.reject(error))))
    confirmations.set(hash, sent.then(() => true, () => earlier))
    const [oldest] = confirmations.keys()
    if (oldest && confirmations.size > maxUnresolved) confirmations.delete(oldest)
    return sent
  }
  const wrapped: Transport = (parameters) => {
    const inner = transport(parameters)
    const request = (call: { method: string; params: [Hex] }, options?: object) => {
      const send = () => inner.request(call, options)
      return call.method === 'eth_sendRawTransaction' ? sendOnce(keccak256(call.params[0]), send) : send()
    }
    return { ...inner, request: request as typeof inner.request }
  }
  return wrapped as T
}

function isAlreadyKnown(error: unknown): boolean {
  return error instanceof BaseError && /^already[ _]known/.test(error.details)
}
