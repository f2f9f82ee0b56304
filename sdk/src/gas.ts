import { type Hex, hexToBytes } from 'viem'
import type { Rollup } from './network.js'

/**
 * Returns the lowest valid gas limit. That is the floor of EIP-7623, which for a call with no access list is never
 * below the intrinsic gas of EIP-2028.
 */
export function minGas(data: Hex = '0x'): bigint {
  return BigInt(hexToBytes(data).reduce((gas, byte) => gas + (byte === 0 ? 10 : 40), 21_000))
}

/** Returns the base fee that a chain's blocks show, to which a transaction's tip is added. */
export function headerBaseFee(chain: Rollup): bigint {
  return chain.engine === 'evm' ? 7n : chain.baseFee
}
