import { type Address, type Hash, hashStruct, type Hex, isAddressEqual, type LocalAccount } from 'viem'
import { callTimeoutMs, type EndpointPool, RpcCall } from './endpoint-pool.js'
import { isReason, isTransient, KeelhaulError } from './errors.js'
import type { Gateways } from './gateways.js'
import type { Network } from './network.js'
import { asUnknown, type Repeatable, rulesOutCopies, UndecidableError, UnknownCalls, untagged, withBigints } from './outcome.js'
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
  nonce?: bigint | number
  /** Beside `nonce`, that of the error which is repeated. Without it, an equal payout of another client counts too. */
  tag?: bigint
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
  /** Tells equal payouts of different calls apart. It is absent if the call had none. */
  tag?: bigint
  /** Says that a successor has the payout from its chain, which keeps no tags. It counts for any call then. */
  tagLost?: boolean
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

/** A result of `keelhaul_getPayouts`. */
type LedgerAccount = Payouts & { hasUsed: (nonce: bigint) => boolean }

/** Where an attempt has sent a payout. `chain` is unknown to a wait. */
type Sent = { chain?: string; to: Address }

/** Moves ether from the ledger to the chains. */
export class Payer {
  private readonly turns = new Turns(4)
  /** A chain that has closed never opens again. */
  private readonly unknown = new UnknownCalls<Sent>(['unknown_chain'])

  constructor(
    private readonly record: EndpointPool,
    private readonly gatewayPool: EndpointPool,
    private readonly gateways: Gateways,
  ) {}

  async payouts(address: Address): Promise<Payouts> {
    const { hasUsed: _, ...account } = await this.account(address)
    return account
  }

  private account(...params: [address: Address, nonce?: bigint]): Promise<LedgerAccount> {
    return this.turns.take(() => this.record.call({ name: 'keelhaul_getPayouts' }, parseAccount, ...params))
  }

  /** Makes a payout. An account's calls take turns, so that each gets a nonce of its own. */
  async payout(signer: LocalAccount, given: PayoutOptions): Promise<Payout> {
    const options = withBigints(given, 'tag')
    const { nonce = 0n } = options
    if (!(typeof nonce === 'bigint' || Number.isSafeInteger(nonce)) || typeof (options.amount ?? 0n) !== 'bigint')
      throw new KeelhaulError('malformed', 'malformed: amount is a bigint, and nonce a whole number')
    const isRepeat = options.nonce !== undefined
    if (options.tag && !isRepeat)
      throw new KeelhaulError('malformed', "malformed: give a tag only with the nonce, which an error has as `expectedNonce`")
    const { chain, amount, to = signer.address } = options
    const fits = ({ sent, amount: earlier }: Repeatable<Sent>) =>
      !!sent && (sent.chain ?? chain) === chain && sent.to.toLowerCase() === String(to).toLowerCase() && (amount ?? earlier) === earlier
    return this.unknown.inTurn(`${signer.address} ${options.nonce}`, () => {
      const tag = isRepeat ? options.tag : BigInt(Math.floor(Math.random() * Number.MAX_SAFE_INTEGER)) + 1n
      const fresh = { account: signer.address, nonce: BigInt(nonce), tag, amount }
      const call = isRepeat ? this.unknown.recall(fresh, fits) : fresh
      return this.unknown.attempt(call, () => this.payOut(signer, { ...options, tag: call.tag }, call))
    })
  }

