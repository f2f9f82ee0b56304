// The last test needs a network, which `go test ./e2e/wallet` starts for it.
import { hashBatch, hashPromise, keelhaulActions, parseReceipt } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { createRequire } from 'node:module'
import { test } from 'node:test'
import {
  concat,
  createWalletClient,
  fromRlp,
  http,
  keccak256,
  publicActions,
  slice,
  toHex,
  toRlp,
  zeroAddress,
} from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { relay } from '../examples/relayer.js'
import { deploy, evm, forSolidity } from './evm.js'

const require = createRequire(import.meta.url)
const vectors = require('../../promise/testdata/receipts.json')
const domain = { chainId: BigInt(vectors.domain.chainId), salt: vectors.domain.salt }
const signer = privateKeyToAccount(toHex(1, { size: 32 }))
const vault = privateKeyToAccount(generatePrivateKey()).address

const revertsWith = (name) => (error) => error.cause.data.errorName === name

test('the vectors', async () => {
  const meter = await deploy('Meter', vectors.signers)
  const verify = (receipt) => meter.read.verify([forSolidity(parseReceipt(receipt)), domain.chainId, domain.salt])
  for (const { receipt, promiseHash } of vectors.valid) assert.equal(await verify(receipt), promiseHash)
  const errors = {
    'the penalty was changed': 'InvalidProof',
    'the legs were swapped': 'InvalidProof',
    'the epoch was changed': 'UnknownSigner',
    'the proof is cut short': 'InvalidProof',
    'the signer is not registered': 'UnknownSigner',
    'it was signed for another network': 'UnknownSigner',
    'the sequence lies outside the batch': 'SequenceOutsideBatch',
    's is high': 'ECDSAInvalidSignatureS',
  }
  for (const { why, receipt } of vectors.invalid) await assert.rejects(verify(receipt), revertsWith(errors[why]), why)
})

test('it costs the gas that the README states', async () => {
  const readme = readFileSync(require.resolve('../README.md'), 'utf8')
  const meter = await deploy('Meter', [signer.address])
  const measure = async (legs, hashes) => {
    const { promise } = parseReceipt(vectors.valid[0].receipt)
    promise.legs = Array(legs).fill(promise.legs[0])
    const proof = Array.from({ length: hashes }, (_, i) => keccak256(toHex(i)))
    const root = proof.reduce((a, b) => keccak256(concat([a, b].sort())), hashPromise(promise))
    const batch = { epoch: 1n, firstSequence: promise.sequence, count: 1 << hashes, root }
    const signature = await signer.sign({ hash: hashBatch(domain, batch) })
    return meter.read.measure([forSolidity({ promise, batch, proof, signature }), domain.chainId, domain.salt])
  }
  const rows = []
  for (const [legs, hashes] of [
    [1, 0],
    [2, 4],
    [2, 8],
    [16, 8],
  ])
    rows.push(`| ${legs} | ${hashes} | ${(await measure(legs, hashes)).toLocaleString('en-US')} |`)
  assert.ok(readme.includes(rows.join('\n')), `contracts/README.md should say\n${rows.join('\n')}`)
  for (const [legs, hashes] of [
    [0, 0],
    [17, 0],
    [1, 33],
  ])
    await assert.rejects(measure(legs, hashes), revertsWith('MalformedReceipt'))
})

const depositChain = 7001
const depositor = privateKeyToAccount(generatePrivateKey())
const accessList = [{ address: zeroAddress, storageKeys: [toHex(1, { size: 32 })] }]
const fieldsByType = {
  legacy: { gasPrice: 3n },
  eip2930: { gasPrice: 3n, accessList },
  eip1559: { maxFeePerGas: 3n, maxPriorityFeePerGas: 2n, accessList },
}

function signDeposit(type, changes) {
  const deposit = { type, chainId: depositChain, nonce: 4, gas: 50_000n, to: vault, value: 5n, data: '0xc0ffee' }
  return depositor.signTransaction({ ...deposit, ...fieldsByType[type], ...changes })
}

const deployBridge = (recipient = vault) =>
  deploy('Bridge', domain.chainId, domain.salt, [signer.address], depositChain, recipient)

