import type { Address } from 'viem'
import { max } from './amounts.js'
import { type Domain, toJson, type Wire } from './receipt.js'

/** One chain. Its block n seals at `genesisTimeMs + offsetMs + n * slotMs`. */
export type Rollup = {
  name: string
  chainId: bigint
  gasLimit: bigint
  baseFee: bigint
  /** It includes the time from the genesis to the start of a chain that was added later, and the `gaps`. It may be negative if the chain has joined with its numbers. */
  offsetMs: bigint
  /** The times in which the chain sealed no blocks. A block before a gap sealed that much earlier. */
  gaps?: { beforeBlock: bigint; lengthMs: bigint }[]
  /** The time between two blocks. Without it, the network's applies. */
  slotMs?: bigint
  feeRecipient?: Address
  /**
   * It is set if the chain runs contracts. Its blocks then show a base fee of 7 wei, and the rest of `baseFee` is paid as
   * a tip. Unused gas is refunded there, and buys no penalty.
   */
  engine?: 'evm'
  /** It is set if the chain has joined with a state. It knows nothing of the transactions before that. */
  broughtState?: boolean
  /** The block with which it has joined, if it has kept its numbers. */
  firstBlock?: bigint
}

/** A key whose receipts are valid if their deadline is at most `lastDeadline`. */
type RetiredSigner = { address: Address; lastDeadline: bigint }

/** The rules that receipts are checked against. Amounts are in wei. */
export type Network = {
  domain: Domain
  /** The key that changes the signers and moves the collateral. */
  operator?: Address
  signers: Address[]
  /** The keys that were retired. A receipt of one stays valid if its deadline is at most `lastDeadline`. */
  retiredSigners?: RetiredSigner[]
  /** The networks that this one replaced, at `endMs`. It pays their receipts until the block `oldClaimsUntil`. */
  predecessors?: { domain: Domain; signers: RetiredSigner[]; endMs: bigint }[]
  oldClaimsUntil?: bigint
  genesisTimeMs: bigint
  slotMs: bigint
  settlementBlockMs: bigint
  penaltyMultiple: bigint
  maxPenalty: bigint
  /** The size above which a penalty may not be on sale. */
  largePenalty?: bigint
  graceBlocks: bigint
  claimWindow: bigint
  /** The chains that take promises. */
  chains: Rollup[]
  /** The chains that take none any more. Their receipts stay valid. */
  removedChains?: Rollup[]
  /**
   * A settlement block, from which a fair deadline is estimated. `checkReceipt` always catches a deadline that is too
   * late. It catches one that is too early only if this block is recent, because settlement may have been down since.
   */
  settlement: { number: bigint; timeMs: bigint } | null
}

const parseDomain = ({ chainId, salt }: Wire<Domain>): Domain => ({ chainId: BigInt(chainId), salt })

const parseRetiredSigner = (s: Wire<RetiredSigner>) => ({ address: s.address, lastDeadline: BigInt(s.lastDeadline) })

const parseRollup = ({ name, chainId, gasLimit, baseFee, offsetMs, slotMs, ...optional }: Wire<Rollup>): Rollup => ({
  name,
  chainId: BigInt(chainId),
  gasLimit: BigInt(gasLimit),
  baseFee: BigInt(baseFee),
  offsetMs: BigInt(offsetMs) - BigInt(optional.firstBlock ?? 0) * BigInt(slotMs ?? 0),
  ...(slotMs && { slotMs: BigInt(slotMs) }),
  ...(optional.feeRecipient && { feeRecipient: optional.feeRecipient }),
  ...(optional.engine === 'evm' && { engine: optional.engine }),
  ...(optional.broughtState && { broughtState: true }),
  ...(optional.firstBlock && { firstBlock: BigInt(optional.firstBlock) }),
  ...(optional.gaps && {
    gaps: optional.gaps.map((gap) => ({ beforeBlock: BigInt(gap.beforeBlock), lengthMs: BigInt(gap.lengthMs) })),
  }),
})

