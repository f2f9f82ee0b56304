// A request whose outcome is unknown may still be admitted. If a new request took a free nonce below it, the two would land in the
// wrong order. So the client gives out no such nonce until that request has its promise, or can get none.
import { type Address, parseTransaction } from 'viem'
import { KeelhaulError } from './errors.js'
import { chainById, type Network, type Rollup, sealOf, type Slot } from './network.js'
import type { Options, Request } from './options.js'
import { maxUnresolved } from './outcome.js'
import { sleep } from './pacing.js'

/** The time between two looks at the network's nonce. */
const pauseMs = 500
/** How long after an unknown outcome new requests wait for it. It outlasts the limits that the client chooses. */
const maxHoldMs = 60_000

/** The nonce of a leg that this client has signed. `endMs` is when its request's limits pass, on the sequencers' clock. */
type Held = { request: Request; nonce: number; chainId: bigint; endMs: number; sinceMs: number }

type Reads = { nonce(chain: string, sender: Address): Promise<number>; slots(how: { brief: boolean }): Promise<Slot[]> }

/** Holds the nonces of the requests that have ended in `outcome_unknown`, by chain and sender. */
export class HeldNonces {
  private readonly held = new Map<string, Held[]>()

  constructor(
    private readonly gateways: Reads,
    private readonly isUnresolved: (request: Request) => boolean,
  ) {}

  hold(network: Network, sender: Address, request: Request, { blocks, expiresAtMs = Infinity }: Options) {
    for (const tx of request.txs) {
      const { nonce = 0, chainId: id = 0 } = parseTransaction(tx)
      const chainId = BigInt(id)
      const chain = chainById(network, chainId) as Rollup
      const key = `${chain.name} ${sender}`
      const blockNumber = blocks?.find((range) => BigInt(range.chainId) === chainId)?.max ?? 0n
      const endMs = Math.min(Number(expiresAtMs), Number(sealOf(network, chain, blockNumber)))
      this.held.set(key, [...(this.held.get(key) ?? []), { request, nonce, chainId, endMs, sinceMs: performance.now() }])
    }
    const [oldest] = this.held.keys()
    if (oldest && this.held.size > maxUnresolved) this.held.delete(oldest)
  }

  /** Forgets those of an account's nonces for which `isFree` holds, and returns the last of the others. */
  private release(key: string, isFree: (held: Held) => boolean): Held | undefined {
    const rest = this.held.get(key)?.filter((held) => !isFree(held)) ?? []
    if (rest.length > 0) this.held.set(key, rest)
    else this.held.delete(key)
    return rest.at(-1)
  }

  has(chain: string, sender: Address): boolean {
    return this.held.has(`${chain} ${sender}`)
  }

  /** Returns the nonce for a new transaction. It waits, with `pause`, while a request of unknown outcome has that or a later one. */
  async free(chain: string, sender: Address, pause: (ms: number) => Promise<void> = sleep): Promise<number> {
    const key = `${chain} ${sender}`
    for (; ; await pause(pauseMs)) {
      const next = await this.gateways.nonce(chain, sender)
      if (!this.release(key, ({ nonce, request }) => nonce < next || !this.isUnresolved(request))) return next
      const slots = await this.gateways.slots({ brief: true }).catch(() => []) // Without them, this machine's clock must do.
      const held = this.release(key, ({ chainId, endMs }) => (slots.find((slot) => slot.chainId === chainId)?.timeMs ?? Date.now()) > endMs)
      if (!held) return this.gateways.nonce(chain, sender) // The request may have been admitted just before its end.
      if (performance.now() - held.sinceMs <= maxHoldMs) continue
      const fact = `a request of unknown outcome has nonce ${held.nonce} on ${chain}, and may still be admitted`
      throw new KeelhaulError('nonce_too_high', `nonce_too_high: ${fact}; repeat or cancel it first`)
    }
  }
}
