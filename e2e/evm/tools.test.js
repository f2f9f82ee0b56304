// The usual contracts, traces, trials, estimates and the stream of results. `go test ./e2e/evm` starts the network.
import assert from 'node:assert/strict'
import { describe, test } from 'node:test'
import {
  createWalletClient,
  decodeErrorResult,
  domainSeparator,
  encodeFunctionData,
  getContractAddress,
  http,
  parseAbi,
  publicActions,
  toHex,
} from 'viem'
import { entryPoint06Address, entryPoint07Address, entryPoint08Address } from 'viem/account-abstraction'
import { mnemonicToAccount } from 'viem/accounts'
import { WebSocket } from 'ws'
import { compile } from '../../contracts/test/compile.js'

const { keelhaulActions } = await import(process.env.SDK)
const { Token } = compile('../../internal/testing/bench/load/token/Token.sol')
const mnemonic = 'test test test test test test test test test test test junk'
const url = `${process.env.GATEWAY}/chain/tallis`
const connect = (addressIndex) =>
  createWalletClient({ account: mnemonicToAccount(mnemonic, { addressIndex }), transport: http(url, { timeout: 60_000 }), pollingInterval: 200 })
    .extend(publicActions)
    .extend(keelhaulActions({ webSocketFn: (to) => new WebSocket(to) }))
const friend = '0x00000000000000000000000000000000000000fe'
const multicallAddress = '0xcA11bde05977b3631167028862bE2a173976CA11'
const chainId = await connect(0).getChainId()
const nextNonce = (client) => client.getTransactionCount({ address: client.account.address, blockTag: 'pending' })
const callTracer = { tracer: 'callTracer', tracerConfig: { withLog: true } }

/** Returns a promised token, of which the client has 1,000, and the call that transfers some. */
async function newToken(client) {
  const nonce = await nextNonce(client)
  await client.deployContract({ abi: Token.abi, bytecode: `0x${Token.evm.bytecode.object}`, nonce })
  const to = getContractAddress({ from: client.account.address, nonce: BigInt(nonce) })
  return (amount) => ({ chain: 'tallis', to, data: encodeFunctionData({ abi: Token.abi, functionName: 'transfer', args: [friend, amount] }) })
}

const sign = (client, nonce, { to, data }) =>
  client.account.signTransaction({ chainId, nonce, to, data, gas: 80_000n, maxFeePerGas: 10n ** 10n, maxPriorityFeePerGas: 10n ** 10n })

