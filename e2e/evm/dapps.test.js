// What developers do with an EVM chain. `go test ./e2e/evm` starts the network, in which quay and tallis have an EVM.
import assert from 'node:assert/strict'
import { execFile } from 'node:child_process'
import { readFileSync } from 'node:fs'
import { describe, test } from 'node:test'
import { promisify } from 'node:util'
import * as ethers from 'ethers'
import {
  createWalletClient,
  decodeErrorResult,
  encodeFunctionData,
  getContract,
  getContractAddress,
  http,
  parseEventLogs,
  publicActions,
  toHex,
  zeroHash,
} from 'viem'
import { generatePrivateKey, mnemonicToAccount, privateKeyToAccount } from 'viem/accounts'
import { compile } from '../../contracts/test/compile.js'

const { keelhaulActions, requestId, serializeReceipt } = await import(process.env.SDK)
const tokenPath = 'internal/testing/bench/load/token/Token'
const { Token, Meter } = compile(`../../${tokenPath}.sol`, './Meter.sol')
const mnemonic = 'test test test test test test test test test test test junk'
const account = (addressIndex) => mnemonicToAccount(mnemonic, { addressIndex })
const keyOf = (index) => toHex(account(index).getHdKey().privateKey)
const urlOf = (chain) => `${process.env.GATEWAY}/chain/${chain}`
const friend = account(20).address

const connect = (chain, signer) =>
  createWalletClient({ account: signer, transport: http(urlOf(chain), { timeout: 60_000 }), pollingInterval: 200 })
    .extend(publicActions)
    .extend(keelhaulActions())

async function deploy(client, { abi, evm }, ...args) {
  const hash = await client.deployContract({ abi, bytecode: `0x${evm.bytecode.object}`, args })
  return getContract({ abi, client, address: (await client.waitForTransactionReceipt({ hash })).contractAddress })
}

const transferData = (...args) => encodeFunctionData({ abi: Token.abi, functionName: 'transfer', args })

test('the load tests deploy what Token.sol compiles to', () => {
  assert.equal(readFileSync(`${tokenPath}.hex`, 'utf8').trim(), Token.evm.bytecode.object)
})

