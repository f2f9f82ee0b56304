import type { Address, Hash, Hex } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import type { Gateways } from './gateways.js'
import type { Link } from './link.js'
import { pacer } from './pacing.js'
import { parseData, parseQuantity } from './receipt.js'
import { type LegResult, parseResult } from './results.js'
import { answers, endsStream, hexOf, notifications, SocketWatch } from './subscription.js'

/** With this many unread updates the socket is closed, and the stream later resumes. One may have 200 kB. */
const maxUnread = 256

/** Says which results `watchResults` yields. */
export type ResultsFilter = {
  /** That of an EVM chain. */
  chainId: bigint | number
  /**
   * The `next` of an earlier update.
   *
   * @default the stream has every leg that is promised after its first update
   */
  from?: Hex
  /** Begins with the first leg of a block instead. */
  fromBlock?: bigint
  /** Selects the legs whose sender or recipient, or one of whose logs, has one of at most 100 addresses. */
  addresses?: readonly Address[]
  signal?: AbortSignal
}

/** A leg with its result, which is null if it is too large. The chain's receipt then has it. */
export type PlacedResult = { blockNumber: bigint; position: number; txHash: Hash; result: LegResult | null }

/** The next step of a chain's results. */
export type ResultsUpdate = {
  /**
   * Takes back all earlier results in this block and the later ones, since some have changed. The true ones follow, from the
   * start of this block.
   */
  removedFrom?: bigint
  results: PlacedResult[]
  /** A final block up to which the stream has given all results. None of those will be taken back. */
  finalBlock: bigint
  /** Resumes the stream after this update, at any gateway and at any later time. */
  next: Hex
}

type WireUpdate = {
  removedFrom?: Hex
  results: { blockNumber: Hex; position: Hex; txHash: Hex; result: unknown }[]
  finalBlock: Hex
  next: Hex
}

function parseUpdate({ removedFrom, results, finalBlock, next }: WireUpdate): ResultsUpdate {
  if (typeof next !== 'string') throw new TypeError("the gateway's results have no cursor")
  return {
    ...(removedFrom && { removedFrom: parseQuantity(removedFrom) }),
    results: results.map(({ blockNumber, position, txHash, result }) => ({
      blockNumber: parseQuantity(blockNumber),
      position: Number(parseQuantity(position)),
      txHash: parseData(txHash),
      result: parseResult(result),
    })),
    finalBlock: parseQuantity(finalBlock),
    next,
  }
}

/** Yields each change of a chain's results once and in order, from one gateway after another. */
export async function* watchResults(pool: EndpointPool, gateways: Gateways, filter: ResultsFilter): AsyncGenerator<ResultsUpdate> {
  const { signal, addresses } = filter
  const chainId = hexOf(BigInt(filter.chainId))
  let start: object = { from: filter.from, fromBlock: hexOf(filter.fromBlock) }
  let finalBlock: bigint | undefined
  const sockets = new SocketWatch(gateways, signal)
  const pace = pacer()
  const first = pool.choice.preferred
  for (let attempt = 0; ; attempt++) {
    signal?.throwIfAborted()
    void pool.keepListed()
    const { links } = pool
    try {
      await answers(gateways.network(), signal)
      const params = ['results', { chainId, addresses, ...start }]
      for await (const result of notifications(links[(first + attempt) % links.length] as Link, params, sockets, maxUnread)) {
        const update = parseUpdate(result)
        start = { from: update.next }
        if (finalBlock !== undefined && update.finalBlock <= finalBlock) {
          update.finalBlock = finalBlock
          if (update.results.length === 0 && update.removedFrom === undefined) continue
        }
        finalBlock = update.finalBlock
        yield update
        await pace()
      }
    } catch (error) {
      if (endsStream(error)) throw error
    }
    if (!signal?.aborted && (attempt + 1) % links.length === 0) await sockets.afterRound()
  }
}