  /** Makes one attempt of a call, and notes there what it sends. */
  private async payOut(signer: LocalAccount, options: PayoutOptions, call: Repeatable<Sent>): Promise<Payout> {
    const account = await this.account(signer.address)
    const { to = signer.address, tag } = options
    const nonce = BigInt(options.nonce ?? account.nonce)
    const find = (network: Network) => [...network.chains, ...(network.removedChains ?? [])].find(({ name }) => name === options.chain)
    const network = await this.gateways.network((network) => !!find(network))
    const chain = find(network)
    if (!chain) throw new KeelhaulError('unknown_chain', `unknown_chain: the network has no chain ${options.chain}`)
    const repeated = async (account: LedgerAccount) => {
      const earlier = await this.find(signer.address, account, nonce)
      const isEqual = earlier.chainId === chain.chainId && isAddressEqual(earlier.to, to) && earlier.amount === (options.amount ?? earlier.amount)
      if (!isEqual || !isOfCall(earlier, options.tag)) throw nonceIsTaken(nonce)
      if (options.tag && !earlier.tag && !earlier.tagLost) throw untagged(nonce)
      return earlier
    }
    if (account.hasUsed(nonce)) return repeated(account)
    const amount = options.amount ?? account.balance - (chain.engine === 'evm' ? account.balance % gwei : 0n)
    if (amount === 0n && options.amount === undefined)
      throw new KeelhaulError('insufficient_funds', `insufficient_funds: ${signer.address} has nothing to pay out to ${chain.name}`)

    const message = { account: signer.address, nonce, chainId: chain.chainId, to, amount }
    const domain = { name: 'Keelhaul', version: '1', chainId: network.domain.chainId, salt: network.domain.salt }
    const signature = await signer.signTypedData({ domain, types, primaryType: 'Payout', message })
    const wasSent = call.sent !== undefined
    Object.assign(call, { nonce, amount, sent: { chain: chain.name, to } })
    try {
      await this.send({ ...message, signature }, tag, wasSent)
    } catch (error) {
      if (options.nonce === undefined || (!tag && options.amount !== undefined) || !isReason(error, 'nonce_too_low')) throw error
      const now = await this.account(signer.address).catch(() => undefined) // Another copy may just have arrived.
      if (now?.hasUsed(nonce)) return repeated(now)
      throw new KeelhaulError('outcome_unknown', `outcome_unknown: a payout has nonce ${nonce}, and cannot be read now`)
    }
    return { hash: hashStruct({ types, primaryType: 'Payout', data: message }), ...message, status: 'pending', ...(tag ? { tag } : {}) }
  }

  /** Sends a signed payout. With a tag, an equal payout of another call does not count as this one. */
  private async send(order: { account: Address; nonce: bigint; signature: Hex }, tag: bigint | undefined, wasSent: boolean) {
    const mayRepeat = true
    const call = new RpcCall([order, mayRepeat, ...(tag ? [tag] : [])], () => {}, wasSent)
    call.isRuledOutBy = (error) => rulesOutCopies(error, 'unknown_chain')
    await this.turns.take(() => this.record.batch({ name: 'keelhaul_payout', writes: true }, [call]))
    const { error } = call.outcome
    if (error) throw isReason(error, 'already_known') ? nonceIsTaken(order.nonce) : error
  }

  /** Returns the payout of an address whose nonce is below that of its account. */
  private async find(address: Address, account: LedgerAccount, nonce: bigint): Promise<Payout> {
    const hasNonce = (payout: Payout) => payout.nonce === nonce
    const found = account.payouts.find(hasNonce) ?? (await this.account(address, nonce)).payouts.find(hasNonce)
    if (found) return found
    throw new KeelhaulError('pruned', `pruned: the record is past nonce ${nonce}, and holds no payout with it; check the recipient before you pay anew`)
  }

  async wait(given: Payout, signal?: AbortSignal): Promise<Payout> {
    const payout = withBigints(given, 'tag', 'nonce', 'chainId')
    const { account, nonce, tag, amount, to } = payout
    return this.unknown.wait({ account, nonce, tag, amount, sent: { to } }, signal, () => this.untilSpendable(payout, signal))
  }

