// The last test needs a network, which `go test ./e2e/wallet` starts for it.
import { hashBatch, hashPromise, keelhaulActions, parseReceipt } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { spawn } from 'node:child_process'
import { readFileSync } from 'node:fs'
import { createRequire } from 'node:module'
import { createInterface } from 'node:readline'
import { after, test } from 'node:test'
import solc from 'solc'
import { concat, createWalletClient, getContract, http, keccak256, publicActions, toHex } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { foundry } from 'viem/chains'

const require = createRequire(import.meta.url)
const vectors = require('../../promise/testdata/receipts.json')
const domain = { chainId: BigInt(vectors.domain.chainId), salt: vectors.domain.salt }
const artifacts = compile('../examples/Bridge.sol', './Meter.sol')
const evm = await startAnvil()

function compile(...paths) {
  const read = (path) => readFileSync(require.resolve(path), 'utf8')
  const input = {
    language: 'Solidity',
    sources: Object.fromEntries(paths.map((path) => [path, { content: read(path) }])),
    settings: { evmVersion: 'cancun', optimizer: { enabled: true }, outputSelection: { '*': { '*': ['abi', 'evm.bytecode.object'] } } },
  }
  const output = JSON.parse(solc.compile(JSON.stringify(input), { import: (path) => ({ contents: read(path) }) }))
  const ours = (output.errors ?? []).filter((e) => e.severity === 'error' || !e.sourceLocation?.file.startsWith('@openzeppelin'))
  assert.deepEqual(ours.map((e) => e.formattedMessage), [])
  return Object.assign({}, ...Object.values(output.contracts))
}

async function startAnvil() {
  const anvil = spawn(process.execPath, [require.resolve('@foundry-rs/anvil/bin.mjs'), '--port', '0'], { stdio: ['ignore', 'pipe', 'inherit'] })
  after(() => anvil.kill())
  for await (const line of createInterface(anvil.stdout)) {
    const address = line.match(/^Listening on (.*)/)?.[1]
    if (!address) continue
    const options = { chain: foundry, transport: http(`http://${address}`), pollingInterval: 50 }
    const [account] = await createWalletClient(options).getAddresses()
    anvil.stdout.resume()
    return createWalletClient({ ...options, account }).extend(publicActions)
  }
  assert.fail('anvil did not start')
}

async function deploy(name, ...args) {
  const { abi, evm: code } = artifacts[name]
  const hash = await evm.deployContract({ abi, bytecode: `0x${code.bytecode.object}`, args })
  return getContract({ abi, address: (await evm.waitForTransactionReceipt({ hash })).contractAddress, client: evm })
}

const forSolidity = (receipt) => ({ ...receipt, statement: receipt.promise })
const revertsWith = (name) => (error) => error.cause.data.errorName === name

test('the vectors', async () => {
  const bridge = await deploy('Bridge', domain.chainId, domain.salt, vectors.signers)
  const accept = (receipt) => bridge.simulate.accept([forSolidity(parseReceipt(receipt))])
  for (const { receipt, promiseHash } of vectors.valid) assert.equal((await accept(receipt)).result, promiseHash)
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
  for (const { why, receipt } of vectors.invalid) await assert.rejects(accept(receipt), revertsWith(errors[why]), why)
})

test('it costs the gas that the guide states', async () => {
  const guide = readFileSync(require.resolve('../../docs/integrating.md'), 'utf8')
  const signer = privateKeyToAccount(toHex(1, { size: 32 }))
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
  for (const [legs, hashes] of [[1, 0], [2, 4], [2, 8], [16, 8]])
    rows.push(`| ${legs} | ${hashes} | ${(await measure(legs, hashes)).toLocaleString('en-US')} |`)
  assert.ok(guide.includes(rows.join('\n')), `docs/integrating.md should say\n${rows.join('\n')}`)
  for (const [legs, hashes] of [[0, 0], [17, 0], [1, 33]]) await assert.rejects(measure(legs, hashes), revertsWith('MalformedReceipt'))
})

test('a live receipt is accepted once', async () => {
  const account = privateKeyToAccount(generatePrivateKey())
  const { keelhaul } = createWalletClient({ account, transport: http(process.env.GATEWAY) }).extend(keelhaulActions())
  const { domain, signers } = await keelhaul.getNetwork()
  const bridge = await deploy('Bridge', domain.chainId, domain.salt, signers)
  const receipt = await keelhaul.send({ calls: [{ chain: 'otterby', to: bridge.address, value: 1n }] })
  const hash = await bridge.write.accept([{ ...receipt, statement: receipt.promise }])

  assert.equal((await evm.waitForTransactionReceipt({ hash })).status, 'success')
  assert.equal(await bridge.read.accepted([receipt.promise.legs[0].txHash]), true)
  await assert.rejects(bridge.simulate.accept([forSolidity(receipt)]), revertsWith('AlreadyAccepted'))
})
