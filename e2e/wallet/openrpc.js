// This script checks the OpenRPC document against a gateway. It calls every listed method, with every parameter and
// property that the schemas name. Each answer must match schemas that allow nothing unnamed.
import { hashBatch, hashPromise, keelhaulActions, serializeReceipt } from '@keelhaul/sdk'
import meta from '@open-rpc/meta-schema'
import Ajv from 'ajv'
import assert from 'node:assert/strict'
import { on, once } from 'node:events'
import { readFileSync } from 'node:fs'
import { createClient, http, toHex, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import WebSocket from 'ws'

const { GATEWAY: gateway, SIGNER_KEY: signerKey } = process.env
const document = JSON.parse(readFileSync(new URL('../../internal/gateway/openrpc.json', import.meta.url)))
const ajv = new Ajv({ strict: false, validateSchema: false, validateFormats: false })

function fits(schema, value, what) {
  assert.ok(ajv.validate({ ...schema, components: document.components }, value), `${what}: ${ajv.errorsText()} in ${JSON.stringify(value)}`)
}

const socket = new WebSocket(gateway.replace('http', 'ws'))
const messages = on(socket, 'message')
await once(socket, 'open')
const notifications = []
const used = new Map()

async function receive() {
  const message = JSON.parse((await messages.next()).value[0])
  if (!message.method) return message
  fits({ $ref: '#/components/schemas/Notification' }, message, 'a notification')
  notifications.push(message.params.result)
}

async function exchange(method, params) {
  socket.send(JSON.stringify({ jsonrpc: '2.0', id: 1, method, params }))
  let answer
  while (!answer) answer = await receive()
  if (answer.error) fits({ $ref: '#/components/schemas/Error' }, answer.error, method)
  return answer
}

async function call(name, ...params) {
  const method = document.methods.find((method) => method.name === name)
  for (const [i, param] of params.entries()) fits(method.params[i].schema, param, `parameter ${i} of ${name}`)
  const { result, error } = await exchange(name, params)
  assert.ifError(error)
  fits(method.result.schema, result, name)
  if (params.length === method.params.length && !used.has(name)) used.set(name, params)
  return result
}

assert.deepEqual(await call('rpc.discover'), document)
const { $schema, ...specification } = meta.openrpcDocument
ajv.addSchema({}, 'https://meta.json-schema.tools').addSchema({}, 'https://meta.json-schema.tools/')
const isOpenRPC = JSON.stringify(specification).replaceAll(/https:\/\/meta\.json-schema\.tools\/?#[^"]*/g, 'https://meta.json-schema.tools')
assert.ok(ajv.validate(JSON.parse(isOpenRPC), document), ajv.errorsText())

const account = privateKeyToAccount(generatePrivateKey())
const { keelhaul } = createClient({ account, transport: http(gateway) }).extend(keelhaulActions())
const { chains } = await call('keelhaul_network')
await call('keelhaul_network', { signer: account.address })
const transfer = (nonce) => account.signTransaction({ chainId: Number(chains[1].chainId), nonce, to: account.address, gas: 21_000n, maxFeePerGas: 10n ** 9n })
const [, { openBlock }] = await call('keelhaul_slots')
const limits = { blocks: [{ chainId: chains[1].chainId, min: openBlock }], expiresAtMs: toHex(Date.now() + 600_000) }
await call('keelhaul_quote', { legs: [{ chainId: chains[1].chainId, to: account.address, gas: '0x7000', data: '0x01' }], penalty: '0x9' })
const options = { minPenalty: '0x1', penalty: toHex(10n ** 18n), beneficiary: account.address, acceptLowerPenalty: true, waitFor: 'delivered', salt: zeroHash, ...limits }
const { promise } = await call('keelhaul_promise', { txs: [await transfer(0)], maxBlocksAhead: '0x3', result: true, ...options })
await call('eth_sendBundle', { txs: [await transfer(1)], blockNumber: toHex(BigInt(openBlock) + 8n), minTimestamp: 1, maxTimestamp: 2 ** 40, ...options })
await call('keelhaul_getReceipt', promise.requestId)
await call('keelhaul_getReceipt', zeroHash)
await call('keelhaul_getReceipt', promise.requestId, 'latest')
await call('keelhaul_getReceipt', promise.requestId, 'latest', true)

await call('keelhaul_getTransactionStatus', promise.legs[0].txHash)
await call('keelhaul_getTransactionStatus', promise.requestId)
await call('keelhaul_getTransactionStatus', promise.legs[0].txHash, { exact: true })
const sequenced = await call('keelhaul_subscribe', 'sequenced', { chainId: chains[1].chainId, from: promise.sequence, progress: true })
while (!notifications.some((n) => n.signature) || !notifications.some((n) => n.next)) await receive()
await call('keelhaul_unsubscribe', sequenced)
notifications.length = 0

const start = { from: '0x1', skip: '0x0', beneficiary: account.address }
const subscription = await call('keelhaul_subscribe', 'promises', start)
await call('keelhaul_subscribe', 'verdicts', start)
while (notifications.length < 4) await receive()
await call('keelhaul_unsubscribe', subscription)
for (const topic of ['promises', 'verdicts']) await call('keelhaul_getEvents', topic, start)
await call('keelhaul_getEvents', 'promises')
await call('keelhaul_getEvents', 'promises', { from: start.from }, [account.address])

const [recorded, judged] = [notifications.find((n) => n.legs), notifications.find((n) => n.status)]
await call('keelhaul_getVerdict', judged.sequence, judged.promiseHash)
await call('keelhaul_getVerdict', judged.sequence, zeroHash)
await call('keelhaul_getSettlementBlock', recorded.settlementBlock, { list: 'statements', offset: '0x0' })
await call('keelhaul_getSettlementBlock', judged.settlementBlock, { list: 'hashes', rollup: '0x0' })
await call('keelhaul_getBalance', account.address)
await call('keelhaul_collateral')
await call('keelhaul_readChain', 'quay', 'eth_getTransactionCount', [account.address, 'pending'])
await call('keelhaul_getFinalBlock', (await call('keelhaul_network')).chains[0].chainId)

const honest = await keelhaul.getReceipt({ requestId: promise.requestId })
const lie = { ...honest.promise, legs: [{ ...honest.promise.legs[0], txHash: zeroHash }] }
const batch = { ...honest.batch, root: hashPromise(lie) }
const signature = await privateKeyToAccount(signerKey).sign({ hash: hashBatch((await keelhaul.getNetwork()).domain, batch) })
await call('keelhaul_claim', serializeReceipt(honest), [])
await call('keelhaul_reportConflict', serializeReceipt(honest), serializeReceipt({ promise: lie, batch, proof: [], signature }), account.address)
while (notifications.at(-1).status !== 'broken') await receive()
await call('keelhaul_getVerdicts', notifications.at(-1).settlementBlock)
await call('keelhaul_getSettlementBlock', notifications.at(-1).settlementBlock, { list: 'actions' })
await call('keelhaul_getStatement', { beneficiary: account.address, sinceMs: '0x1' })
await call('keelhaul_getKeyChanges', '0x0')
await call('keelhaul_getOpenPromises', { sender: account.address, cursor: { from: '0x1', end: '0x2' } })
await call('keelhaul_getSettlementBlock', 'latest')

const types = { Payout: ['address account', 'uint64 nonce', 'uint64 chainId', 'address to', 'uint256 amount'].map((f) => f.split(' ')).map(([type, name]) => ({ type, name })) }
async function signPayout(nonce) {
  const message = { account: account.address, nonce, chainId: chains[0].chainId, to: account.address, amount: '0x1' }
  const domain = { name: 'Keelhaul', version: '1', ...(await keelhaul.getNetwork()).domain }
  return { ...message, signature: await account.signTypedData({ domain, types, primaryType: 'Payout', message }) }
}
await call('keelhaul_payout', await signPayout('0x0'), true)
await call('keelhaul_getPayouts', account.address)
await call('keelhaul_getPayouts', account.address, '0x0')
const withdrawer = privateKeyToAccount(generatePrivateKey())
await keelhaul.waitForWithdrawal({ withdrawal: await keelhaul.withdraw({ account: withdrawer, chain: chains[0].name, amount: 1n }) })
await call('keelhaul_getWithdrawals', chains[0].chainId, withdrawer.address, '0x0')
used.set('keelhaul_payout', [await signPayout('0x1'), false, '0x7']) // The first would be refused as a replay.

// An honest operator gives no split to report.
const split = { tx: await transfer(0), blockNumber: '0x1', position: '0x0', bundle: '0x00', otherTx: '0x' }
const { params: [{ schema: splitSchema }] } = document.methods.find(({ name }) => name === 'keelhaul_reportSplit')
fits(splitSchema, split, 'a split')
assert.equal((await exchange('keelhaul_reportSplit', [split])).error.data.reason, 'no_split')
assert.equal((await exchange('keelhaul_reportSplit', [{ ...split, typo: 1 }])).error.data.reason, 'malformed')

for (const { name, params } of document.methods.filter((method) => method.name !== 'keelhaul_reportSplit')) {
  const all = used.get(name)
  assert.ok(all, `${name} was not called with all its parameters`)
  const required = params.filter((param) => param.required).length
  const wrong = [[...all, '0x1'], ...all.map((right, i) => all.with(i, typeof right === 'boolean' ? 1 : true)), ...(required > 0 ? [all.slice(0, required - 1)] : [])]
  for (const given of wrong) assert.equal((await exchange(name, given)).error?.code, -32602, `${name} took ${JSON.stringify(given)}`)
  assert.ifError((await exchange(name, all.slice(0, required))).error)
}
socket.terminate()