// signReceipt acts as the operator, and signs a promise for any bytes at all. So every refusal in these tests comes
// from the bridge itself.
async function signReceipt(transactions, { chainId = depositChain, sequence = 1n, requestId = keccak256('0x') } = {}) {
  const legs = transactions.map((transaction, position) => ({
    chainId: BigInt(chainId),
    blockNumber: 9n,
    position,
    txHash: keccak256(transaction),
  }))
  const promise = { sequence, requestId, beneficiary: depositor.address, penalty: 1n, deadline: 40n, legs }
  const batch = { epoch: 1n, firstSequence: sequence, count: 1, root: hashPromise(promise) }
  return forSolidity({ promise, batch, proof: [], signature: await signer.sign({ hash: hashBatch(domain, batch) }) })
}

async function assertRefused(bridge, errorName, transaction, receiptOptions) {
  const receipt = await signReceipt([transaction], receiptOptions)
  await assert.rejects(
    bridge.simulate.accept([receipt, 0n, transaction]),
    revertsWith(errorName),
    `${errorName} for ${transaction}`,
  )
}

for (const type of Object.keys(fieldsByType)) {
  test(`a deposit of type ${type} counts once, with its amount, under whichever receipt`, async () => {
    const bridge = await deployBridge()
    const value = 2n ** 255n + 1n
    const deposit = await signDeposit(type, { value })
    const other = await signDeposit(type, { nonce: 3, to: depositor.address })
    const bundle = await signReceipt([other, deposit])
    await assert.rejects(bridge.simulate.accept([bundle, 0n, deposit]), revertsWith('WrongTransaction'))
    await assert.rejects(bridge.simulate.accept([bundle, 2n, deposit]), revertsWith('Panic'))
    await assert.rejects(
      bridge.simulate.accept([{ ...bundle, batch: { ...bundle.batch, epoch: 2n } }, 1n, deposit]),
      revertsWith('UnknownSigner'),
    )

    await evm.waitForTransactionReceipt({ hash: await bridge.write.accept([bundle, 1n, deposit]) })
    assert.equal(await bridge.read.deposits([keccak256(deposit)]), value)

    await assert.rejects(bridge.simulate.accept([bundle, 1n, deposit]), revertsWith('AlreadyAccepted'))
    await assertRefused(bridge, 'AlreadyAccepted', deposit, { sequence: 2n })
    await assertRefused(bridge, 'AlreadyAccepted', deposit, {
      sequence: 3n,
      requestId: keccak256(toHex('another salt')),
    })
  })

  test(`a transaction of type ${type} is no deposit unless it pays the vault on its chain`, async () => {
    const bridge = await deployBridge()
    const elsewhere = { chainId: depositChain + 1 }
    await assertRefused(bridge, 'WrongChain', await signDeposit(type, elsewhere), elsewhere)
    await assertRefused(bridge, 'WrongChain', await signDeposit(type, elsewhere))
    await assertRefused(bridge, 'WrongChain', await signDeposit(type), elsewhere)
    await assertRefused(bridge, 'WrongRecipient', await signDeposit(type, { to: depositor.address, data: vault }))
    await assertRefused(bridge, 'AmountTooLow', await signDeposit(type, { value: 0n }))
    await assertRefused(await deployBridge(zeroAddress), 'WrongRecipient', await signDeposit(type, { to: undefined }))
  })

  test(`a malformed transaction of type ${type} is refused`, async () => {
    const bridge = await deployBridge()
    const deposit = await signDeposit(type)
    const [prefix, list] = type === 'legacy' ? ['0x', deposit] : [slice(deposit, 0, 1), slice(deposit, 1)]
    const fields = fromRlp(list)
    const encode = (changed) => concat([prefix, toRlp(changed)])
    const toIndex = fields.indexOf(vault.toLowerCase())
    await assertRefused(bridge, 'RLPInvalidEncoding', deposit.slice(0, -2))
    await assertRefused(bridge, 'RLPInvalidEncoding', concat([deposit, '0x00']))
    await assertRefused(bridge, 'UnsupportedTransaction', encode(fields.slice(0, -1)))
    await assertRefused(bridge, 'UnsupportedTransaction', encode([...fields, '0x01']))
    await assertRefused(bridge, 'WrongRecipient', encode(fields.with(toIndex, concat(['0x00', vault]))))
    await assertRefused(bridge, 'RLPInvalidEncoding', encode(fields.with(toIndex + 1, ['0x05'])))
    await assertRefused(
      bridge,
      'RLPInvalidEncoding',
      encode(fields.with(toIndex + 1, toHex(2n ** 256n + 5n, { size: 33 }))),
    )
  })
}