describe('an EVM chain', { concurrency: true }, () => {
  test('viem deploys a token, calls it, and finds its logs', async () => {
    const client = connect('quay', account(0))
    const token = await deploy(client, Token)
    const filter = await token.createEventFilter.Transfer({ to: friend })
    const hash = await token.write.transfer([friend, 7n])
    const { status, blockNumber, blockHash } = await client.waitForTransactionReceipt({ hash })
    assert.equal(status, 'success')
    assert.equal(await token.read.balanceOf([friend]), 7n)
    assert.equal(await token.read.balanceOf([friend], { blockNumber: blockNumber - 1n }), 0n)

    const values = (logs) => logs.map((log) => log.args.value)
    assert.deepEqual(values(await token.getEvents.Transfer({}, { fromBlock: 'earliest' })), [1000n, 7n])
    assert.deepEqual(values(await token.getEvents.Transfer({ to: friend }, { blockHash })), [7n])
    assert.deepEqual(values(await client.getFilterChanges({ filter })), [7n])
    assert.deepEqual(await client.getFilterChanges({ filter }), [])
    assert.ok((await client.getBlock({ blockHash })).transactions.includes(hash))
    assert.ok((await client.getProof({ address: token.address, storageKeys: [] })).accountProof.length > 0)
    await assert.rejects(token.simulate.transfer([friend, 1000n]), /ERC20InsufficientBalance/)
  })

  test('ethers deploys a token, calls it, and hears its event', async (t) => {
    const provider = new ethers.WebSocketProvider(urlOf('quay').replace('http', 'ws'))
    t.after(() => provider.destroy())
    const factory = new ethers.ContractFactory(Token.abi, Token.evm.bytecode, new ethers.Wallet(keyOf(1), provider))
    const token = await (await factory.deploy()).waitForDeployment()
    const heard = new Promise((resolve) => token.on(token.filters.Transfer(null, friend), resolve))
    assert.equal((await (await token.transfer(friend, 8n)).wait()).status, 1)
    assert.equal(await token.balanceOf(friend), 8n)
    assert.equal((await heard).args.value, 8n)
  })

  test('cast deploys a token, and calls it', async () => {
    const options = { env: { ...process.env, ETH_RPC_URL: urlOf('tallis') } }
    const cast = async (...args) => (await promisify(execFile)('node_modules/.bin/cast', args, options)).stdout.trim()
    const send = async (...args) =>
      JSON.parse(await cast('send', '--json', '--poll-interval', '1', '--private-key', keyOf(2), ...args))
    const { contractAddress } = await send('--create', Token.evm.bytecode.object)
    assert.equal((await send(contractAddress, 'transfer(address,uint256)', friend, '9')).status, '0x1')
    assert.equal(await cast('call', contractAddress, 'balanceOf(address)(uint256)', friend), '9')
  })

  test('a bundle swaps tokens on two chains in its promised positions, and a contract verifies its receipt', async () => {
    const sides = [connect('quay', account(3)), connect('tallis', account(4))]
    const { signers, domain } = await sides[0].keelhaul.getNetwork()
    const [meter, ...tokens] = await Promise.all([
      deploy(connect('quay', account(5)), Meter, signers),
      ...sides.map((side) => deploy(side, Token)),
    ])
    const partnerOf = (i) => sides[1 - i].account.address
    const sign = async (side, i) =>
      side.account.signTransaction(
        await side.prepareTransactionRequest({ to: tokens[i].address, data: transferData(partnerOf(i), 10n) }),
      )
    const receipt = await sides[0].keelhaul.promise({ txs: await Promise.all(sides.map(sign)) })
    const verify = (statement) => {
      const args = [{ ...receipt, statement }, domain.chainId, domain.salt]
      return sides[0].writeContract({ abi: meter.abi, address: meter.address, functionName: 'verify', args })
    }
    const verified = await sides[0].waitForTransactionReceipt({ hash: await verify(receipt.promise) })
    assert.equal(verified.status, 'success')
    await assert.rejects(verify({ ...receipt.promise, penalty: 1n }), /InvalidProof/)

    assert.equal((await sides[0].keelhaul.waitForVerdict({ receipt })).status, 'honored')
    for (const [i, leg] of receipt.promise.legs.entries()) {
      const { blockNumber, transactionIndex } = await sides[i].getTransactionReceipt({ hash: leg.txHash })
      assert.deepEqual([blockNumber, transactionIndex], [leg.blockNumber, leg.position])
      assert.equal(await tokens[i].read.balanceOf([partnerOf(i)]), 10n)
    }
  })

  test('pending has what others were just promised, for reads and for estimates', async () => {
    const [owner, reader] = [connect('quay', account(6)), connect('quay', account(7))]
    const pending = { blockTag: 'pending' }
    const address = getContractAddress({ from: owner.account.address, nonce: 0n })
    const token = getContract({ abi: Token.abi, address, client: { public: reader, wallet: owner } })
    const hashes = [await owner.deployContract({ abi: Token.abi, bytecode: `0x${Token.evm.bytecode.object}` })]
    assert.ok(await reader.getCode({ address, ...pending }))
    assert.equal(await reader.getTransactionCount({ address, ...pending }), 1)
    assert.equal(BigInt(await reader.getStorageAt({ address, slot: '0x2', ...pending })), 1000n)

    // Each transfer reverts without the legs before it, or needs other gas.
    const spender = getContract({ abi: Token.abi, address, client: reader })
    for (let sent = 1n; sent <= 8n; sent++) {
      hashes.push(await token.write.approve([reader.account.address, 1n]))
      hashes.push(await spender.write.transferFrom([owner.account.address, friend, 1n]))
      assert.equal(await token.read.balanceOf([friend], pending), sent)
      const logs = await token.getEvents.Transfer({ to: friend }, { fromBlock: 'earliest', toBlock: 'pending' })
      assert.deepEqual([logs.length, logs.at(-1).transactionHash], [Number(sent), hashes.at(-1)])
    }
    await assert.rejects(spender.simulate.transferFrom([owner.account.address, friend, 1n], pending), /ERC20InsufficientAllowance/)
    const balance = await reader.getBalance({ address: owner.account.address, ...pending })

    const receipts = await Promise.all(hashes.map((hash) => owner.waitForTransactionReceipt({ hash })))
    assert.deepEqual(new Set(receipts.map((receipt) => receipt.status)), new Set(['success']))
    assert.equal(await reader.getBalance(owner.account), balance)
  })

  test('a receipt comes with the results of its legs', async () => {
    const client = connect('quay', account(8))
    const token = await deploy(client, Token)
    const transfer = (value) => ({ chain: 'quay', to: token.address, data: transferData(friend, value), gas: 100_000n })
    // On a busy machine a result may take too long, and is then null.
    const resultsOf = async (calls) => {
      for (;;) {
        const receipt = await client.keelhaul.send({ calls, result: true })
        assert.deepEqual(Object.keys(serializeReceipt(receipt)), ['promise', 'batch', 'proof', 'signature'])
        if (!receipt.results.includes(null)) return receipt
      }
    }
    const { results, promise } = await resultsOf([transfer(1n), transfer(1001n)])
    const [{ args }] = parseEventLogs({ abi: Token.abi, logs: results[0].logs })
    assert.deepEqual([results[0].status, args.to, args.value], ['success', friend, 1n])
    assert.equal(results[1].status, 'reverted')
    assert.equal(decodeErrorResult({ abi: Token.abi, data: results[1].revertData }).errorName, 'ERC20InsufficientBalance')
    for (const [i, leg] of promise.legs.entries())
      assert.equal((await client.waitForTransactionReceipt({ hash: leg.txHash })).gasUsed, results[i].gasUsed)
    assert.equal((await client.keelhaul.send({ calls: [transfer(1n)] })).results, undefined)
    let found
    while (!found?.results[0]) {
      const hash = await token.write.transfer([friend, 1n])
      found = await client.keelhaul.getReceipt({ requestId: requestId([hash]), result: true })
    }
    assert.equal(found.results[0].logs[0].transactionHash, found.promise.legs[0].txHash)
    assert.equal(await client.keelhaul.getReceipt({ requestId: requestId([]), result: true }), null)
    await assert.rejects(client.keelhaul.send({ calls: [transfer(1n)], result: 1 }), { reason: 'malformed' })
  })

  test('at the early URL, viem and ethers get the receipt that the block will have, and read its effects', async (t) => {
    const [early, usual] = [connect('quay/early', account(2)), connect('quay', account(2))]
    const provider = new ethers.JsonRpcProvider(urlOf('quay/early'), undefined, { cacheTimeout: -1, pollingInterval: 200 })
    t.after(() => provider.destroy())
    const token = await deploy(early, Token)
    const contract = new ethers.Contract(token.address, Token.abi, new ethers.Wallet(keyOf(2), provider))
    const ways = {
      waits: async () => early.waitForTransactionReceipt({ hash: await token.write.transfer([friend, 1n]) }),
      sendsSync: () => early.sendTransactionSync({ to: token.address, data: transferData(friend, 1n) }),
      ethers: async () => (await contract.transfer(friend, 1n)).wait(),
    }
    let sent = 0n
    for (const send of Object.values(ways)) {
      let receipt
      do {
        receipt = await send() // On a busy machine a result may take too long, and the block's receipt comes instead.
        assert.equal(await token.read.balanceOf([friend]), ++sent)
        assert.equal(await contract.balanceOf(friend), sent)
      } while (receipt.blockHash !== zeroHash)
      const { blockHash, ...final } = await usual.waitForTransactionReceipt({ hash: receipt.transactionHash ?? receipt.hash })
      assert.notEqual(blockHash, zeroHash)
      assert.equal(receipt.gasUsed, final.gasUsed)
      if (send === ways.ethers) continue
      const logs = receipt.logs.map((log) => ({ ...log, blockHash }))
      for (const name of Object.keys(final)) assert.deepEqual({ ...receipt, logs }[name], final[name], name)
    }
    assert.equal(await early.request({ method: 'eth_getTransactionReceipt', params: [zeroHash] }), null)
    assert.ok((await early.keelhaul.getSlots()).length > 0)
  })

  test('a transaction that reverts has kept its promise', async () => {
    const client = connect('tallis', account(6))
    const call = { chain: 'tallis', to: (await deploy(client, Token)).address, data: transferData(friend, 1001n) }
    await assert.rejects(client.keelhaul.send({ calls: [call] }), { reason: 'would_revert' })
    const receipt = await client.keelhaul.send({ calls: [{ ...call, gas: 100_000n }] })
    assert.equal((await client.keelhaul.waitForVerdict({ receipt })).status, 'honored')
    assert.equal((await client.getTransactionReceipt({ hash: receipt.promise.legs[0].txHash })).status, 'reverted')
  })

  test('only ten accounts start with ether, and another can spend what it is paid', async () => {
    const [rich, poor] = [account(7), privateKeyToAccount(generatePrivateKey())].map((a) => connect('tallis', a))
    assert.equal(await rich.getBalance(account(9)), 1000n * 10n ** 18n)
    assert.equal(await rich.getBalance(account(10)), 0n)
    await assert.rejects(poor.sendTransaction({ to: friend, gas: 21_000n }), /insufficient.funds/i)
    const pay = async (from, to, value) => from.waitForTransactionReceipt({ hash: await from.sendTransaction({ to, value }) })
    await pay(rich, poor.account.address, 10n ** 18n)
    assert.equal((await pay(poor, friend, 5n)).status, 'success')
  })

  test("blobs, EIP-7702, too low a tip and geth's other methods are refused", async () => {
    const signer = account(8)
    const client = connect('tallis', signer)
    const tx = { chainId: await client.getChainId(), to: friend, gas: 99_000n, ...(await client.estimateFeesPerGas()) }
    const send = async (fields) =>
      client.sendRawTransaction({ serializedTransaction: await signer.signTransaction({ ...tx, ...fields }) })
    const authorization = await signer.signAuthorization({ address: friend, chainId: tx.chainId, nonce: 1 })
    await assert.rejects(send({ authorizationList: [authorization] }), /EIP-7702/)
    await assert.rejects(send({ blobVersionedHashes: [`0x01${'00'.repeat(31)}`], maxFeePerBlobGas: 1n }), /EIP-4844/)
    await assert.rejects(send({ maxPriorityFeePerGas: 1n }), /tallis needs 99999993/)
    for (const method of ['admin_nodeInfo', 'debug_setHead', 'testing_buildBlockV1', 'engine_newPayloadV4', 'txpool_content'])
      await assert.rejects(client.request({ method, params: [] }), { code: -32601 })
  })
})
