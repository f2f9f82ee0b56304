import { type Address, formatLog, type Hex, type Log, type RpcLog } from 'viem'
import { parseData, parseQuantity, type Receipt } from './receipt.js'

/**
 * What a promised leg has done on an EVM chain, before its block is sealed. It is not signed, and no penalty covers it. The
 * final result differs only if an earlier leg of that chain misses its block, or the block before it is made anew.
 */
export type LegResult = {
  /** A leg that has reverted, or run out of gas, has kept its promise all the same. */
  status: 'success' | 'reverted'
  gasUsed: bigint
  /** They have no `blockHash`. viem's `parseEventLogs` reads them. */
  logs: Log[]
  /** Set if the leg is a creation. */
  contractAddress?: Address
  /** Why the leg has failed, such as `out of gas`. */
  error?: string
  /** What its contract has returned then. viem's `decodeErrorResult` reads it. */
  revertData?: Hex
}

/** The receipt of a recent request. */
export type NewReceipt = Receipt & {
  /**
   * With the option `result`, an item for each leg. It is null on a simulated chain, and if the result was not known in time,
   * or is too large. The chain's receipt has it later. `serializeReceipt` leaves this out.
   */
  results?: (LegResult | null)[]
}

type WireResult = { status: Hex; gasUsed: Hex; logs: RpcLog[]; contractAddress?: Hex; error?: string; revertData?: Hex }

/** Reads the results that have come with a receipt. One that cannot be read is null, since the receipt stands without it. */
export function parseResults({ promise }: Receipt, answer: object): (LegResult | null)[] {
  const { results } = answer as { results?: unknown[] }
  return promise.legs.map((_, i) => parseResult(results?.[i]))
}

/** Returns a result, or null if there is none that can be read. */
export function parseResult(result: unknown): LegResult | null {
  try {
    const { status, gasUsed, logs, contractAddress, error, revertData } = result as WireResult
    return {
      status: parseQuantity(status) === 1n ? 'success' : 'reverted',
      gasUsed: parseQuantity(gasUsed),
      logs: logs.map((log) => formatLog(log)),
      ...(contractAddress && { contractAddress: parseData(contractAddress, 20) }),
      ...(error && { error }),
      ...(revertData && { revertData }),
    }
  } catch {
    return null
  }
}
