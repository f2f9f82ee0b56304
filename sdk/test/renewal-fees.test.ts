import { bindBundle, bindingAddress, type NotReplacedError, type UnsignedLeg } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { test, type TestContext } from 'node:test'
import { type Address, type Hex, parseGwei, parseTransaction, zeroHash } from 'viem'
import { feeChoices } from '../src/tags.js'
import { network, signer } from './mock-network.js'
import { chainId, connect, endOf, TinyNetwork } from './tiny-network.js'

const to: Address = `0x${'01'.repeat(20)}`
const transfer = { chainId: Number(chainId), to, value: 7n, gas: 21_000n }

const refusing = async (t: TestContext) => connect(await new TinyNetwork().serve(t, { keelhaul_promise: () => 'insufficient_funds' }))

/** Returns the fee caps of the transactions that a failing call has signed. */
async function feeCapsOf(call: Promise<unknown>): Promise<bigint[]> {
  const { replacement } = (await endOf(call)) as NotReplacedError
  return replacement.txs.map((tx) => parseTransaction(tx).maxFeePerGas ?? 0n)
}

test('only legs of the type eip1559 are bound', () => {
  const other = { from: to, tx: { ...transfer, maxFeePerGas: 9n } }
  for (const fees of [{ type: 'legacy', gasPrice: 9n }, { type: 'legacy', maxFeePerGas: 9n }, { type: 'eip2930', gasPrice: 9n }, { gasPrice: 9n }]) {
    const draft = { from: signer.address, tx: { ...transfer, ...fees } } as unknown as UnsignedLeg
    assert.throws(() => bindBundle([draft, other]), { reason: 'malformed' })
  }
})

test('a leg with a gas price bears no mark', async (t) => {
  const bound = { ...transfer, accessList: [{ address: bindingAddress as Address, storageKeys: [zeroHash] }] }
  const txs: Hex[] = [
    await signer.signTransaction({ ...bound, maxFeePerGas: 8n * feeChoices + 0x4b6565n }),
    await signer.signTransaction({ ...bound, nonce: 1, gasPrice: 8n * feeChoices }),
  ]
  const tiny = new TinyNetwork()
  const error = await endOf(connect(await tiny.serve(t)).replace({ txs }))
  assert.deepEqual([error?.reason, tiny.asked.length], ['malformed', 0])
})

test('a renewal buys the higher penalty that it names', async (t) => {
  const [old, price] = [parseGwei('1186'), parseGwei('2400')]
  const txs = [await signer.signTransaction({ ...transfer, maxFeePerGas: old, maxPriorityFeePerGas: old })]
  const penalty = price * transfer.gas * network.penaltyMultiple
  assert.deepEqual(await feeCapsOf((await refusing(t)).replace({ txs, penalty })), [price])
})

test('a fee cap that the balance does not cover is given up', async (t) => {
  const [tip, feeCap] = [parseGwei('50'), 10n ** 18n]
  const txs = [await signer.signTransaction({ ...transfer, maxFeePerGas: feeCap, maxPriorityFeePerGas: tip })]
  const kindOf = (cap: bigint) => (cap > feeCap ? 'outbids' : cap < parseGwei('5') ? 'suggested' : cap > tip && cap < parseGwei('51') ? 'same price' : cap)
  assert.deepEqual((await feeCapsOf((await refusing(t)).cancel({ txs }))).map(kindOf), ['outbids', 'suggested'])
  assert.deepEqual((await feeCapsOf((await refusing(t)).replace({ txs }))).map(kindOf), ['outbids', 'same price'])
})
