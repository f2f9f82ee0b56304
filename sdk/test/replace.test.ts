import { type Fate, NotReplacedError, requestId, serializeReceipt, type Winner } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { describe, test } from 'node:test'
import { type Hash, type Hex, keccak256, parseTransaction } from 'viem'
import { clientOf, domain, network, signer } from './mock-network.js'
import { readCases, scripted, sign } from './support.js'

/**
 * The originals have the nonces 0, 1 and so on. `answers` are those of `keelhaul_promise`, and `nonces` says who uses each
 * nonce. "new" means the transaction that got the receipt, or whose outcome was unknown. "earlier" and "copy" mean one that is
 * given after the originals: a cancellation, or the same payment.
 */
type Case = {
  name: string
  replaces?: boolean
  breaks?: boolean
  answers: string[]
  nonces: string[]
  winner: Winner
  originals: Fate[]
  reason?: string
  /** It is the sender's nonce in the state with which the chain has joined, if it has. */
  broughtNonces?: number
}

const chainId = domain.chainId + 1n
const [maxFeePerGas, maxPriorityFeePerGas] = [10n ** 9n, 5n * 10n ** 8n]

async function receiptFor(txs: Hex[]) {
  const hashes = txs.map((tx) => keccak256(tx))
  const legs = hashes.map((txHash, position) => ({ chainId, blockNumber: 41n, position, txHash }))
  const penalty = txs.reduce((sum, tx) => sum + network.penaltyMultiple * 10n ** 8n * (parseTransaction(tx).gas ?? 0n), 0n)
  const promise = { sequence: 1n, requestId: requestId(hashes), beneficiary: signer.address, penalty, deadline: 112n, legs }
  return serializeReceipt(await sign(signer, domain, promise))
}

/** Returns the methods of a gateway that plays a case. */
function play(c: Case, originals: Hex[]) {
  const [admitted, nextAnswer] = [new Map<number, Hash>(), scripted(...c.answers)]
  let isShort = false // Until the answer is insufficient_funds, every new transaction must outbid its original.
  const isFree = (user: string, nonce: number) => user === 'free' || (user === 'new' && !admitted.has(nonce))
  const last = keccak256(originals.at(-1) as Hex)
  const landed = (user: string, nonce: number) =>
    ({ original: keccak256(originals[nonce] as Hex), new: admitted.get(nonce), earlier: last, copy: last })[user]
  return {
    keelhaul_network: () => ({ ...network, chains: network.chains.map((chain) => ({ ...chain, broughtState: c.broughtNonces !== undefined })) }),
    keelhaul_slots: () => [],
    keelhaul_promise: ({ txs }: { txs: Hex[] }) => {
      const answer = nextAnswer()
      for (const tx of txs) {
        const { nonce = 0, ...fees } = parseTransaction(tx)
        const outbids = (fees.maxFeePerGas ?? 0n) > maxFeePerGas && (fees.maxPriorityFeePerGas ?? 0n) > maxPriorityFeePerGas
        if (!outbids && !isShort) return 'fee_too_low'
        if (answer === 'receipt' || answer === 'outcome_unknown') admitted.set(nonce, keccak256(tx))
      }
      isShort ||= answer === 'insufficient_funds'
      return answer === 'receipt' ? receiptFor(txs) : answer
    },
    keelhaul_getVerdict: () => ({ status: c.breaks ? 'broken' : 'honored', paid: 0n, missedLegs: [], settlementBlock: 90n }),
    eth_getTransactionCount: (_: Hex, block: string) => BigInt(block === '0x0' ? (c.broughtNonces ?? 0) : [...c.nonces, 'free'].findIndex(isFree)),
    eth_getTransactionReceipt: (hash: Hash) => {
      if (c.nonces[0] === 'indexed' && hash === last) return 'pruned' // Only the chain's index still has the original.
      return c.nonces.map(landed).includes(hash) ? { blockNumber: 41n } : null
    },
    eth_getBlockByNumber: () => ({ number: c.nonces.includes('pruned') ? 100n : 1n, timestamp: 0xffffffffn }),
  }
}

describe('a replacement says which transactions have landed', { concurrency: true }, () => {
  for (const c of readCases<Case>('replacements.json')) {
    test(c.name, async (t) => {
      const payment = { chainId: Number(chainId), to: `0x${'01'.repeat(20)}`, value: 7n, gas: 21_000n } as const
      const txs = await Promise.all(c.nonces.map((_, nonce) => signer.signTransaction({ ...payment, nonce, maxFeePerGas, maxPriorityFeePerGas })))
      const extra = { earlier: { ...payment, to: signer.address, value: 0n }, copy: payment }[c.nonces[0] as string]
      if (extra) txs.push(await signer.signTransaction({ ...extra, nonce: 0, maxFeePerGas: 2n * maxFeePerGas, maxPriorityFeePerGas }))
      const keelhaul = await clientOf(t, play(c, txs))
      const got = await keelhaul[c.replaces ? 'replace' : 'cancel']({ txs, account: signer }).catch((error) => error)
      const [replacement, reason] = got instanceof NotReplacedError ? [got.replacement, got.reason] : [got, undefined]
      assert.deepEqual([replacement.winner, replacement.originals, reason], [c.winner, c.originals, c.reason], got.message)
      assert.equal(parseTransaction(replacement.txs.at(-1)).value, c.replaces ? 7n : undefined)
      assert.deepEqual(await keelhaul.getFates({ txs }), c.originals)
    })
  }
})