/** Reads the result of `keelhaul_network`. */
export function parseNetwork(n: Wire<Network>): Network {
  if (BigInt(n.settlementBlockMs) === 0n || n.chains.some(({ chainId }) => BigInt(chainId) === 0n))
    throw new TypeError('the network has no settlementBlockMs, or a chain with the ID 0')
  return {
    domain: parseDomain(n.domain),
    ...(n.operator && { operator: n.operator }),
    signers: n.signers,
    retiredSigners: (n.retiredSigners ?? []).map(parseRetiredSigner),
    predecessors: (n.predecessors ?? []).map(({ domain, signers, endMs }) => ({
      domain: parseDomain(domain),
      signers: signers.map(parseRetiredSigner),
      endMs: BigInt(endMs),
    })),
    oldClaimsUntil: BigInt(n.oldClaimsUntil ?? 0),
    genesisTimeMs: BigInt(n.genesisTimeMs),
    slotMs: BigInt(n.slotMs),
    settlementBlockMs: BigInt(n.settlementBlockMs),
    penaltyMultiple: BigInt(n.penaltyMultiple),
    maxPenalty: BigInt(n.maxPenalty),
    largePenalty: BigInt(n.largePenalty ?? n.maxPenalty),
    graceBlocks: BigInt(n.graceBlocks),
    claimWindow: BigInt(n.claimWindow),
    chains: n.chains.map(parseRollup),
    removedChains: (n.removedChains ?? []).map(parseRollup),
    settlement: n.settlement && { number: BigInt(n.settlement.number), timeMs: BigInt(n.settlement.timeMs) },
  }
}

const allChains = (network: Network) => [...network.chains, ...(network.removedChains ?? [])]

/** Finds a chain by its ID, also if the chain has been removed. */
export function chainById(network: Network, id: bigint): Rollup | undefined {
  const hasId = ({ chainId }: Rollup) => chainId === id
  return network.chains.find(hasId) ?? network.removedChains?.find(hasId)
}

/** Returns the time between two blocks of a chain. */
export function slotMsOf(network: Network, chain: Rollup | undefined): bigint {
  return chain?.slotMs || network.slotMs
}

/** Returns the longest slot of the legs' chains, and at least the network's. */
export function longestSlotMs(network: Network, legs: readonly { chainId: bigint }[]): bigint {
  return legs.map(({ chainId }) => slotMsOf(network, chainById(network, chainId))).reduce(max, network.slotMs)
}

/** Returns the time at which a chain's block seals. */
export function sealOf(network: Network, chain: Rollup, blockNumber: bigint): bigint {
  const laterGaps = (chain.gaps ?? []).filter((gap) => blockNumber < gap.beforeBlock)
  const offsetMs = laterGaps.reduce((offset, gap) => offset - gap.lengthMs, chain.offsetMs)
  return network.genesisTimeMs + offsetMs + blockNumber * slotMsOf(network, chain)
}

/** Reports whether two networks have the same domain, and agree on all that never changes of a chain that both have. */
export function isSameNetwork(a: Network, b: Network): boolean {
  const fixed = (n: Network, c: Rollup) => toJson([c.name, c.chainId, c.baseFee, sealOf(n, c, 0n), slotMsOf(n, c), c.engine])
  const agree = (x: Rollup, y: Rollup) => (x.name !== y.name && x.chainId !== y.chainId) || fixed(a, x) === fixed(b, y)
  return toJson(a.domain) === toJson(b.domain) && allChains(a).every((x) => allChains(b).every((y) => agree(x, y)))
}

/** Adds the chains that only an earlier answer has, because a gateway may not have heard of the newest. */
export function withChainsOf(network: Network, earlier: Network | undefined): Network {
  const missing = (chains: Rollup[] = []) => chains.filter(({ chainId }) => !chainById(network, chainId))
  return {
    ...network,
    chains: [...network.chains, ...missing(earlier?.chains)],
    removedChains: [...(network.removedChains ?? []), ...missing(earlier?.removedChains)],
  }
}

/** A chain's open block, and its prices in wei. */
export type Slot = {
  chainId: bigint
  openBlock: bigint
  gasLeft: bigint
  accepting: boolean
  /** The lowest price on offer. A request that is large, or is for a busy recipient, may have to offer more. */
  minGasPrice: bigint
  /** A price that leaves room for the minimum to rise. */
  suggestedGasPrice: bigint
  /** The largest penalty on offer now. */
  maxPenalty: bigint
  /** The Unix time that the sequencers' clock showed when the gateway answered. */
  timeMs: bigint
  /** The blocks that seal by this time were then closed to new requests. */
  closedUntilMs: bigint
  /** A time by which the last of those blocks had certainly closed. */
  openSinceMs: bigint
}

/** Reads one entry of the result of `keelhaul_slots`. */
export function parseSlot(slot: Wire<Slot>): Slot {
  return {
    chainId: BigInt(slot.chainId),
    openBlock: BigInt(slot.openBlock),
    gasLeft: BigInt(slot.gasLeft),
    accepting: slot.accepting,
    minGasPrice: BigInt(slot.minGasPrice),
    suggestedGasPrice: BigInt(slot.suggestedGasPrice),
    maxPenalty: BigInt(slot.maxPenalty),
    timeMs: BigInt(slot.timeMs),
    closedUntilMs: BigInt(slot.closedUntilMs),
    openSinceMs: BigInt(slot.openSinceMs),
  }
}