  private async untilSpendable(payout: Payout, signal?: AbortSignal): Promise<Payout> {
    for (let lackedMs = 0; ; await sleep(pollIntervalMs)) {
      signal?.throwIfAborted()
      if (lackedMs > callTimeoutMs) {
        const message = `outcome_unknown: payout ${payout.nonce} is not in the record; make a new client, and repeat it with that nonce`
        throw new KeelhaulError('outcome_unknown', message)
      }
      let mayBeFinding = false // Any other error says nothing of the payout.
      try {
        const account = await this.account(payout.account)
        mayBeFinding = true
        if (!account.hasUsed(payout.nonce)) {
          lackedMs += pollIntervalMs
          continue
        }
        const found = await this.find(payout.account, account, payout.nonce)
        if (!isCopy(found, payout)) throw nonceIsTaken(payout.nonce)
        if (payout.tag && !found.tag && !found.tagLost) throw untagged(payout.nonce)
        if (found.status === 'returned')
          throw new KeelhaulError('unknown_chain', "unknown_chain: the payout's chain has closed, so the amount is back in the ledger")
        mayBeFinding = false
        if (await this.isSpendable(found)) return found
      } catch (error) {
        if (!isTransient(error) || error instanceof UndecidableError) throw mayBeFinding ? error : asUnknown(error)
      }
    }
  }

  /**
   * Reports whether the sequencers count a payout in its recipient's balance. A gateway that hears no leader accepts
   * nothing, and would never say so. The next gateway is asked then.
   */
  private async isSpendable({ chainId, blockNumber }: Payout): Promise<boolean> {
    if (blockNumber === undefined) return false
    const accept = (slots: { chainId: Hex; finalBlock?: Hex; accepting: boolean }[]) => {
      const own = slots.find((slot) => BigInt(slot.chainId) === chainId)
      if (!own || (own.finalBlock && BigInt(own.finalBlock) >= blockNumber)) return true // A gateway may not know the block.
      if (slots.some((slot) => slot.accepting)) return false
      throw new Error('the gateway may not hear the sequencers')
    }
    return this.turns.take(() => this.gatewayPool.call({ name: 'keelhaul_slots' }, accept))
  }
}

/** Reports whether a payout in the record is a copy of one that was sent. A repeat for the whole balance may sign another amount. */
function isCopy(found: Payout, sent: Payout): boolean {
  if (found.hash === sent.hash) return isOfCall(found, sent.tag)
  return !!sent.tag && found.tag === sent.tag && found.chainId === sent.chainId && isAddressEqual(found.to, sent.to)
}

/** Reports whether the call with a tag may have made a payout. An untagged repeat of that call leaves no tag. */
function isOfCall(payout: Payout, tag: bigint | undefined): boolean {
  return !tag || !payout.tag || payout.tag === tag
}

function nonceIsTaken(nonce: bigint): KeelhaulError {
  return new KeelhaulError('nonce_too_low', `nonce_too_low: another payout has nonce ${nonce}, so this one was not made`)
}

function parseAccount(account: Wire<Payouts> & { unusedNonces?: Hex[] }): LedgerAccount {
  const { balance, paidOut, nonce, payouts, unusedNonces = [] } = account
  const hasUsed = (asked: bigint) => asked < BigInt(nonce) && !unusedNonces.some((unused) => BigInt(unused) === asked)
  const parse = (p: Wire<Payout>): Payout => ({
    hash: p.hash,
    account: p.account,
    nonce: BigInt(p.nonce),
    chainId: BigInt(p.chainId),
    to: p.to,
    amount: BigInt(p.amount),
    status: p.status,
    ...(p.blockNumber ? { blockNumber: BigInt(p.blockNumber) } : {}),
    ...(p.tag && BigInt(p.tag) ? { tag: BigInt(p.tag) } : {}),
    ...(p.tagLost ? { tagLost: true } : {}),
  })
  return { balance: BigInt(balance), paidOut: BigInt(paidOut), nonce: BigInt(nonce), payouts: payouts.map(parse), hasUsed }
}
