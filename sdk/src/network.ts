import type { Address } from 'viem'
import { type Domain, toJson, type Wire } from './receipt.js'

/** One chain. Its block n seals at `genesisTimeMs + offsetMs + n * slotMs`. */
export type Rollup = { name: string; chainId: bigint; gasLimit: bigint; baseFee: bigint; offsetMs: bigint }

/** A key whose receipts are valid if their deadline is at most `lastDeadline`. */
type RetiredSigner = { address: Address; lastDeadline: bigint }

/** The rules that receipts are checked against. Amounts are in wei. */
export type Network = {
  domain: Domain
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
  chains: Rollup[]
  /**
   * A settlement block, from which a fair deadline is estimated. `checkReceipt` always catches a deadline that is too
   * late. It catches one that is too early only if this block is recent, because settlement may have been down since.
   */
  settlement: { number: bigint; timeMs: bigint } | null
}

const parseDomain = ({ chainId, salt }: Wire<Domain>): Domain => ({ chainId: BigInt(chainId), salt })

const parseRetiredSigner = (s: Wire<RetiredSigner>) => ({ address: s.address, lastDeadline: BigInt(s.lastDeadline) })

/** Reads the result of `keelhaul_network`. */
export function parseNetwork(n: Wire<Network>): Network {
  if (BigInt(n.settlementBlockMs) === 0n || n.chains.some(({ chainId }) => BigInt(chainId) === 0n))
    throw new TypeError('the network has no settlementBlockMs, or a chain with the ID 0')
  return {
    domain: parseDomain(n.domain),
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
    chains: n.chains.map(({ name, chainId, gasLimit, baseFee, offsetMs }) => ({
      name,
      chainId: BigInt(chainId),
      gasLimit: BigInt(gasLimit),
      baseFee: BigInt(baseFee),
      offsetMs: BigInt(offsetMs),
    })),
    settlement: n.settlement && { number: BigInt(n.settlement.number), timeMs: BigInt(n.settlement.timeMs) },
  }
}

/** Returns the time at which a chain's block seals. */
export function sealOf(network: Network, chain: Rollup, blockNumber: bigint): bigint {
  return network.genesisTimeMs + chain.offsetMs + blockNumber * network.slotMs
}

/** Reports whether two networks have the same domain and the same chains, which never change. */
export function isSameNetwork(a: Network, b: Network): boolean {
  return toJson([a.domain, a.chains]) === toJson([b.domain, b.chains])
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