describe('the tools of an EVM chain', { concurrency: true }, () => {
  test('the usual contracts work at their usual addresses', async () => {
    const client = connect(0)
    const abi = parseAbi([
      'function getChainId() view returns (uint256)',
      'function DOMAIN_SEPARATOR() view returns (bytes32)',
      'function getDomainSeparatorV4() view returns (bytes32)',
      'function balanceOf(address) view returns (uint256)',
    ])
    const permit2 = '0x000000000022D473030F116dDEE9F6B43aC78BA3'
    const contracts = [
      { address: multicallAddress, abi, functionName: 'getChainId' },
      { address: permit2, abi, functionName: 'DOMAIN_SEPARATOR' },
      { address: entryPoint08Address, abi, functionName: 'getDomainSeparatorV4' },
    ]
    assert.deepEqual(await client.multicall({ contracts, multicallAddress, allowFailure: false }), [
      BigInt(chainId),
      domainSeparator({ domain: { name: 'Permit2', chainId, verifyingContract: permit2 } }),
      domainSeparator({ domain: { name: 'ERC4337', version: '1', chainId, verifyingContract: entryPoint08Address } }),
    ])
    // A plain payment to an EntryPoint is a deposit, whose gas the client must estimate.
    const entryPoints = [entryPoint06Address, entryPoint07Address, entryPoint08Address]
    await client.keelhaul.send({ calls: entryPoints.map((to) => ({ chain: 'tallis', to, value: 5n })) })
    for (const address of entryPoints)
      assert.equal(await client.readContract({ address, abi, functionName: 'balanceOf', args: [client.account.address], blockTag: 'pending' }), 5n)
    const safeFactory = '0x914d7Fec6aaC8cd542e72Bca78B30650d45643d7'
    const salt = toHex(1, { size: 32 })
    const { data } = await client.call({ to: safeFactory, data: `${salt}00` })
    assert.equal(data, getContractAddress({ opcode: 'CREATE2', from: safeFactory, salt, bytecode: '0x00' }).toLowerCase())
  })

  test('traces, simulations and tried bundles see the state that they name', async () => {
    const client = connect(1)
    const from = client.account.address
    const ask = (method, ...params) => client.request({ method, params })
    const transfer = await newToken(client)
    const { promise } = await client.keelhaul.send({ calls: [transfer(100n), transfer(500n)], bind: false })
    const call = (amount) => ({ from, to: transfer(0n).to, data: transfer(amount).data })
    const nonce = await nextNonce(client)
    const txs = [await sign(client, nonce, transfer(400n)), await sign(client, nonce + 1, transfer(1n))]
    const check = async (tag) => {
      assert.equal((await ask('debug_traceCall', call(400n), tag, callTracer)).logs.length, 1)
      assert.equal((await ask('debug_traceCall', call(401n), tag, callTracer)).error, 'execution reverted')
      const blocks = await ask('eth_simulateV1', { blockStateCalls: [{ calls: [call(400n)] }, { calls: [call(1n)] }] }, tag)
      assert.deepEqual(blocks.map(({ calls }) => calls[0].status), ['0x1', '0x0'])
      const { results, totalGasUsed, loggedBy } = await ask('eth_callBundle', { txs, stateBlockNumber: tag })
      assert.deepEqual(results.map(({ error }) => error), [undefined, 'execution reverted'])
      assert.equal(decodeErrorResult({ abi: Token.abi, data: results[1].revert }).errorName, 'ERC20InsufficientBalance')
      assert.deepEqual(loggedBy, [transfer(0n).to.toLowerCase()])
      assert.equal(totalGasUsed, results[0].gasUsed + results[1].gasUsed)
    }
    await check('pending')
    const hash = promise.legs[1].txHash
    const { gasUsed, logs } = await client.waitForTransactionReceipt({ hash })
    await check('latest')
    const trace = await ask('debug_traceTransaction', hash, callTracer)
    assert.deepEqual([BigInt(trace.gasUsed), trace.logs[0].data], [gasUsed, logs[0].data])
    await assert.rejects(ask('debug_traceTransaction', hash), /no other tracer/)
    await assert.rejects(ask('debug_traceTransaction', toHex(1, { size: 32 }), callTracer), /transaction not found/)
    await assert.rejects(ask('eth_callBundle', { txs, coinbase: friend }), /unknown field/)
    await assert.rejects(ask('eth_callBundle', { txs: txs.slice(1) }), /nonce too high/)
  })

  test('no trace or simulation holds more than its share of data', async () => {
    const ask = (method, ...params) => connect(2).request({ method, params })
    // It calls an empty account with 500 kB until its gas runs out, which makes gigabytes.
    const stateOverrides = { [friend]: { code: '0x5b5f5f6207a1205f5f60fd5af1505f56' } }
    const flood = { to: friend, gas: toHex(3_000_000) }
    await assert.rejects(ask('debug_traceCall', flood, 'latest', { ...callTracer, stateOverrides }), /too_large.*8 MiB/s)
    const top = await ask('debug_traceCall', flood, 'latest', { tracer: 'callTracer', tracerConfig: { onlyTopCall: true }, stateOverrides })
    assert.equal(top.error, 'out of gas')
    const returning = { stateOverrides: { [friend]: { code: '0x6207a1205ff3' } }, calls: Array.from({ length: 20 }, () => ({ to: friend })) }
    await assert.rejects(ask('eth_simulateV1', { blockStateCalls: [returning] }, 'pending'), /too_large.*8 MiB/s)
  })

  test('mustSucceed refuses at no cost, and a repeat keeps its promise', async () => {
    const client = connect(3)
    const transfer = await newToken(client)
    const gas = 80_000n
    const nonce = await nextNonce(client)
    const calls = [{ chain: 'quay', to: friend, value: 1n }, { ...transfer(600n), gas }, { ...transfer(600n), gas }]
    await assert.rejects(client.keelhaul.send({ calls, mustSucceed: true }), ({ reason, leg, revertData }) => {
      assert.deepEqual([reason, leg, decodeErrorResult({ abi: Token.abi, data: revertData }).args[1]], ['would_revert', 2, 400n])
      return true
    })
    assert.equal(await nextNonce(client), nonce)
    const txs = [await sign(client, nonce, transfer(600n))]
    const first = await client.keelhaul.promise({ txs, mustSucceed: true })
    assert.deepEqual((await client.keelhaul.promise({ txs, mustSucceed: 'exact' })).promise, first.promise)
    await assert.rejects(client.keelhaul.promise({ txs: [await sign(client, nonce + 2, transfer(1n))], mustSucceed: true }), { reason: 'nonce_too_high' })

    // Such a request waits for its first block, and may be as large as any other.
    const min = (await client.keelhaul.getSlots()).find((slot) => slot.chainId === BigInt(chainId)).openBlock + 2n
    const blocks = [{ chainId: BigInt(chainId), min }]
    const waited = await client.keelhaul.promise({ txs: [await sign(client, nonce + 1, transfer(1n))], blocks, mustSucceed: true })
    assert.ok(waited.promise.legs[0].blockNumber >= min)
    const large = Array.from({ length: 5 }, () => ({ chain: 'tallis', to: friend, data: toHex(new Uint8Array(110_000)), gas: 1_200_000n }))
    await client.keelhaul.send({ calls: large, mustSucceed: true })
  })

  test('a batch keeps its order around its trials, and each trial sees the requests before it', async () => {
    const client = connect(4)
    const transfer = await newToken(client)
    const nonce = await nextNonce(client)
    const amounts = [300n, 300n, 300n, 100n, 1n]
    const request = async (amount, i) => ({ txs: [await sign(client, nonce + i, transfer(amount))], mustSucceed: i !== 0 && i !== 2 })
    const batch = (await Promise.all(amounts.map(request))).map((param, id) => ({ jsonrpc: '2.0', id, method: 'keelhaul_promise', params: [param] }))
    const answers = await (await fetch(url, { method: 'POST', body: JSON.stringify(batch) })).json()
    const outcomes = answers.toSorted((a, b) => a.id - b.id).map(({ error }) => error?.data.reason ?? 'receipt')
    assert.deepEqual(outcomes, ['receipt', 'receipt', 'receipt', 'receipt', 'would_revert'])
  })

  test('the stream gives the results of some addresses, and resumes at any of its cursors', async () => {
    const client = connect(5)
    const transfer = await newToken(client)
    const filter = { chainId, addresses: [transfer(0n).to], signal: AbortSignal.timeout(120_000) }
    const stream = client.keelhaul.watchResults(filter)
    const { value: start } = await stream.next()
    const { promise } = await client.keelhaul.send({ calls: [transfer(600n), { ...transfer(600n), gas: 80_000n }] })
    const read = async (updates) => {
      const seen = []
      for await (const { results, finalBlock, removedFrom } of updates) {
        assert.equal(removedFrom, undefined)
        seen.push(...results.filter(({ result }) => !result.contractAddress).map(({ txHash, position, result }) => [txHash, position, result.status]))
        if (finalBlock >= promise.legs[0].blockNumber) return seen
      }
    }
    const wanted = promise.legs.map(({ txHash, position }, i) => [txHash, Number(position), i === 0 ? 'success' : 'reverted'])
    assert.deepEqual(await read(stream), wanted)
    assert.deepEqual(await read(client.keelhaul.watchResults({ ...filter, from: start.next })), wanted)
    assert.deepEqual(await read(client.keelhaul.watchResults({ ...filter, fromBlock: 1n })), wanted)
    await assert.rejects(client.keelhaul.watchResults({ chainId, from: '0x00' }).next(), { reason: 'malformed' })
  })
})
