import { type Address, type Hash, hashStruct, type Hex, isAddressEqual, type LocalAccount } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isReason, isTransient, KeelhaulError } from './errors.js'
import type { Gateways } from './gateways.js'
import type { Network } from './network.js'
import { sleep, Turns } from './pacing.js'
import type { Wire } from './receipt.js'

const pollIntervalMs = 200
const gwei = 10n ** 9n

/** The EIP-712 type of a payout, which any wallet can sign. */
const types = {
  Payout: [
    { name: 'account', type: 'address' },
    { name: 'nonce', type: 'uint64' },
    { name: 'chainId', type: 'uint64' },
    { name: 'to', type: 'address' },
    { name: 'amount', type: 'uint256' },
  ],
} as const

export type PayoutOptions = {
  /** The name of the chain that gets the ether. */
  chain: string
  /** @default the account itself */
  to?: Address
  /** In wei. @default the account's whole balance, which for an EVM chain is rounded down to gwei */
  amount?: bigint
  /** Makes the call safe to repeat, since only one payout can have it. @default the next */
  nonce?: bigint
}

/** A payout that is in the record. */
export type Payout = {
  hash: Hash
  account: Address
  nonce: bigint
  chainId: bigint
  to: Address
  amount: bigint
  /** `credited` means that a final block has paid it, and `returned` that its chain closed first. */
  status: 'pending' | 'credited' | 'returned'
  /** The chain's block that has credited it. */
  blockNumber?: bigint
}

/** One account of the ledger. Amounts are in wei. */
export type Payouts = {
  /** What is left to pay out. */
  balance: bigint
  /** The sum of all payouts that were not returned. */
  paidOut: bigint
  /** That of the next payout. */
  nonce: bigint
  /** Every pending payout and the latest others, up to 16 in all. */
  payouts: Payout[]
}

/** Moves ether from the ledger to the chains. */
export class Payer {
  private readonly turns = new Turns(4)

  constructor(
    private readonly record: EndpointPool,
    private readonly gatewayPool: EndpointPool,
    private readonly gateways: Gateways,
  ) {}

  payouts(address: Address): Promise<Payouts> {
    return this.turns.take(() => this.record.call({ name: 'keelhaul_getPayouts' }, parsePayouts, address))
  }

  async payout(signer: LocalAccount, options: PayoutOptions): Promise<Payout> {
    const account = await this.payouts(signer.address)
    const { to = signer.address, nonce = account.nonce } = options
    if (typeof nonce !== 'bigint' || typeof (options.amount ?? 0n) !== 'bigint')
      throw new KeelhaulError('malformed', 'malformed: amount and nonce are bigints')
    const find = (network: Network) => [...network.chains, ...(network.removedChains ?? [])].find(({ name }) => name === options.chain)
    const network = await this.gateways.network((network) => !!find(network))
    const chain = find(network)
    if (!chain) throw new KeelhaulError('unknown_chain', `unknown_chain: the network has no chain ${options.chain}`)
    if (nonce < account.nonce) {
      const earlier = withNonce(account, nonce)
      if (earlier.chainId === chain.chainId && isAddressEqual(earlier.to, to) && earlier.amount === (options.amount ?? earlier.amount))
        return earlier
      throw nonceIsTaken(nonce)
    }
    const amount = options.amount ?? account.balance - (chain.engine === 'evm' ? account.balance % gwei : 0n)
    if (amount === 0n && options.amount === undefined)
      throw new KeelhaulError('insufficient_funds', `insufficient_funds: ${signer.address} has nothing to pay out to ${chain.name}`)

    const message = { account: signer.address, nonce, chainId: chain.chainId, to, amount }
    const domain = { name: 'Keelhaul', version: '1', chainId: network.domain.chainId, salt: network.domain.salt }
    const signature = await signer.signTypedData({ domain, types, primaryType: 'Payout', message })
    const mayRepeat = true
    await this.turns
      .take(() => this.record.call({ name: 'keelhaul_payout', writes: true }, () => {}, { ...message, signature }, mayRepeat))
      .catch((error) => {
        if (isReason(error, 'outcome_unknown')) Object.assign(error, { expectedNonce: Number(nonce) })
        throw error
      })
    return { hash: hashStruct({ types, primaryType: 'Payout', data: message }), ...message, status: 'pending' }
  }

  async wait(payout: Payout, signal?: AbortSignal): Promise<Payout> {
    for (; ; await sleep(pollIntervalMs)) {
      signal?.throwIfAborted()
      try {
        const account = await this.payouts(payout.account)
        if (account.nonce <= payout.nonce) continue
        const found = withNonce(account, payout.nonce)
        if (found.hash !== payout.hash) throw nonceIsTaken(payout.nonce)
        if (found.status === 'returned')
          throw new KeelhaulError('unknown_chain', "unknown_chain: the payout's chain has closed, so the amount is back in the ledger")
        if (await this.isSpendable(found)) return found
      } catch (error) {
        if (!isTransient(error)) throw error
      }
    }
  }

  /** Reports whether the sequencers count a payout in its recipient's balance. */
  private async isSpendable({ chainId, blockNumber }: Payout): Promise<boolean> {
    if (blockNumber === undefined) return false
    const accept = (slots: { chainId: Hex; finalBlock: Hex }[]) =>
      slots.every((slot) => BigInt(slot.chainId) !== chainId || BigInt(slot.finalBlock) >= blockNumber)
    return this.turns.take(() => this.gatewayPool.call({ name: 'keelhaul_slots' }, accept))
  }
}

function nonceIsTaken(nonce: bigint): KeelhaulError {
  return new KeelhaulError('nonce_too_low', `nonce_too_low: another payout has nonce ${nonce}`)
}

function withNonce(account: Payouts, nonce: bigint): Payout {
  const found = account.payouts.find((payout) => payout.nonce === nonce)
  if (!found) throw new KeelhaulError('pruned', `pruned: payout ${nonce} is settled, and not among the account's latest`)
  return found
}

function parsePayouts({ balance, paidOut, nonce, payouts }: Wire<Payouts>): Payouts {
  const parse = (p: Wire<Payout>): Payout => ({
    hash: p.hash,
    account: p.account,
    nonce: BigInt(p.nonce),
    chainId: BigInt(p.chainId),
    to: p.to,
    amount: BigInt(p.amount),
    status: p.status,
    ...(p.blockNumber ? { blockNumber: BigInt(p.blockNumber) } : {}),
  })
  return { balance: BigInt(balance), paidOut: BigInt(paidOut), nonce: BigInt(nonce), payouts: payouts.map(parse) }
}
