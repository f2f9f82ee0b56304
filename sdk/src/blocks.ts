// Every request names a first and a last block on each of its chains, the same in all its copies. The last one ends every
// copy that is still on its way. The first one dates the request, so that the sequencers can tell whether a log that they
// have lost may have promised it. This file chooses the bounds that the caller has left out, so that they refuse nothing
// while the call lasts. See journal/named-blocks.md.
import { max, min } from './amounts.js'
import { openBlockAt, type Reading } from './clock.js'
import { callTimeoutMs } from './endpoint-pool.js'
import { chainById, type Network, slotMsOf } from './network.js'
import { type BlockRange, blocksAhead, type Options } from './options.js'

export type Naming = {
  chainIds: readonly bigint[]
  /** The `performance.now()` at which the request is first sent. */
  sentMs: number
  /** Without this, the request may have been sent at any time before. */
  isDated: boolean
}

/** Returns those of the chains that take promises, and lack a bound. */
export function unnamedChains(network: Network, { blocks = [] }: Options, chainIds: readonly bigint[]): bigint[] {
  const isNamed = (id: bigint) => blocks.some((range) => BigInt(range.chainId) === id && range.min && range.max)
  return chainIds.filter((id) => network.chains.some(({ chainId }) => chainId === id) && !isNamed(id))
}

/** Returns absolute options with both bounds on each of the chains. */
export function nameBlocks(network: Network, reading: Reading, options: Options, naming: Naming): Options {
  const blocks = [...(options.blocks ?? [])]
  const untilEndMs = BigInt(Math.floor(naming.sentMs - reading.arrivedMs) + callTimeoutMs)
  for (const slot of reading.slots) {
    const { chainId } = slot
    const chain = chainById(network, chainId)
    if (!chain || !naming.chainIds.includes(chainId)) continue
    // The horizon is the latest cut-off at which the call still lasts, or that one of the caller's limits allows.
    const expiryMs = options.expiresAtMs ? BigInt(options.expiresAtMs) + slot.closedUntilMs - slot.timeMs : 0n
    const horizonMs = [slot.closedUntilMs + untilEndMs, lastNamedMs(network, options.blocks), min(expiryMs, maxHorizonMs)].reduce(max)
    const slotMs = slotMsOf(network, chain)
    const closed = max(0n, horizonMs - network.genesisTimeMs - chain.offsetMs) / slotMs
    const ahead = max(1n, (blocksAhead({}) * network.slotMs) / slotMs)
    // A block that had not opened yet would make the request wait.
    const first = naming.isDated && slot.accepting ? max(1n, min(slot.openBlock, openBlockAt(network, slot, 0n))) : 1n
    const i = blocks.findIndex((range) => BigInt(range.chainId) === chainId)
    const last = blocks[i]?.max ?? max(blocks[i]?.min ?? 0n, closed + ahead)
    blocks[i < 0 ? blocks.length : i] = { chainId, min: blocks[i]?.min ?? min(first, last), max: last }
  }
  return blocks.length > 0 ? { ...options, blocks } : options
}

/** These keep a bound that is derived from a far limit within what a gateway takes. */
const [maxHorizonMs, maxBlocks] = [1n << 52n, 1n << 31n]

/** Returns the Unix time of the last cut-off that opens a block which the ranges name, or 0. */
function lastNamedMs(network: Network, ranges: readonly BlockRange[] = []): bigint {
  const times = ranges.map((range) => {
    const chain = chainById(network, BigInt(range.chainId))
    const before = min(max(range.min ?? 0n, range.max ?? 0n), maxBlocks) - 1n
    return chain ? network.genesisTimeMs + chain.offsetMs + before * slotMsOf(network, chain) : 0n
  })
  return times.reduce(max, 0n)
}

/** Reports whether the caller has said when the request ends, in a way that another call can have said too. */
export function hasFixedEnd({ expiresAtMs, blocks = [] }: Options): boolean {
  return expiresAtMs !== undefined || blocks.some((range) => range.max !== undefined)
}