test('a stranger cannot present a receipt, whose promise may be broken or pay the stranger', async () => {
  const bridge = await deployBridge()
  const deposit = await signDeposit('eip1559')
  const call = [await signReceipt([deposit]), 0n, deposit]
  await assert.rejects(bridge.simulate.accept(call, { account: depositor.address }), revertsWith('NotRelayer'))
})

test('the relayer does not present a promise that has broken', async () => {
  const bridge = await deployBridge()
  const [own, deposit] = [await signDeposit('eip1559', { nonce: 3 }), await signDeposit('eip1559')]
  const { statement, ...signed } = await signReceipt([own, deposit])
  const keelhaul = {
    getNetwork: () => ({ chains: [{ chainId: BigInt(depositChain) }] }),
    promise: () => ({ ...signed, promise: statement }),
    getVerdict: () => ({ status: 'broken' }),
  }
  await assert.rejects(relay(keelhaul, bridge, own, deposit), /has broken/)
})

test('a payment to a contract, which may revert, is no deposit', async () => {
  const [chainId, { address: to }] = [await evm.getChainId(), await deployBridge()]
  const bridge = await deploy('Bridge', domain.chainId, domain.salt, [signer.address], chainId, to)
  await assertRefused(bridge, 'RecipientHasCode', await signDeposit('eip1559', { chainId, to }), { chainId })
})

test('on an EVM chain, the relayer sends only a deposit that cannot revert', async () => {
  const deposit = await signDeposit('eip1559')
  const keelhaul = {
    getNetwork: () => ({ chains: [{ chainId: BigInt(depositChain), engine: 'evm' }] }),
    promise: () => Promise.reject(new Error('it was sent')),
  }
  const chainWith = (nonce, code) => ({ getChainId: () => depositChain, getTransactionCount: () => nonce, getCode: () => code })
  for (const [chain, outcome] of [
    [undefined, /needs a client/],
    [chainWith(1, '0x00'), /could revert/],
    [chainWith(0), /could revert/],
    [chainWith(1), /it was sent/],
  ])
    await assert.rejects(relay(keelhaul, undefined, deposit, deposit, chain), outcome)
})

test('other kinds of transaction are refused', async () => {
  const bridge = await deployBridge()
  const list = slice(await signDeposit('eip1559'), 1)
  const forAnyChain = await signDeposit('legacy', { chainId: undefined })
  for (const transaction of ['0x', concat(['0x03', list]), concat(['0x04', list]), forAnyChain])
    await assertRefused(bridge, 'UnsupportedTransaction', transaction)
  await assertRefused(bridge, 'RLPInvalidEncoding', '0x02')
})

test('a live receipt is accepted once', async () => {
  const relayer = privateKeyToAccount(generatePrivateKey())
  const { keelhaul } = createWalletClient({ transport: http(process.env.GATEWAY) }).extend(keelhaulActions())
  const chain = createWalletClient({ transport: http(`${process.env.GATEWAY}/chain/otterby`) }).extend(publicActions)
  const otterby = await chain.getChainId()
  const maxFeePerGas = await chain.getGasPrice()
  const { domain, signers } = await keelhaul.getNetwork()
  const bridge = await deploy('Bridge', domain.chainId, domain.salt, signers, otterby, vault)
  const fields = { chainId: otterby, nonce: 0, gas: 21_000n, maxFeePerGas }
  const deposit = await depositor.signTransaction({ ...fields, to: vault, value: 5n })
  const own = await relayer.signTransaction({ ...fields, to: relayer.address })
  const { receipt, hash } = await relay(keelhaul, bridge, own, deposit)

  assert.equal(receipt.promise.beneficiary.toLowerCase(), relayer.address.toLowerCase())
  assert.equal((await evm.waitForTransactionReceipt({ hash })).status, 'success')
  assert.equal(await bridge.read.deposits([receipt.promise.legs[1].txHash]), 5n)
  await assert.rejects(bridge.simulate.accept([forSolidity(receipt), 1n, deposit]), revertsWith('AlreadyAccepted'))
})
